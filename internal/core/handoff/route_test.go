package handoff

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func viewOfFive(t *testing.T) *placement.View {
	m, err := placement.Found("c", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	return placement.NewView(m, 1)
}

// B1365. Gossip takes longer to call the frozen node down than its group does to replace it.
func TestAStepGoesStraightToTheSuccessorOfAFrozenLeader(t *testing.T) {
	for frozen := placement.NodeID(2); frozen < 5; frozen++ {
		v, route := viewOfFive(t), new(Route)
		v.Leaders[1] = frozen
		route.Next(v, 1)
		route.Failed(true, 0)
		v.Leaders[1] = 5
		if leader, first := route.Next(v, 1); leader != 5 || first != 5 {
			t.Errorf("with node %d frozen, a step for node %d goes to node %d", frozen, leader, first)
		}
	}
}

func TestARouteTriesEveryWayInTurnAndKeepsOneThatAnswers(t *testing.T) {
	v, route := viewOfFive(t), new(Route)
	v.Leaders[1] = 3
	for round := range 3 {
		tried := map[placement.NodeID]bool{}
		for range 4 {
			_, first := route.Next(v, 1)
			route.Failed(false, 0)
			if _, again := route.Next(v, 1); again != first || tried[first] || first == v.Self {
				t.Fatalf("round %d went by %v, and then by nodes %d and %d", round, tried, first, again)
			}
			tried[first] = true
			route.Failed(true, 0)
		}
	}
}
