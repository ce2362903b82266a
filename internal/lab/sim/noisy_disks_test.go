package sim

import "testing"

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
