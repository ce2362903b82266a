package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Three nodes in three zones become five. One newcomer is slow to catch up, and the zone
// of the other is lost, with the leader: while the group waits, or as each change goes out.
func TestAGroupThatGrowsOutlivesAZone(t *testing.T) {
	t.Parallel()
	for changes := range 4 {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			scenario(t, three, func(c stage) {
				c.set(c.n1, "acknowledged")
				n4, n5 := c.spare(), c.spare()
				next := c.plan.Next()
				for i, zone := range "abcab" {
					next.Nodes[i].Zone = string(zone)
				}
				c.publish(next)
				c.hold(kind(consensus.AppendReply).from(n5))
				c.move(c.machines...)
				c.wait(2 * sec)
				for range changes {
					before := c.n1.replica(0).Replica().Config().Index
					c.release()
					c.await("a change", func() bool { return c.n1.replica(0).Replica().Config().Index > before })
				}
				each((*machine).kill, c.n1, n4)
				c.do(c.elected(c.n2, c.n3, n5), reading)
			})
		})
	}
}

// The random runs have no zones, and so add voters one at a time. These add two at once, under the same faults.
func TestFaultsWhileThreeVotersBecomeFive(t *testing.T) {
	t.Parallel()
	runs, doubles := *seeds/20, uint64(0)
	for seed := *first; seed < *first+runs; seed++ {
		d := newDice(seed)
		s := newSimulation(d, settings{
			nodes: 3, groups: 2, leases: oneOf[float64](d, 0, 1), logBytes: oneOf[int64](d, 1<<10, 64<<10),
			hop: oneOf(d, ms, 15*ms), sync: oneOf(d, 3*ms, 30*ms), buffer: 25 * ms, drift: 0.001,
		}, audience())
		err := s.play(func() {
			s.found(s.spreadGroups())
			s.startLoad()
			s.watchSignals()
			s.startOperator()
			s.startJudge()
			each((*machine).backUp, s.machines...)
			g := s.someGroup()
			for !s.within(sec, ms, func() bool { return s.plan.Groups[g].Moving() }) {
				s.edit(growInThreeZones)
			}
			s.nodesWanted, s.raging = 5, true
			if s.chance(0.5) {
				s.upsetStep(g)
			} else {
				s.awaitStep(g)
				s.rage(memoryFaults, s.about(2*sec))
			}
			if slices.ContainsFunc(s.ledgers[g].proposals, func(p proposal) bool { return p.addsToo != 0 }) {
				doubles++
			}
			s.heal()
			s.auditHealed()
			s.auditHistory()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if t.Logf("%d of %d runs struck a change that added two voters", doubles, runs); doubles < runs/2 {
		t.Fail()
	}
}

func growInThreeZones(next *placement.Map) {
	for i, zone := range "abcab" {
		if i == len(next.Nodes) {
			_ = next.Add(node(i + 1))
		}
		next.Nodes[i].Zone = string(zone)
	}
	next.ArrangeCells()
}
