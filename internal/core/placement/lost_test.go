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

func TestAnEmptiedGroupIsRetiredThoughItsLastDropWasLost(t *testing.T) {
	w := newWorld(t, 5, 21)
	for w.m.DataGroups() > 20 || len(w.m.Handoffs) > 0 {
		w.round()
	}
	emptied := GroupID(slices.IndexFunc(w.m.Groups, func(g Group) bool { return g.State == Merging }))
	w.m = w.m.Next()
	if err := w.m.Abandon(Loss{Groups: []GroupID{emptied}}, NewView(w.m, 0)); err != nil {
		t.Fatal(err)
	}
	v, seen := w.look()
	seen[emptied].Handed = 0
	next := w.m.Next()
	if next.Rebalance(v, seen, true, func(Strain) bool { return true }); next.Lives(emptied) {
		t.Error("the group waits to report a Drop that no log has")
	}
}

func TestACorrectionEntersAHandoffThatTheMapHasMissed(t *testing.T) {
	m := found(t, 5, 1, 1).Next()
	if err := m.Split(2, NewView(m, 0)); err != nil {
		t.Fatal(err)
	}
	missed, before := m.Handoffs[0], len(m.Handoffs)
	err := m.Abandon(Loss{Corrections: []Correction{{SlotRange: SlotRange{missed.First, missed.Last, missed.To}, Took: 9}}}, NewView(m, 0))
	if err == nil {
		m, err = Decode(m.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	if taker := m.Groups[missed.To]; m.GroupOf(missed.First) != missed.To || len(m.Handoffs) != before-1 || taker.Took != 9 || taker.Founding != nil {
		t.Errorf("the taker is %+v, and %d of %d handoffs are left", taker, len(m.Handoffs), before)
	}
}
