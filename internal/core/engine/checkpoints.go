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
//
// From format level 13 on, a checkpoint may be a patch, which has only what has changed. A round then costs about twice its log at most,
// however short it is, so a large node keeps much less log. See journal/checkpoints.md.

const (
	// spareBytesPerSecond is what snapshots may write merely to shorten the next start,
	// which after a loss of power reads the whole log from a disk that may be slow.
	spareBytesPerSecond = 12 << 20
	// patchedRoundBytes is as long as a busy round gets with patches, unless an eighth of the state is more.
	patchedRoundBytes = 2 << 30
	// Each checkpoint may hold up the log's syncs for a few milliseconds, however small it is. So in a rush, a round lasts about so long.
	rushRound      = 10 * time.Second
	rushRoundTicks = int64(rushRound / consensus.TickInterval)
	// A large checkpoint that is written at full speed holds up the log's syncs for tens of milliseconds. With patches, so many times the log's rate keeps up.
	pacedLogTimes          = 4
	pacedBytesPerSecondMin = 64 << 20
	// A snapshot that finds no room has filled the disk for a moment, and has left its record in the log.
	failedSaveRest = time.Minute
	// A start forgets the log before a checkpoint, and with it the list of a lost primary's last writes. So a checkpoint that
	// has been saved is held back until the standby has its entries, but only for so long, and for half a round.
	heldMax = 5 * time.Second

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
	recent   int64         // those of about the last rushRoundTicks
	restated int           // what checkpoints have written to this batch
	spareAt  time.Duration // when the last snapshot is paid for, at spareBytesPerSecond
	retryAt  time.Duration // after a failure, until then only new log brings on a checkpoint
	saving   []*Snapshot
	held     []*Snapshot // These are on the disk, but their replicas do not rest on them yet.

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
	// Patch, unless it is nil, may be saved instead. The replica rests on its parent.
	Patch *kv.Patch
	// BytesPerSecond is as fast as it need be written, or 0 if it is urgent.
	BytesPerSecond int64
	// PatchBytes is set by a World that has saved the patch, for Saved to read.
	PatchBytes int64

	of *hosted
	// As it was taken:
	logged         int64
	began, spareAt time.Duration

	heldUntil time.Duration
}

func (e *Engine) countLog(bytes int) {
	e.logged, e.logDebt, e.recent = e.logged+int64(bytes), e.logDebt+int64(bytes), e.recent+int64(bytes)
}

// roundBytes is the log that is allowed for one checkpoint of every group. A start may have to hold all of it beside the states,
// with what came during a checkpoint, and that takes about half as much again in memory. So a node that is nearly full allows less, and writes more snapshots. Without patches it may write eight times its log.
func (e *Engine) roundBytes(spare bool) int64 {
	round := min(2*e.stateBytes, cmp.Or(e.MemoryBytesMax, 2*e.stateBytes))
	if spare {
		round = e.stateBytes / 2
	}
	least := e.stateBytes / 8
	if e.Map.Level.HasPatches() {
		if round = min(round, max(least, patchedRoundBytes)); spare {
			round = least
		}
		least = e.stateBytes / 32
	}
	round = max(round, min(e.recent, e.RushLogBytes))
	return max(e.LogBytesMin, min(round, max(e.spareBytes()/2, least)))
}

func (e *Engine) tickCheckpoints() {
	if idle := len(e.unsynced) == 0 && len(e.records) == 0; idle && e.ticks%nudgeTicks == 0 {
		e.release(e.needed()) // a reason to keep the log may have gone
		e.nudge = e.syncs < e.deletedAt && (e.logged > e.LogBytesMin || e.damagedBefore != 0)
	}

	e.held = slices.DeleteFunc(e.held, e.restUnlessHeld)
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
	return e.anyUnderWay(func(s *Snapshot) bool { return s.Group == h.id }) ||
		slices.ContainsFunc(e.receiving, func(o offer) bool { return o.group == h.id })
}

func (e *Engine) anyUnderWay(matches func(*Snapshot) bool) bool {
	return slices.ContainsFunc(e.saving, matches) || slices.ContainsFunc(e.held, matches)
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
	s := &Snapshot{Group: h.id, Checkpoint: at, of: h, logged: e.logged, spareAt: e.spareAt, began: e.now.Monotonic}
	s.State = h.State().FreezeAsCheckpoint(at.Index)
	if patch := s.State.Patch(); patch != nil && e.Map.Level.HasPatches() && patch.Parent() < at.Index && h.Replica().RestsOn(patch.Parent()) && !h.snapshotIsDamaged() {
		s.Patch = patch
	}
	if e.Map.Level.HasPatches() && !wantsCheckpoint(h) && !e.restsOnDamage(h) && e.logged-h.baseAt < 2*e.roundBytes(false) {
		s.BytesPerSecond = e.checkpointPace(h.Bytes())
	}
	e.saving, e.spareAt = append(e.saving, s), s.paidAt(h.Bytes())
	e.World.Save(s)
}

// checkpointPace has even a whole snapshot of a huge group end within half a round, since the log cannot be released meanwhile.
func (e *Engine) checkpointPace(groupBytes int64) int64 {
	logTimes := max(pacedLogTimes, 2*groupBytes/max(1, e.roundBytes(false)))
	return max(pacedBytesPerSecondMin, logTimes*e.recent/int64(rushRound/time.Second))
}

// paidAt is when so many bytes of the checkpoint are paid for.
func (s *Snapshot) paidAt(bytes int64) time.Duration {
	return max(s.spareAt, s.began+time.Duration(bytes)*(time.Second/spareBytesPerSecond))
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
	if s.PatchBytes > 0 && len(e.saving) == 0 {
		e.spareAt = s.paidAt(s.PatchBytes)
	}
	if !ok {
		s.of.rest = min(2*s.of.rest+consensus.TickInterval, failedSaveRest)
		e.retryAt, s.of.retryAt = e.now.Monotonic+failedSaveRest, e.now.Monotonic+s.of.rest
		e.endCheckpoint(s, false)
	} else if s.heldUntil = e.now.Monotonic + heldMax; !e.restUnlessHeld(s) {
		e.held = append(e.held, s)
	}
}

// heldForStandby is false for a checkpoint without a pace, which is urgent.
func (e *Engine) heldForStandby(s *Snapshot) bool {
	return s.BytesPerSecond > 0 && e.now.Monotonic < s.heldUntil && e.logged-s.logged < e.roundBytes(true)/2 && s.of.Replica().Lacks(consensus.Standby, s.Index)
}

// restUnlessHeld reports whether the checkpoint has ended.
func (e *Engine) restUnlessHeld(s *Snapshot) bool {
	if e.byGroup[s.Group] == s.of && (e.heldForStandby(s) || e.heldForArchive(s)) {
		return false
	}
	s.of.baseAt, s.of.damaged, e.retryAt = s.logged, 0, 0
	e.endCheckpoint(s, true)
	return true
}

func (e *Engine) endCheckpoint(s *Snapshot, ok bool) {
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
