package placement

import (
	"slices"
	"testing"
)

// shrinkTo removes the last nodes, and lets their replicas move. No group merges meanwhile.
func (w *world) shrinkTo(nodes int) {
	w.m = w.m.Next()
	w.m.Settings.MergeAfter = timeOff
	for _, id := range slices.Backward(w.m.active()[nodes:]) {
		w.m.dismiss(id)
	}
	w.settle()
	w.m.Settings.MergeAfter = 0
}

func (w *world) wantMergedInto(groups int) {
	w.t.Helper()
	w.settle()
	w.wantGroups(groups)
	if _, err := Decode(w.m.Encode()); err != nil || w.m.TooSmall() || w.m.LiveDataGroups() != groups {
		w.t.Errorf("%d groups have replicas; too small to start: %v; %v", w.m.LiveDataGroups(), w.m.TooSmall(), err)
	}
}

func TestGroupsFollowTheClusterDownAndUpAgain(t *testing.T) {
	for _, nodes := range []int{5, 12} {
		w := newWorld(t, 25, GroupsFor(25))
		w.spread(0, 1000)
		w.shrinkTo(nodes)
		w.wantMergedInto(GroupsFor(nodes))
		if most := slices.Max(w.m.countSlots()); most > 3*Slots/GroupsFor(nodes)/2 {
			t.Errorf("on %d nodes, a group has %d slots", nodes, most)
		}
		w.join(25 - nodes)
		w.wantMergedInto(GroupsFor(25))
	}
}

func TestMergingStopsAtTheOperatorsNumber(t *testing.T) {
	w := newWorld(t, 5, 20)
	if err := w.m.Split(50, NewView(w.m, 1)); err != nil {
		t.Fatal(err)
	}
	w.wantMergedInto(50)
	if setGroupsMin(w.m, "51") == nil || setGroupsMin(w.m, "0") == nil || setGroupsMin(w.m, "30") != nil {
		t.Error("min-groups takes the wrong values")
	}
	w.wantMergedInto(30)
	w.m.Settings = Settings{FixedGroups: true}
	w.wantMergedInto(30)
	w.m.Settings = Settings{GroupsMin: 3}
	w.wantMergedInto(GroupsFor(5))
}

func TestBusyOrLargeGroupsDoNotMerge(t *testing.T) {
	w := newWorld(t, 5, 40)
	w.spread(2, 0)
	w.wantMergedInto(40)
	w.spread(0, LargeBytes/3*40/Slots)
	w.wantMergedInto(40)
}

func TestNoMergeIsUndone(t *testing.T) {
	for _, nodes := range []int{5, 10} {
		for _, fill := range []int64{5, 30, 60, 85} {
			const limit = 16 << 30
			w := newWorld(t, nodes, 160)
			w.limits = func(NodeID) int64 { return limit }
			w.spread(0, limit/100*fill*int64(nodes/Replicas)/Slots)
			w.settle()
			if len(w.m.Groups)-1 > 160 || w.fullest() > fillMax || fill <= 30 && w.m.DataGroups() != GroupsFor(nodes) {
				t.Errorf("%d nodes that are %d%% full have %d groups, have had %d, and the fullest is at %.2f", nodes, fill, w.m.DataGroups(), len(w.m.Groups)-1, w.fullest())
			}
		}
	}
}

func TestAMergeWaitsForBackupsAndLedgers(t *testing.T) {
	w := newWorld(t, 5, 21)
	try := func(report func(*Sighting), inUse, live int) {
		t.Helper()
		v, seen := w.look()
		for id := range seen {
			report(&seen[id])
		}
		next := w.m.Next()
		next.Rebalance(v, seen, true, func(Strain) bool { return true })
		if next.DataGroups() != inUse || next.LiveDataGroups() != live {
			t.Errorf("%d groups are in use, and %d live", next.DataGroups(), next.LiveDataGroups())
		}
	}
	try(func(s *Sighting) { s.BackupRuns = true }, 21, 21)
	try(func(*Sighting) {}, 20, 21)
	for w.m.DataGroups() > 20 || len(w.m.Handoffs) > 0 {
		w.round()
	}
	try(func(s *Sighting) { s.BackupRuns = true }, 20, 21)
	try(func(s *Sighting) { s.LedgerEmpty = false }, 20, 21)
	try(func(s *Sighting) { s.Handed = 1 }, 20, 21)
	try(func(*Sighting) {}, 20, 20)
}
