package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// Grey failures in combination, and what becomes of a node when they end.

// anyWrite is keepWriting, but over 50 keys, and any acknowledged write counts, however slow.
func (c stage) anyWrite(bytes int) (watches []watch, stop func()) {
	return c.watchWrites(bytes, time.Hour, func() string { return fmt.Sprint("k", c.calls%50) })
}

func (c stage) servesFor(length time.Duration, bytes int) {
	watches, stop := c.anyWrite(bytes)
	c.wait(length)
	stop()
	for g, w := range watches {
		c.expect(w.longest < 5*sec, "group %d acknowledged no write for %v", g, w.longest)
	}
}

// n5's disk is slow for a while, and it falls behind. Then the disk is cured.
func (c stage) slowThenCured() {
	c.n5.syncTime = 1100 * ms
	_, stop := c.anyWrite(100)
	c.wait(12 * sec)
	c.split(c.n5)
	c.wait(5 * sec)
	stop()
	c.n5.syncTime = ms
	c.reconnect()
}

func TestCuredDiskIsSentSnapshots(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 3, 1<<20 }), func(c stage) {
		c.slowThenCured()
		c.servesFor(30*sec, 100)
		c.expect(c.within(5*sec, 10*ms, c.agreed), "n5 has not caught up, 35 s after its disk was cured")
	})
}

func TestCuredDiskMakesAMajority(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 3, 1<<20 }), func(c stage) {
		c.slowThenCured()
		c.servesFor(20*sec, 100)
		c.n3.diskHangs, c.n4.diskHangs = true, true
		c.servesFor(30*sec, 100)
	})
}

func TestSignalsRecoverAfterASlowSpell(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
		each(func(m *machine) { m.syncTime = 1100 * ms }, c.n3, c.n4, c.n5)
		_, stop := c.anyWrite(1)
		c.wait(15 * sec)
		stop()
		c.wait(5 * sec)
		each(func(m *machine) { m.syncTime = ms }, c.machines...)
		c.wait(30 * sec)
		_, status := c.leader(0)
		c.expect(status.Margin.Commits, "30 s after all disks were cured, the leader says %+v", status.Margin)
	})
}

// n2, n3 and n4 are well, and so are the links between them.
func TestHalfCongestedLeader(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c stage){
		"two slow links, and a hung disk": func(c stage) {
			c.n5.diskHangs = true
			c.link(c.n1, c.n3).bytesPerSecond, c.link(c.n1, c.n4).bytesPerSecond = 16_000, 16_000
		},
		"only n1's links: two cut, one slow": func(c stage) {
			c.cut([]*machine{c.n1}, []*machine{c.n4, c.n5})
			c.cut([]*machine{c.n4, c.n5}, []*machine{c.n1})
			c.link(c.n1, c.n3).bytesPerSecond = 16_000
		},
		"only n1's links: one cut, three slow": func(c stage) {
			c.cut([]*machine{c.n1}, []*machine{c.n5})
			c.cut([]*machine{c.n5}, []*machine{c.n1})
			for _, m := range []*machine{c.n2, c.n3, c.n4} {
				c.link(c.n1, m).bytesPerSecond = 16_000
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups = 4 }), func(c stage) {
				c.wait(2 * sec)
				harm(c)
				c.servesFor(30*sec, 150)
			})
		})
	}
}

// n1, the preferred leader, reaches only n4 and n5, whose disk hangs.
func TestNoHandOverToANodeThatCannotWin(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 8 }), func(c stage) {
		c.wait(2 * sec)
		c.n5.diskHangs = true
		c.cut([]*machine{c.n1}, []*machine{c.n2, c.n3})
		c.cut([]*machine{c.n2, c.n3}, []*machine{c.n1})
		c.servesFor(10*sec, 1)
		elections := c.marks["leader elected"]
		c.servesFor(20*sec, 1)
		c.expect(c.marks["leader elected"] == elections, "%d elections in 20 s, with nothing changing", c.marks["leader elected"]-elections)
	})
}

// n1 is short of CPU, and hears nobody. The other four are well, and still hear it.
func TestStarvedLeaderThatHearsNobody(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{200 * ms, 400 * ms} {
		t.Run(wait.String(), func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.wait(2 * sec)
				c.n1.cpuWait = wait
				c.cut(c.allBut(c.n1), []*machine{c.n1})
				c.servesFor(25*sec, 1)
			})
		})
	}
}

// Its frames are so far apart that its peers keep saying that they do not hear it.
func TestVeryStarvedLeaderGivesWay(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{100 * ms, 300 * ms, 400 * ms, 500 * ms} {
		t.Run(wait.String(), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups = 4 }), func(c stage) {
				c.wait(2 * sec)
				watches, stop := c.keepWriting(1)
				c.n1.cpuWait = wait
				c.wait(40 * sec)
				stop()
				for g, w := range watches {
					leader, _ := c.leader(g)
					c.expect(leader != c.n1, "n1 still leads group %d after 40 s; no prompt write for up to %v", g, w.longest)
				}
			})
		})
	}
}

func TestGroupsComeBackBitByBit(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 20 }), func(c stage) {
		led := func() (n int) {
			for g := range c.groups {
				if leader, _ := c.leader(g); leader == c.n1 {
					n++
				}
			}
			return n
		}
		c.wait(2 * sec)
		c.n1.cpuWait = 20 * ms
		c.expect(c.within(30*sec, 100*ms, func() bool { return led() == 0 }), "n1 kept groups")
		c.n1.cpuWait = 0
		c.expect(c.within(60*sec, 100*ms, func() bool { return led() > 0 }), "n1 took nothing back")
		c.wait(2 * sec)
		c.expect(led() < c.groups*3/4, "n1 took back %d groups at once", led())
	})
}

func TestAJammedLeaderHangsUpOnce(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 4 }), func(c stage) {
		c.wait(2 * sec)
		_, stop := c.keepWriting(150)
		for _, peer := range c.allBut(c.n1) {
			c.link(c.n1, peer).bytesPerSecond = 16_000
		}
		c.wait(10 * sec)
		stop()
		c.expect(c.link(c.n1, c.n2).hangups == 1, "n1 hung up %d times", c.link(c.n1, c.n2).hangups)
	})
}

func TestHungDiskIsSentNoSnapshot(t *testing.T) {
	t.Parallel()
	scenario(t, with(cramped, func(s *settings) { s.groups = 2 }), func(c stage) {
		c.n3.diskHangs = true
		c.try(c.n1, c.newCall(1, history.Op{Kind: history.Set, Keys: []string{key(1, "a")}, Values: []string{"x"}}, false))
		c.wait(sec)
		c.split(c.n3)
		c.busy(c.n1, 50)
		var story strings.Builder
		c.trace = &story
		c.reconnect()
		c.wait(3 * sec)
		c.trace = nil
		c.expect(!strings.Contains(strings.ToLower(story.String()), "install"), "a snapshot was sent to a hung disk")
	})
}

// n1 goes deaf, and steps down for that before it has seen its links jam. Its queues are still full of heartbeats.
func TestLeaderThatStepsDownLeavesNoQueueBehind(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{1000, 2000, 3000} {
		scenario(t, with(five, func(s *settings) { s.groups = 3 }), func(c stage) {
			c.wait(2 * sec)
			for _, peer := range c.allBut(c.n1) {
				c.link(c.n1, peer).bytesPerSecond = rate
			}
			watches, stop := c.anyWrite(1)
			c.wait(600 * ms)
			c.cut(c.allBut(c.n1), []*machine{c.n1})
			c.wait(8 * sec)
			stop()
			for g, w := range watches {
				c.expect(w.longest < 5*sec, "group %d acknowledged no write for %v", g, w.longest)
			}
			c.n1.kill()
		})
	}
}

// n1 freezes before it has seen its links jam, so nobody throws its queues away.
func TestFollowersLeaveAFrozenLeadersQueue(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{300, 500, 1000} {
		scenario(t, with(five, func(s *settings) { s.groups = 3 }), func(c stage) {
			c.wait(2 * sec)
			for _, peer := range c.allBut(c.n1) {
				c.link(c.n1, peer).bytesPerSecond = rate
			}
			watches, stop := c.anyWrite(1)
			c.wait(900 * ms)
			c.n1.pause()
			c.wait(8 * sec)
			stop()
			for g, w := range watches {
				c.expect(w.longest < 5*sec, "group %d acknowledged no write for %v", g, w.longest)
			}
			c.n1.kill()
		})
	}
}

// n1's disk is slow, but only it has the whole log. It resigns while its snapshots are on their way.
func TestAStrainedLeaderFinishesItsSnapshots(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		c.n5.backUp()
		each((*machine).kill, c.n2, c.n3)
		c.n1.syncTime = 30 * ms
		n := 0
		_, stop := c.watchWrites(1000, sec, func() string { n++; return fmt.Sprint("k", n%100) })
		c.wait(2 * sec)
		stop()
		c.wait(200 * ms)
		c.n4.kill()
		c.n5.rollBack()
		c.wait(2 * sec)
		c.transfer = 3 * sec
		each((*machine).start, c.n2, c.n3, c.n5)
		watches, stop := c.watchWrites(1, 2*sec, func() string { return "a" })
		c.wait(20 * sec)
		stop()
		c.expect(watches[0].longest < 5*sec, "no write was acknowledged for %v", watches[0].longest)
		c.transfer = ms
	})
}

// The links to n3 need over a second for one value. Ten seconds later two other nodes die.
func TestAFollowerBehindAThinLinkTakesALargeEntry(t *testing.T) {
	t.Parallel()
	for _, k := range [][2]int{{300_000, 200_000}, {900_000, 800_000}, {100_000, 80_000}} {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes = 64 << 20 }), func(c stage) {
				c.wait(2 * sec)
				for _, m := range c.allBut(c.n3) {
					c.link(m, c.n3).bytesPerSecond = k[1]
				}
				c.set(c.n1, strings.Repeat("x", k[0]))
				c.wait(10 * sec)
				each((*machine).kill, c.n4, c.n5)
				c.servesFor(20*sec, 1)
			})
		})
	}
}

// The same with small values: many groups' appends share one frame.
func TestAFollowerBehindAThinLinkCatchesUpInManyGroups(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100, 500} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 12, 64<<20 }), func(c stage) {
				c.wait(2 * sec)
				c.n3.kill()
				_, stop := c.anyWrite(bytes)
				c.wait(sec)
				stop()
				for _, m := range c.allBut(c.n3) {
					c.link(m, c.n3).bytesPerSecond = 200 * bytes * 4
				}
				c.n3.start()
				c.expect(c.within(30*sec, 50*ms, c.agreed), "n3 never caught up")
			})
		})
	}
}

// As TestFollowersLeaveAFrozenLeadersQueue, but an append leaves the queue every 10 or 20 ms: sooner than a pre-vote can wait out a sync.
func TestAFrozenLeadersAppendsEndNoCampaign(t *testing.T) {
	t.Parallel()
	for _, k := range []struct {
		hop, sync time.Duration
		rate      int
	}{{ms, 15 * ms, 8000}, {ms, 30 * ms, 6000}, {5 * ms, 30 * ms, 4000}, {15 * ms, ms, 8000}} {
		t.Run(fmt.Sprint(k.hop, k.sync, k.rate), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.hop, s.sync = k.hop, k.sync }), func(c stage) {
				c.wait(3 * sec)
				c.elected(c.n1)
				for _, peer := range c.allBut(c.n1) {
					c.link(c.n1, peer).bytesPerSecond = k.rate
				}
				for range 900 {
					c.begin(c.n1, counting)
					c.wait(ms)
				}
				c.n1.pause()
				since := c.now
				c.within(time.Minute, 10*ms, func() bool { m, _ := c.leader(0); return m != nil })
				if took := c.now - since; took > 5*sec {
					c.violated("four healthy nodes had no leader for %v", took)
				}
				c.n1.kill()
			})
		})
	}
}

// n1, n2 and n3 are sound, well and in touch, but n2 and n3 need a snapshot that takes a few seconds.
// n5 has rebooted, and its process dies again and again. Each time the leader makes way for a term in which n5 would count.
func TestASnapshotOutlastsASuspectInACrashLoop(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*machine){"dead": func(*machine) {}, "sound": (*machine).start, "suspect": (*machine).start} {
		t.Run(name, func(t *testing.T) {
			scenarios(t, 4, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
				each((*machine).kill, c.n2, c.n3)
				c.busy(c.n1, 20)
				c.n5.kill()
				c.transfer = 3 * sec
				if name == "suspect" {
					c.n5.reboot()
				}
				c.n4.kill()
				c.wait(2 * sec)
				each((*machine).start, c.n2, c.n3)
				watches, stop := c.anyWrite(1)
				for range 60 {
					start(c.n5)
					c.wait(300 * ms)
					c.n5.kill()
					c.wait(700 * ms)
				}
				stop()
				c.expect(watches[0].longest < 5*sec, "no write was acknowledged for %v", watches[0].longest)
				c.transfer = ms
			})
		})
	}
}

// Every frame of n1's waits behind its snapshots, so it resigns before they arrive. Only it can win the next term.
func TestASnapshotOutlastsTheJamThatItMakes(t *testing.T) {
	t.Parallel()
	for _, buffer := range []time.Duration{300 * ms, 600 * ms, sec} {
		t.Run(buffer.String(), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes, s.buffer = 4<<10, buffer }), func(c stage) {
				each((*machine).kill, c.n2, c.n3)
				c.busy(c.n1, 20)
				each((*machine).kill, c.n4, c.n5)
				c.wait(2 * sec)
				c.transfer = 5 * sec
				each((*machine).start, c.n2, c.n3)
				longestSnapshot := c.transfer * 3 / 2
				c.expect(c.within(longestSnapshot+5*sec, 10*ms, func() bool { m, _ := c.leader(0); return m != nil }), "a majority does not serve")
				c.transfer = ms
			})
		})
	}
}
