package rescue

import (
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestATakeThatIsOnlyInALogCountsIfThatLogWillBeApplied(t *testing.T) {
	const giver, taker, undecided, version = 1, 2, 0, 9
	for name, tc := range map[string]struct {
		lost []placement.GroupID
		end  uint64 // of the log that has the Take; the taker's other log ends at 5
		want placement.GroupID
	}{
		"in the newest log":           {[]placement.GroupID{giver, taker}, 6, taker},
		"in a log that is replaced":   {[]placement.GroupID{giver, taker}, 4, giver},
		"in a group that may commit":  {[]placement.GroupID{giver}, 6, undecided},
		"between two that are intact": {nil, 6, giver},
	} {
		table := placement.EvenSlots(2)
		h := placement.Handoff{SlotRange: placement.SlotRange{Group: giver}, To: taker, Version: version}
		status := group.Status{Status: consensus.Status{Group: taker}}
		s := &survey{
			heard: &cluster.Overview{Slots: table}, newest: &placement.Map{Slots: table, Handoffs: []placement.Handoff{h}},
			replicas: map[placement.GroupID][]group.Survivor{taker: {
				{Status: status, Replica: consensus.Survivor{ID: 1, End: consensus.Position{Term: 1, Index: 5}}},
				{Status: status, Replica: consensus.Survivor{ID: 2, End: consensus.Position{Term: 1, Index: tc.end}}, HandedInLog: version},
			}},
		}
		if got, err := s.slots(tc.lost); (err != nil) != (tc.want == undecided) || err == nil && got.GroupOf(0) != tc.want {
			t.Errorf("%s: the slot does not go to group %d: %v", name, tc.want, err)
		}
	}
}

func TestANewcomerThatHasYetToStartIsNotTakenForLost(t *testing.T) {
	s := &survey{newest: &placement.Map{Nodes: []placement.Node{{ID: 1, Name: "n1", Nonce: "first"}}}}
	if s.applicants = []placement.Node{{Name: "n1", Nonce: "second"}}; s.checkJoined() != nil {
		t.Error("a node that is down passes for the empty one that bears its name")
	}
	if s.applicants[0].Nonce = "first"; s.checkJoined() == nil {
		t.Error("a node that has just asked to join counts as down")
	}
}
