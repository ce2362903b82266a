package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// chargeRequests has each request take so much of all the cores of the node that answers it.
func (c stage) chargeRequests(each time.Duration) {
	for _, m := range c.machines {
		e := m.process.engine
		e.CoreTime = func() (used time.Duration) {
			for g := range c.groups {
				used += time.Duration(e.Group(placement.GroupID(g)).Counts().Ops) * each
			}
			return used
		}
	}
}

// rush sends a group requests, of which a fifth are writes, as a client that follows MOVED does. It notes the longest wait.
func (c stage) rush(g, perSecond int, length time.Duration, longest *time.Duration) {
	known, _ := c.leader(g)
	for i := range int(length.Seconds() * float64(perSecond)) {
		c.after(time.Duration(i)*sec/time.Duration(perSecond), func() {
			op := history.Op{Kind: history.Get, Keys: []string{key(g, string(rune('a'+i%23)))}}
			if i%5 == 0 {
				op.Kind, op.Values = history.Set, []string{time.Duration(c.calls).String()}
			}
			call, sent := c.newCall(g, op, false), c.now
			call.retry = func(a *attempt) *machine {
				if a.answer != group.Moved {
					return nil
				}
				known = c.machine(a.Leader)
				return known
			}
			call.ended = func() {
				if *longest = max(*longest, c.now-sent); !call.Answered() {
					*longest = time.Hour
				}
			}
			c.try(known, call)
		})
	}
}

// Groups 0 and 3 are both n1's, and the other nodes are idle.
func TestABusyNodeGivesAGroupAwayAtOnce(t *testing.T) {
	t.Parallel()
	for _, upgraded := range []bool{false, true} {
		scenario(t, with(roomy, func(s *settings) { s.nodes, s.groups = 3, 6 }).seeded(1970), func(c stage) {
			if next := c.plan.Next(); upgraded {
				next.Level = format.Spoken.Newest
				c.publish(next)
			}
			c.chargeRequests(200 * µs)
			c.spread()
			c.wait(2 * sec)
			var longest time.Duration
			c.rush(0, 2000, sec, &longest)
			c.rush(3, 2000, sec, &longest)
			c.wait(sec + 100*ms)
			c.expect(longest < 25*ms, "a request took %v", longest)
			if !upgraded {
				c.expect(c.led(c.n1) == 2, "n1 gave a group away before the upgrade was finished")
				return
			}
			c.expect(c.led(c.n1) == 1, "n1 leads %d groups", c.led(c.n1))
			c.await("the group's return", func() bool { return c.led(c.n1) == 2 })
		})
	}
}
