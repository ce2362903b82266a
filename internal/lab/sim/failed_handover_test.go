package sim

import "testing"

// Two of the four nodes that are up have rebooted, so an election needs all four. The leader hands over to one that lacks its last entry.
func TestAHandOverFailsWhileEveryVoteIsNeeded(t *testing.T) {
	t.Parallel()
	if _, err := Run(9630075500, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}

// Only n1 can win, and its majority needs snapshots that take longer than any of its terms.
func TestASnapshotOutlastsItsTerm(t *testing.T) {
	t.Parallel()
	scenarios(t, 4, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		each((*machine).kill, c.n2, c.n3)
		c.busy(c.n1, 20)
		each((*machine).kill, c.n4, c.n5)
		c.transfer = 3 * sec
		c.wait(2 * sec)
		each((*machine).start, c.n2, c.n3)
		watches, stop := c.anyWrite(1)
		for range 20 {
			c.wait(sec)
			c.n1.process.input(c.n1.replica(0).Replica().Resign)
		}
		stop()
		c.expect(watches[0].longest < 5*sec, "no write was acknowledged for %v", watches[0].longest)
		c.transfer = ms
	})
}
