package sim

import (
	"testing"
)

// Frames of an earlier fault arrive seconds late, and their trips must not pass for a queue (B107).
func TestAMajorityServesThoughLateFramesFollowARouteThatGrows(t *testing.T) {
	t.Parallel()
	lateFramesFollow(t, *first, 4)
}

func TestLateFramesWithAnUnluckySeed(t *testing.T) {
	t.Parallel()
	lateFramesFollow(t, 10, 1)
}

func lateFramesFollow(t *testing.T, seed, seeds uint64) {
	scenarios(t, seeds, with(five, func(s *settings) { s.groups, s.hop = 3, 15*ms }).seeded(seed), func(c stage) {
		repeat := func(share float64) {
			each(func(m *machine) { c.uplinks(m, func(l *link) { l.duplicate = share }) }, c.machines...)
		}
		c.spread()
		stop := c.writeEvery(50*ms, 1)
		repeat(0.2)
		c.wait(2 * sec)
		repeat(0)
		stop()
		c.delayAll(roundTripMax / 2)
		c.steady = true
		each((*machine).kill, c.n1, c.n2)
		stop = c.askEvery(20*ms, c.n3, c.n4, c.n5)
		c.wait(6 * sec)
		c.within5s(stop())
	})
}

// The runs that showed B110. Any change to the core makes a seed another run.
func TestASeedInWhichALeaderIsLateToSayThatAWriteWaits(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7400002004, 8100030309, 8100124520} {
		if _, err := Run(seed, audience()); err != nil {
			t.Error(err)
		}
	}
}
