package placement

import "slices"

// movesPerNodeMax bounds the groups that one node sends or receives at a time,
// so that copying them leaves room for serving.
const movesPerNodeMax = 2

// traffic is what the moves that are under way ask of each node.
type traffic struct {
	v     *View
	moves []int // by NodeID
}

func newTraffic(m *Map, v *View) *traffic {
	t := &traffic{v, make([]int, len(m.Nodes)+1)}
	for _, g := range m.Groups {
		if g.Moving() {
			t.add(&g)
		}
	}
	return t
}

// add counts a group's move. One that waits for a node to come back, or to have room, must not hold up the others.
func (t *traffic) add(g *Group) {
	if !t.v.canTake(g.arriving()) {
		return
	}
	for _, id := range g.Holders() {
		t.moves[id]++
	}
}

// admits reports whether a group with these members may begin to move onto the arriving nodes.
func (t *traffic) admits(members, arriving []NodeID) bool {
	return !slices.ContainsFunc(slices.Concat(members, arriving), func(id NodeID) bool { return t.moves[id] >= movesPerNodeMax })
}
