package engine

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	unsyncedBytesMax = 64 << 20
	restateBytesMax  = 16 << 20    // with what else has yet to be synced
	hungAfter        = time.Second // with no sync
	measureTicks     = 25
	untendedTicksMax = 5 // see tendStates
	tidiedMax        = 2 // groups at once, as each may take a millisecond

	// Snapshots are counted for each peer, so that a sick one holds up no other. A few leave room on its link for
	// the groups that serve. But each takes several round trips and syncs, so groups that have stopped do not take turns.
	transfersMax       = 2
	urgentTransfersMax = 64
	urgentBytesMax     = 32 << 20 // the peer holds them in memory, beside the states that they replace

	// catchUpBytes, and half as much as the data or the spare memory, is the log that all groups together may keep for followers that catch up.
	catchUpBytes = 32 << 20
)

type storage struct {
	batch, synced uint64 // the one being filled, and the newest that is durable
	records       []byte
	unsynced      []unsyncedBatch
	unsyncedBytes int
	discards      []discard
	discarding    []file // the World is at work on those before each
	receiving     []offer
	mapShown      uint64 // see MapShown

	syncs    uint64
	syncTime time.Duration
	syncedAt time.Duration

	stateBytes int64
	reserved   int64 // bytes of log, at this tick

	untendedTicks int // since tendStates last did its work
	measureDue    bool
}

type unsyncedBatch struct {
	batch uint64
	bytes int
	since time.Duration
	news  bool // it has more than checkpoints
	need  need // once it is durable
}

// A need is the log that a start must find.
type need struct {
	from  uint64 // a batch, or 0 for all
	found bool   // and whatever the last start found
}

// A discard waits until the records that make the files garbage are durable.
type discard struct {
	batch uint64
	file  // the first to stay
}

func (h host) Write(record []byte) uint64 {
	h.records = wire.AppendBytes(h.records, record)
	return h.batch
}

func (h host) Synced() uint64 { return h.synced }

func (h host) DiscardSnapshots(group placement.GroupID, index uint64) {
	h.discards = append(h.discards, discard{h.batch, file{group, index}})
}

// LogBytesMin is one replica's part of what all of them keep in memory, however many they are.
func (h host) LogBytesMin() int64 {
	const inMemoryMax = 64 << 20 // The bound on the process allows for this much, however long the log on disk may be.
	return min(h.Config.LogBytesMin, inMemoryMax) / int64(max(64, len(h.replicas)))
}

// TailBytesMax shares a quarter of the spare memory among the groups, by their sizes.
func (h host) TailBytesMax(stateBytes int64) int64 {
	return int64(float64(stateBytes) * min(1, float64(h.spareBytes()/4)/float64(max(1, h.stateBytes))))
}

// spareBytes is the memory that the states leave for all else that grows with them: logs, and old pages that are still being read.
func (e *Engine) spareBytes() int64 {
	if e.RoomBytes == 0 {
		return math.MaxInt64
	}
	return max(0, e.RoomBytes-e.stateBytes*9/8)
}

// ReserveLog serves the groups in order. Were they to share alike, none might get enough.
func (h host) ReserveLog(bytes int64) bool {
	if h.ShortOfMemory || h.reserved+bytes > catchUpBytes+min(h.stateBytes, h.spareBytes())/2 {
		return false
	}
	h.reserved += bytes
	return true
}

func (h host) CanRestate(bytes int64) bool {
	return int64(h.unsyncedBytes+len(h.records))+bytes <= min(restateBytesMax, h.Config.LogBytesMin)
}

func (e *Engine) flushRecords() {
	if len(e.records) == 0 && !e.nudge {
		return
	}
	u := unsyncedBatch{batch: e.batch, bytes: len(e.records), since: e.now.Monotonic, news: len(e.records) > e.restated}
	if n := len(e.discards); n > 0 && e.discards[n-1].batch == e.batch { // every new base comes with one
		u.need = e.needed()
	}
	e.World.Append(e.batch, e.records)
	e.unsynced, e.unsyncedBytes = append(e.unsynced, u), e.unsyncedBytes+u.bytes
	e.countLog(len(e.records) - e.restated)
	e.batch, e.records, e.restated, e.nudge = e.batch+1, e.records[:0], 0, false
}

// Synced says that the log is durable up to the batch, and how long that sync took.
func (e *Engine) Synced(batch uint64, took time.Duration) {
	e.synced, e.syncedAt = batch, e.now.Monotonic
	e.policy.Synced(took)
	e.syncs, e.syncTime = e.syncs+1, e.syncTime+took
	frameBytes, news := 0, false
	e.unsynced = slices.DeleteFunc(e.unsynced, func(u unsyncedBatch) bool {
		if u.batch <= batch {
			frameBytes, news = frameBytes+u.bytes, news || u.news
			e.release(u.need)
		}
		return u.batch <= batch
	})
	if e.unsyncedBytes -= frameBytes; news {
		e.countLog(e.padding(frameBytes))
	}
	for _, h := range e.replicas {
		if h.Replica().AwaitsDisk() {
			e.touch(h.id).task.heard = true
		}
	}
	for len(e.discards) > 0 && e.discards[0].batch <= batch {
		e.World.Discard(e.discards[0].group, e.discards[0].index)
		e.discards, e.discarding = e.discards[1:], append(e.discarding, e.discards[0].file)
	}
}

// Discarded ends what World.Discard began, whether or not the files are gone.
func (e *Engine) Discarded(group placement.GroupID, index uint64) {
	if i := slices.Index(e.discarding, file{group, index}); i >= 0 {
		e.discarding = slices.Delete(e.discarding, i, i+1)
	}
}

// doomed reports whether a discard may yet take the file. Only a replica that has left can have been past one that its successor needs.
func (e *Engine) doomed(f file) bool {
	takes := func(before file) bool { return before.group == f.group && f.index < before.index }
	return slices.ContainsFunc(e.discarding, takes) || slices.ContainsFunc(e.discards, func(d discard) bool { return takes(d.file) })
}

// padding takes room too, and a start must read it. Under a light load it is most of the log.
func (e *Engine) padding(frameBytes int) int {
	block := max(1, e.BlockBytes)
	return (block - frameBytes%block) % block
}

// MapShown gives the version that a read of group 0 has returned, since this process started.
// No file can show that a map is new enough to say which groups the disk holds: it may have gone back with the map.
func (e *Engine) MapShown(version uint64) { e.mapShown = version }

// AwaitsMap reports whether the engine keeps some data only until MapShown is called.
func (e *Engine) AwaitsMap() bool {
	useless := func(h *hosted) bool { return h.Replica().MovedOff() || h.Replica().UnfitToFound() }
	return e.mapShown == 0 && (e.Incomplete || slices.ContainsFunc(e.replicas, useless))
}

// mapIsCurrent reports whether the node's map has every move that began before this process did.
func (e *Engine) mapIsCurrent() bool { return e.mapShown != 0 && e.Map.Version >= e.mapShown }

// needed holds once all that has been written is durable.
func (e *Engine) needed() need {
	var batch uint64
	if len(e.replicas) == 0 { // No checkpoint will release a damaged log.
		batch = e.damagedBefore
	}
	for _, h := range e.replicas {
		if base := h.Replica().BaseBatch(); base != 0 && (batch == 0 || base < batch) {
			batch = base
		}
	}
	return need{batch, batch != 0 && e.keepsLog()}
}

// keepsLog reports whether the log that the start found may have the only copy of a group: it
// missed something, and a group has since neither been copied here nor moved off.
func (e *Engine) keepsLog() bool {
	if slices.ContainsFunc(e.replicas, wantsCheckpoint) { // though it may have been vouched for
		return true
	}
	if !e.Incomplete {
		return false
	}
	if !e.mapIsCurrent() { // a group may have come back by a map that the node lacks
		return true
	}
	for id, g := range e.Map.Groups {
		if h := e.byGroup[id]; h != nil && h.Replica().BaseBatch() == 0 || h == nil && slices.Contains(g.Holders(), e.Self) {
			return true
		}
	}
	e.Incomplete = false
	return false
}

func (e *Engine) backedUp() bool { return e.unsyncedBytes > unsyncedBytesMax }

// refusal tells a disk that has stopped from one that is overloaded. Clients wait for the one, and spare the other.
func (e *Engine) refusal() group.Outcome {
	if e.now.Monotonic-e.syncedAt >= hungAfter {
		return group.Unavailable
	}
	return group.Busy
}

func (e *Engine) full() bool { return e.ShortOfMemory || e.atLimit(e.stateBytes) }

func (e *Engine) atLimit(bytes int64) bool { return e.MemoryBytesMax > 0 && bytes >= e.MemoryBytesMax }

func (e *Engine) tickStorage() {
	e.reserved, e.recent = 0, e.recent-e.recent/rushRoundTicks
	e.measureDue = e.measureDue || e.ticks%measureTicks == 1
	e.untendedTicks++
	e.tendStates()
}

// tendStates measures the groups' states and takes checkpoints, once for each tick. Both would have to wait for
// what is being applied aside, so they are left for a turn in which nothing is, unless none comes.
func (e *Engine) tendStates() {
	e.flushJobs()
	if e.untendedTicks < untendedTicksMax && e.World.BusyAside() {
		return
	}
	e.stateBytes = 0
	tidied := 0
	for _, h := range e.replicas {
		if e.measureDue {
			if tidied < tidiedMax && h.Tidy() {
				tidied++
			}
			h.Measure()
		}
		e.stateBytes += h.Bytes()
	}
	e.measureDue, e.untendedTicks = false, 0
	e.tickCheckpoints()
}

// CanSendSnapshot spares a node whose disk has stopped: each snapshot would wait in its memory.
// One that can take no more gets only those that the cluster cannot do without. A voter in doubt
// cannot wait until then: no leader is elected with its help, and only a leader could send it one.
func (h host) CanSendSnapshot(group placement.GroupID, to placement.NodeID, urgent bool) bool {
	transfers, bytes := h.peer(to).transfers, h.byGroup[group].Bytes()
	for _, t := range transfers {
		bytes += t.bytes
	}
	room := len(transfers) < transfersMax || urgent && len(transfers) < urgentTransfersMax && bytes <= urgentBytesMax
	fits := urgent || group == placement.Meta || !h.peer(to).takesNoMore() || h.byGroup[group].Replica().DoubtsVoter(to)
	return room && fits && h.policy.Health(to).Stores
}

// A transfer is a snapshot on its way to a peer.
type transfer struct {
	group placement.GroupID
	bytes int64
}

func (h host) transfer(install *consensus.Message, state *kv.State) {
	p, g := h.peer(install.To.Node()), h.byGroup[install.Group]
	p.transfers = append(p.transfers, transfer{g.id, g.Bytes()})
	frozen := state.Freeze()
	if h.Map.Level.NamesSources() {
		g.NameSource(frozen)
	}
	h.World.Transfer(install, frozen)
}

// Transferred ends what World.Transfer began.
func (e *Engine) Transferred(install *consensus.Message, ok bool) {
	p := e.peer(install.To.Node())
	i := slices.IndexFunc(p.transfers, func(t transfer) bool { return t.group == install.Group })
	p.transfers = slices.Delete(p.transfers, i, i+1)
	if h := e.touch(install.Group); h != nil {
		h.Replica().SnapshotSent(install.To, ok)
	}
}

// A file holds a snapshot. Its name does not say of which history.
type file struct {
	group placement.GroupID
	index uint64
}

// An offer is a leader's snapshot that is being saved. Equal ones hold the same state.
type offer struct {
	file
	term uint64
}

func offerOf(install *consensus.Message) offer {
	return offer{file{install.Group, install.Index}, install.LogTerm}
}

var (
	errBeingSaved = errors.New("another of that index is being saved")
	errDoomed     = errors.New("those of an earlier replica have yet to be deleted")
)

// Offer is told of a leader's snapshot before anything is written. If it says to save that, Install must follow.
//
// Only one that is past the replica's own is saved, and no other state is written under its name meanwhile. So no history's replaces another's.
// A copy is saved too: its sender has given up on the first, which may be stuck.
func (e *Engine) Offer(install *consensus.Message) (save bool, err error) {
	h, o := e.touch(install.Group), offerOf(install)
	switch {
	case h == nil:
		return false, nil
	case !h.Replica().Needs(install):
		h.Install(install, nil) // to acknowledge it
		return false, nil
	case slices.ContainsFunc(e.receiving, func(other offer) bool { return other.file == o.file && other != o }),
		e.anyUnderWay(func(s *Snapshot) bool { return o.file == file{s.Group, s.Index} }):
		return false, errBeingSaved
	case e.doomed(o.file):
		return false, errDoomed
	}
	e.receiving = append(e.receiving, o)
	return true, nil
}

// CrampedBy reports whether an offered snapshot, whose file has so many bytes, has too little room beside the state that it replaces.
func (e *Engine) CrampedBy(install *consensus.Message, fileBytes int64) bool {
	const worthParts = 8 // To drop less than this part of it is no help.
	g := e.Group(install.Group)
	return g != nil && install.Group != placement.Meta && g.Bytes() > fileBytes/worthParts && max(g.Bytes(), fileBytes) > e.spareBytes()/2
}

// Vacate has a replica drop its keys for an offered snapshot that has been saved, and reports whether it has.
// It then neither votes nor takes entries until Install. If the file cannot be loaded after all, the node must start again.
func (e *Engine) Vacate(install *consensus.Message) bool {
	h := e.touch(install.Group)
	if h == nil || !h.Replica().Needs(install) || h.Replica().Leads() {
		return false
	}
	e.Log.Info("has no memory for two copies of a group, and drops its own while it loads the leader's", "group", h.id)
	h.Vacate()
	return true
}

// Install ends what Offer began, and takes in the snapshot if its file has been saved. The state, if there is one, is the engine's to close.
func (e *Engine) Install(install *consensus.Message, state *kv.State, saved bool) {
	if i := slices.Index(e.receiving, offerOf(install)); i >= 0 {
		e.receiving = slices.Delete(e.receiving, i, i+1)
	}
	if h := e.touch(install.Group); h != nil && saved {
		h.Install(install, state)
	} else if state != nil {
		state.Close()
	}
}
