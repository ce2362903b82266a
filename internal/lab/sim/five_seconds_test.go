package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// An election needs about four syncs. Candidates that did not allow for those would keep interrupting each other.
func TestAMajorityWithSlowDisksServesWithin5s(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			scenario(t, five.seeded(seed+1), func(c stage) {
				each(func(m *machine) { m.syncTime = 500 * ms }, c.machines...)
				c.wait(6 * sec)
				leader := c.elected(c.machines...)
				other := oneOf(c.dice, c.allBut(leader)...)
				c.split(leader, other)
				c.elected(c.allBut(leader, other)...)
			})
		})
	}
}

// writeEvery sends each group a write every period. The result ends that, and gives each group's longest time without an acknowledgement.
func (c stage) writeEvery(period time.Duration, bytes int) (stop func() []time.Duration) {
	return c.sendEvery(period, bytes, func(g int) *machine { leader, _ := c.leader(g); return leader }, nil)
}

// askEvery is the same for clients that are not told who serves. They ask one of the machines, and go where that sends them.
func (c stage) askEvery(period time.Duration, machines ...*machine) (stop func() []time.Duration) {
	return c.sendEvery(period, 1, func(int) *machine { return oneOf(c.dice, machines...) }, func(a *attempt) *machine {
		if a.answer == group.Moved && a.attempts == 1 {
			return c.machine(a.Leader)
		}
		return nil
	})
}

func (c stage) sendEvery(period time.Duration, bytes int, to func(group int) *machine, retry func(*attempt) *machine) (stop func() []time.Duration) {
	since, longest, stopped := make([]time.Duration, c.groups), make([]time.Duration, c.groups), false
	for g := range c.groups {
		since[g] = c.now
		c.every(period+time.Duration(g)*50*µs, func() {
			if m := to(g); m != nil && !stopped {
				value := fmt.Sprint(c.calls, strings.Repeat("x", bytes))
				call := c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, fmt.Sprint("k", c.calls%20))}, Values: []string{value}}, false)
				call.ended = func() {
					if call.Answered() && !stopped {
						longest[g], since[g] = max(longest[g], c.now-since[g]), c.now
					}
				}
				call.retry = retry
				c.try(m, call)
			}
		})
	}
	return func() []time.Duration {
		stopped = true
		for g := range longest {
			longest[g] = max(longest[g], c.now-since[g])
		}
		return longest
	}
}

func (c stage) within5s(gaps []time.Duration) {
	if gap := slices.Max(gaps); gap >= 5*sec {
		c.violated("group %d acknowledged no write for %v", slices.Index(gaps, gap), gap)
	}
}

func (c stage) delayAll(delay time.Duration) {
	each(func(m *machine) { c.uplinks(m, func(l *link) { l.delay = delay }) }, c.machines...)
}

func (c stage) lagOf(m *machine) (entries uint64) {
	for g := range c.groups {
		entries += c.ledgers[g].top - m.replica(g).Replica().Applied().Index
	}
	return entries
}

// n1 and n2 are heard, but hear nothing. The others' first pre-votes are lost. From then
// on the two ask again before the three have done standing aside for them.
func TestDeafNodesKeepAMajorityFromStanding(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(3) {
		scenario(t, five, func(c stage) {
			c.delayAll(150 * ms)
			c.keepReading(c.n1, 4*sec)
			c.wait(4*sec + phase*23*ms)
			c.cut(c.machines, []*machine{c.n1, c.n2})
			c.hold(kind(consensus.PreVote).from(c.n3, c.n4, c.n5))
			c.await("n1 to step down", func() bool { return !c.n1.replica(0).Replica().Leads() })
			c.wait(700 * ms)
			c.take()
			c.release()
			stop := c.writeEvery(100*ms, 1)
			c.wait(time.Minute)
			c.within5s(stop())
		})
	}
}

// n5 can take entries several times as fast as they are written, but needs seconds for those that follow its snapshot.
func TestAFollowerTakesSnapshotsForEver(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes, s.hop = 64<<20, 10*ms }), func(c stage) {
		c.n5.kill()
		stop := c.writeEvery(10*ms, 12_000)
		c.wait(3 * sec)
		c.transfer = 4 * sec
		c.n5.start()
		level := c.within(40*sec, 100*ms, func() bool { return c.margin().Spare == 2 })
		c.expect(level && c.marks["took in a snapshot"] <= 2, "n5 has taken %d snapshots, and lacks %d entries", c.marks["took in a snapshot"], c.lagOf(c.n5))
		stop()
		c.transfer = 0
	})
}

// Writes are served in under a second, but each vote waits for two syncs.
func TestAMajorityWithEvenlySlowDisksServesWithin5s(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(5) {
		scenario(t, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
			c.spread()
			each(func(m *machine) { m.syncTime = 350 * ms }, c.machines...)
			stop := c.writeEvery(100*ms, 1)
			c.wait(5*sec + phase*37*ms)
			c.split(c.n1, c.n2)
			c.wait(15 * sec)
			c.within5s(stop())
		})
	}
}

// Were the leader to take writes again while its successor stands, that one's log would be too short, and its term would only depose the leader.
func TestAMajorityServesWithin5sAtRoundTripsOf400ms(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		scenario(t, with(roomy, func(s *settings) { s.groups, s.leases = 20, 1 }), func(c stage) {
			c.spread()
			c.delayAll(200 * ms)
			c.wait(4*sec + phase*97*ms)
			c.n1.diskHangs, c.n5.diskHangs = true, true
			stop := c.writeEvery(50*ms, 1)
			c.wait(12 * sec)
			c.within5s(stop())
		})
	}
}

// n1 and n3 are a majority, once n3 has its snapshot. The suspect n2 could complete no quorum, in this term or the next.
func TestASuspectThatWouldNotHelpDeposesALeader(t *testing.T) {
	t.Parallel()
	scenario(t, cramped, func(c stage) {
		c.n3.kill()
		c.busy(c.n1, 50)
		c.wait(sec)
		c.transfer = 4 * sec
		c.n2.reboot()
		c.n3.start()
		c.n2.start()
		c.n2.diskHangs = true
		before := c.status(c.n1).Term
		c.do(c.n1, reading)
		c.begin(c.n1, counting)
		c.wait(1900 * ms)
		c.expect(c.n1.replica(0).Replica().Leads() && c.status(c.n1).Term == before, "n1 has resigned")
		c.transfer = 0
	})
}

// n5 makes no quorum in any term. Nor is it a rival, though it has just started and has timed no slow link.
func TestALeaderKeepsReadingBesideHungDisksAndALateSuspect(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "a")
		c.n2.diskHangs, c.n3.diskHangs, c.n4.diskHangs = true, true, true
		c.n5.reboot()
		c.begin(c.n1, counting)
		c.wait(3 * sec)
		c.do(c.n1, reading)
		c.n5.start()
		c.wait(3 * sec)
		c.do(c.n1, reading)
	})
}

// n2, n3 and n5 are a sound majority, and n2 could send n5 its snapshot at once. n1 has lost n3, and its own snapshot crawls.
func TestASickLeaderStaysOnForASnapshotThatARivalWouldSendAtOnce(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		c.n5.kill()
		c.busy(c.n1, 50)
		c.n4.kill()
		c.wait(sec)
		c.transfer = 20 * sec
		c.n5.start()
		c.wait(500 * ms)
		c.transfer = 0 // for all later ones
		c.link(c.n1, c.n3).cut, c.link(c.n3, c.n1).cut = true, true
		stop := c.writeEvery(50*ms, 1)
		c.wait(30 * sec)
		c.within5s(stop())
	})
}

// These found the three cases above. Any change to the core makes them other runs.
func TestSeedsThatOnceMissedThe5s(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{140097888, 900057696, 900082334, 900140164} {
		if _, err := Run(seed, audience()); err != nil {
			t.Errorf("seed %d: %.100v", seed, err)
		}
	}
}

// Round trips jump by 280 ms just as a bare majority is left, and a late drain once cost it its first leader.
func TestASeedWhoseRouteGrowsUnderABareMajority(t *testing.T) {
	t.Parallel()
	if _, err := Run(6100107548, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}

// Only n3 has the log, so it must lead every group, and send each of the others a snapshot of it.
func TestGroupsThatWaitForSnapshotsDoNotTakeTurns(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups, s.logBytes = 30, 4<<10 }), func(c stage) {
		each((*machine).kill, c.n4, c.n5)
		stop := c.writeEvery(100*ms, 100)
		c.wait(sec)
		stop()
		c.transfer = sec
		each((*machine).kill, c.n1, c.n2)
		each((*machine).start, c.n4, c.n5)
		stop = c.writeEvery(200*ms, 1)
		c.wait(6 * sec)
		c.within5s(stop())
		c.transfer = 0
	})
}

// The others are a majority without n5, though each write takes long, or has to wait for a new leader's first entry.
func TestSnapshotsThatNoMajorityNeedsTakeTurns(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(c stage){
		"slow disks": func(c stage) { each(func(m *machine) { m.syncTime = 300 * ms }, c.allBut(c.n5)...) },
		"a failover": func(c stage) { c.n1.kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups, s.logBytes, s.sync = 30, 4<<10, 10*ms }), func(c stage) {
				c.n5.kill()
				stop := c.writeEvery(100*ms, 100)
				c.wait(sec)
				c.transfer = sec
				c.n5.start()
				c.wait(500 * ms)
				trouble(c)
				c.within(5*sec, ms, func() bool {
					for _, m := range c.machines {
						if p := m.process; p != nil {
							c.expect(p.transfers <= 2, "%v sends %d snapshots at once", m, p.transfers)
						}
					}
					return false
				})
				stop()
				c.transfer = 0
			})
		})
	}
}

// The nodes have timed no disk and no link when they first stand.
func TestASlowClusterServesWithin5sOfAPowerCut(t *testing.T) {
	t.Parallel()
	for _, slow := range []struct{ sync, delay time.Duration }{{350 * ms, 0}, {ms, 200 * ms}, {200 * ms, 100 * ms}} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(slow, seed+1), func(t *testing.T) {
				powerCut(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed+1), slow.sync, slow.delay)
			})
		}
	}
}

// Each sync and each round trip takes all that the guarantees allow. A start makes three syncs.
func TestTheSlowestClustersServeWithin5s(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		sync, delay time.Duration
		powerCut    bool
	}{{syncMax, 0, true}, {syncMax, 0, false}, {ms, roundTripMax / 2, true}, {ms, roundTripMax / 2, false}, {syncMax, roundTripMax / 2, false}} {
		for _, leases := range []float64{0, 1} {
			t.Run(fmt.Sprint(tc, leases), func(t *testing.T) {
				scenarios(t, 2, with(roomy, func(s *settings) { s.groups, s.leases = 5, leases }), func(c stage) {
					c.spread()
					each(func(m *machine) { m.syncTime = tc.sync }, c.machines...)
					c.delayAll(tc.delay)
					c.steady = true
					stop := c.writeEvery(200*ms, 1)
					c.wait(3*sec + c.upTo(sec))
					stop()
					if stop = c.askEvery(50*ms, c.n3, c.n4, c.n5); tc.powerCut {
						each((*machine).reboot, c.machines...)
						c.wait(3 * tc.sync)
						each((*machine).start, c.machines...)
					} else {
						c.split(c.n1, c.n2)
					}
					c.wait(6 * sec)
					c.within5s(stop())
				})
			})
		}
	}
}

// With syncMax and roundTripMax together, each of them half as long again at times, there is no time for a single attempt.
func TestTheSlowestClustersServeWithin5sOfAPowerCut(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]struct {
		delay  time.Duration
		leases float64
	}{"disks, with leases": {0, 1}, "disks and links": {roundTripMax / 2, 0}} {
		t.Run(name, func(t *testing.T) {
			if slow.delay > 0 {
				known.Bug(t, 37, `acknowledged no write for`)
			}
			for seed := range uint64(8) {
				powerCut(t, with(roomy, func(s *settings) { s.groups, s.leases = 5, slow.leases }).seeded(seed+1), syncMax, slow.delay)
			}
		})
	}
}

// All stand before any has timed a round trip. One that withdrew and soon tried again would count the answers to its first attempt.
func TestTheFirstVoteAfterAPowerCutIsNotSplit(t *testing.T) {
	t.Parallel()
	scenarios(t, 4, with(roomy, func(s *settings) { s.groups = 5 }), func(c stage) {
		c.spread()
		each(func(m *machine) { m.syncTime = syncMax }, c.machines...)
		c.delayAll(roundTripMax / 2)
		c.steady = true
		stop := c.writeEvery(200*ms, 1)
		c.wait(3*sec + c.upTo(sec))
		stop()
		each((*machine).reboot, c.machines...)
		c.wait(3 * syncMax)
		each((*machine).start, c.machines...)
		before := c.marks["leader elected"]
		c.wait(2500 * ms) // two pre-votes, and a vote behind another sync
		elected := c.marks["leader elected"] - before
		c.expect(elected == c.groups, "%d groups of %d have a leader", elected, c.groups)
	})
}

// A failover on slow disks has no time for a frame that a new map delays.
func TestSlowDisksServeWithin5sThoughTheMapChanges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		scenario(t, with(roomy, func(s *settings) { s.groups = 5 }).seeded(seed+1), func(c stage) {
			c.spread()
			each(func(m *machine) { m.syncTime = 350 * ms }, c.machines...)
			c.wait(5 * sec)
			stop := c.writeEvery(100*ms, 1)
			c.wait(3 * sec)
			c.split(c.n1, c.n2)
			c.wait(time.Duration(seed) * 80 * ms)
			next := c.plan.Next()
			c.publish(next)
			each(func(m *machine) { m.tell(next) }, c.machines...)
			c.wait(8 * sec)
			c.within5s(stop())
		})
	}
}

// With syncs that vary by half about syncMax, one power cut in 150 misses the 5 s. Here each is as long as those can be.
func TestAPowerCutWithLeasesAndTheLongestSyncs(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups, s.leases = 5, 1 }), func(c stage) {
		const longest = syncMax * 3 / 2
		each(func(m *machine) { m.syncTime = longest }, c.machines...)
		c.steady = true
		stop := c.writeEvery(200*ms, 1)
		c.wait(2 * sec)
		stop()
		each((*machine).reboot, c.machines...)
		stop = c.askEvery(50*ms, c.machines...)
		c.wait(3 * longest)
		each((*machine).start, c.machines...)
		c.wait(6 * sec)
		c.within5s(stop())
	})
}

// With this seed, every sync once waited behind another.
func TestAPowerCutWithLeasesAndAnUnluckySeed(t *testing.T) {
	t.Parallel()
	powerCut(t, with(roomy, func(s *settings) { s.groups, s.leases = 5, 1 }).seeded(144), syncMax, 0)
}

func powerCut(t *testing.T, set settings, sync, delay time.Duration) {
	scenario(t, set, func(c stage) {
		each(func(m *machine) { m.syncTime = sync }, c.machines...)
		c.delayAll(delay)
		stop := c.writeEvery(200*ms, 1)
		c.wait(2 * sec)
		stop()
		each((*machine).reboot, c.machines...)
		each((*machine).start, c.machines...)
		stop = c.writeEvery(50*ms, 1)
		c.wait(6 * sec)
		c.within5s(stop())
	})
}

// Only n3 has the log, and the map prefers n4. Its clients have had one pause, and a hand-over would be another.
func TestAGroupThatWaitedForSnapshotsServesBeforeItIsHandedOver(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		each((*machine).kill, c.n4, c.n5)
		c.busy(c.n1, 50)
		c.wait(sec)
		c.transfer = 3 * sec
		each((*machine).kill, c.n1, c.n2)
		next := c.plan.Next()
		next.Groups[0].Leader = c.n4.id
		c.publish(next)
		each((*machine).start, c.n4, c.n5)
		each(func(m *machine) { m.tell(next) }, c.n3, c.n4, c.n5)
		c.elected(c.n3)
		c.wait(1500 * ms)
		c.expect(c.status(c.n3).Serving, "n3 has handed over at once")
		c.elected(c.n4)
		c.transfer = 0
	})
}

// Each new leader has writes in its log that it has not applied, and decides others before it has.
func TestRequestsMeetWhatASlowLeaderHasInherited(t *testing.T) {
	t.Parallel()
	scenario(t, with(roomy, func(s *settings) { s.groups, s.sync = 3, 200*ms }), func(c stage) {
		c.raging = true
		c.startLoad()
		for range 5 {
			c.wait(2 * sec)
			leader := c.elected(c.machines...)
			leader.kill()
			c.elected(c.allBut(leader)...)
			leader.start()
		}
	})
}
