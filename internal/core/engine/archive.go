package engine

import (
	"math"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file has the entries that the archive lacks outlast a restart, which is rule A11 of spec/archive.md.

// archiveLogBytesMax is how much the log on disk may grow while a checkpoint is held back for the archive.
const archiveLogBytesMax = 1 << 30

// keepForArchive has a new or restarted replica keep its whole log, until the node's shipper says how much is needed.
func (e *Engine) keepForArchive(h *hosted) {
	if h.id != placement.Meta && e.Map.IssuesMarks() {
		h.Replica().KeepTail(consensus.Archive, 0, &consensus.TailRoom{EachBytes: math.MaxInt64 / 2})
	}
}

func (e *Engine) releaseUnlessArchiving() {
	if !e.Map.IssuesMarks() {
		for _, h := range e.replicas {
			h.Replica().KeepTail(consensus.Archive, 0, nil)
		}
	}
}

// heldForArchive reports whether a start from the checkpoint would lack entries that the replica keeps for the archive.
// So the room for those in memory also bounds what a start must hold.
func (e *Engine) heldForArchive(s *Snapshot) bool {
	grown := e.logged - s.logged
	hasRoom := !e.diskFull() && (e.space.SizeBytes == 0 || e.space.FreeBytes > grown+e.stateBytes+e.Config.LogBytesMin)
	return s.of.Replica().Owes(consensus.Archive, s.Index) && grown < archiveLogBytesMax && hasRoom && !wantsCheckpoint(s.of) && !e.restsOnDamage(s.of)
}
