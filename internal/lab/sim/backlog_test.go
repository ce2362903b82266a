package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// These once passed only with the seed that was ever run.
func TestScenariosHoldWithOtherSeeds(t *testing.T) {
	t.Parallel()
	t.Run("large probe", func(t *testing.T) {
		t.Parallel()
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
				t.Parallel()
				largeProbes(t, seed+1, func(c stage) { c.servesFor(8*sec, 1) })
			})
		}
	})
	for name, test := range map[string]func(*testing.T, uint64){
		"slow on every link": slowOnEveryLink,
		"never free":         uplinkNeverFree,
		"thin downlink":      thinDownlink,
		"resigning together": resignTogether,
		"three sound nodes":  threeSoundNodes,
		"even overload":      evenOverload,
		"one large write":    oneLargeWrite,
	} {
		for seed := uint64(2); seed <= 4; seed++ {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				test(t, seed)
			})
		}
	}
	t.Run("thin spare 22", func(t *testing.T) {
		t.Parallel()
		thinSpare(t, 22)
	})
	t.Run("route grows 39", func(t *testing.T) {
		t.Parallel()
		routeGrowsInASplit(t, 39)
	})
	t.Run("even overload 17", func(t *testing.T) {
		t.Parallel()
		evenOverload(t, 17)
	})
}

// These seeds once failed. Any change to the core makes them other runs.
func TestScenariosHoldWithUnluckySeeds(t *testing.T) {
	t.Parallel()
	for seed, test := range map[uint64]func(*testing.T, uint64){
		6:  evenOverload,
		24: backlogEnds,
		46: thinSpare,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			test(t, seed)
		})
	}
}

// The link to n5 has room for twice the writes. A leader that sent all that n5 lacks at once would have it come too late to be heeded.
func TestAReturningFollowerCatchesUpIfItsLinkHasRoom(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 12, 64<<20 }), func(c stage) {
		c.link(c.n1, c.n5).bytesPerSecond = 660_000
		stop := c.writeEvery(40*ms, 1000)
		c.wait(4 * sec)
		c.expect(c.margin().Spare == 2, "the script is stuck: n5 does not keep up")
		c.n5.kill()
		c.wait(10 * sec)
		c.n5.start()
		c.wait(sec)
		c.expect(c.within(40*sec, 100*ms, func() bool { return c.lagOf(c.n5) < 120 }), "40 s after 10 s away, n5 lacks %d entries", c.lagOf(c.n5))
		stop()
	})
}

// n3's uplink carries heartbeats and a trickle of writes, as the first case shows. After a rush of reads,
// neither its old answers nor the questions of groups that have no leader may keep its votes waiting.
func TestABacklogEndsWithItsLoad(t *testing.T) {
	t.Parallel()
	backlogEnds(t, *first)
	backlogEnds(t, *first+1)
	backlogEnds(t, *first+3) // only about half of all seeds leave a backlog that could do harm
}

func backlogEnds(t *testing.T, seed uint64) {
	for _, rush := range []time.Duration{0, 10 * sec} {
		t.Run(rush.String(), func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = 60 }).seeded(seed), func(c stage) {
				c.spread()
				c.narrow(16_000, c.n3)
				c.wait(2 * sec)
				for i := range int(rush / (200 * µs)) {
					c.after(time.Duration(i)*200*µs, func() {
						if leader, _ := c.leader(i % c.groups); leader != nil {
							c.try(leader, c.newCall(i%c.groups, history.Op{Kind: history.Get, Keys: []string{key(i%c.groups, "a")}}, false))
						}
					})
				}
				c.wait(rush + sec)
				each((*machine).kill, c.n4, c.n5)
				stop := c.writeEvery(500*ms, 1)
				c.wait(30 * sec)
				c.within5s(stop())
			})
		})
	}
}

// Every node is well. One client retries one write to group 0, which needs 1.8 s on any link.
func TestOneLargeWriteThatIsRetriedStopsNoGroup(t *testing.T) {
	t.Parallel()
	oneLargeWrite(t, *first)
}

func oneLargeWrite(t *testing.T, seed uint64) {
	scenario(t, roomy.seeded(seed), func(c stage) {
		c.spread()
		c.n5.kill()
		c.wait(2 * sec)
		c.narrow(220_000, c.machines...)
		stop := c.writeEvery(100*ms, 1)
		for end, done := c.now+30*sec, false; c.now < end && !done; c.wait(20 * ms) {
			if leader, _ := c.leader(0); leader != nil {
				done = c.end(c.begin(leader, setting(fmt.Sprint(c.calls, strings.Repeat("x", 400_000))))).Answered()
			}
		}
		c.within5s(stop())
	})
}

// It needs 2.1 to 10 s. Once it has outlasted its deadline it is refused, and once the links are mended it is stored.
func TestAWriteThatNoLinkCanCarryIsRefused(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{100_000, 140_000, 125_000, 40_000, 175_000, 195_000} {
		scenario(t, roomy, func(c stage) {
			c.spread()
			c.narrow(rate, c.machines...)
			write := func() *call {
				return c.end(c.begin(c.elected(c.machines...), setting(fmt.Sprint(c.calls, strings.Repeat("x", 400_000)))))
			}
			stop := c.writeEvery(100*ms, 1)
			for end := c.now + 20*sec; c.now < end; c.wait(100 * ms) {
				write()
			}
			c.within5s(stop())
			c.expect(write().answer == group.TooLarge, "it was not refused")
			each(c.mendLinks, c.machines...)
			c.wait(10 * sec)
			c.expect(write().Answered(), "it is still refused")
		})
	}
}

// The 5 s count from when two nodes freeze. A leader that resigned would be elected again, and send its entry anew.
func TestThreeSoundNodesServeAfterLargeEntries(t *testing.T) {
	t.Parallel()
	threeSoundNodes(t, *first)
}

func threeSoundNodes(t *testing.T, seed uint64) {
	for _, at := range []time.Duration{900 * ms, 1500 * ms, 2 * sec} {
		scenario(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed), func(c stage) {
			c.spread()
			c.narrow(200_000, c.machines...)
			c.writeToEach(400_000, 0, 1, 2, 3, 4)
			c.wait(at)
			each((*machine).pause, c.n4, c.n5)
			stop := c.writeEvery(10*ms, 1)
			c.wait(12 * sec)
			c.within5s(stop())
		})
	}
}

// All of n3's answers wait in one queue. What it is sent does not, so it has no reason to fall behind.
func TestASpareBehindAThinUplinkKeepsUp(t *testing.T) {
	t.Parallel()
	thinSpare(t, *first)
}

func thinSpare(t *testing.T, seed uint64) {
	scenario(t, with(roomy, func(s *settings) { s.groups = 60 }).seeded(seed), func(c stage) {
		c.spread()
		uplink := new(link)
		c.uplinks(c.n3, func(l *link) { l.bytesPerSecond, l.shares = 50_000, uplink })
		c.wait(2 * sec)
		stop := c.writeEvery(20*ms, 1)
		c.wait(8 * sec)
		stop()
		c.expect(c.lagOf(c.n3) < 6000, "n3 lacks %d entries, of 3,000 a second", c.lagOf(c.n3))
		c.wait(sec)
		each((*machine).kill, c.n4, c.n5)
		stop = c.writeEvery(200*ms, 1)
		c.wait(10 * sec)
		c.within5s(stop())
	})
}

// longestWait sends writes to the groups in turn, and returns the longest that one of those that were answered waited.
func (c stage) longestWait(period, length time.Duration) (longest time.Duration) {
	for i := range int(length / period) {
		c.after(time.Duration(i)*period, func() {
			g := i % c.groups
			if leader, _ := c.leader(g); leader != nil {
				call := c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, fmt.Sprint("k", i%1000))}, Values: []string{fmt.Sprintf("%50d", i)}}, false)
				call.ended = func() {
					if call.Answered() {
						longest = max(longest, c.now-time.Duration(call.Call))
					}
				}
				c.try(leader, call)
			}
		})
	}
	c.wait(length + 2*sec)
	return longest
}

// A round trip takes up to 300 ms. Clients would take much more for overload.
func TestALoadThatBeginsOnFarLinksWaitsForNoWindow(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups = 60 }), func(c stage) {
		c.spread()
		c.delayAll(100 * ms)
		c.wait(3 * sec)
		longest := c.longestWait(250*µs, 2*sec)
		c.expect(longest < 450*ms, "a write waited %v", longest)
	})
}

// Every link is drained to time the new route, just as the elections fill it with letters.
func TestARouteThatGrowsInASplitCostsTheMajorityNoLeader(t *testing.T) {
	t.Parallel()
	routeGrowsInASplit(t, *first)
	routeGrowsInASplit(t, *first+2)
	routeGrowsInASplit(t, *first+6)
	routeGrowsInASplit(t, *first+8)
}

func routeGrowsInASplit(t *testing.T, seed uint64) {
	scenarios(t, 2, with(roomy, func(s *settings) { s.groups = 30 }).seeded(seed), func(c stage) {
		c.spread()
		stop := c.writeEvery(20*ms, 100)
		c.wait(sec)
		before, lost := c.marks["leader elected"], c.led(c.n4)+c.led(c.n5)
		c.delayAll(150 * ms)
		c.split(c.n4, c.n5)
		c.wait(6 * sec)
		c.within5s(stop())
		c.expect(c.marks["leader elected"]-before == lost, "%d elections for %d groups", c.marks["leader elected"]-before, lost)
	})
}

// The link to n5 is drained again and again. The others' round trips take up to 90 ms.
func TestAThinSpareHoldsUpNoOtherLink(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{2000, 16_000} {
		scenario(t, roomy, func(c stage) {
			c.delayAll(30 * ms)
			c.wait(3 * sec)
			c.longestWait(2*ms, 2*sec)
			each(func(m *machine) { c.link(m, c.n5).bytesPerSecond = rate }, c.allBut(c.n5)...)
			longest := c.longestWait(2*ms, 6*sec)
			c.expect(longest < 400*ms, "at %d bytes a second, a write waited %v", rate, longest)
		})
	}
}

// A window's worth of appends then trickles in for many seconds, each a sign of life.
func TestFollowersLeaveALeaderWhoseLinksShrankUnderAWideWindow(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(stage){
		"it freezes":   func(c stage) { c.n1.pause() },
		"it goes deaf": func(c stage) { c.cut(c.allBut(c.n1), []*machine{c.n1}) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = 1 }), func(c stage) {
				stop := c.writeEvery(500*µs, 100)
				c.wait(500 * ms)
				c.narrow(1500, c.n1)
				c.wait(100 * ms)
				then(c)
				stop()
				c.servesFor(8*sec, 1)
				c.n1.kill()
			})
		})
	}
}

// The write needs a second or two. What was sent on trust, or to pad the other links, once buried every group's heartbeats.
func TestALargeWriteOnFarAndThinLinksHoldsUpNoOtherGroup(t *testing.T) {
	t.Parallel()
	for _, l := range []link{{delay: 50 * ms, bytesPerSecond: 20_000}, {delay: 100 * ms, bytesPerSecond: 200_000}, {delay: 150 * ms, bytesPerSecond: 500_000}} {
		for _, dead := range []int{0, 2} {
			t.Run(fmt.Sprint(l.delay, " ", dead), func(t *testing.T) {
				scenario(t, roomy, func(c stage) {
					c.spread()
					each(func(m *machine) { c.setLinks(m, l) }, c.machines...)
					each((*machine).kill, c.machines[5-dead:]...)
					c.wait(8 * sec)
					stop := c.writeEvery(200*ms, 1)
					for needs := range 2 {
						c.elected(c.machines[:5-dead]...)
						c.writeToEach((1+needs)*l.bytesPerSecond, 0)
						c.wait(6 * sec)
					}
					gap := slices.Max(stop()[1:])
					c.expect(gap < 2500*ms, "another group acknowledged no write for %v", gap)
				})
			})
		}
	}
}

// It outlasts its deadline, but only while the window opens.
func TestALargeWriteOnFarLinksIsNeitherThrownAwayNorRefused(t *testing.T) {
	t.Parallel()
	scenarios(t, 3, roomy, func(c stage) {
		c.spread()
		c.delayAll(200 * ms)
		c.wait(5 * sec)
		before, stop := c.marks["leader elected"], c.writeEvery(100*ms, 1)
		c.writeToEach(1<<20, 0)
		c.wait(6 * sec)
		c.within5s(stop())
		c.expect(c.marks["leader elected"] == before, "%d elections", c.marks["leader elected"]-before)
		c.expect(c.end(c.begin(c.n1, setting(strings.Repeat("x", 1<<20)))).answer != group.TooLarge, "the next was refused")
	})
}

// routeGrows overloads every link. Then they are mended but grow long, just as the cluster splits.
func routeGrows(t *testing.T, seed uint64, delay time.Duration) {
	scenarios(t, 4, with(roomy, func(s *settings) { s.groups = 30 }).seeded(seed), func(c stage) {
		c.spread()
		c.narrow(20_000, c.machines...)
		stop := c.writeEvery(20*ms, 100)
		c.wait(3 * sec)
		stop()
		c.narrow(0, c.machines...)
		c.wait(100 * ms)
		stop = c.writeEvery(20*ms, 100)
		c.delayAll(delay)
		c.split(c.n4, c.n5)
		c.wait(7 * sec)
		c.within5s(stop())
	})
}

// A link that is drained for another's sake must heed what that shows.
func TestAMajorityServesThoughItsFullLinksGrowLong(t *testing.T) {
	t.Parallel()
	routeGrows(t, *first, 100*ms)
}

func TestAMajorityServesThoughItsFullLinksGrowVeryLong(t *testing.T) {
	t.Parallel()
	routeGrows(t, 5, 150*ms)
}

// With this seed a drain once ended with a trip of half the longest, so the link was taken for full, and drained again.
func TestFullLinksGrowVeryLongWithAnUnluckySeed(t *testing.T) {
	t.Parallel()
	routeGrows(t, 1167, 150*ms)
}

// Both entries may have been committed, so n1 must win both groups, and send 860 kB at 200 kB/s.
func TestThreeServeThoughOnlyOneHasTwoLargeEntries(t *testing.T) {
	t.Parallel()
	known.Bug(t, 40, `acknowledged no write for 5\.`)
	scenario(t, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
		c.spread()
		c.narrow(200_000, c.machines...)
		c.link(c.n4, c.n1).bytesPerSecond, c.link(c.n5, c.n1).bytesPerSecond = 0, 0
		c.writeToEach(430_000, 3, 4)
		c.wait(200 * ms)
		each((*machine).pause, c.n4, c.n5)
		stop := c.writeEvery(10*ms, 1)
		c.wait(8 * sec)
		c.within5s(stop())
	})
}

// It must be thrown away early enough for an election over such links.
func TestAGroupServesThoughItsFarLinksCannotCarryAWrite(t *testing.T) {
	t.Parallel()
	scenario(t, roomy, func(c stage) {
		c.spread()
		c.delayAll(150 * ms)
		c.narrow(200_000, c.machines...)
		c.wait(5 * sec)
		stop := c.writeEvery(200*ms, 1)
		c.writeToEach(1<<20, 0)
		c.wait(12 * sec)
		c.within5s(stop())
	})
}

// It needs 3 to 4 s. An election would take longer than the rest of it.
func TestAWriteThatIsNearlyAcrossFarLinksIsNotThrownAway(t *testing.T) {
	t.Parallel()
	scenarios(t, 4, roomy, func(c stage) {
		c.spread()
		c.delayAll(150 * ms)
		c.narrow(200_000, c.machines...)
		c.wait(5 * sec)
		stop := c.writeEvery(100*ms, 1)
		c.writeToEach(500_000, 0)
		c.wait(8 * sec)
		c.within5s(stop())
	})
}

// It has the longest log, so it wins if it stands before the others have voted. It would then send its entry anew.
func TestALeaderThatResignsOnFarLinksIsNotElectedAgain(t *testing.T) {
	t.Parallel()
	scenarios(t, 12, roomy, func(c stage) {
		c.spread()
		c.delayAll(150 * ms)
		c.narrow(200_000, c.machines...)
		c.wait(5 * sec)
		stop := c.writeEvery(200*ms, 1)
		c.writeToEach(1<<20, 0)
		leads := func() bool { return c.n1.replica(0).Replica().Leads() }
		c.await("n1 to resign", func() bool { return !leads() })
		c.expect(!c.within(4*sec, 10*ms, leads), "n1 leads again")
		stop()
	})
}

// Small entries wait behind padding. If their leaders reported that as load, they would all go on padding for each other.
func TestPaddingEndsWithTheWriteThatCausedIt(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{20 * ms, 150 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			scenarios(t, 2, roomy, func(c stage) {
				c.spread()
				c.delayAll(delay)
				c.narrow(200_000, c.machines...)
				c.wait(5 * sec)
				stop := c.writeEvery(100*ms, 1)
				c.writeToEach(400_000, 0)
				c.wait(10 * sec)
				queues := c.within(2*sec, 10*ms, func() bool { return c.link(c.n2, c.n3).busyUntil > c.now+50*ms })
				stop()
				c.expect(!queues, "links are still full after 10 s")
			})
		})
	}
}

// The links have room, but the new leader's windows are shut, and need as many round trips to open as its election took.
func TestThreeServeThoughTwoLackALargeEntryOnFarLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed+1), func(c stage) {
				c.spread()
				c.delayAll(150 * ms)
				c.link(c.n1, c.n4).bytesPerSecond, c.link(c.n1, c.n5).bytesPerSecond = 20_000, 20_000
				c.wait(4 * sec)
				c.writeToEach(900<<10, 0)
				c.wait(5 * sec)
				each((*machine).kill, c.n1, c.n2)
				stop := c.writeEvery(100*ms, 1)
				c.wait(8 * sec)
				c.within5s(stop())
			})
		})
	}
}

// With this seed it took 5.2 s.
func TestARouteThatGrowsInASplitWithAnUnluckySeed(t *testing.T) {
	t.Parallel()
	routeGrowsInASplit(t, 142)
}

// The two others are near each other, and must not time their elections by that.
func TestAMajorityServesThoughAnUplinkBarelyCarriesItsHeartbeats(t *testing.T) {
	t.Parallel()
	neededUplinkIsThin(t, 18_000)
}

// Answers to heartbeats take nine tenths of it.
func TestAMajorityServesThoughAnUplinkCarriesLittleElse(t *testing.T) {
	t.Parallel()
	known.Bug(t, 39, `acknowledged no write for`)
	neededUplinkIsThin(t, 9_000)
}

func neededUplinkIsThin(t *testing.T, bytesPerSecond int) {
	scenario(t, with(roomy, func(s *settings) { s.groups = 30 }), func(c stage) {
		c.spread()
		stop := c.writeEvery(500*ms, 1)
		c.wait(sec)
		uplink := new(link)
		c.uplinks(c.n3, func(l *link) { l.bytesPerSecond, l.shares = bytesPerSecond, uplink })
		c.wait(2 * sec)
		each((*machine).kill, c.n4, c.n5)
		c.wait(15 * sec)
		c.within5s(stop())
	})
}

// Its windows seem to be opening for so long that no time would be left for the election.
func TestALeaderWithAThinUplinkGivesWayOnVeryFarLinks(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
		c.spread()
		c.delayAll(250 * ms)
		c.wait(3 * sec)
		stop := c.writeEvery(100*ms, 1)
		c.wait(sec)
		c.narrow(200_000, c.n1)
		c.begin(c.n1, setting(strings.Repeat("x", 1<<20)))
		c.wait(12 * sec)
		c.within5s(stop())
	})
}
