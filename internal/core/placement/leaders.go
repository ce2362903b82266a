package placement

import (
	"fmt"
	"slices"
)

const (
	// idleLoad is what leading a group weighs with no traffic, in operations a
	// second. Below it, leaders are in effect spread by count.
	idleLoad = 100
	// unevenPercent is how much lighter than the busiest of its cell a node
	// must be to take a leadership from it. Every handover stalls a group for
	// a moment, so small differences are left alone.
	unevenPercent = 25
)

// appointLeaders gives each group whose leader is not a member the member that
// leads the fewest.
func (m *Map) appointLeaders() {
	led := m.countLed()
	for i := range m.Groups {
		g := &m.Groups[(i+1)%len(m.Groups)] // Meta last: it must not skew the rest
		if !g.Has(g.Leader) && g.State != Retired {
			g.Leader = leastOf(g.Members, led)
			led[g.Leader]++
		}
	}
}

// countLed returns, by NodeID, how many data groups each node should lead.
func (m *Map) countLed() []int {
	led := make([]int, len(m.Nodes)+1)
	for _, g := range m.Groups[1:] {
		if g.Has(g.Leader) {
			led[g.Leader]++
		}
	}
	return led
}

// gatherLeaders has each node lead neighbouring groups, of those with the same members. Tags that differ in their last
// digit have slots a quarter of the range apart, so if nodes took turns, one could get every coach of a train.
func (m *Map) gatherLeaders() {
	leaders := map[string][]NodeID{}
	for _, g := range m.Groups[1:] {
		members := fmt.Sprint(g.Members)
		leaders[members] = append(leaders[members], g.Leader)
	}
	for i := range m.Groups[1:] {
		g := &m.Groups[1+i]
		members := fmt.Sprint(g.Members)
		slices.Sort(leaders[members])
		g.Leader, leaders[members] = leaders[members][0], leaders[members][1:]
	}
}

// BalanceLeaders takes one leadership from the busiest node of each cell whose
// load is clearly uneven, and reports whether it took any. A cell with a node
// down in v is left alone, since its leaders are not where the map says.
func (m *Map) BalanceLeaders(v *View, seen []Sighting) (changed bool) {
	load := make([]int, len(m.Nodes)+1)
	leads := make([][]GroupID, len(m.Nodes)+1)
	for g := GroupID(1); int(g) < len(m.Groups); g++ {
		leader := m.Groups[g].Leader
		load[leader] += idleLoad + seen[g].Load
		leads[leader] = append(leads[leader], g)
	}
	slots := m.countSlots()
	hotAlone := func(g GroupID) bool { return seen[g].Centre.Hot && slots[g] == 1 }
	for _, cell := range m.cells() {
		if v.downs(cell...) > 0 {
			continue
		}
		// The busiest node may have nothing to give, if one hot group is all it leads.
		slices.SortStableFunc(cell, func(a, b NodeID) int { return load[b] - load[a] })
		for _, from := range cell {
			var best GroupID
			var bestTo NodeID
			bestGain, hasHotSlot := 0, slices.ContainsFunc(leads[from], hotAlone)
			for _, g := range leads[from] {
				weight := idleLoad + seen[g].Load
				for _, to := range m.eligibleLeaders(&m.Groups[g], v) {
					gap := load[from] - load[to]
					uneven := 100*gap > unevenPercent*load[from]
					lasts := 2*gap >= 3*weight // or the next round would move it back
					matters := seen[g].Load >= idleLoad || hasHotSlot || len(leads[from]) > len(leads[to])+1
					if gain := weight * (gap - weight); uneven && lasts && matters && gain > bestGain && !m.Groups[g].Moving() {
						best, bestTo, bestGain = g, to, gain
					}
				}
			}
			if bestGain > 0 {
				m.Groups[best].Leader, changed = bestTo, true
				load[from] -= idleLoad + seen[best].Load // A substitute is of another cell, whose turn may be yet to come.
				load[bestTo] += idleLoad + seen[best].Load
				break
			}
		}
	}
	return changed
}
