package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// A congested link is no dead one, and is not always its sender's fault.

var roomy = with(five, func(s *settings) { s.groups, s.logBytes = 10, 64<<20 })

// spread has each machine lead its share of the groups.
func (c stage) spread() {
	next := c.plan.Next()
	for g := range next.Groups {
		next.Groups[g].Leader = c.machines[g%len(c.machines)].id
	}
	c.publish(next)
	each(func(m *machine) { m.tell(next) }, c.machines...)
	c.wait(5 * sec)
}

func (c stage) narrow(rate int, machines ...*machine) {
	each(func(m *machine) { c.uplinks(m, func(l *link) { l.bytesPerSecond = rate }) }, machines...)
}

// Its leader may hand over afterwards. One that follows at once may then be refused, and on its second try thrown away.
func TestAWriteThatIsSlowOnEveryLinkGetsThrough(t *testing.T) {
	t.Parallel()
	slowOnEveryLink(t, *first)
}

func slowOnEveryLink(t *testing.T, seed uint64) {
	const bytes = 100_000
	for _, needs := range []time.Duration{500 * ms, sec, 1400 * ms} {
		t.Run(needs.String(), func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed), func(c stage) {
				c.spread()
				c.narrow(int(bytes*sec/needs), c.machines...)
				_, stop := c.tallyWrites(1)
				write := func() bool {
					return c.end(c.begin(c.elected(c.machines...), setting(fmt.Sprint(c.calls, strings.Repeat("x", bytes))))).Answered()
				}
				for range 5 {
					c.expect(write(), "the write did not get through")
					c.wait(300 * ms)
				}
				for range 5 {
					for try := 1; !write(); try++ {
						c.expect(try < 3, "with no pause between writes, three tries were not enough")
					}
				}
				stop()
			})
		})
	}
}

// To n1 and its followers this looks like the last test, so their patience must end.
func TestLargeWritesDoNotExcuseAThinUplink(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{40_000, 100_000, 1 << 20} {
		for name, then := range map[string]func(*machine){"it runs": func(*machine) {}, "it freezes": (*machine).pause} {
			t.Run(fmt.Sprint(bytes, " ", name), func(t *testing.T) {
				scenario(t, with(roomy, func(s *settings) { s.groups = 1 }), func(c stage) {
					c.narrow(80_000, c.n1)
					for at := time.Duration(0); at < 2*sec; at += 600 * ms {
						c.after(at, func() { c.begin(c.n1, setting(fmt.Sprint(at, strings.Repeat("x", bytes)))) })
					}
					c.after(100*ms, func() { then(c.n1) })
					c.wait(2 * sec)
					leader, _ := c.leader(0)
					c.expect(leader != nil && leader != c.n1, "no other leads after 2 s")
					c.n1.kill()
				})
			})
		}
	}
}

// That n1's links were thin a moment ago says nothing of them now.
func TestAMajorityServesThoughItsLinksWereLatelyThin(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups = 1 }), func(c stage) {
		c.n5.kill()
		c.narrow(50_000, c.n1)
		c.begin(c.n1, setting(strings.Repeat("x", 1<<20)))
		next := c.elected(c.n2, c.n3, c.n4)
		c.wait(500 * ms)
		c.mendLinks(c.n1)
		c.narrow(50_000, next)
		c.begin(next, setting(strings.Repeat("y", 1<<20)))
		c.servesFor(8*sec, 1)
	})
}

func TestAnEvenlyOverloadedClusterChangesNoLeaders(t *testing.T) {
	t.Parallel()
	evenOverload(t, *first)
}

func evenOverload(t *testing.T, seed uint64) {
	for name, tc := range map[string]struct {
		link
		groups, bytes int
	}{
		"links that are a little too thin": {link{bytesPerSecond: 50_000}, 10, 1000},
		"links that are far too thin":      {link{bytesPerSecond: 10_000}, 10, 1000},
		"large writes on thin links":       {link{bytesPerSecond: 400_000}, 10, 20_000},
		"groups that outrun their windows": {link{delay: 200 * ms}, 5, 40_000},
		"one that outruns its window":      {link{delay: 100 * ms}, 1, 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = tc.groups }).seeded(seed), func(c stage) {
				c.spread()
				each(func(m *machine) { c.setLinks(m, tc.link) }, c.machines...)
				c.wait(2 * sec)
				before := c.marks["leader elected"]
				tally, stop := c.tallyWrites(tc.bytes)
				c.wait(10 * sec)
				stop()
				c.expect(2*tally.prompt < tally.writes, "that was no overload")
				c.expect(c.marks["leader elected"] == before, "%d elections", c.marks["leader elected"]-before)
			})
		})
	}
}

// The next write takes the link as soon as the last is answered, so no hand-over gets through.
func TestALeaderWhoseUplinkIsNeverFreeGivesWay(t *testing.T) {
	t.Parallel()
	uplinkNeverFree(t, *first)
}

func uplinkNeverFree(t *testing.T, seed uint64) {
	scenario(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed), func(c stage) {
		c.narrow(100_000, c.n1)
		_, stop := c.tallyWrites(1)
		c.after(2*sec, func() { c.expect(c.led(c.n1) == 0, "n1 still leads %d groups after 2 s", c.led(c.n1)) })
		for i := range 3 {
			c.end(c.begin(c.n1, setting(fmt.Sprint(i, strings.Repeat("x", 100_000)))))
		}
		c.wait(2 * sec)
		stop()
	})
}

// Its peers' reports are as late as if all links were overloaded, but they show whose are.
func TestALeaderWithAThinDownlinkGivesWay(t *testing.T) {
	t.Parallel()
	thinDownlink(t, *first)
}

func thinDownlink(t *testing.T, seed uint64) {
	for _, rate := range []int{5000, 9000, 13_000} {
		scenarios(t, 6, dozen.seeded(seed), func(c stage) {
			_, stop := c.tallyWrites(100)
			c.wait(sec)
			each(func(m *machine) { c.link(m, c.n1).bytesPerSecond = rate }, c.allBut(c.n1)...)
			c.wait(2 * sec)
			stop()
			c.expect(c.led(c.n1) == 0, "at %d bytes a second, n1 still leads %d groups after 2 s", rate, c.led(c.n1))
		})
	}
}

// writeToEach sends each of those groups' leaders one write.
func (c stage) writeToEach(bytes int, groups ...int) {
	for _, g := range groups {
		leader, _ := c.leader(g)
		value := fmt.Sprint(c.calls, strings.Repeat("x", bytes))
		c.try(leader, c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, "large")}, Values: []string{value}}, false))
	}
}

// Its heartbeats keep its followers loyal, but their answers and reports wait behind the entries of their own groups.
func TestALeaderThatHearsOnlyPartsOfFramesGivesWay(t *testing.T) {
	t.Parallel()
	for _, leases := range []float64{0, 1} {
		scenario(t, with(roomy, func(s *settings) { s.leases = leases }), func(c stage) {
			c.spread()
			each(func(m *machine) { c.link(m, c.n1).bytesPerSecond = 20_000 }, c.allBut(c.n1)...)
			c.writeToEach(300_000, 1, 2, 3, 4)
			c.servesFor(6*sec, 1)
			c.expect(!c.n1.replica(0).Replica().Leads(), "n1 still keeps its clients")
		})
	}
}

// The last whole frames were slow too, which made n1 doubt the reports that they brought.
func TestALeaderDoesNotDoubtItsPeersLastReportsForEver(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups, s.hop = 5, 200*µs }), func(c stage) {
		c.spread()
		each(func(m *machine) { c.link(m, c.n1).bytesPerSecond = 20_000 }, c.allBut(c.n1)...)
		c.keepReading(c.n1, 5*sec)
		c.writeToEach(20_000, 1, 2, 3, 4)
		c.after(5*ms, func() { c.writeToEach(400_000, 1, 2, 3, 4) })
		c.elected(c.allBut(c.n1)...)
	})
}

// To each leader this looks like the last two tests, so all resign. Any that came back would send its entry again.
func TestLeadersThatResignTogetherAreNotElectedAgain(t *testing.T) {
	t.Parallel()
	resignTogether(t, *first)
}

func resignTogether(t *testing.T, seed uint64) {
	scenarios(t, 2, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed), func(c stage) {
		c.spread()
		c.narrow(50_000, c.machines...)
		c.writeToEach(400_000, 0, 1, 2, 3, 4)
		c.servesFor(7*sec, 1)
	})
}

// All five resign at once, and each hears of the others' rests a moment late.
func TestNodesThatRestTogetherDoNotKeepChangingTheirMinds(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
		c.spread()
		c.narrow(50_000, c.machines...)
		c.writeToEach(400_000, 0, 1, 2, 3, 4)
		changes, was := 0, ""
		c.within(10*sec, 10*ms, func() bool {
			if now := c.n1.process.engine.Status().Unfit; now != was {
				changes, was = changes+1, now
			}
			return false
		})
		c.expect(changes <= 10, "n1 changed its mind %d times", changes)
	})
}

// Unlike those of the next test, these nodes are silent only to the leader.
func TestALeaderThatHearsOnlyPartsGivesWayInAPartialSplit(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.nodes, s.groups = nodes, nodes }), func(c stage) {
				c.spread()
				each(func(m *machine) { c.link(m, c.n1).bytesPerSecond = 20_000 }, c.allBut(c.n1)...)
				c.cut(c.machines[nodes/2+1:], []*machine{c.n1})
				c.writeToEach(300_000, []int{1, 2, 3, 4}[:nodes-1]...)
				c.servesFor(20*sec, 1)
			})
		})
	}
}

// Their peers' last reports show a majority without them, but it counts on the two that have just gone.
func TestLeadersDoNotResignForAMajorityThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*machine){"killed": (*machine).kill, "paused": (*machine).pause} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
				c.spread()
				c.narrow(200_000, c.machines...)
				each(stop, c.n4, c.n5)
				c.writeToEach(400_000, 0, 1, 2)
				before := c.marks["leader elected"]
				c.servesFor(7*sec, 1)
				c.expect(c.marks["leader elected"] == before+2, "%d elections for two groups", c.marks["leader elected"]-before)
			})
		})
	}
}

// Two go just after all have resigned. Only those with the large entries can then win, and each probes with its own.
func largeProbes(t *testing.T, seed uint64, watch func(c stage)) {
	scenario(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed), func(c stage) {
		c.spread()
		c.narrow(200_000, c.machines...)
		c.after(1700*ms, func() { each((*machine).kill, c.n4, c.n5) })
		c.writeToEach(320_000, 0, 1, 2, 3, 4)
		watch(c)
	})
}

// The 5 s count from the failure here. TestScenariosHoldWithOtherSeeds counts them from the large writes.
func TestALargeProbeIsNotRepeatedForEveryHeartbeat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		largeProbes(t, seed+1, func(c stage) {
			sent := map[[4]uint64]bool{}
			c.hold(func(m *consensus.Message) bool { // it only watches
				if probe := [...]uint64{uint64(m.Group), m.Term, uint64(m.To), m.Index}; len(m.Entries) == 1 && len(m.Entries[0].Data) > 320_000 {
					c.expect(!sent[probe], "a large probe was repeated: %v", m)
					sent[probe] = true
				}
				return false
			})
			_, stop := c.anyWrite(1)
			c.wait(1700 * ms)
			stop()
			c.servesFor(8*sec, 1)
		})
	}
}

// A follower refuses nothing, so it can still make the majority.
func TestALeaderThatIsOutOfMemoryGivesWayThoughItIsNeeded(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each((*machine).kill, c.n4, c.n5)
		c.set(c.n1, strings.Repeat("x", 2000))
		c.wait(2 * sec)
		c.n1.process.engine.MemoryBytesMax = 1000
		c.wait(2 * sec)
		c.expect(c.led(c.n1) == 0, "n1 still leads after 2 s")
		c.do(c.elected(c.n2, c.n3), counting)
		c.n1.process.engine.MemoryBytesMax = 0
	})
}

// A full link's queue is short, so its round trip is not much longer than its rivals'. They must show what they carry.
func TestALeaderWithAThinUplinkGivesWayOnASlowNetwork(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups = 30 }), func(c stage) {
		c.spread()
		c.delayAll(20 * ms)
		c.wait(3 * sec)
		stop := c.writeEvery(10*ms, 1000)
		c.wait(sec)
		c.narrow(250_000, c.n1)
		c.wait(5 * sec)
		c.within5s(stop())
		c.expect(c.led(c.n1) <= 2, "n1 still leads %d groups, and its links carry two", c.led(c.n1))
	})
}
