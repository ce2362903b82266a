package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
)

const (
	unsyncedBytesMax = 64 << 20
	measureTicks     = 25 // each time, the loop waits for what is being applied aside
	transfersMax     = 2

	// spareBytesPerSecond is what snapshots may write merely to shorten the next start.
	spareBytesPerSecond = 12 << 20

	hangTime = 500 * time.Millisecond
	// A disk crawls if even the best of its recent syncs took this long, and
	// several times as long as most of its peers'.
	crawlTime   = 15 * time.Millisecond
	crawlFactor = 3
)

type storage struct {
	batch, synced uint64 // the one being filled, and the newest that is durable
	records       []byte
	unsynced      []unsyncedBatch
	unsyncedBytes int
	discards      []discard

	syncs       uint64
	syncTime    time.Duration
	recentSyncs [8]time.Duration

	stateBytes int64
	logDebt    int64         // bytes of log that no snapshot has yet made up for
	spareAt    time.Duration // when the last snapshot is paid for, at spareBytesPerSecond
	saving     *hosted       // whose snapshot is being written
	transfers  int
}

// A Snapshot is a group's state at one position, on its way to this node's disk.
type Snapshot struct {
	Group placement.GroupID
	*consensus.Checkpoint
	State *kv.Frozen
}

type unsyncedBatch struct {
	batch uint64
	bytes int
	since time.Duration
}

// A discard waits until the records that make the files garbage are durable.
type discard struct {
	batch uint64
	group placement.GroupID
	index uint64
}

func (h host) Write(record []byte) uint64 {
	h.records = append(h.records, record...)
	return h.batch
}

func (h host) Synced() uint64 { return h.synced }

func (h host) DiscardSnapshots(group placement.GroupID, index uint64) {
	h.discards = append(h.discards, discard{h.batch, group, index})
}

func (h host) LogBytesMin() int64 { return h.Config.LogBytesMin / 64 }

func (e *Engine) flushRecords() {
	if len(e.records) == 0 {
		return
	}
	e.World.Append(e.batch, e.records)
	e.unsynced = append(e.unsynced, unsyncedBatch{e.batch, len(e.records), e.now.Monotonic})
	e.unsyncedBytes += len(e.records)
	e.logDebt += int64(len(e.records))
	e.batch, e.records = e.batch+1, e.records[:0]
}

// Synced says that the log is durable up to the batch, and how long that sync took.
func (e *Engine) Synced(batch uint64, took time.Duration) {
	e.synced = batch
	e.recentSyncs[e.syncs%uint64(len(e.recentSyncs))] = took
	e.syncs, e.syncTime = e.syncs+1, e.syncTime+took
	e.unsynced = slices.DeleteFunc(e.unsynced, func(u unsyncedBatch) bool {
		if u.batch <= batch {
			e.unsyncedBytes -= u.bytes
		}
		return u.batch <= batch
	})
	for _, h := range e.replicas {
		if h.Replica().AwaitsDisk() {
			e.touch(h.id)
		}
	}
	// Every new base comes with a discard. With none left waiting, all the
	// bases are durable, and the log before the oldest can go.
	for len(e.discards) > 0 && e.discards[0].batch <= batch {
		e.World.Discard(e.discards[0].group, e.discards[0].index)
		if e.discards = e.discards[1:]; len(e.discards) == 0 {
			if oldest := e.oldest(); oldest != nil {
				e.World.Release(oldest.Replica().BaseBatch())
			}
		}
	}
}

func (e *Engine) backedUp() bool { return e.unsyncedBytes > unsyncedBytesMax }

func (e *Engine) full() bool { return e.MemoryBytesMax > 0 && e.stateBytes >= e.MemoryBytesMax }

func (e *Engine) diskHangs() bool {
	return len(e.unsynced) > 0 && e.now.Monotonic-e.unsynced[0].since > hangTime
}

func (e *Engine) bestSyncTime() time.Duration { return slices.Min(e.recentSyncs[:]) }

func (e *Engine) diskCrawls() bool {
	own, faster := e.bestSyncTime(), 0
	for _, p := range e.neighbours {
		if p.linked() && p.syncTime*crawlFactor < own {
			faster++
		}
	}
	return own >= crawlTime && faster > 0 && 2*faster >= len(e.neighbours)
}

// tickStorage takes snapshots one at a time, evenly spaced through the log, and
// always of the group that holds back its oldest part. One round of them costs
// the size of the state, so twice as much log is allowed for it. But a start must
// replay that log, so while it costs the disk little, only a quarter of that is.
func (e *Engine) tickStorage() {
	e.stateBytes = 0
	for _, h := range e.replicas {
		if e.ticks%measureTicks == 1 {
			h.Measure()
		}
		e.stateBytes += h.Bytes()
	}
	roundBytes := max(e.LogBytesMin, 2*e.stateBytes)
	if e.now.Monotonic >= e.spareAt {
		roundBytes = max(e.LogBytesMin, e.stateBytes/2)
	}
	share := roundBytes / int64(max(1, len(e.replicas)))
	if e.saving != nil || e.logDebt < share {
		return
	}
	e.logDebt = min(e.logDebt-share, roundBytes)
	if h := e.oldest(); h != nil {
		if at := e.touch(h.id).Replica().Checkpoint(); at != nil {
			e.saving, e.spareAt = h, e.now.Monotonic+time.Duration(h.Bytes())*(time.Second/spareBytesPerSecond)
			e.World.Save(&Snapshot{h.id, at, h.State().Freeze()})
		}
	}
}

func (e *Engine) oldest() (oldest *hosted) {
	for _, h := range e.replicas {
		if oldest == nil || h.Replica().BaseBatch() < oldest.Replica().BaseBatch() {
			oldest = h
		}
	}
	return oldest
}

// Saved ends what World.Save began.
func (e *Engine) Saved(s *Snapshot, ok bool) {
	if h := e.touch(s.Group); h == e.saving {
		h.Replica().Checkpointed(s.Checkpoint, ok)
	}
	e.saving = nil
}

func (h host) CanSendSnapshot() bool { return h.transfers < transfersMax }

func (h host) SendSnapshot(install *consensus.Message) {
	h.transfers++
	h.World.Transfer(install, h.byGroup[install.Group].State().Freeze())
}

// Transferred ends what World.Transfer began.
func (e *Engine) Transferred(install *consensus.Message, ok bool) {
	e.transfers--
	if h := e.touch(install.Group); h != nil {
		h.Replica().SnapshotSent(install.To, ok)
	}
}

// Install takes in a leader's snapshot, whose file must have been saved.
func (e *Engine) Install(install *consensus.Message, state *kv.State) {
	if h := e.touch(install.Group); h != nil {
		h.Install(install, state)
	}
}
