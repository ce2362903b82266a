package placement

import "slices"

// Arranging the cells anew for each node that goes would copy several times what was lost. So the cells stay as they are,
// each group is pinned to its own, and a seat that the cell cannot fill goes to a substitute from any other.
// A newcomer to the cell takes those seats back.

// pinGroups keeps each group in the cell in which it belongs now, until the cells are next arranged.
func (m *Map) pinGroups() {
	cells := m.cells()
	for c, groups := range m.shareOut(cells) {
		for _, g := range groups {
			m.Groups[g].Cell = m.Node(cells[c][0]).Cell
		}
	}
}

// pinned reports whether a node has left a cell, or a group been given one for its weight, since the cells were last arranged.
func (m *Map) pinned() bool {
	return slices.ContainsFunc(m.Groups, func(g Group) bool { return g.Cell != 0 })
}

// An objection is a reason not to give a node a seat in a group. A later one is graver,
// so a dead member keeps its seat unless there is a substitute to which there is none.
type objection int

const (
	noObjection objection = iota
	isDead
	lacksRoom
	crowdsZone
	isDown
)

// A seating chooses the members of one group from all of the cluster.
type seating struct {
	*layout
	id      GroupID
	group   *Group
	bytes   int64
	home    []NodeID // its cell
	holders []NodeID
	perZone int // the most members that a zone should have
	seated  []NodeID
}

// substitute returns the group's members, given the best that its own cell can offer.
func (l *layout) substitute(g GroupID, offered []NodeID) []NodeID {
	group := &l.m.Groups[g]
	s := seating{layout: l, id: g, group: group, bytes: l.v.bytesOf(g), home: l.cell[g], holders: group.Holders(), perZone: l.perZone(group)}
	// Those that have a replica come next, so nothing is copied without need.
	for _, id := range slices.Concat(offered, group.Members, group.Former) {
		if len(s.seated) < Replicas && !slices.Contains(s.seated, id) && l.m.Node(id).wanted() && s.objection(id) == noObjection {
			s.seated = append(s.seated, id)
		}
	}
	dead := l.deadCandidates(group)
	// Only an operator's removal makes a group smaller.
	size := max(min(Replicas, len(l.active)), min(max(VotersMin, len(group.Members)), len(l.active)+len(dead)))
	for len(s.seated) < size {
		s.seated = append(s.seated, s.best(slices.Concat(l.active, dead)))
	}
	return s.seated
}

// deadCandidates returns the dead nodes that may have seats: the group's own, or any if the living are too few for a group (R8).
func (l *layout) deadCandidates(g *Group) (dead []NodeID) {
	for _, n := range l.m.Nodes {
		if n.Dead && n.State == Active && (g.Has(n.ID) || len(l.active) < VotersMin) {
			dead = append(dead, n.ID)
		}
	}
	return dead
}

// best returns the one of the candidates that should have the next seat.
func (s *seating) best(candidates []NodeID) (best NodeID) {
	var least [5]int
	for _, id := range without(candidates, s.seated...) {
		cost := [...]int{int(s.objection(id)), outside(s.holders, id), outside(s.home, id), s.crowding(id), s.burden(s.id, id)}
		if best == 0 || slices.Compare(cost[:], least[:]) < 0 {
			best, least = id, cost
		}
	}
	return best
}

func (s *seating) objection(id NodeID) objection {
	peer, member := s.v.Peer(id), s.group.Has(id)
	switch {
	case peer.Down && (!member || s.group.awaits(id)):
		return isDown
	case s.m.inZone(s.seated, id) >= s.perZone:
		return crowdsZone
	case !member && !s.room.fitsBeside(s.group.Members, s.bytes, id), peer.full() && (!member || s.group.awaits(id)):
		return lacksRoom
	case s.m.Node(id).Dead:
		return isDead
	}
	return noObjection
}

// crowding is by how many members the node would put its zone over a minority of the group.
func (s *seating) crowding(id NodeID) int { return max(0, s.m.inZone(s.seated, id)+1-Replicas/2) }

// outside is 1 if the node is none of the nodes, and otherwise 0.
func outside(nodes []NodeID, id NodeID) int {
	if slices.Contains(nodes, id) {
		return 0
	}
	return 1
}

// perZone is a minority of a full group. If the zones are too uneven for that, the group must merely get no worse.
func (l *layout) perZone(g *Group) int {
	most := Replicas / 2
	if !l.evenZones {
		for _, id := range g.Members {
			most = max(most, l.m.inZone(g.Members, id))
		}
	}
	return most
}

// evenZones reports whether the nodes could form cells in all of which a group would outlive a zone.
func (m *Map) evenZones(nodes []NodeID) bool {
	cells, seats, size := max(1, len(nodes)/Replicas), 0, map[string]int{}
	for _, id := range nodes {
		size[m.Zone(id)]++
	}
	for _, n := range size {
		seats += min(n, cells*(Replicas/2))
	}
	return seats >= cells*Replicas
}
