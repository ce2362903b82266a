package news

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestTheClaimsOfALostNodeCountForNothing(t *testing.T) {
	n := &News{
		Map: &placement.Map{Groups: make([]placement.Group, 2), Lost: []placement.NodeID{1}},
		Reports: map[placement.NodeID]*Report{
			1: {Leads: []Claim{{Group: 1, Term: 9, Sighting: placement.Sighting{Handed: 7}}}},
			2: {Leads: []Claim{{Group: 1, Term: 3}}},
		},
	}
	if lead := n.Leads()[1]; lead.Node != 2 || lead.Handed != 0 {
		t.Errorf("it believes %+v", lead)
	}
}

func TestAMapThatLacksKnownGroupsIsNotAdopted(t *testing.T) {
	b := NewBoard(1, placement.Addrs{}, &placement.Map{Version: 5, Groups: make([]placement.Group, 3)}, 0)
	if b.Adopt(&placement.Map{Version: 1004, Groups: make([]placement.Group, 2)}) {
		t.Error("the node would have replicas and leaders of a group that its map lacks")
	}
}
