package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk"
)

// While n3 is down, its groups begin to move off it. Two other nodes then die, and n3 starts without a file.
// The empty stand-in that it makes has a new id, which no configuration needs. But the real replica is still a voter,
// and a drop record would delete it.
func TestAStandInKeepsTheReplicaThatIsOutOfSight(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"snapshots", "oldest segment"} {
		for _, story := range []string{"no move (control)", "a move"} {
			t.Run(part+", "+story, func(t *testing.T) {
				scenario(t, manyGroups, func(c stage) {
					c.spare().kill() // n6 is slow to come, so the move does not end
					c.fillLog()
					putBack := c.n3.hide(part, (*machine).kill)
					if story == "a move" {
						next := c.plan.Next()
						for g := range next.Groups {
							next.Groups[g] = placement.Group{Leader: 1, Epoch: next.Version, Members: []placement.NodeID{1, 2, 4, 5, 6}, Former: []placement.NodeID{3}}
						}
						c.publish(next)
						each(func(m *machine) { m.tell(next) }, c.n1, c.n2, c.n4, c.n5)
					}
					c.wait(sec)
					each((*machine).kill, c.n1, c.n2) // a minority
					c.n3.start()
					c.n3.tell(c.plan)
					c.wait(3 * sec)
					for g := range c.groups {
						c.expect(c.n3.replica(g) != nil, "nothing on n3 says that group %d still waits for it", g)
					}

					putBack()
					c.n3.start()
					c.wait(5 * sec)
					var stopped []int
					for g := range c.groups {
						if leader, _ := c.leader(g); leader == nil && c.n3.replica(g) == nil {
							stopped = append(stopped, g)
						}
					}
					if stopped != nil {
						c.violated("three of five voters are up with all their files, but n3 has dropped groups %v, and they do not serve", stopped)
					}
					c.allServe()
				})
			})
		}
	}
}

// The group moves off n3, and back again while n2 is down. n3 then starts without its snapshot, and with the first map. So n2's
// word that the group has left is the newest that it has, and its stand-in retires. The real replica must not go with that.
func TestAStandInThatIsMisledDropsNothing(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		first, n4 := c.plan, c.spare()
		c.set(c.n1, "sold")
		c.move(c.n1, c.n2, n4)
		c.await("n3 to retire", func() bool { return c.n3.replica(0) == nil })
		c.wait(sec)
		c.n2.kill()
		stale := c.n2.plan
		c.move(c.n1, c.n3, n4)
		c.wait(3 * sec)
		each((*machine).kill, c.n1, n4)

		c.n3.tamper("lost its snapshot", everyGroup)
		store := c.n3.fs.find(storeDir)
		name := store.names()[slices.IndexFunc(store.names(), func(name string) bool { return strings.HasSuffix(name, ".snapshot") })]
		snapshot := store.take(name)
		c.n2.plan, c.n3.plan = stale, first
		each((*machine).start, c.n2, c.n3)
		c.await("the stand-in to retire", func() bool { return c.n3.replica(0) == nil })
		c.wait(sec)
		each((*machine).kill, c.n2, c.n3)

		store.put(name, snapshot)
		c.n3.plan = c.plan
		each((*machine).start, c.n3, n4)
		c.allServe()
	})
}

// Likewise, but it is the end of the log that n3 lacks, with the group's return in it. What it can see is the group's first
// life there, which has ended. A drop record for that would end the second too.
func TestAnInterruptedReplicaThatIsMisledDropsNothing(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
		first, n4 := c.plan, c.spare()
		c.set(c.n1, "sold")
		c.wait(50 * ms)
		store, name := c.n3.fs.find(storeDir), c.n3.segments()[0]
		part := store.entries[name].copy()
		c.move(c.n1, c.n2, n4)
		c.await("n3 to retire", func() bool { return c.n3.replica(0) == nil })
		c.wait(sec)
		c.n2.kill()
		stale := c.n2.plan
		c.move(c.n1, c.n3, n4)
		c.wait(3 * sec)
		each((*machine).kill, c.n1, n4)

		c.n3.tamper("lost the end of its log", everyGroup)
		whole := store.entries[name].copy()
		store.put(name, part)
		c.n2.plan, c.n3.plan = stale, first
		each((*machine).start, c.n2, c.n3)
		c.await("n3 to be misled", c.n3.replica(0).Replica().MovedOff)
		c.n3.process.input(func() { c.n3.process.engine.MapShown(first.Version) }) // as no leader would, so that it retires all the same
		c.await("the old replica to retire", func() bool { return c.n3.replica(0) == nil })
		c.wait(sec)
		each((*machine).kill, c.n2, c.n3)

		store.put(name, whole)
		c.n3.plan = c.plan
		each((*machine).start, c.n3, n4)
		c.n3.process.forceVouch()
		c.allServe()
	})
}

// As with a misled stand-in, but n3's old map shows the move as over, and another group goes on among nodes that know no better.
// Only group 0 could tell n3 that the map is old. It must not release the log that the missing snapshot needs.
func TestAnOldMapAmongOldMapsKeepsTheLog(t *testing.T) {
	t.Parallel()
	startAmongOldMaps(t, false)
}

// The same, but its identity has gone back with the map.
func TestAnOldIdentityAmongOldMapsKeepsTheLog(t *testing.T) {
	t.Parallel()
	startAmongOldMaps(t, true)
}

func startAmongOldMaps(t *testing.T, identityGoesBack bool) {
	scenario(t, with(three, func(s *settings) { s.groups, s.logBytes = 2, 4<<10 }), func(c stage) {
		n4 := c.spare()
		c.set(c.n1, "sold")
		c.move(c.n1, c.n2, n4)
		c.await("n3 to retire", func() bool { return c.n3.replica(0) == nil })
		stale := c.plan.Next()
		stale.Groups[0].Former = nil
		c.publish(stale)
		c.n2.tell(stale)
		c.wait(sec)
		c.n2.kill()
		store := c.n3.fs.find(storeDir)
		identity := store.entries["identity"].copy()
		c.move(c.n1, c.n3, n4)
		c.wait(3 * sec)
		each((*machine).kill, c.n1, n4)

		c.n3.tamper("lost its snapshot", everyGroup)
		name := store.names()[slices.IndexFunc(store.names(), func(name string) bool { return strings.HasPrefix(name, "0-") })]
		snapshot := store.take(name)
		if identityGoesBack {
			store.put("identity", identity)
		}
		c.wait(sec) // a frame that is still on its way would tell it
		c.n2.plan, c.n3.plan = stale, stale
		each((*machine).start, c.n2, c.n3)
		c.wait(3 * sec)
		for range 500 {
			c.offer(1)
		}
		each((*machine).kill, c.n2, c.n3)

		store.put(name, snapshot)
		c.n3.plan = c.plan
		each((*machine).start, c.n2, c.n3, n4)
		c.allServe()
	})
}

// A sole node is started while the end of its newest log file is missing, as from a copy that had not finished.
// Its witness shows that, so it begins a new file, which does not follow the whole one when that is put back.
func TestASoleNodeStartsOnceTheEndOfItsLogIsPutBack(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"not started meanwhile (control)", "started meanwhile"} {
		t.Run(story, func(t *testing.T) {
			scenario(t, one, func(c stage) {
				c.set(c.n1, "old")
				c.wait(50 * ms)
				store, name := c.n1.fs.find(storeDir), c.n1.segments()[0]
				part := store.entries[name].copy()
				for i := range 3 {
					c.set(c.n1, fmt.Sprint("acknowledged ", i))
				}
				c.n1.tamper("lost the end of its log", everyGroup)
				whole := store.entries[name].copy()
				store.put(name, part)
				if story == "started meanwhile" {
					if d, _, err := disk.Open(c.n1.diskConfig(c.plan)); err == nil {
						d.Close()
					}
				}

				store.put(name, whole)
				c.n1.start() // the simulator objects if it cannot
				c.n1.process.forceVouch()
				c.do(c.elected(c.n1), reading)
			})
		})
	}
}

// A round is confirmed without a disk, so it does not show that the leader can do without n2. If n3's disk takes
// no writes it cannot, and must not disown n2's damaged disk, which is then mended (B42).
func TestALeaderThatCannotCommitDisownsNoDamagedDisk(t *testing.T) {
	t.Parallel()
	for _, n3 := range []string{"is down (control)", "takes no writes"} {
		t.Run("n3 "+n3, func(t *testing.T) {
			scenario(t, with(three, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
				log := func() []byte { return c.n2.fs.find(storeDir).entries[c.n2.segments()[0]].cached }
				c.set(c.n1, "old")
				c.wait(300 * ms)
				before, at := slices.Clone(log()), 0
				for i := range 3 {
					c.set(c.n1, fmt.Sprint("acknowledged ", i))
					c.wait(20 * ms)
				}
				if c.n3.diskHangs = true; strings.HasPrefix(n3, "is down") {
					c.n3.kill()
				}
				c.wait(5 * sec)
				top := c.ledgers[0].top
				c.n2.tamper("has a bad sector", everyGroup)
				for log()[at] == before[at] {
					at++
				}
				log()[at] ^= 1
				c.n2.start()
				c.wait(5 * sec)
				c.expect(c.ledgers[0].top == top, "the script is stuck: something was committed")
				c.n2.kill()
				log()[at] ^= 1
				c.n2.start()
				c.wait(10 * sec)
				if leader, _ := c.leader(0); leader == nil || !c.end(c.begin(leader, counting)).Answered() {
					c.violated("two of three nodes have every byte, and nothing was committed meanwhile, but neither serves; n2 is an amnesiac: %v",
						c.n2.replica(0).Replica().Standing() == recovery.Amnesiac)
				}
			})
		})
	}
}

// The leader commits an entry without n2, and loses its quorum before it can commit n2's record. That is in its
// log all the same, and must not disown n2's disk, which is then mended (B42).
func TestALeaderThatLosesItsQuorumBeforeTheRecordDisownsNoDisk(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
		log := func() []byte { return c.n2.fs.find(storeDir).entries[c.n2.segments()[0]].cached }
		c.set(c.n1, "old")
		c.wait(300 * ms)
		before, at := slices.Clone(log()), 0
		c.busy(c.n1, 3)
		c.wait(20 * ms)
		c.n2.tamper("has a bad sector", everyGroup)
		for log()[at] == before[at] {
			at++
		}
		log()[at] ^= 1
		next := c.ledgers[0].top + 1
		c.hold(kind(consensus.AppendReply).from(c.n3).unless(func(m *consensus.Message) bool { return m.Index <= next }))
		c.n2.start()
		c.await("one more commit", func() bool { return c.ledgers[0].top == next })
		c.wait(100 * ms)
		each((*machine).kill, c.n2, c.n3)
		c.take()
		c.release()
		log()[at] ^= 1
		c.n2.start()
		c.wait(5 * sec)
		c.do(c.elected(c.n1, c.n2), counting)
	})
}

// n3 goes back to its first machine, and catches up. n1's old log records the copy, in an entry that was never
// committed. If its report disowned n3, the group would never have a leader again, as n2 is a suspect by then (B42).
func TestAnEntryThatWasNeverCommittedDisownsNobody(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.set(c.n1, "old")
		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		c.hold(changesMembers)
		c.n3.restartWith(newDirectory())
		c.awaitMessage(changesMembers)
		c.wait(10 * ms)
		each((*machine).kill, c.n1, c.n3)
		c.take()
		c.release()

		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.noteReturn()
		c.n3.swapDirectory(directory)
		c.set(c.elected(c.n2, c.n3), "acknowledged")
		c.wait(100 * ms)

		c.n2.reboot()
		c.hold(kind(consensus.PreVote))
		c.n1.start()
		c.wait(3 * sec)
		c.take()
		c.release()
		c.n2.start()
		c.do(c.elected(c.machines...), reading)
	})
}

// The run that first showed it. A seed is another run once any message has another size.
func TestTheSeedOfAnEntryThatWasNeverCommitted(t *testing.T) {
	t.Parallel()
	if _, err := Run(900184317, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}
