package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/format"
)

// Found returns version 1 of the map of a cluster with the given number of
// data groups. Nodes get their IDs in the order given, from 1.
func Found(cluster string, nodes []Node, groups int) (*Map, error) {
	if err := CheckNodeCount(len(nodes)); err != nil {
		return nil, err
	}
	if groups < 1 || groups > GroupsMax {
		return nil, fmt.Errorf("the number of groups must be from 1 to %d, not %d", GroupsMax, groups)
	}
	m := &Map{Cluster: cluster, Version: 1, Groups: make([]Group, groups+1), Slots: EvenSlots(groups), Level: format.Spoken.Newest}
	for _, n := range nodes {
		if err := CheckZoneSpelling(n.Zone, m.Nodes); err != nil {
			return nil, err
		}
		if m.Named(n.Name) != nil {
			return nil, fmt.Errorf("two nodes are named %q; give each its own --name", n.Name)
		}
		if err := m.Add(n); err != nil {
			return nil, err
		}
	}
	m.ArrangeCells()
	m.SizedFor = len(m.cells())
	m.finish(NewView(m, 0))
	m.appointLeaders()
	m.gatherLeaders()
	return m, nil
}

// Add gives the node the next ID. It gets no replicas until it has a cell.
func (m *Map) Add(n Node) error {
	if len(m.Nodes) == math.MaxUint16-1 {
		return errors.New("the cluster has used up its node numbers")
	}
	n.ID, n.Cell, n.State = NodeID(len(m.Nodes)+1), 0, Active
	m.Nodes = append(m.Nodes, n)
	return nil
}

// Replace moves every replica of a node to one that the map gives none, and has the first leave. No group shrinks, and nothing
// else moves unless the zones must be mixed again. As in any move, each group keeps its old voter until the new one has caught up.
func (m *Map) Replace(old, by NodeID) {
	from, to := m.Node(old), m.Node(by)
	to.Zone, to.Cell, to.State, from.State = cmp.Or(to.Zone, from.Zone), from.Cell, from.State, Leaving
	to.Retired, to.Dead = from.Retired, false
	for _, id := range m.GroupsOn(old) {
		g := &m.Groups[id]
		g.Former, g.Members, g.Epoch = g.Holders(), append(without(g.Members, old), by), m.Version
		slices.Sort(g.Members)
		if g.Leader == old {
			g.Leader = by
		}
	}
	if to.Zone != from.Zone {
		m.ArrangeCells()
	}
}

// Retire marks the named node as leaving, unless one of its groups would be
// left without a majority of nodes that are up in v, and of help. The map knows neither how far a move
// has come nor whose disk is full, so word gives a group's leader's: whether it works, and which voters it lacks.
func (m *Map) Retire(name string, v *View, word func(GroupID) (commits bool, lacks []NodeID)) error {
	id, err := m.Find(name)
	if err != nil {
		return err
	}
	if n := m.Node(id); n.State == Leaving { // its successor, if it has one, stays
		n.Retired = true
		return nil
	}
	if m.Sole() {
		return fmt.Errorf("%s is the last node", name)
	}
	if len(without(m.active(), id)) < VotersMin {
		return fmt.Errorf("a cluster keeps at least %d nodes; start another with --join before you remove %s", VotersMin, name)
	}
	after := m.Next()
	after.dismiss(id)
	after.finish(v)
	for g, group := range m.Groups {
		now, members := group.Members, after.Groups[g].Members
		commits, lacks := word(GroupID(g))
		able := without(members, lacks...)
		switch {
		case group.SeeksVoters():
			// It has neither voters nor data yet, so it has no majority to lose.
		case v.Peer(id).Down && (!group.Has(id) || group.Moving() && commits):
			// The group does without the node already, and StartMoves sends it nowhere that lacks a majority.
		case group.Has(id) && !v.MajorityUp(now):
			return fmt.Errorf("group %d has lost its majority, and cannot change members without one; bring its nodes back first", g)
		case !slices.Equal(now, members) && !v.MajorityUp(members):
			return fmt.Errorf("removing %s would cost group %d its majority; first add a node, or bring back or remove those that are down", name, g)
		case !slices.Equal(now, members) && 2*(len(able)-v.downs(able...)) <= len(members):
			return fmt.Errorf("removing %s would cost group %d its majority, as it cannot count on some that are up; see 'tappet status', and mend or remove those first", name, g)
		}
	}
	m.dismiss(id)
	for i, n := range m.Nodes {
		if n.Name == m.Node(id).Name { // also those that it had replaced
			m.Nodes[i].Retired = true
		}
	}
	return nil
}

// dismiss has the node leave. The cells stay as they are, unless a newcomer waits or all nodes are to hold every group.
func (m *Map) dismiss(id NodeID) {
	if m.Node(id).Cell != 0 {
		m.pinGroups()
	}
	m.Node(id).State = Leaving
	if m.Newcomers() > 0 || len(m.active()) <= Replicas {
		m.ArrangeCells()
	}
}
