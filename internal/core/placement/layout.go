package placement

import (
	"cmp"
	"slices"
)

// A layout says, one group at a time, where groups would be better off: all in
// one cell, in as many zones as it has, and shared evenly among cells and
// nodes. Each suggestion improves on the map as it then is, so however few of
// them are taken at a time, they come to an end.
type layout struct {
	m    *Map
	v    *View      // for who is down
	cell [][]NodeID // by GroupID: the cell that it belongs in, which may have no nodes left
	held []int      // by NodeID: replicas of data groups
	room room

	// The rest is set only if some groups may need substitutes.
	active    []NodeID
	evenZones bool
}

func newLayout(m *Map, v *View) *layout {
	l := &layout{m: m, v: v, cell: make([][]NodeID, len(m.Groups)), held: make([]int, len(m.Nodes)+1), room: newRoom(m, v)}
	cells := m.cells()
	short := func(cell []NodeID) bool { return len(cells) > 1 && len(cell) < Replicas }
	if m.pinned() || m.hasDead() || slices.ContainsFunc(cells, short) {
		l.active = m.active()
		l.evenZones = m.evenZones(l.active)
	}
	for c, groups := range m.shareOut(cells) {
		for _, g := range groups {
			l.cell[g] = cells[c]
		}
	}
	for g := range GroupID(len(m.Groups)) {
		l.count(g, +1)
	}
	return l
}

// suggest returns the best members for the group, ascending. Its present ones
// stay unless there is something to gain.
func (l *layout) suggest(g GroupID) []NodeID {
	if l.m.Groups[g].State == Retired {
		return nil
	}
	cell, now := l.cell[g], l.m.Groups[g].Members
	// cost is what it takes to seat a node beside those already chosen.
	var members []NodeID
	cost := func(id NodeID) []int {
		down := l.v.downs(id)
		if slices.Contains(now, id) && !l.m.Groups[g].awaits(id) {
			down = 0 // A member that is down keeps its place until it is removed or taken for dead, unless it has yet to take that place.
		}
		return []int{down, l.m.inZone(members, id), l.burden(g, id)}
	}
	for len(members) < min(Replicas, len(cell)) {
		members = append(members, slices.MinFunc(without(cell, members...), func(a, b NodeID) int {
			return slices.Compare(cost(a), cost(b))
		}))
	}
	if l.active != nil {
		members = l.substitute(g, members)
	}
	slices.Sort(members)
	return members
}

// burden ranks nodes for a seat in the group by the replicas that they hold. A member's own seat must not count against it,
// or two nodes would take the seat by turns for ever. One that holds just one more than another is not worth a move.
func (l *layout) burden(g GroupID, id NodeID) int {
	switch group, halves := &l.m.Groups[g], 2*l.held[id]; {
	case !group.Has(id):
		return halves
	case g == Meta:
		return -1
	case group.Cell != 0: // After a loss it must hold half as many again, or evening out could copy as much as the repair does.
		return halves*2/3 - 3
	default:
		return halves - 3
	}
}

// set changes the group's members in the map.
func (l *layout) set(g GroupID, members []NodeID) {
	l.room.add(l.v.bytesOf(g), without(members, l.m.Groups[g].Members...)...)
	l.count(g, -1)
	l.m.Groups[g].Members, l.m.Groups[g].Epoch = members, l.m.Version
	l.count(g, +1)
}

func (l *layout) count(g GroupID, change int) {
	if g != Meta {
		for _, id := range l.m.Groups[g].Members {
			l.held[id] += change
		}
	}
}

// finishRoundsMax keeps a flaw in the suggestions from stopping the controller. It would only spoil a forecast.
const finishRoundsMax = 100

// finish takes every suggestion at once, until there are none.
func (m *Map) finish(v *View) {
	l := newLayout(m, v)
	for round, changed := 0, true; changed && round < finishRoundsMax; round++ {
		changed = false
		for g := range GroupID(len(m.Groups)) {
			if members := l.suggest(g); !slices.Equal(members, m.Groups[g].Members) {
				l.set(g, members)
				changed = true
			}
		}
	}
}

// shareOut returns the groups of each cell. A group belongs where most of its
// replicas are, until a cell has more than its size calls for.
// While groups are pinned, none changes cells, and one whose cell has no nodes left is in none.
func (m *Map) shareOut(cells [][]NodeID) [][]GroupID {
	const none = -1
	cellOf := slices.Repeat([]int{none}, len(m.Nodes)+1)
	for c, cell := range cells {
		for _, id := range cell {
			cellOf[id] = c
		}
	}
	home := func(g GroupID) int {
		if pin := m.Groups[g].Cell; pin != 0 {
			return slices.IndexFunc(cells, func(cell []NodeID) bool { return m.Node(cell[0]).Cell == pin })
		}
		best, most := none, 0
		for _, id := range m.Groups[g].Members {
			if c := cellOf[id]; c != none {
				if n := len(cells[c]) - len(without(cells[c], m.Groups[g].Members...)); n > most {
					best, most = c, n
				}
			}
		}
		return best
	}
	shares := make([][]GroupID, len(cells))
	// fuller compares groups a node in two cells, with half a group more or less in each.
	fuller := func(c, halvesC, d, halvesD int) bool {
		return (2*len(shares[c])+halvesC)*len(cells[d]) > (2*len(shares[d])+halvesD)*len(cells[c])
	}
	extremes := func() (emptiest, fullest int) {
		for c := range cells {
			if fuller(emptiest, 1, c, 1) {
				emptiest = c
			}
			if fuller(c, -1, fullest, -1) {
				fullest = c
			}
		}
		return emptiest, fullest
	}

	var homeless []GroupID
	for g := GroupID(1); int(g) < len(m.Groups); g++ {
		if c := home(g); c != none {
			shares[c] = append(shares[c], g)
		} else if m.Groups[g].Cell == 0 && m.Groups[g].State != Retired {
			homeless = append(homeless, g)
		}
	}
	for _, g := range homeless {
		c, _ := extremes()
		shares[c] = append(shares[c], g)
	}
	pinned := m.pinned()
	for to, from := extremes(); !pinned && fuller(from, -1, to, 1); to, from = extremes() {
		// Taking turns by leader keeps the leaders of those that stay even.
		led := map[NodeID]int{}
		for _, g := range shares[from] {
			led[m.Groups[g].Leader]++
		}
		g := slices.MaxFunc(shares[from], func(a, b GroupID) int {
			return cmp.Or(len(m.Groups[b].Former)-len(m.Groups[a].Former), led[m.Groups[a].Leader]-led[m.Groups[b].Leader])
		})
		shares[from] = slices.DeleteFunc(shares[from], func(h GroupID) bool { return h == g })
		shares[to] = append(shares[to], g)
	}
	if c := home(Meta); c != none || m.Groups[Meta].Cell == 0 {
		shares[max(0, c)] = append(shares[max(0, c)], Meta)
	}
	return shares
}
