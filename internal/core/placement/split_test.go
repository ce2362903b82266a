package placement

import (
	"fmt"
	"slices"
	"testing"
)

func TestSplitsEndWithEvenSharesOfSlots(t *testing.T) {
	var nodes []Node
	for i := range 12 {
		nodes = append(nodes, Node{Name: fmt.Sprint("n", i)})
	}
	m, err := Found("c", nodes, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, groups := range []int{2, 3, 7, 60, 61, 500} {
		m = m.Next()
		if err := m.Split(groups, NewView(m, 0)); err != nil {
			t.Fatal(err)
		}
		if _, err := Decode(m.Encode()); err != nil {
			t.Fatal(err)
		}
		for len(m.Handoffs) > 0 {
			m = handOverSome(t, m.Next())
		}
		shares := make([]int, groups)
		for slot := range uint16(Slots) {
			shares[m.GroupOf(slot)-1]++
		}
		rebuilt, err := NewSlotTable(m.Slots.Ranges())
		if err != nil || rebuilt.owners != m.Slots.owners || slices.Max(shares) > slices.Min(shares)+1 {
			t.Fatalf("%d groups have %v slots, %v", groups, shares, err)
		}
	}
}

// handOverSome starts as many handoffs as may be, and finishes them.
func handOverSome(t *testing.T, m *Map) *Map {
	m.StartHandoffs(NewView(m, 0), func(GroupID) bool { return true })
	seen, before := make([]Sighting, len(m.Groups)), len(m.Handoffs)
	for _, h := range m.Handoffs {
		if h.Started() && seen[h.Group].Handed+seen[h.To].Handed > 0 {
			t.Fatalf("a group of %+v is in two handoffs", h)
		} else if h.Started() {
			seen[h.Group].Handed, seen[h.To].Handed = h.Version, h.Version
		}
	}
	m.FinishHandoffs(seen)
	if len(m.Handoffs) == before {
		t.Fatal("no handoff was started")
	}
	return m
}

func TestTheVotersOfANewGroupAreChosenOnce(t *testing.T) {
	m, _ := Found("c", []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1)
	if err := m.Split(2, NewView(m, 0)); err != nil {
		t.Fatal(err)
	}
	for _, offers := range [][]ReplicaID{{11, 0, 13}, {21, 22, 23}, {31, 32, 33}} {
		m.FoundGroups(func(_ GroupID, node NodeID) ReplicaID { return offers[node-1] }, func(GroupID) bool { return false })
	}
	if got := m.Groups[2].Founding.Voters; !slices.Equal(got, []ReplicaID{21, 22, 23}) {
		t.Errorf("the voters are %v", got)
	}
}
