package placement

import "slices"

// movesPerNodeMax bounds the groups that one node sends or receives at a time,
// so that copying them leaves room for serving.
const movesPerNodeMax = 2

// traffic is what the moves that are under way ask of each node. A repair has its receiver to itself,
// so that no other move slows it.
type traffic struct {
	m         *Map
	v         *View
	moves     []int  // by NodeID
	receiving []bool // by NodeID
}

func newTraffic(m *Map, v *View) *traffic {
	t := &traffic{m, v, make([]int, len(m.Nodes)+1), make([]bool, len(m.Nodes)+1)}
	for _, g := range m.Groups {
		if g.Moving() {
			t.add(&g)
		}
	}
	return t
}

// add counts a group's move. One that waits for a node to come back, or to have room, must not hold up the others.
func (t *traffic) add(g *Group) {
	arriving := g.arriving()
	if !t.v.canTake(arriving) {
		return
	}
	for _, id := range g.Holders() {
		t.moves[id]++
	}
	for _, id := range arriving {
		t.receiving[id] = true
		if t.m.anyDead(g.Former) {
			t.moves[id] = movesPerNodeMax
		}
	}
}

// admits reports whether a group with these members may begin to move onto the arriving nodes.
func (t *traffic) admits(members, arriving []NodeID) bool {
	if t.m.anyDead(members) && slices.ContainsFunc(arriving, func(id NodeID) bool { return t.receiving[id] }) {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(members, arriving), func(id NodeID) bool { return t.moves[id] >= movesPerNodeMax })
}
