package sim

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// B181. Three nodes leave one cell of two, and every group is then sent to the other, which ends its pin. The two nodes that are left are due a group.
func TestNoMoveLeavesAGroupTwoVoters(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 10, groups: 3, logBytes: 64 << 10, hop: ms, sync: 3 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.startLoad()
		s.startOperator()
		for _, id := range []placement.NodeID{2, 3, 5} {
			s.removeNode(s.machine(id))
		}
		s.heal()
		for g := range s.groups {
			s.within(10*sec, 100*ms, func() bool {
				s.moveTo(g, []placement.NodeID{4, 6, 7, 8, 9})
				return s.plan.Groups[g].Cell == 0
			})
		}
		s.wait(10 * sec)
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	smallOrPinned := func(g placement.Group) bool { return len(g.Members) < placement.Replicas || g.Cell != 0 }
	if err != nil || slices.ContainsFunc(s.plan.Groups, smallOrPinned) {
		t.Fatalf("the groups are %+v: %v", s.plan.Groups, err)
	}
}
