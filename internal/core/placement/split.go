package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A split adds empty groups to the map, with a list of the handoffs that will give them their share of the slots.
// The controller then founds each group, starts the handoffs a few at a time, and enters each in the table when it is over.

const (
	// A node holds the slots of a handoff twice until it is over. These two keep that to an eighth of all slots.
	handoffSlotsMax    = 512
	handoffsPerNodeMax = 4
)

// A Handoff is an order to pass a range of slots from their group, the giver, to another, the taker. Only a Correction withdraws it.
type Handoff struct {
	SlotRange
	To GroupID `json:"to"`
	// Version is that of the map in which the handoff was started, or 0 while it waits for its turn.
	Version uint64 `json:"version,omitempty"`
}

// Started reports whether the handoff has had its turn. A group is in only one such handoff at a time.
func (h Handoff) Started() bool { return h.Version != 0 }

// A ReplicaID names one directory's replica of a group. It is a membership.ID.
type ReplicaID uint64

// A Founding is how far a group has come that a split has added.
type Founding struct {
	// Voters are the group's first, and Epoch was the group's when they were chosen. They are set once.
	Voters []ReplicaID `json:"voters,omitempty"`
	Epoch  uint64      `json:"epoch,omitempty"`
}

// SeeksVoters reports whether the group is waiting for each of its members to save an empty replica.
func (g *Group) SeeksVoters() bool { return g.Founding != nil && len(g.Founding.Voters) == 0 }

// Split raises the number of data groups, unless the map has that many already. No merge will go below it.
func (m *Map) Split(groups int, v *View) error {
	switch had := m.DataGroups(); {
	case groups == had:
	case !m.Site.Open():
		return errors.New("this site does not serve, and its groups follow those of the primary; split that")
	case groups < had:
		return fmt.Errorf("the cluster already has %d groups, and their number cannot be lowered by a split; idle ones merge, down to the setting min-groups", had)
	case groups > GroupsMax:
		return fmt.Errorf("a cluster can have at most %d groups, not %d", GroupsMax, groups)
	case len(m.Handoffs) > 0:
		return fmt.Errorf("the cluster is still splitting into %d groups; wait for that with 'tappet split --groups %[1]d'", had)
	default:
		m.splitEvenly(groups, v)
	}
	m.Settings.GroupsMin = groups
	return nil
}

func (m *Map) splitEvenly(groups int, v *View) {
	m.addGroups(groups, 0, v)
	m.Handoffs = planHandoffs(m.Slots, m.InUse())
	m.Slots = m.Slots.cutFor(m.Handoffs)
}

// addGroups adds empty groups until there are so many. They are pinned to the cell, unless that is 0.
func (m *Map) addGroups(groups, cell int, v *View) {
	first := GroupID(len(m.Groups))
	for range groups - m.DataGroups() {
		m.Groups = append(m.Groups, Group{Cell: cell, Founding: &Founding{}})
	}
	l := newLayout(m, v)
	for g := first; int(g) < len(m.Groups); g++ {
		l.set(g, l.suggest(g))
	}
	m.appointLeaders()
}

// planHandoffs evens out the slots among the groups, which are in order. Those that have too many give their highest.
func planHandoffs(t *SlotTable, groups []GroupID) (plan []Handoff) {
	to := groups[len(groups)-1]
	surplus := make([]int, to+1)
	for _, r := range t.ranges {
		surplus[r.Group] += r.Len()
	}
	for i, g := range groups {
		surplus[g] -= (Slots + len(groups) - 1 - i) / len(groups) // The first groups keep the odd slots.
	}
	for _, r := range slices.Backward(t.ranges) {
		for left := r.Len(); left > 0 && surplus[r.Group] > 0; {
			for surplus[to] >= 0 {
				to--
			}
			n := min(left, surplus[r.Group], -surplus[to], handoffSlotsMax)
			left, surplus[r.Group], surplus[to] = left-n, surplus[r.Group]-n, surplus[to]+n
			first := r.First + uint16(left)
			plan = append(plan, Handoff{SlotRange: SlotRange{first, first + uint16(n) - 1, r.Group}, To: to})
		}
	}
	return plan
}

// FoundGroups chooses the voters of each new group once all of its members have volunteered a replica,
// and notes the groups that have begun to commit.
func (m *Map) FoundGroups(volunteer func(GroupID, NodeID) ReplicaID, commits func(GroupID) bool) {
	for id := range GroupID(len(m.Groups)) {
		switch g := &m.Groups[id]; {
		case g.SeeksVoters():
			voters := make([]ReplicaID, len(g.Members))
			for i, node := range g.Members {
				voters[i] = volunteer(id, node)
			}
			if !slices.Contains(voters, 0) {
				g.Founding = &Founding{voters, g.Epoch}
			}
		case g.Founding != nil && commits(id):
			g.Founding = nil
		}
	}
}

// foundingMax is how long a new group gets for its first commit, once it has voters and most of its nodes are up.
const foundingMax = 20 * time.Second

// ReplaceUnfounded retires each new group that has failed to commit, as it does for good if half of its founders lose their disks.
// Another is added to take its share. Its own voters cannot be chosen again, since the first ones may have elected a leader unseen.
func (m *Map) ReplaceUnfounded(v *View, commits func(GroupID) bool, lasted func(Strain) bool) {
	for id := range GroupID(len(m.Groups)) {
		g := m.Groups[id]
		if g.Founding == nil || !m.Site.Open() || g.SeeksVoters() || !v.MajorityUp(g.Members) || len(m.Groups)-1-m.DataGroups() >= retiredMax {
			continue
		}
		// After the loss of a map, a giver that has yet to be recovered may know of a handoff that this map does not.
		mayHaveBegun := func(h Handoff) bool { return h.To == id && (h.Started() || !commits(h.Group)) }
		if m.countSlots()[id] > 0 || slices.ContainsFunc(m.Handoffs, mayHaveBegun) || !lasted(Strain{Group: id, Patience: foundingMax}) {
			continue
		}
		m.Groups[id] = Group{State: Retired, Epoch: g.Epoch}
		m.addGroups(m.DataGroups()+1, g.Cell, v)
		for i, h := range m.Handoffs {
			if h.To == id {
				m.Handoffs[i].To = GroupID(len(m.Groups) - 1)
			}
		}
	}
}

// FinishHandoffs enters in the table the slots that their givers have dropped.
func (m *Map) FinishHandoffs(seen []Sighting) {
	m.Handoffs = slices.DeleteFunc(m.Handoffs, func(h Handoff) bool {
		over := h.Started() && m.Site.Open() && seen[h.Group].Handed >= h.Version
		if over {
			m.Slots, m.Groups[h.To].Took = m.Slots.After(h), h.Version
		}
		if giver := &m.Groups[h.Group]; over && giver.State == Merging {
			giver.Gave = h.Version
		}
		return over
	})
}

// StartHandoffs starts those whose groups are both ready and in no other, as far as their nodes are not too busy.
//
// A taker checks its room only for its own handoff. So a node gets a second only if it has room for both at their largest,
// which is the size of their givers.
func (m *Map) StartHandoffs(v *View, ready func(GroupID) bool) {
	engaged, busy := make([]bool, len(m.Groups)), make([]int, len(m.Nodes)+1)
	room, taking := newRoom(m, v), make([]bool, len(m.Nodes)+1)
	nodesOf := func(h Handoff) []NodeID {
		return append(without(m.Groups[h.Group].Members, m.Groups[h.To].Members...), m.Groups[h.To].Members...)
	}
	occupy := func(h Handoff) {
		engaged[h.Group], engaged[h.To] = true, true
		for _, id := range nodesOf(h) {
			busy[id]++
		}
		for _, id := range m.Groups[h.To].Members {
			taking[id] = true
			room.add(v.bytesOf(h.Group), id)
		}
	}
	crowded := func(h Handoff) bool {
		full := func(id NodeID) bool { return taking[id] && !room.fits(v.bytesOf(h.Group), id) }
		overworked := func(id NodeID) bool { return busy[id] >= handoffsPerNodeMax }
		return slices.ContainsFunc(m.Groups[h.To].Members, full) || slices.ContainsFunc(nodesOf(h), overworked)
	}
	for _, h := range m.Handoffs {
		if h.Started() {
			occupy(h)
		}
	}
	for i, h := range m.Handoffs {
		if !engaged[h.Group] && !engaged[h.To] && ready(h.Group) && ready(h.To) && !crowded(h) {
			m.Handoffs[i].Version = m.Version
			occupy(h)
		}
	}
}

// SlotsToHandOver counts the slots that have yet to reach their groups.
func (m *Map) SlotsToHandOver() (slots int) {
	for _, h := range m.Handoffs {
		slots += h.Len()
	}
	return slots
}
