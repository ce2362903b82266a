package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// B1381. Other programs keep every disk busy by fits and starts. A node that writes nothing has few syncs to go by.
func TestNoisyDisksMoveNoIdleLeaders(t *testing.T) {
	t.Parallel()
	scenarios(t, 3, three, func(c stage) {
		c.every(50*ms, func() {
			for _, m := range c.machines {
				if m.syncTime = ms; c.chance(0.15) {
					m.syncTime = 80 * ms
				}
			}
		})
		c.wait(120 * sec)
		c.expect(c.marks["leader elected"] == 1, "%d elections", c.marks["leader elected"]-1)
	})
}

// B1384.
func TestDisksThatAreSlowByTurnsSeldomMoveALeader(t *testing.T) {
	t.Parallel()
	disksAreSlowByTurns(t, sec)
}

// Each turn is as long as a slow leader may keep its groups.
func TestDisksThatAreSlowByLongTurnsSeldomMoveALeader(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1384, `changed its leader \d+ times in a minute`)
	disksAreSlowByTurns(t, 2*sec)
}

func disksAreSlowByTurns(t *testing.T, length time.Duration) {
	scenario(t, dozen, func(c stage) {
		c.spread()
		tally, stop := c.tallyWrites(1)
		for turn := range int(time.Minute / length) {
			m := c.machines[turn%len(c.machines)]
			m.syncTime = 100 * ms
			c.wait(length)
			m.syncTime = ms
		}
		stop()
		for g, changes := range tally.changes {
			c.expect(len(changes) <= 3, "group %d changed its leader %d times in a minute", g, len(changes))
		}
	})
}

// The longer evidence that is asked of such a node must leave it time to keep the promise about slow leaders.
func TestADiskThatStaysSlowAfterOthersTurnsGivesWayWithin2s(t *testing.T) {
	t.Parallel()
	scenarios(t, 4, dozen, func(c stage) {
		c.spread()
		_, stop := c.tallyWrites(1)
		for _, m := range []*machine{c.n1, c.n2} {
			m.syncTime = 100 * ms
			c.wait(sec)
			m.syncTime = ms
		}
		c.wait(c.upTo(5 * sec))
		c.n3.syncTime = 100 * ms
		c.wait(2 * sec)
		for g := range c.groups {
			c.expect(!c.n3.replica(g).Replica().Leads(), "n3 still leads group %d", g)
		}
		stop()
	})
}
