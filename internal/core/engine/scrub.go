package engine

import (
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// hashingsMax bounds the states that are frozen for their digests at once, as each may come to take twice its memory.
const hashingsMax = 4

type scrubbing struct {
	hashings int
	// The log before this batch has a damaged file, so every replica that needs any of it takes a checkpoint.
	damagedBefore uint64
}

func (e *Engine) tickDigests(h *hosted) {
	switch hashing := h.TickDigests(e.Map.Settings.ScrubPeriod()); {
	case hashing == nil:
	case e.hashings == hashingsMax || e.ShortOfMemory:
		hashing.Abandon()
	default:
		e.hashings++
		e.World.Hash(hashing)
	}
}

// Hashed ends what World.Hash began.
func (e *Engine) Hashed(hashing *group.Hashing, sum uint64) {
	e.hashings--
	hashing.Finish(sum)
}

// HashingFailed ends it too, and leaves the replica out of this round.
func (e *Engine) HashingFailed(hashing *group.Hashing) {
	e.hashings--
	hashing.Abandon()
}

// RewriteLog has all that the log holds so far written again from memory, and then released.
func (e *Engine) RewriteLog() { e.damagedBefore = e.batch }

// RewriteSnapshot has a snapshot replaced from memory, if a replica still rests on it.
func (e *Engine) RewriteSnapshot(id placement.GroupID, index uint64) {
	if g := e.Group(id); g != nil && g.Replica().RestsOn(index) {
		e.byGroup[id].damaged = index
	}
}

// restsOnDamage leaves out a replica that may write nothing yet.
func (e *Engine) restsOnDamage(h *hosted) bool {
	base := h.Replica().BaseBatch()
	return base != 0 && (base < e.damagedBefore || h.snapshotIsDamaged())
}

func (h *hosted) snapshotIsDamaged() bool { return h.damaged != 0 && h.Replica().RestsOn(h.damaged) }
