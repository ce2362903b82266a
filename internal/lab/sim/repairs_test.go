package sim

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Nodes are taken for dead after a second, so most guesses are wrong: the node comes back during its repair or after it,
// amid any other fault. At the end one dies for good, and nobody steps in.
func TestFaultsWhileNodesAreReplaced(t *testing.T) {
	t.Parallel()
	runs, marks := *seeds/20, map[string]int{}
	for seed := *first; seed < *first+runs; seed++ {
		d := newDice(seed)
		s := newSimulation(d, settings{
			nodes: oneOf(d, 6, 7, 10, 10), groups: oneOf(d, 3, 5), leases: oneOf[float64](d, 0, 1), logBytes: oneOf[int64](d, 1<<10, 64<<10),
			hop: oneOf(d, ms, 15*ms), sync: oneOf(d, 3*ms, 30*ms), transfer: oneOf(d, 0, 600*ms), buffer: 25 * ms, drift: 0.001,
		}, audience())
		err := s.play(func() {
			plan := s.spreadGroups()
			plan.Settings.ReplaceAfter = sec
			s.found(plan)
			s.startLoad()
			s.watchSignals()
			s.startOperator()
			s.startJudge()
			s.upsetRepair()
			s.heal()
			s.loseNodeUnaided()
			s.heal()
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
	for _, mark := range []string{"repair upset", "came back while taken for dead", "was replaced unaided"} {
		t.Logf("%d of %d runs: %s", marks[mark], runs, mark)
		if uint64(marks[mark]) < runs/4 {
			t.Fail()
		}
	}
}

func (s *simulation) memberOf(g int) *machine {
	return s.machine(oneOf(s.dice, s.plan.Groups[g].Members...))
}

// upsetRepair has a node seem dead, and lets faults loose once its group sets out without it.
func (s *simulation) upsetRepair() {
	each((*machine).backUp, s.machines...)
	s.raging = true
	g := s.someGroup()
	m := s.memberOf(g)
	oneOf(s.dice, m.kill, m.reboot, m.pause, func() { s.split(m) }, func() { m.shunned = true })()
	if s.within(15*sec, ms, func() bool { return !s.plan.Groups[g].Has(m.id) }) {
		s.marks["repair upset"]++
	}
	s.later(func() {
		if s.plan.Node(m.id).Dead {
			m.mark("came back while taken for dead")
		}
		m.shunned = false
		s.mendLinks(m)
		m.resume()
		m.start()
	})
	s.rage(slices.Concat(oneOf(s.dice, nil, memoryFaults, moveFaults), s.draw(slices.Concat(machineFaults, clusterFaults), 3)), s.about(6*sec))
}

// loseNodeUnaided kills a node for good, and requires its groups to get back to five voters. Only then is it removed.
func (s *simulation) loseNodeUnaided() {
	if len(s.staying()) <= placement.Replicas {
		return
	}
	s.raging = true
	m := s.memberOf(s.someGroup())
	m.tamper("died for good", 0)
	m.dead = true
	rebuilt := func() bool {
		for g, wanted := range s.plan.Groups {
			if slices.Contains(wanted.Holders(), m.id) || len(wanted.Members) < placement.Replicas || !s.settled(g) {
				return false
			}
		}
		return true
	}
	if !s.within(60*sec, 100*ms, rebuilt) {
		s.violated("%v was not replaced\n%s", m, s.describe())
	}
	m.mark("was replaced unaided")
	s.removeNode(m)
}
