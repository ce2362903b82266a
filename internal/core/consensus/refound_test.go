package consensus

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAGroupIsLostIfAnySetOfVotersLacksAMajority(t *testing.T) {
	type ids = []membership.ID
	old := membership.Config{Index: 1, Voters: ids{1, 2, 3}}
	for _, tc := range []struct {
		latest      membership.Config
		hasMajority bool
	}{
		{membership.Config{Index: 1, Voters: ids{1, 2, 3}}, true},
		{membership.Config{Index: 2, Voters: ids{1, 2, 3, 4}}, false},
		{membership.Config{Index: 2, Voters: ids{1, 2, 3}, Outgoing: ids{1, 3, 4}}, false},
		{membership.Config{Index: 2, Voters: ids{1, 2, 3}, Former: ids{1, 3, 4}}, false},
	} {
		emptyOnNode3 := Survivor{ID: membership.NewID(3, 1)}
		missed, hasMajority := Missed([]Survivor{{ID: 1, Config: old}, {ID: 2, Config: tc.latest}, emptyOnNode3})
		if hasMajority != tc.hasMajority || !slices.Contains(missed, 3) {
			t.Errorf("%+v misses %v, and has a majority: %v", tc.latest, missed, hasMajority)
		}
	}
}

func TestARefoundingComesAfterEverySurvivor(t *testing.T) {
	survivors := []Survivor{{ID: 1, Term: 7, End: Position{2, 90}}, {ID: 2, Term: 3, End: Position{3, 50}}, {ID: 3}, {ID: 4}, {ID: 5, End: Position{2, 10}}}
	planned := placement.Group{Members: []placement.NodeID{1, 3, 4}, Epoch: 9}
	for heard, want := range map[uint64]Position{5: {8, 91}, 11: {12, 91}} {
		order := Refound(1, planned, survivors, heard)
		if order.Source != 2 || order.Install().position() != want || !slices.Equal(order.Config.Voters, []membership.ID{1, 2, 3, 4}) {
			t.Errorf("with term %d in gossip: %+v", heard, order)
		}
	}
}
