package group

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// A Survivor is what `tappet recover` needs to know of a replica.
type Survivor struct {
	Status
	Replica consensus.Survivor `json:"replica"`
	// Backup is the one from which the group was filled, or is being filled.
	Backup kv.BackupID `json:"backup,omitempty"`
	// HandedInLog is like Handed, but for the entries that are not applied, and may not be committed.
	HandedInLog uint64 `json:"handed_in_log,omitempty"`
}

// Survivor describes the group on this node.
func (g *Group) Survivor() Survivor {
	g.Measure()
	return Survivor{g.Status(), g.replica.Survivor(), g.State().Restoration().Backup, kv.HandedIn(g.unapplied())}
}

// Whole returns the state, and the entries of the log that it lacks, committed or not.
func (g *Group) Whole() (_ *kv.Frozen, rest [][]byte) { return g.State().Freeze(), g.unapplied() }

// MayHaveKeys reports whether the state has keys, or the rest of the log writes any.
func (g *Group) MayHaveKeys() bool {
	return g.vacated || g.State().Keys() > 0 || kv.WritesKeys(g.unapplied())
}

func (g *Group) unapplied() (rest [][]byte) {
	for at, entry := range g.replica.Unapplied().All() {
		if at.Index > g.replayed {
			rest = append(rest, bytes.Clone(entry))
		}
	}
	return rest
}
