package sim

import "testing"

// The node's followers leave it before it can give way.
func TestANodeWithAWrongMTURestsBeforeItLeadsAgain(t *testing.T) {
	t.Parallel()
	scenarios(t, 8, dozen, func(c stage) {
		c.spread()
		_, stop := c.tallyWrites(1500)
		c.wait(2*sec + c.upTo(sec))
		c.uplinks(c.n1, func(l *link) { l.bytesMax = 1400 })
		for limit := c.now + 2*sec; c.led(c.n1) > 0; c.wait(20 * ms) {
			c.expect(c.now < limit, "n1 keeps its groups")
		}
		stop()
		for lostAt := c.now; c.now < lostAt+22*sec; c.wait(20 * ms) {
			c.expect(c.led(c.n1) == 0, "n1 leads again after %v", c.now-lostAt)
		}
	})
}

// These faults would show in a follower too, so a node that seems well after one is.
func TestANodeDoesNotRestAfterAPauseOrASplit(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(stage){
		"a pause":       func(c stage) { c.n1.pause(); c.wait(3 * sec); c.n1.resume() },
		"a split":       func(c stage) { c.split(c.n1); c.wait(3 * sec); c.reconnect() },
		"a short split": func(c stage) { c.split(c.n1); c.wait(400*ms + c.upTo(400*ms)); c.reconnect() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenarios(t, 8, dozen, func(c stage) {
				_, stop := c.tallyWrites(100)
				c.wait(2*sec + c.upTo(sec))
				fault(c)
				c.wait(12 * sec)
				stop()
				c.expect(c.led(c.n1) == c.groups, "n1 leads only %d groups", c.led(c.n1))
			})
		})
	}
}
