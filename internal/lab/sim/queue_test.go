package sim

import "testing"

func TestRandomRunsWithBlockingPops(t *testing.T) {
	t.Parallel()
	playWith(t, []string{"blocking pop took an item", "blocking pop timed out"}, (*simulation).useQueue)
}

// Some replies are lost, so several copies of one pop are often blocked together.
func TestBlockingPopsInARush(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.lostReplies = 0.1
		c.startCalling((*simulation).useQueue)
		for range 3 {
			c.wait(4 * sec)
			leader := c.elected(c.machines...)
			leader.kill()
			leader.start()
		}
		c.lulled = true
		c.wait(3 * callLength)
	})
}
