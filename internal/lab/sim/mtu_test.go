package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// The node loses its groups against its will. The first time, that counts as an accident, and begins a probation with no rest.
func TestANodeWithAWrongMTURestsBeforeItLeadsAgain(t *testing.T) {
	known.Bug(t, 59, `leads again`)
	scenario(t, dozen, func(c stage) {
		c.spread()
		_, stop := c.tallyWrites(1500)
		c.wait(2 * sec)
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
