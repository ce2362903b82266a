package sim

import (
	"fmt"
	"slices"
	"testing"
)

// A cell of six that has lost two nodes has no majority without a third. A group that has lost only one of its five has.

// growCell moves group 0 from n3 to a sixth node, and has n2 lead it. Group 1 keeps n3 in the cell.
func (c stage) growCell() {
	c.move(c.n2, c.n1, c.n4, c.n5, c.spare())
	c.wait(8 * sec)
}

func TestASlowLeaderGivesWayThoughItsCellNeedsIt(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 2 }), func(c stage) {
		c.growCell()
		each((*machine).kill, c.n1, c.n3)
		c.uplinks(c.n2, func(l *link) { l.delay = 100 * ms })
		c.expect(c.within(2*sec, ms, func() bool { return !c.n2.replica(0).Replica().Leads() }), "n2 still leads")
	})
}

// n4 wins the election, and its uplink then fills. Leases and slow clocks make each failover long.
func TestAThinUplinkDoesNotStopAGroupThoughItsCellNeedsIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			scenario(t, with(leased, func(s *settings) { s.groups, s.sync, s.drift = 2, 30*ms, 0.25 }).seeded(seed+1), func(c stage) {
				c.growCell()
				each(func(m *machine) { m.clock.setRate(c.now, 0.75) }, c.machines...)
				c.preferLeader(c.n4)
				each(func(m *machine) { m.tell(c.plan) }, c.machines...)
				each((*machine).kill, c.n2, c.n3)
				c.narrow(2500, c.n4)
				stop := c.writeEvery(50*ms, 100)
				c.wait(10 * sec)
				c.within5s(stop()[:1]) // group 1 cannot do without n4
			})
		})
	}
}

// n1 has slow links, and is preferred in one group, which can do without it. Its cell cannot.
func TestASlowNodeThatItsCellNeedsTakesAGroupBackOnceAMinute(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 9 }), func(c stage) {
		c.growCell()
		next := c.plan.Next()
		for g := range 8 {
			next.Groups[g].Leader = c.n2.id
		}
		c.publish(next) // group 8 is the last to come back in a probation
		each(func(m *machine) { m.tell(next) }, c.machines...)
		c.wait(8 * sec)
		each((*machine).kill, c.n3, c.machines[5])
		for _, peer := range c.allBut(c.n1) {
			c.link(c.n1, peer).delay, c.link(peer, c.n1).delay = 100*ms, 100*ms
		}
		c.writeEvery(200*ms, 20)
		c.wait(60 * sec)
		leaders, changes := make([]*machine, c.groups), make([]int, c.groups)
		for range 3000 {
			c.wait(100 * ms)
			for g, was := range leaders {
				if leader, _ := c.leader(g); leader != nil && leader != was {
					if leaders[g] = leader; was != nil {
						changes[g]++
					}
				}
			}
		}
		c.expect(slices.Max(changes) <= 12, "a group changed leader %d times in five minutes", slices.Max(changes))
	})
}
