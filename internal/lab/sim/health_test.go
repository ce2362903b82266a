package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/group"
)

// Ways for a node that is sick, but not dead, to hold up the healthy ones.

// A watch follows how long a group goes without a write that is served promptly.
type watch struct{ since, longest time.Duration }

// keepWriting sends each group a write of the size every 10 ms, wherever it is led, until stop is called.
func (c stage) keepWriting(bytes int) (watches []watch, stop func()) {
	return c.watchWrites(bytes, 300*ms, func() string { return "a" })
}

func (c stage) watchWrites(bytes int, prompt time.Duration, name func() string) (watches []watch, stop func()) {
	watches, stopped := make([]watch, c.groups), false
	for g := range watches {
		w := &watches[g]
		w.since = c.now
		c.every(10*ms, func() {
			if stopped {
				return
			}
			w.longest = max(w.longest, c.now-w.since)
			leader, _ := c.leader(g)
			if leader == nil {
				return
			}
			value := fmt.Sprint(c.calls, strings.Repeat("x", bytes))
			call := c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, name())}, Values: []string{value}}, false)
			call.ended = func() {
				if call.Answered() && c.now-time.Duration(call.Call) < prompt {
					w.since = c.now
				}
			}
			c.try(leader, call)
		})
	}
	return watches, func() { stopped = true }
}

// n1 leads four groups, and sends each peer about 90 kB a second for them.
func TestLeaderWithACongestedUplinkGivesWay(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{4_000, 16_000, 40_000, 64_000, 80_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups = 4 }), func(c stage) {
				c.wait(2 * sec)
				watches, stop := c.keepWriting(150)
				for _, peer := range c.allBut(c.n1) {
					c.link(c.n1, peer).bytesPerSecond = rate
				}
				c.wait(10 * sec)
				elections := c.marks["leader elected"]
				c.expect(elections > c.groups, "n1 kept all its groups")
				c.wait(10 * sec)
				c.expect(c.marks["leader elected"] == elections, "leadership flaps")
				c.wait(20 * sec) // it tries again
				stop()
				for g, w := range watches {
					c.expect(w.longest < 2*sec, "group %d was not served for %v", g, w.longest)
				}
			})
		})
	}
}

func TestNobodyGivesWayWhenAllLinksAreSlow(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.hop = 100 * ms }), func(c stage) {
		c.wait(5 * sec)
		elections := c.marks["leader elected"]
		c.startLoad()
		c.wait(20 * sec)
		c.expect(c.marks["leader elected"] == elections, "a leader gave way to one that was no better")
	})
}

// n5's disk hangs, and n4 is away for a while. Then n4 returns, needing snapshots, as n3 dies.
func TestHungDiskDoesNotKeepSnapshotsFromAHealthyNode(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 30, 4<<10 }), func(c stage) {
		c.n5.diskHangs = true
		each((*machine).kill, c.n4, c.n5)
		_, stop := c.keepWriting(150)
		c.wait(500 * ms)
		stop()
		c.n5.start()
		c.wait(2 * sec)
		c.n4.start()
		c.n3.kill()
		watches, stop := c.keepWriting(1)
		c.wait(6 * sec)
		stop()
		for g, w := range watches {
			c.expect(w.longest < 5*sec, "group %d was not served for %v", g, w.longest)
		}
	})
}

// A checkpoint writes a group's uncommitted entries again, which once counted as reason for the next.
func TestNodeWithNoInputStopsWriting(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		c.n3.diskHangs, c.n4.diskHangs, c.n5.diskHangs = true, true, true
		c.refuses(c.n1, setting(strings.Repeat("x", 4*int(c.logBytes))))
		c.wait(5 * sec)
		before := c.n2.syncedBatch
		c.wait(5 * sec)
		c.expect(c.n2.syncedBatch == before, "n2 wrote %d batches with no input", c.n2.syncedBatch-before)
	})
}

// n1 reaches only n4, whose disk hangs, and n5, which stays loyal. Without n5 the other two cannot elect.
func TestLeaderThatLeansOnAHungDiskMakesWay(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n4.diskHangs = true
		c.cut([]*machine{c.n1}, []*machine{c.n2, c.n3})
		c.cut([]*machine{c.n2, c.n3}, []*machine{c.n1})
		watches, stop := c.keepWriting(1)
		c.wait(6 * sec)
		stop()
		c.expect(watches[0].longest < 2*sec, "the group was not served for %v", watches[0].longest)
	})
}

// No other leader could commit more, and this one can still serve reads, or slow writes.
func TestLeaderStaysWhenNoOtherCouldDoBetter(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c stage){
		"three hung disks":           func(c stage) { c.n3.diskHangs, c.n4.diskHangs, c.n5.diskHangs = true, true, true },
		"two down, and a slow third": func(c stage) { each((*machine).kill, c.n4, c.n5); c.n3.syncTime = 600 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				harm(c)
				for range 10 {
					c.end(c.begin(c.n1, counting))
					c.do(c.n1, reading)
				}
				c.expect(c.marks["leader elected"] == 1, "the leader gave way for nothing")
			})
		})
	}
}

func TestLeaderThatCommitsNothingTakesNoMoreWrites(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n3.diskHangs, c.n4.diskHangs, c.n5.diskHangs = true, true, true
		c.refuses(c.n1, counting)
		c.expect(c.end(c.begin(c.n1, counting)).answer == group.Unavailable, "a write was taken in, with no hope of a commit")
	})
}

// With waits of a fixed length, candidates gave up on elections that they were about to win.
func TestElectionWithRoundTripsOf300ms(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(30) {
		scenario(t, five, func(c stage) {
			c.hop = 150 * ms
			c.wait(6*sec + phase*7*ms)
			each((*machine).reboot, c.n1, oneOf(c.dice, c.allBut(c.n1)...))
			since := c.now
			c.elected(c.machines...)
			c.expect(c.now-since < 2500*ms, "the election took %v", c.now-since)
			c.hop = ms // healing does not do this
		})
	}
}
