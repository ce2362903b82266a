package sim

import "testing"

// B1204. The others' leaders step down before the node has connected again.
func TestABareMajorityServesWithin5sOfARestartOnFarLinks(t *testing.T) {
	t.Parallel()
	scenarios(t, 20, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
		c.spread()
		c.steady = true
		each(func(m *machine) { c.uplinks(m, func(l *link) { l.delay, l.dials = roundTripMax/2, true }) }, c.machines...)
		each((*machine).reboot, c.n4, c.n5)
		c.wait(8*sec + c.upTo(sec))
		m := oneOf(c.dice, c.n1, c.n2, c.n3)
		m.kill()
		m.start()
		stop := c.askEvery(50*ms, c.n1, c.n2, c.n3)
		c.wait(7 * sec)
		c.within5s(stop())
	})
}
