package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// B1380. Init founds on one node after another, so the first requests for votes find nobody there.
func TestANewClusterElectsItsPreferredLeadersAtOnce(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{10 * ms, 50 * ms, 150 * ms} {
		s := newSimulation(newDice(*first), with(five, func(s *settings) { s.groups = 10 }), audience())
		err := s.play(func() {
			s.plan, s.homes = s.spreadGroups(), make([][]placement.NodeID, s.groups)
			for range s.plan.Nodes {
				s.addMachine()
			}
			for _, m := range s.shuffled(slices.Clone(s.machines)) {
				m.open(true)
				s.wait(gap)
			}
			s.wait(300 * ms)
			for g, planned := range s.plan.Groups {
				if leader, _ := s.leader(g); leader != s.machine(planned.Leader) {
					s.violated("group %d is led by %v, and not by n%d", g, leader, planned.Leader)
				}
			}
		})
		if err != nil {
			t.Errorf("with %v between the nodes, %v", gap, err)
		}
	}
}
