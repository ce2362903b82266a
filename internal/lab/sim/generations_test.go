package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Old directories that no witness can expose, and that only the other replicas can.

// n3's directory is copied to another machine, and the node runs there. That machine dies, and the node is
// started where it was before. The first machine's witness names the last frame of the old copy.
func TestANodeGoesBackToTheMachineThatItLeft(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.wait(100 * ms)
		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)

		c.n3.restartWith(newDirectory()) // on the other machine
		c.awaitVoting(c.n3)
		c.onThreeDisks() // n1, n2, n3
		each((*machine).kill, c.n1, c.n2, c.n3)
		c.wait(20 * ms)

		c.hold(kind(consensus.Report))             // it must not count even before it has been told
		c.n3.fs.root.put(witnessRoot[1:], witness) // on the first again
		c.n3.swapDirectory(directory)
		c.wait(4 * sec)
		for _, m := range c.machines[2:] {
			c.end(c.begin(m, reading))
		}
		c.release()
		c.wait(sec)
		c.expect(c.status(c.n3).Amnesiac, "n3 has not been told that its disk is old")
	})
}

// All five move to new machines at once, and one of them later goes back.
func TestOneOfAClusterThatHasMovedGoesBack(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		each((*machine).kill, c.machines...)
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		each(func(m *machine) { m.restartWith(newDirectory()) }, c.machines...)
		c.awaitSettled()
		c.elected(c.n1)
		c.onThreeDisks() // n1, n2, n3
		each((*machine).kill, c.n1, c.n2, c.n3)
		c.wait(20 * ms)
		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.swapDirectory(directory)
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// n1 sleeps through a term that n3 took part in elsewhere. The old n3 must not confirm its reads.
func TestADirectoryThatWasLeftBehindConfirmsNothing(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		c.n3.restartWith(newDirectory())
		c.awaitVoting(c.n3)
		c.n1.pause()
		c.split(c.n1, c.n2)
		c.set(c.elected(c.n3, c.n4, c.n5), "new")
		c.links = network{}.links
		c.split(c.n4, c.n5)
		c.wait(10 * ms)
		c.n3.kill()
		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.swapDirectory(directory)
		c.n3.noteReturn()
		c.hold(kind(consensus.Heartbeat, consensus.Append, consensus.Report))
		c.keepReading(c.n1, 300*ms)
		c.n1.resume()
		c.wait(sec)
	})
}

// A leader applies entries without its own disk. If that made n2 sound, n1's disk might go back too.
// When n2 then restarted there would be two deceivers: with those that missed the move, a quorum of the old voters.
func TestALeaderIsNotSoundBeforeItsDiskIs(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]settings{"three": three, "five": five} {
		t.Run(name, func(t *testing.T) {
			scenario(t, set, func(c stage) {
				old := c.allBut()
				away, leaving := old[len(old)/2+1:len(old):len(old)], old[len(old)-1]
				c.spare()
				each((*machine).backUp, c.n1, c.n2)
				each((*machine).kill, away...)
				c.move(c.allBut(leaving)...)
				c.await("the move", func() bool { return c.status(c.n1).Arrived == c.plan.Version })
				c.set(c.n1, "acknowledged")
				c.reckless = true // this lifts only the limit that progress rests on

				// n2 goes back, and its disk hangs as it begins to catch up.
				c.n2.kill()
				c.hold(rivalsOf(c.n1))
				c.n1.kill()
				c.n1.start()
				c.elected(c.n1)
				c.expect(c.goBackUnseen(c.n2), "the script is stuck: n2 may not go back")
				c.n2.tell(c.plan)
				c.take()
				c.hold(kind(consensus.AppendReply).from(c.n2))
				c.awaitMessage(kind(consensus.AppendReply).from(c.n2))
				c.wait(50 * ms)
				c.n2.diskHangs = true
				c.release()
				c.wait(50 * ms)

				// It wins the next election, on the votes of the others, and then gives the group away.
				c.hold(rivalsOf(c.n2))
				c.unseatFrom(0)
				votes := c.within(5*sec, ms, func() bool { return c.status(c.n2).Voting })
				c.take()
				c.release()
				if !votes {
					c.expect(c.status(c.n2).Applied == c.ledgers[0].top, "the script is stuck: n2 has not led")
					return // as it should be
				}
				s := c.status(c.n2)
				c.expect(s.Settled && s.Applied == c.ledgers[0].top, "the script is stuck: n2 says %+v", s)
				c.wait(10 * sec) // or as long as its disk hangs
				c.elected(c.allBut(c.n2)...)
				s = c.status(c.n2)
				c.expect(s.Voting && !s.Doubted && s.Waiting == "", "the script is stuck: n2 says %+v", s)

				each((*machine).kill, c.allBut(c.n1, c.n2)...)
				c.wait(20 * ms)
				c.expect(c.goBackUnseen(c.n1), "the script is stuck: n1 may not go back")
				c.n2.kill()
				c.n2.diskHangs = false
				each((*machine).start, append(away, c.n2)...)
				c.wait(4 * sec)
				for _, m := range append(away, c.n1, c.n2) {
					c.end(c.begin(m, reading))
				}
			})
		})
	}
}

// Of four voters, three would clear a copy with only two other holders of its record. Its old directory may then come
// back beside a deceiver, and if that is one of the two, no holder is in the quorum.
func TestAnOldDirectoryBesideOneDeceiver(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.nodes = nodes }), func(c stage) {
				c.set(c.n1, "old")
				c.wait(100 * ms)
				c.n2.backUp()
				c.n3.kill()
				directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
				last := c.machines[nodes-1]
				last.kill()
				c.n3.restartWith(newDirectory()) // on the other machine
				if !c.within(10*sec, ms, func() bool { return c.status(c.n3).Voting }) {
					return // a safe way out
				}
				c.set(c.elected(c.allBut()...), "acknowledged")
				c.wait(sec)
				each((*machine).kill, c.n1, c.n2, c.n3)
				c.wait(20 * ms)

				c.n3.fs.root.put(witnessRoot[1:], witness) // on the first again
				c.n3.swapDirectory(directory)
				c.rollBackUnseen(c.n2) // the one deceiver
				last.start()
				c.wait(4 * sec)
				for _, m := range c.machines[1:] {
					c.end(c.begin(m, reading))
				}
			})
		})
	}
}

// The leader takes one write while it is a suspect, and the last node dies before it has that. The rest are cleared.
func TestALeaderThatIsClearedAcknowledgesItsEntriesAgain(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]settings{"three": three, "five": five} {
		t.Run(name, func(t *testing.T) {
			scenario(t, set, func(c stage) {
				majority := c.machines[:c.nodes/2+1]
				last := c.machines[len(majority)]
				c.set(c.n1, "old")
				each((*machine).reboot, c.machines...)
				c.hold(rivalsOf(c.n1))
				each((*machine).start, c.machines[:len(majority)+1]...)
				c.awaitMessage(pattern(changesMembers).from(c.n1)) // the seal that records them
				c.release()
				c.cut([]*machine{c.n1}, []*machine{last})
				c.begin(c.n1, setting("proposed in doubt"))
				c.wait(20 * ms)
				last.kill()
				each(c.awaitVoting, majority...)
				c.wait(2 * sec)
				c.set(c.elected(majority...), "new")
			})
		})
	}
}

func TestVouchingForALeaderThatIsHandingOver(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n5.reboot()
		c.hold(rivalsOf(c.n5), kind(consensus.TimeoutNow))
		c.n1.kill()
		c.n5.start()
		c.await("n5 to lead", func() bool { return c.n5.replica(0).Replica().Leads() })
		c.n5.process.input(c.n5.process.engine.Drain)
		c.awaitMessage(kind(consensus.TimeoutNow))
		c.expect(c.status(c.n5).Doubted, "the script is stuck: n5 is sound")
		c.n5.process.vouch(c.n5.process.engine.Vouch)
		c.wait(sec)
	})
}

// n4 is an amnesiac whose record has been committed, though it has not heard so. The others reboot and
// elect a leader, and n5 dies. n4 then becomes sound in the generation in which it was first heard.
func TestFourOfFiveServeThoughOneWasAnAmnesiacAMomentAgo(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n4.backUp()
		c.set(c.n1, "new")
		c.wait(200 * ms)
		c.n4.rollBack()
		c.n4.start()
		before := c.ledgers[0].top + 1 // the leader first commits an entry without n4
		c.hold(kind(consensus.AppendReply).from(c.n2, c.n3, c.n5).unless(func(m *consensus.Message) bool { return m.Index <= before }))
		c.wait(500 * ms) // n4 gets the record
		acknowledge := c.take()
		c.hold(pattern(func(m *consensus.Message) bool { return m.Commit > before }).to(c.n4), kind(consensus.Report).to(c.n4))
		acknowledge()
		c.await("its record to be committed", func() bool { return c.ledgers[0].top > before })
		c.wait(300 * ms)
		c.expect(c.status(c.n4).Amnesiac && len(c.ledgers[0].config.Generations) == 1, "the script is stuck: n4 is sound, or has no record")
		others := c.allBut(c.n4)
		each((*machine).reboot, others...)
		each((*machine).start, others...)
		c.take()
		c.hold(kind(consensus.Report).to(c.n4), kind(consensus.Append).to(c.n5))
		c.await("a leader", func() bool { return c.n1.replica(0).Replica().Leads() })
		c.n5.kill()
		c.take()
		c.release()
		c.awaitVoting(c.n4)
		c.wait(30 * sec)
		c.set(c.elected(c.allBut(c.n5)...), "with four of five")
	})
}

// The same, by the documented remedy.
func TestFourOfFiveServeOnceAnAmnesiacIsVouchedFor(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n4.backUp()
		c.set(c.n1, "new")
		c.wait(200 * ms)
		others := c.allBut(c.n4)
		each((*machine).reboot, others...)
		c.n4.rollBack()
		c.hold(kind(consensus.Append).to(c.n5))
		each((*machine).start, c.machines...)
		c.await("a leader", func() bool { return c.n1.replica(0).Replica().Leads() })
		c.n5.kill()
		c.take()
		c.release()
		c.wait(500 * ms)
		p := c.n4.process
		p.forceVouch()
		c.wait(30 * sec)
		c.set(c.elected(c.allBut(c.n5)...), "with four of five")
	})
}

// Only replicas that have no leader tell the operator what they need.
func TestAnIdleLeaderOfThreeAmnesiacsGivesWay(t *testing.T) {
	t.Parallel()
	for _, reads := range []bool{false, true} {
		t.Run(map[bool]string{false: "idle", true: "reads"}[reads], func(t *testing.T) {
			scenario(t, five, func(c stage) {
				harmed := []*machine{c.n2, c.n3, c.n4}
				each((*machine).backUp, harmed...)
				c.set(c.n1, "new")
				c.wait(300 * ms)
				each((*machine).rollBack, harmed...)
				each((*machine).start, harmed...)
				if reads {
					c.keepReading(c.n1, 30*sec)
				}
				c.wait(30 * sec)
				waiting := c.status(c.n2).Waiting
				c.expect(strings.Contains(waiting, "A lost majority"), "after 30 s n2 waits %q; margin %+v", waiting, c.status(c.n1).Margin)
				c.n2.process.forceVouch()
			})
		})
	}
}

func TestAComplaintAboutACopyUsesUpItsExcuse(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		c.n3.restartWith(newDirectory())
		c.awaitVoting(c.n3)
		c.n3.kill()
		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.swapDirectory(directory)
		c.n3.noteReturn()
		c.awaitSettled()
		c.wait(30 * sec)
		c.expect(c.marks["saw that its disk was bad"] > 0, "the script is stuck: no complaint")
		c.expect(c.n3.disownings == 0, "it has complained and recovered, and %d false complaints would still be excused", c.n3.disownings)
	})
}

// n3 leaves the group with two sound directories, and so do 256 other replicas after it. It is let in again with the older
// directory, which must be made to outdate the newer: for that one lacks all that the older now acknowledges.
func TestAReplicaIsRememberedHoweverManyLeaveAfterIt(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		leaveMachine := func() (goBack func()) {
			c.wait(100 * ms)
			c.n3.kill()
			directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
			return func() {
				c.n3.fs.root.put(witnessRoot[1:], witness)
				c.n3.swapDirectory(directory)
				c.n3.noteReturn()
			}
		}
		move := func(members ...*machine) {
			c.move(members...)
			c.await("the move", func() bool { return c.status(c.n1).Arrived == c.plan.Version })
		}
		c.set(c.n1, "old")
		toTheFirst := leaveMachine()
		c.n3.restartWith(newDirectory())
		c.awaitVoting(c.n3)
		toTheSecond := leaveMachine()

		move(c.n1, c.n2, c.n4, c.n5)
		for range 256 {
			c.n5.restartWith(newDirectory()) // only one that has been in doubt has a record
			c.awaitVoting(c.n5)
			c.n5.wipe()
			c.n5.start()
			c.awaitVoting(c.n5)
		}
		records := len(c.ledgers[0].config.Generations)
		c.expect(records >= 256, "the script is stuck: only %d records", records)
		c.move(c.machines...)
		c.n3.plan = c.plan
		toTheFirst()
		move(c.machines...)
		c.awaitSettled()

		c.onThreeDisks() // n1, n2, n3
		each((*machine).kill, c.n1, c.n2, c.n3)
		c.wait(20 * ms)
		toTheSecond()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}
