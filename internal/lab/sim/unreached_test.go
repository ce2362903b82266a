package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// Clients have no business with group 0.
var withData = with(five, func(s *settings) { s.groups = 2 })

func (c stage) readData(m *machine) *call {
	call := c.newCall(1, history.Op{Kind: history.Get, Keys: []string{key(1, "note")}}, false)
	c.try(m, call)
	return call
}

// readOnlyFrom is a client that tries the machines in turn, and reaches no others. It returns its longest time with no answer.
func (c stage) readOnlyFrom(machines []*machine, length time.Duration) (longest time.Duration) {
	for i, servedAt, end := 0, c.now, c.now+length; c.now < end; i++ {
		if c.end(c.readData(machines[i%len(machines)])).Answered() {
			servedAt = c.now
		}
		longest = max(longest, c.now-servedAt)
		c.wait(100 * ms)
	}
	return longest
}

func (c stage) dataTerm() uint64 { return c.n1.replica(1).Status().Term }

func TestANodeThatClientsDoNotReachGivesWayToOneThatTheyDo(t *testing.T) {
	t.Parallel()
	for _, unreached := range []int{1, 2, 4} {
		scenario(t, withData, func(c stage) {
			c.wait(2 * sec)
			first := c.dataTerm()
			longest := c.readOnlyFrom(c.machines[unreached:], 3*time.Minute)
			c.expect(longest < 3*sec, "with %d nodes out of reach, clients went unserved for %v", unreached, longest)
			c.expect(c.dataTerm()-first <= 7, "%d changes of leader in three minutes", c.dataTerm()-first)

			c.readOnlyFrom(c.machines, 65*sec)
			c.expect(c.n1.replica(1).Status().Serving, "it is reached again, and does not get its group back")
		})
	}
}

func TestALeaderKeepsItsGroupsUnlessItIsUnreached(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(c stage){
		"all is idle": func(c stage) { c.wait(10 * sec) },
		"a client or two do not follow": func(c stage) {
			for range 5 {
				c.readData(c.n2)
				c.wait(900 * ms)
				c.readData(c.n3)
				c.wait(1500 * ms)
			}
		},
		"one client reaches it, and others do not": func(c stage) {
			for range 6 {
				c.readOnlyFrom(c.machines[1:], 1700*ms)
				c.readData(c.n1)
			}
		},
		"only the map is asked for": func(c stage) {
			c.keepReading(c.n2, 5*sec)
			c.wait(5 * sec)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withData, func(c stage) {
				c.wait(2 * sec)
				first := c.dataTerm()
				play(c)
				c.expect(c.dataTerm() == first, "the leader gave way")
			})
		})
	}
}

// The only node that clients reach could not store their writes.
func TestAnUnreachedLeaderThatMustStaySaysSo(t *testing.T) {
	t.Parallel()
	scenario(t, withData, func(c stage) {
		serves := func() bool { return c.n1.process.engine.Status().Groups[1].Condition().Serves() }
		c.n2.diskHangs = true
		c.wait(3 * sec)
		c.readOnlyFrom([]*machine{c.n2}, 3*sec)
		c.expect(c.n1.replica(1).Status().Serving && !serves(), "it has gone, or says that it serves")
		c.end(c.readData(c.n1))
		c.expect(serves(), "a client has come, and it still says that it does not serve")
	})
}

// Clients reach only a node that has no replica of their group.
func TestACellThatNoClientReachesSaysSo(t *testing.T) {
	t.Parallel()
	known.Bug(t, 58, `it says that it serves`)
	scenario(t, withData, func(c stage) {
		c.readOnlyFrom([]*machine{c.spare()}, 6*sec)
		c.expect(!c.n1.process.engine.Status().Groups[1].Condition().Serves(), "no client has reached it, and it says that it serves")
	})
}
