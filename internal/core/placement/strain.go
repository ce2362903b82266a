package placement

import (
	"slices"
	"time"
)

// Nobody has to choose the number of groups, or their cells. Five policies do, and each acts only where it gains:
//
//   - A new cell gets groups of its own (growWithCells).
//   - A group that overloads its leader, or is too large to copy easily, gives slots away (divide.go).
//   - A cell that is filling up gives whole groups to one that has room (share.go).
//   - So does a cell that has clearly more load than another.
//   - Idle groups merge, if there are more than the cluster wants (merge.go).
//
// All go by what leaders last reported. A wrong report can cost some copying, and nothing else.

const (
	// groupsPerNode lets each of a failed node's peers take over one of its groups. More than that only cost CPU.
	groupsPerNode = Replicas - 1
	// BusyLoad is the least load, in operations a second, for which any data is copied.
	BusyLoad = 5000
)

// GroupsFor returns the number of groups with which so many nodes are fastest.
func GroupsFor(nodes int) int { return min(groupsPerNode*max(nodes, Replicas), GroupsMax) }

// A Strain is a load that could be eased by copying data. It is either a group's or a cell's.
type Strain struct {
	Group GroupID
	Cell  int
	// Patience is set for a group that costs more than it is worth, and says how long that must last.
	Patience time.Duration
}

// A weighing is one round of the policies.
type weighing struct {
	m     *Map
	v     *View
	seen  []Sighting
	cells [][]NodeID
	// fairLoad is what each node would lead if all led the same.
	fairLoad int
	// lasted is told of each strain. Load comes and goes, so a strain is eased only once this says that it has lasted.
	lasted func(Strain) bool
}

// Rebalance takes the next step of each policy. It orders no handoffs unless maySplit.
func (m *Map) Rebalance(v *View, seen []Sighting, maySplit bool, lasted func(Strain) bool) {
	w := weighing{m: m, v: v, seen: seen, cells: m.cells(), lasted: lasted}
	if len(w.cells) == 0 || m.Newcomers() > 0 {
		return
	}
	for _, s := range seen[Meta+1:] {
		w.fairLoad += s.Load
	}
	w.fairLoad /= len(m.active())

	if maySplit && m.Site.Open() && !m.Settings.FixedGroups && len(m.Handoffs) == 0 && !w.growWithCells() {
		if w.divideGroups(); len(m.Handoffs) == 0 {
			w.mergeGroups()
		}
	}
	if m.Site.Open() {
		w.retireGroups()
	}
	// While slots move, the groups' sizes and loads say little. But a handoff that waits for room may need a group to leave.
	if len(m.Handoffs) == 0 || slices.ContainsFunc(m.Handoffs, func(h Handoff) bool { return seen[h.Group].TakerFull }) {
		w.shareGroups()
	}
}

// fullCells is the number of cells that the nodes would make, were none short of nodes.
func (m *Map) fullCells() int { return max(1, min(len(m.cells()), len(m.active())/Replicas)) }

// growWithCells reports whether it has added groups. They are founded in the new cells, so data goes there in one copy.
func (w *weighing) growWithCells() bool {
	m := w.m
	if m.fullCells() <= max(1, m.SizedFor) {
		return false
	}
	had, nodes := m.DataGroups(), len(m.active())
	// An operator who chose fewer than the default gets no more for this, until most nodes would lead nothing.
	chosen := had < GroupsFor(m.SizedFor*Replicas) && 2*had >= nodes
	m.SizedFor = m.fullCells()
	if chosen || had >= GroupsFor(nodes) {
		return false
	}
	m.splitEvenly(GroupsFor(nodes), w.v)
	return true
}
