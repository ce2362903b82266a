package sim

import (
	"fmt"
	"testing"
)

// B1452. With suspects among them, the quick voters are a majority but no quorum.
func TestARebootThatNeedsASlowDiskServesWithin5s(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct{ nodes, rebooted int }{{5, 5}, {5, 1}, {3, 3}, {3, 1}} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			scenarios(t, 8, with(roomy, func(s *settings) { s.nodes, s.groups = tc.nodes, 5 }), func(c stage) {
				c.steady = true
				each(func(m *machine) { m.syncTime = 480 * ms }, c.machines[tc.nodes/2+1:]...)
				stop := c.writeEvery(200*ms, 1)
				c.wait(3*sec + c.upTo(sec))
				stop()
				each((*machine).reboot, c.machines[:tc.rebooted]...)
				each((*machine).start, c.machines[:tc.rebooted]...)
				stop = c.askEvery(50*ms, c.machines...)
				c.wait(6 * sec)
				c.within5s(stop())
			})
		})
	}
}
