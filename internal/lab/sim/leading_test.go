package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// Whatever the cause, a leader that does much worse than its peers could must go, and no other.

var dozen = with(five, func(s *settings) { s.groups, s.logBytes = 12, 1<<20 })

func (c stage) led(m *machine) (groups int) {
	for g := range c.groups {
		if leader, _ := c.leader(g); leader == m {
			groups++
		}
	}
	return groups
}

func (c stage) uplinks(m *machine, harm func(*link)) {
	for _, peer := range c.allBut(m) {
		harm(c.link(m, peer))
	}
}

// A turnout counts writes, and those that were not served within 100 ms. It notes when each group changed leader.
type turnout struct {
	writes, prompt int
	changes        [][]time.Duration
}

// tallyWrites sends each group a write every 40 ms, until stop is called.
func (c stage) tallyWrites(bytes int) (t *turnout, stop func()) {
	t, stopped := &turnout{changes: make([][]time.Duration, c.groups)}, false
	for g := range c.groups {
		_, last := c.leader(g)
		c.every(40*ms+time.Duration(g)*100*µs, func() {
			if stopped {
				return
			}
			t.writes++
			leader, status := c.leader(g)
			if leader == nil {
				return
			}
			if status.Term != last.Term {
				last, t.changes[g] = status, append(t.changes[g], c.now)
			}
			value := fmt.Sprint(c.calls, strings.Repeat("x", bytes))
			call := c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, fmt.Sprint("k", c.calls%20))}, Values: []string{value}}, false)
			call.ended = func() {
				if call.Answered() && c.now-time.Duration(call.Call) < 100*ms {
					t.prompt++
				}
			}
			c.try(leader, call)
		})
	}
	return t, func() { stopped = true }
}

func TestAFaultThatLastsCostsTwoSeconds(t *testing.T) {
	t.Parallel()
	stutter := func(stopped, running time.Duration) func(stage) {
		return func(c stage) {
			for at := time.Duration(0); at < 2*time.Minute; at += stopped + running {
				c.inSpell(at, c.n1.pause)
				c.inSpell(at+stopped, c.n1.resume)
			}
		}
	}
	for name, harm := range map[string]func(stage){
		"a wrong MTU":           func(c stage) { c.uplinks(c.n1, func(l *link) { l.bytesMax = 1400 }) },
		"a thin uplink":         func(c stage) { c.uplinks(c.n1, func(l *link) { l.bytesPerSecond = 16_000 }) },
		"loss":                  func(c stage) { c.uplinks(c.n1, func(l *link) { l.timeout = 0.04 }) },
		"a slow disk":           func(c stage) { c.n1.syncTime = 100 * ms },
		"too little CPU":        func(c stage) { c.n1.cpuWait = 50 * ms },
		"stopped 250 ms in 280": stutter(250*ms, 30*ms),
		"stopped 450 ms in 510": stutter(450*ms, 60*ms),
		"a lower memory limit":  func(c stage) { c.n1.process.engine.MemoryBytesMax = 1000 },
		"an uplink that blinks": func(c stage) {
			for at := time.Duration(0); at < 2*time.Minute; at += 4 * sec {
				c.inSpell(at, func() { c.cut([]*machine{c.n1}, c.machines) })
				c.inSpell(at+sec, func() { c.mendLinks(c.n1) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, dozen, func(c stage) {
				bytes := 100
				if name == "a wrong MTU" {
					bytes = 1500
				}
				_, stop := c.tallyWrites(bytes)
				c.wait(3 * sec)
				harm(c)
				c.wait(2 * sec)
				stop()
				c.expect(c.led(c.n1) == 0, "n1 still leads %d groups after 2 s", c.led(c.n1))
				turnout, stop := c.tallyWrites(bytes)
				c.wait(110 * sec)
				stop()
				c.wait(100 * ms)
				for g, at := range turnout.changes {
					for i := 2; i < len(at); i++ {
						c.expect(at[i]-at[i-2] > time.Minute, "group %d changed leader at %v", g, at)
					}
				}
				c.expect(100*turnout.prompt > 99*turnout.writes, "%d of %d writes were served promptly", turnout.prompt, turnout.writes)
				c.n1.process.engine.MemoryBytesMax = 0
			})
		})
	}
}

// These are the mildest disk and the links that torture draws, and it allows 5 s.
func TestASlowDiskIsNoticedHoweverFarApartTheNodesAre(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 10 * ms, 50 * ms} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			scenario(t, with(dozen, func(s *settings) { s.groups = 60 }), func(c stage) {
				c.spread()
				_, stop := c.tallyWrites(100)
				each(func(m *machine) { c.uplinks(m, func(l *link) { l.delay = delay }) }, c.machines...)
				c.wait(3 * sec)
				c.expect(c.led(c.n1) == 12, "n1 leads %d groups", c.led(c.n1))
				c.n1.syncTime = 20 * ms
				c.wait(4 * sec)
				stop()
				c.expect(c.led(c.n1) == 0, "n1 still leads %d groups", c.led(c.n1))
			})
		})
	}
}

// An election over these links takes seconds, and would save each write 20 ms.
func TestASlightlySlowDiskIsNoReasonToResign(t *testing.T) {
	t.Parallel()
	scenario(t, roomy, func(c stage) {
		c.spread()
		each(func(m *machine) { c.uplinks(m, func(l *link) { l.delay = 275 * ms }) }, c.machines...)
		c.wait(3 * sec)
		c.n1.syncTime = 20 * ms
		watches, stop := c.anyWrite(1)
		c.wait(8 * sec)
		stop()
		c.expect(watches[0].longest < 2*sec, "n1's group acknowledged no write for %v", watches[0].longest)
	})
}

func TestAnEvenClusterChangesNoLeaders(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c stage, m *machine){
		"short of CPU": func(c stage, m *machine) { m.cpuWait = 20 * ms },
		"slow disks":   func(c stage, m *machine) { m.syncTime = 200 * ms },
		"slow links":   func(c stage, m *machine) { c.uplinks(m, func(l *link) { l.delay = 100 * ms }) },
		"disks so slow that each seems stopped at times": func(c stage, m *machine) { m.syncTime = 300 * ms },
		"out of memory": func(c stage, m *machine) { m.process.engine.MemoryBytesMax = 30_000 },
		"bursts of work": func(c stage, m *machine) { // as large writes are, for whichever node has one to handle
			c.every(50*ms, func() { m.cpuWait = min(m.cpuWait, 1) * oneOf(c.dice, 1, 1, 1, 40*ms) })
			m.cpuWait = 1
		},
		"disks that stop together": func(c stage, m *machine) {
			for at := time.Duration(0); at < 25*sec; at += 5 * sec {
				c.after(at+c.upTo(50*ms), func() { m.diskHangs = true })
				c.after(at+2*sec+c.upTo(50*ms), func() { m.diskHangs = false })
			}
		},
		"a host that stops": func(c stage, m *machine) {
			for at := time.Duration(0); at < 25*sec; at += 5 * sec {
				c.after(at, m.pause)
				c.after(at+2*sec, m.resume)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, dozen, func(c stage) {
				c.wait(2 * sec)
				_, stop := c.tallyWrites(100)
				each(func(m *machine) { harm(c, m) }, c.machines...)
				c.wait(30 * sec)
				stop()
				c.expect(c.marks["leader elected"] == c.groups, "%d elections", c.marks["leader elected"]-c.groups)
				each(func(m *machine) { m.process.engine.MemoryBytesMax = 0 }, c.machines...)
			})
		})
	}
}

func TestAWriteThatNeedsSecondsOnANeededLinkGetsThrough(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{800_000, 200_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes = 64 << 20 }), func(c stage) {
				each((*machine).kill, c.n4, c.n5)
				for _, m := range c.allBut(c.n3) {
					c.link(m, c.n3).bytesPerSecond = rate
				}
				c.wait(2 * sec)
				c.begin(c.n1, setting(strings.Repeat("x", 1<<20)))
				c.wait((1<<20)*sec/time.Duration(rate) + sec)
				c.expect(c.marks["leader elected"] == 1 && c.n1.replica(0).Bytes() > 1<<20, "the write did not get through")
				c.set(c.n1, "after it")
			})
		})
	}
}

// n3 could do without n1, so it would ignore frames that had waited as long as this one takes.
func TestASpareBehindAThinLinkTakesALargeEntry(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{300_000, 1 << 20} {
		scenario(t, with(five, func(s *settings) { s.logBytes = 64 << 20 }), func(c stage) {
			c.link(c.n1, c.n3).bytesPerSecond = 200_000
			c.set(c.n1, strings.Repeat("x", bytes))
			c.expect(c.within(10*sec, 50*ms, c.agreed), "n3 never caught up")
		})
	}
}

// These were found by seeds, where it took the right moment. So each is tried at many.
func TestAMajorityServesBesideASickLeader(t *testing.T) {
	t.Parallel()
	throttle := func(c stage, m *machine) {
		rate := oneOf(c.dice, 500, 2000, 8000)
		c.uplinks(m, func(l *link) { l.bytesPerSecond = rate })
	}
	slow := with(five, func(s *settings) { s.groups, s.hop, s.sync, s.logBytes = 3, 15*ms, 30*ms, 1<<10 })
	for name, tc := range map[string]struct {
		settings
		harm func(c stage)
	}{
		"it loses frames, and another node is dead": {slow, func(c stage) {
			c.n5.kill()
			for _, m := range c.allBut(c.n1) {
				c.link(c.n1, m).loss, c.link(m, c.n1).loss = 0.3, 0.3
			}
		}},
		"its uplink is congested as it is elected": {with(slow, func(s *settings) { s.leases = 1 }), func(c stage) {
			c.n1.kill()
			throttle(c, oneOf(c.dice, c.allBut(c.n1)...))
		}},
		"its uplink is congested, and another has just been short of CPU": {with(slow, func(s *settings) { s.nodes, s.leases = 3, 0.7 }), func(c stage) {
			c.n3.cpuWait = 100 * ms
			c.wait(c.upTo(2 * sec))
			c.n3.cpuWait = 0
			throttle(c, c.n1)
		}},
		"it leans on a disk that has no room for a snapshot": {slow, func(c stage) {
			c.split(c.n5)
			c.wait(3 * sec)
			c.reconnect()
			c.n5.fs.full = true
			c.cut([]*machine{c.n1}, []*machine{c.n2, c.n3})
			c.cut([]*machine{c.n2, c.n3}, []*machine{c.n1})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for phase := range 30 {
				scenario(t, tc.settings, func(c stage) {
					c.startLoad()
					c.startJudge()
					c.raging = true
					c.wait(2*sec + time.Duration(phase)*37*ms)
					tc.harm(c)
					c.wait(8 * sec)
				})
			}
		})
	}
}

// If all of them avoided leading, they would stand in no order, and split the vote.
func TestAGroupsMajorityIsWillingThoughItsCellHasNone(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 2 }), func(c stage) {
		n6 := c.spare()
		c.move(c.n1, c.n2, c.n3, c.n4, n6)
		c.wait(5 * sec)
		each((*machine).kill, c.n1, c.n4, n6)
		c.wait(sec)
		for _, m := range []*machine{c.n2, c.n3, c.n5} {
			c.expect(m.process.engine.Status().Unfit == "", "%v avoids leading", m)
		}
	})
}

// Were they counted as spares, /ok-to-stop would let a third node go, and every group would stop.
func TestIdleNodesNoticeThatTheirDisksHang(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.keepReading(c.n1, 10*sec)
		c.says(2)
		c.n4.diskHangs, c.n5.diskHangs = true, true
		c.says(0)
		c.expect(slices.Contains(c.margin().Lacks, c.n4.id) && slices.Contains(c.margin().Lacks, c.n5.id), "the leader says %+v", c.margin())
		c.n4.diskHangs, c.n5.diskHangs, c.n1.diskHangs = false, false, true
		c.expect(c.within(2500*ms, 10*ms, func() bool { m, _ := c.leader(0); return m != nil && m != c.n1 }), "an idle leader stays on a hung disk")
	})
}

// Clients have yet to find the new leader, so this leaves them time.
func TestGroupsAreSoonLedAgain(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		fail  func(*machine)
		limit time.Duration
	}{"after a crash": {(*machine).kill, 150 * ms}, "after silence": {(*machine).pause, 500 * ms}} {
		t.Run(name, func(t *testing.T) {
			var longest time.Duration
			for phase := range time.Duration(20) {
				scenario(t, with(dozen, func(s *settings) { s.hop = 200 * µs }), func(c stage) {
					_, stop := c.keepWriting(1)
					c.wait(sec + phase*7*ms + phase*50*µs)
					tc.fail(c.n1)
					since := c.now
					c.within(5*sec, ms, func() bool { return c.led(c.n2)+c.led(c.n3)+c.led(c.n4)+c.led(c.n5) == c.groups })
					longest = max(longest, c.now-since)
					stop()
				})
			}
			if t.Log(longest); longest > tc.limit {
				t.Errorf("it took %v", longest)
			}
		})
	}
}

// loseCellMajority leaves n1 to n4 of a cell of six. Without n1 they are a majority of each group, but not of the cell.
func (c stage) loseCellMajority() {
	n6 := c.spare()
	c.move(c.n1, c.n2, c.n3, c.n4, n6)
	c.wait(5 * sec)
	each((*machine).kill, c.n5, n6)
	c.wait(sec)
}

func TestFollowersLeaveAFrozenLeadersQueueThoughTheirCellHasNoMajority(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{1000, 1500, 2000} {
		scenario(t, with(five, func(s *settings) { s.groups = 3 }), func(c stage) {
			c.loseCellMajority()
			c.uplinks(c.n1, func(l *link) { l.bytesPerSecond = rate })
			c.after(900*ms, c.n1.pause)
			c.servesFor(9*sec, 1)
			c.n1.kill()
		})
	}
}

// Nothing large is on its way, so the leader has nothing to wait for. One loyal follower keeps the rest from electing another.
func TestALeaderThatIsNotHeardSoonStepsDown(t *testing.T) {
	t.Parallel()
	t.Run("with only reads", func(t *testing.T) {
		scenario(t, with(five, func(s *settings) { s.groups = 2 }), func(c stage) {
			c.loseCellMajority()
			c.cut([]*machine{c.n1}, []*machine{c.n3, c.n4})
			c.keepReading(c.n1, 5*sec)
			c.elected(c.n2, c.n3, c.n4)
		})
	})
	t.Run("though it is needed as a follower", func(t *testing.T) {
		for _, groups := range []int{1, 30} { // many small frames are no large one
			scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = groups, 1<<20 }), func(c stage) {
				each((*machine).kill, c.n4, c.n5)
				c.wait(2 * sec)
				c.link(c.n1, c.n3).cut = true
				c.servesFor(6*sec, 100)
			})
		}
	})
}

// n1 now reaches only n4, and n5, which needs a long snapshot. n2, n3 and n4 need none.
func TestALeaderDoesNotWaitForASnapshotThatARivalWouldNotNeed(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		c.n5.kill()
		c.busy(c.n1, 50)
		c.wait(2 * sec)
		c.transfer = 20 * sec
		c.n5.start()
		c.wait(500 * ms)
		c.cut([]*machine{c.n1}, []*machine{c.n2, c.n3})
		c.cut([]*machine{c.n2, c.n3}, []*machine{c.n1})
		c.servesFor(8*sec, 1)
		c.transfer = ms
	})
}

// The value crossed long ago, so it is not why n3 hears nothing.
func TestALeaderDoesNotWaitForAFrameThatHasCrossed(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 64 << 20 }), func(c stage) {
		each((*machine).kill, c.n4, c.n5)
		c.wait(2 * sec)
		c.set(c.n1, strings.Repeat("x", 400_000))
		c.wait(2 * sec)
		c.link(c.n1, c.n3).cut = true
		c.servesFor(6*sec, 1)
	})
}

// A leader that gave up would throw the frame away, and so would each one after it.
func TestALeaderWaitsForAFrameForAsLongAsItMoves(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ rate, first, second int }{
		"on a very thin link":    {25_000, 1, 150_000},
		"behind another as well": {200_000, 100_000, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes = 64 << 20 }), func(c stage) {
				each((*machine).kill, c.n4, c.n5)
				for _, m := range c.allBut(c.n3) {
					c.link(m, c.n3).bytesPerSecond = tc.rate
				}
				c.wait(2 * sec)
				c.begin(c.n1, setting(strings.Repeat("x", tc.first)))
				c.wait(450 * ms)
				c.begin(c.n1, setting(strings.Repeat("y", tc.second)))
				c.wait(8 * sec)
				c.expect(c.marks["leader elected"] == 1 && c.n1.replica(0).Bytes() > int64(tc.second), "the write did not get through")
				c.set(c.n1, "after it")
			})
		})
	}
}
