package sim

import "testing"

func TestRandomRunsWithTransactions(t *testing.T) {
	t.Parallel()
	playAnd(t, []string{"watched transaction ran", "watched transaction aborted"}, func(s *simulation) {
		s.decidedAt = map[int]int64{} // Transactions link keys as journeys do, so their history is tightened too.
		s.startCalling((*simulation).transact)
		s.startCalling((*simulation).watchAndSwap)
	})
}

// Many clients swap the same few keys, on disks so slow that a write is nearly always uncommitted. Some replies are lost, and leaders change.
func TestWatchersInARush(t *testing.T) {
	t.Parallel()
	scenarios(t, 16, five, func(c stage) {
		each(func(m *machine) { m.syncTime = 30 * ms }, c.machines...)
		c.lostReplies = 0.1
		c.startLoad()
		for range 3 {
			c.startCalling((*simulation).watchAndSwap)
		}
		for range 5 {
			c.wait(3 * sec)
			leader := c.elected(c.machines...)
			leader.kill()
			leader.start()
		}
		c.lulled = true
		c.wait(2 * callLength)
		c.auditHistory()
	})
}
