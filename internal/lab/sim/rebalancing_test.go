package sim

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Slots roam, nodes are taken for dead after a second, and the controller passes groups between two cells, amid any other faults.
// It does that because each cell in turn claims to be nearly full.
func TestFaultsWhileTheClusterRebalances(t *testing.T) {
	t.Parallel()
	runs, marks := *seeds/200, map[string]int{}
	for seed := *first; seed < *first+runs; seed++ {
		d := newDice(seed)
		s := newSimulation(d, settings{
			nodes: 10, groups: 5, leases: oneOf[float64](d, 0, 1), logBytes: oneOf[int64](d, 1<<10, 64<<10),
			hop: oneOf(d, ms, 15*ms), sync: oneOf(d, 3*ms, 30*ms), transfer: oneOf(d, 0, 600*ms), buffer: 25 * ms, drift: 0.001,
		}, audience())
		err := s.play(func() {
			plan := s.spreadGroups()
			plan.Settings.ReplaceAfter = sec
			s.found(plan)
			s.startLoad()
			s.startRoaming()
			s.startOperator()
			s.startJudge()
			for cell := range 2 {
				s.claimToBeFull(1 + cell)
				s.upsetRepair()
				s.claimedLimits = nil
				s.heal()
			}
			s.auditHealed()
			s.auditHistory()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for mark := range s.marks {
			marks[mark]++
		}
	}
	for _, mark := range []string{"group passed to another cell", "slots handed over", "repair upset"} {
		t.Logf("%d of %d runs: %s", marks[mark], runs, mark)
		if uint64(marks[mark]) < runs/4 {
			t.Fail()
		}
	}
}

// claimToBeFull has a cell's nodes report a limit that they have nearly reached, and returns once a group has set out from there.
func (s *simulation) claimToBeFull(cell int) {
	s.wait(2 * sec)
	s.claimedLimits = map[placement.NodeID]int64{}
	for _, m := range s.staying() {
		s.claimedLimits[m.id] = 200 << 10
		if s.plan.Node(m.id).Cell == cell && m.process != nil {
			s.claimedLimits[m.id] = m.process.engine.Status().Bytes * 5 / 4
		}
	}
	leaves := func(g placement.Group) bool {
		return g.Moving() && g.Cell != 0 && g.Cell != cell && s.plan.Node(g.Former[0]).Cell == cell
	}
	if s.within(5*sec, ms, func() bool { return slices.ContainsFunc(s.plan.Groups, leaves) }) {
		s.marks["group passed to another cell"]++
	}
}
