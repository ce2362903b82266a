package placement

import (
	"cmp"
	"maps"
	"slices"
)

// ArrangeCells puts every active node in a cell, making as many cells of five
// as there are nodes for and mixing zones within each. Changing a node's cell
// means moving all its replicas, so nodes stay where they are if they can.
// For the same reason, cells that have lost nodes are filled again, and not dissolved.
func (m *Map) ArrangeCells() {
	active := m.active()
	cells := m.cells()
	spare := without(active, slices.Concat(cells...)...)
	if Replicas < len(active) && len(active) < Replicas*len(cells) {
		m.refill(cells, spare)
		return
	}
	for g := range m.Groups {
		m.Groups[g].Cell = 0
	}
	want := max(1, len(active)/Replicas)
	slices.SortStableFunc(cells, func(a, b []NodeID) int { return len(b) - len(a) })
	for len(cells) > want {
		spare = append(spare, cells[len(cells)-1]...)
		cells = cells[:len(cells)-1]
	}
	cells = append(cells, make([][]NodeID, want-len(cells))...)

	for c := range cells {
		for len(cells[c]) < min(Replicas, len(active)) {
			from := &spare
			if len(spare) == 0 {
				from = &cells[slices.IndexFunc(cells, func(cell []NodeID) bool { return len(cell) > Replicas })]
			}
			// Of the zones that the cell lacks most, the one that has most to give.
			offered := map[string]int{}
			for _, id := range *from {
				offered[m.Node(id).Zone]++
			}
			id := slices.MinFunc(*from, func(a, b NodeID) int {
				return cmp.Or(m.inZone(cells[c], a)-m.inZone(cells[c], b), offered[m.Node(b).Zone]-offered[m.Node(a).Zone])
			})
			*from, cells[c] = without(*from, id), append(cells[c], id)
		}
	}
	for _, id := range spare {
		best := 0
		for c := range cells {
			if cmp.Or(m.inZone(cells[c], id)-m.inZone(cells[best], id), len(cells[c])-len(cells[best])) < 0 {
				best = c
			}
		}
		cells[best] = append(cells[best], id)
	}
	for m.mixZones(cells) {
	}

	// Cells have no identity beyond their nodes, so number them by those.
	slices.SortFunc(cells, func(a, b []NodeID) int { return cmp.Compare(slices.Min(a), slices.Min(b)) })
	for c, cell := range cells {
		for _, id := range cell {
			m.Node(id).Cell = c + 1
		}
	}
}

// refill puts each newcomer in a cell that is short of nodes: of those with the fewest of its zone, the smallest.
func (m *Map) refill(cells [][]NodeID, newcomers []NodeID) {
	for _, id := range newcomers {
		cells = slices.DeleteFunc(cells, func(cell []NodeID) bool { return len(cell) >= Replicas })
		slices.SortStableFunc(cells, func(a, b []NodeID) int { return cmp.Or(m.inZone(a, id)-m.inZone(b, id), len(a)-len(b)) })
		m.Node(id).Cell, cells[0] = m.Node(cells[0][0]).Cell, append(cells[0], id)
	}
}

// MixAgain arranges the cells if their zones could be mixed better, as an earlier build may have left them. It reports whether it did.
func (m *Map) MixAgain() bool {
	better := !m.pinned() && m.mixZones(m.cells()) // a trial, on a copy
	if better {
		m.ArrangeCells()
	}
	return better
}

// mixZones swaps nodes between cells wherever that leaves the two a smaller shortfall, or else the same
// one and fewer pairs of nodes sharing both a cell and a zone. It reports whether it swapped any.
func (m *Map) mixZones(cells [][]NodeID) (swapped bool) {
	for c, one := range cells {
		for _, other := range cells[:c] {
			short := m.shortfall(one) + m.shortfall(other)
			for i := range one {
				for j := range other {
					a, b := one[i], other[j]
					fewerPairs := m.inZone(one, a)+m.inZone(other, b)-2 > m.inZone(other, a)+m.inZone(one, b)
					if m.Zone(a) == m.Zone(b) || short == 0 && !fewerPairs {
						continue
					}
					one[i], other[j] = b, a
					if after := m.shortfall(one) + m.shortfall(other); after < short || after == short && fewerPairs {
						short, swapped = after, true
					} else {
						one[i], other[j] = a, b
					}
				}
			}
		}
	}
	return swapped
}

// shortfall counts the replicas of a group that the cell cannot seat without giving some zone a majority.
func (m *Map) shortfall(cell []NodeID) int {
	seats := 0
	for i, id := range cell {
		if m.inZone(cell[:i], id) < Replicas/2 {
			seats++
		}
	}
	return max(0, Replicas-seats)
}

// cells returns the active nodes of each cell that has any.
func (m *Map) cells() (cells [][]NodeID) {
	byNumber := map[int][]NodeID{}
	for _, n := range m.Nodes {
		if n.State == Active && n.Cell != 0 {
			byNumber[n.Cell] = append(byNumber[n.Cell], n.ID)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		cells = append(cells, byNumber[number])
	}
	return cells
}

// Newcomers counts the nodes that wait for a cell.
func (m *Map) Newcomers() (n int) {
	for _, node := range m.Nodes {
		if node.wanted() && node.Cell == 0 {
			n++
		}
	}
	return n
}
