package placement

import (
	"slices"
	"testing"
)

func TestANewGroupLeavesNodesThatWereLostBeforeItHadVoters(t *testing.T) {
	m := found(t, 9, 1, 1).Next()
	if err := m.Split(2, NewView(m, 0)); err != nil {
		t.Fatal(err)
	}
	lost := slices.Clone(m.Groups[2].Members[:3])
	m = m.Next()
	if err := m.Abandon(Loss{Nodes: lost}, viewWithDown(m, lost...)); err != nil {
		t.Fatal(err)
	}
	m, _ = settle(t, m, lost...)
	if members := m.Groups[2].Members; slices.ContainsFunc(members, m.IsLost) {
		t.Errorf("the group waits for %v to volunteer, although %v are lost", members, lost)
	}
}

// One that took its place would have to leave in its stead.
func TestALostNodePassesNothingOnToItsNamesake(t *testing.T) {
	m := found(t, 7, 1, 1).Next()
	if err := m.Abandon(Loss{Nodes: []NodeID{1}}, viewWithDown(m, 1)); err != nil {
		t.Fatal(err)
	}
	if bearer := m.Named(m.Node(1).Name); bearer != nil {
		t.Errorf("a node of that name would replace %+v", bearer)
	}
}
