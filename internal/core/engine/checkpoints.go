package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Checkpoints go round the groups, evenly spaced through the log, and always to the one that holds back its oldest
// part. A round costs the size of the state, so twice as much log is allowed for it. But a start must replay that
// log, so while it costs the disk little, only a quarter of that is, and a log that is longer is worked off.

const (
	// spareBytesPerSecond is what snapshots may write merely to shorten the next start,
	// which after a loss of power reads the whole log from a disk that may be slow.
	spareBytesPerSecond = 12 << 20
	// A snapshot that finds no room has filled the disk for a moment, and has left its record in the log.
	failedSaveRest = time.Minute

	// The log grows while snapshots are saved. So however many groups there are, a round need wait for only so many in a row.
	savesInARow = 16
	savesMax    = 128

	// Released log is deleted at the third frame at the latest: one may be under way, and the next must say that it is gone.
	framesToDelete = 3
	nudgeTicks     = 50
)

type checkpoints struct {
	logged   int64         // bytes so far, but for what checkpoints write: were that to bring on more, they would never end
	logDebt  int64         // those that no checkpoint has yet made up for
	restated int           // what checkpoints have written to this batch
	spareAt  time.Duration // when the last snapshot is paid for, at spareBytesPerSecond
	retryAt  time.Duration // after a failure, until then only new log brings on a checkpoint
	saving   []*Snapshot

	released  uint64 // a batch
	hollowed  uint64 // likewise
	deletedAt uint64 // the count of syncs by which the log before it has gone
	nudge     bool   // this batch is written even if it is empty, so that an idle node gets that far
}

// A Snapshot is a group's state at one position, on its way to this node's disk.
type Snapshot struct {
	Group placement.GroupID
	*consensus.Checkpoint
	State *kv.Frozen // Saved ends it

	of     *hosted
	logged int64 // as it was taken
}

func (e *Engine) countLog(bytes int) {
	e.logged, e.logDebt = e.logged+int64(bytes), e.logDebt+int64(bytes)
}

// roundBytes is the log that is allowed for one checkpoint of every group. A start may have to hold all of it beside the states,
// so a node that is nearly full allows less, and writes more snapshots. It never writes more than eight times its log.
func (e *Engine) roundBytes(spare bool) int64 {
	round := min(2*e.stateBytes, cmp.Or(e.MemoryBytesMax, 2*e.stateBytes))
	if spare {
		round = e.stateBytes / 2
	}
	return max(e.LogBytesMin, min(round, max(e.spareBytes(), e.stateBytes/8)))
}

func (e *Engine) tickCheckpoints() {
	if idle := len(e.unsynced) == 0 && len(e.records) == 0; idle && e.ticks%nudgeTicks == 0 {
		e.release(e.needed()) // a reason to keep the log may have gone
		e.nudge = e.syncs < e.deletedAt && (e.logged > e.LogBytesMin || e.damagedBefore != 0)
	}

	for _, h := range e.replicas {
		if !wantsCheckpoint(h) && !e.restsOnDamage(h) || e.now.Monotonic < h.retryAt || e.saves(h) || e.savesEnough() {
			continue
		}
		e.checkpoint(h)
	}

	spare := e.now.Monotonic >= e.spareAt
	round := e.roundBytes(spare)
	share := max(1, round/int64(max(1, len(e.replicas))))
	due := func(h *hosted) bool {
		return e.logDebt >= share || e.now.Monotonic >= max(e.spareAt, e.retryAt) && len(e.saving) == 0 && e.logged-h.baseAt > round+share
	}
	if e.logDebt = min(e.logDebt, round+share); !slices.ContainsFunc(e.replicas, due) {
		return
	}
	for _, h := range slices.SortedStableFunc(slices.Values(e.replicas), byBase) {
		switch {
		case h.Replica().BaseBatch() == 0 || e.saves(h):
		case e.savesEnough() || !due(h):
			return
		default:
			e.logDebt -= min(share, max(0, e.logDebt))
			e.checkpoint(h)
		}
	}
}

func wantsCheckpoint(h *hosted) bool { return h.Replica().WantsCheckpoint() }

func (e *Engine) saves(h *hosted) bool {
	return slices.ContainsFunc(e.saving, func(s *Snapshot) bool { return s.Group == h.id }) ||
		slices.ContainsFunc(e.receiving, func(o offer) bool { return o.group == h.id })
}

func (e *Engine) savesEnough() bool {
	return len(e.saving) >= min(1+len(e.replicas)/savesInARow, savesMax)
}

func byBase(a, b *hosted) int { return cmp.Compare(a.Replica().BaseBatch(), b.Replica().BaseBatch()) }

func (e *Engine) checkpoint(h *hosted) {
	defer e.payForRestating(len(e.records))
	begin := e.touch(h.id).Replica().Checkpoint
	if h.snapshotIsDamaged() {
		begin = h.Replica().Resave
	}
	at := begin()
	if at == nil {
		h.baseAt = e.logged
		return
	}
	s := &Snapshot{h.id, at, h.State().Freeze(), h, e.logged}
	e.saving = append(e.saving, s)
	e.spareAt = max(e.spareAt, e.now.Monotonic+time.Duration(h.Bytes())*(time.Second/spareBytesPerSecond))
	e.World.Save(s)
}

// payForRestating is for the records since the given length. A checkpoint writes
// the entries that are not applied yet again, and those bytes put the next one off.
func (e *Engine) payForRestating(since int) {
	bytes := len(e.records) - since
	e.restated, e.logDebt = e.restated+bytes, e.logDebt-int64(bytes)
}

// Saved ends what World.Save began.
func (e *Engine) Saved(s *Snapshot, ok bool) {
	e.saving = slices.DeleteFunc(e.saving, func(other *Snapshot) bool { return other == s })
	s.State.End()
	if ok {
		s.of.baseAt, s.of.damaged, e.retryAt = s.logged, 0, 0
	} else {
		s.of.rest = min(2*s.of.rest+consensus.TickInterval, failedSaveRest)
		e.retryAt, s.of.retryAt = e.now.Monotonic+failedSaveRest, e.now.Monotonic+s.of.rest
	}
	if e.touch(s.Group) == s.of {
		defer e.payForRestating(len(e.records))
		s.of.Replica().Checkpointed(s.Checkpoint, ok)
	}
}

func (e *Engine) release(n need) {
	switch {
	case n.found && n.from > e.hollowed:
		e.hollowed, e.deletedAt = n.from, e.syncs+framesToDelete
		e.World.Hollow(n.from)
	case !n.found && n.from > e.released:
		e.released, e.deletedAt = n.from, e.syncs+framesToDelete
		e.World.Release(n.from)
	}
}
