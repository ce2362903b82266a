package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// These pass with the one seed that is ever run. The first fails with every second seed.
func TestScenariosHoldWithOtherSeeds(t *testing.T) {
	known.Bug(t, 40, `acknowledged no write for|\d elections`)
	t.Run("large probe", func(t *testing.T) {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
				withSeed(t, seed+1)
				largeProbes(t, func(c stage) { c.servesFor(8*sec, 1) })
			})
		}
	})
	t.Run("even overload", func(t *testing.T) {
		withSeed(t, 17)
		TestAnEvenlyOverloadedClusterChangesNoLeaders(t)
	})
}

// The link to n5 has room for twice the writes. Its leader sends so much at once that
// all comes over a second late, and n5 throws it away. No fault is left.
func TestAReturningFollowerNeverCatchesUpThoughItsLinkHasRoom(t *testing.T) {
	known.Bug(t, 39, `lacks \d+ entries`)
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 12, 64<<20 }), func(c stage) {
		c.link(c.n1, c.n5).bytesPerSecond = 660_000
		stop := c.writeEvery(40*ms, 1000)
		c.wait(4 * sec)
		c.expect(c.margin().Spare == 2, "the script is stuck: n5 does not keep up")
		c.n5.kill()
		c.wait(10 * sec)
		c.n5.start()
		c.wait(sec)
		c.expect(c.within(40*sec, 100*ms, func() bool { return c.lagOf(c.n5) < 120 }), "40 s after 10 s away, n5 lacks %d entries", c.lagOf(c.n5))
		stop()
	})
}

// n3's uplink carries heartbeats and a trickle of writes, as the first case shows. But after a rush of reads its old
// answers must all cross first, and meanwhile the groups that have no leader ask and report faster than it drains.
func TestABacklogStopsAMajorityAfterTheLoadHasGone(t *testing.T) {
	known.Bug(t, 39, `acknowledged no write for`)
	for _, rush := range []time.Duration{0, 10 * sec} {
		t.Run(rush.String(), func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = 60 }), func(c stage) {
				c.spread()
				c.narrow(16_000, c.n3)
				c.wait(2 * sec)
				for i := range int(rush / (200 * µs)) {
					c.after(time.Duration(i)*200*µs, func() {
						if leader, _ := c.leader(i % c.groups); leader != nil {
							c.try(leader, c.newCall(i%c.groups, history.Op{Kind: history.Get, Keys: []string{key(i%c.groups, "a")}}, false))
						}
					})
				}
				c.wait(rush + sec)
				each((*machine).kill, c.n4, c.n5)
				stop := c.writeEvery(500*ms, 1)
				c.wait(30 * sec)
				c.within5s(stop())
			})
		})
	}
}

// Every node is well. One client retries one write to group 0, which needs 1.8 s on any link.
func TestOneLargeWriteThatIsRetriedStopsOtherGroups(t *testing.T) {
	known.Bug(t, 40, `acknowledged no write for`)
	scenario(t, roomy, func(c stage) {
		c.spread()
		c.n5.kill()
		c.wait(2 * sec)
		c.narrow(220_000, c.machines...)
		stop := c.writeEvery(100*ms, 1)
		for end, done := c.now+30*sec, false; c.now < end && !done; c.wait(20 * ms) {
			if leader, _ := c.leader(0); leader != nil {
				done = c.end(c.begin(leader, setting(fmt.Sprint(c.calls, strings.Repeat("x", 400_000))))).Answered()
			}
		}
		c.within5s(stop())
	})
}

// The 5 s count from when two nodes freeze. Each leader resigns, is elected again, and sends its entry anew.
func TestThreeSoundNodesStopAfterLargeEntries(t *testing.T) {
	known.Sometimes(t, 40, `acknowledged no write for`) // it passes on two seeds of eight, and any change to the core draws again
	for _, at := range []time.Duration{900 * ms, 1500 * ms, 2 * sec} {
		scenario(t, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
			c.spread()
			c.narrow(200_000, c.machines...)
			c.writeToEach(400_000, 0, 1, 2, 3, 4)
			c.wait(at)
			each((*machine).pause, c.n4, c.n5)
			stop := c.writeEvery(10*ms, 1)
			c.wait(12 * sec)
			c.within5s(stop())
		})
	}
}
