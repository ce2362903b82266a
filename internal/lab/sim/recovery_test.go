package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Ways to make a replica act on a memory that has holes. The rules are those of spec/README.md.

var (
	preVotes = kind(consensus.PreVote)
	votes    = kind(consensus.Vote)
)

// rivalsOf matches the pre-votes of all others: while they are held, only the machine can stand.
func rivalsOf(m *machine) pattern { return preVotes.unless(preVotes.from(m)) }

// The library panics on a follower that lacks what it acknowledged, or rejects its appends for ever.
func TestFollowerReturnsWithABadDisk(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){
		"wiped":               (*machine).wipe,
		"rolled back":         (*machine).rollBack,
		"rolled back, unseen": func(m *machine) { m.rollBack(); m.reboot() },
		"damaged":             func(m *machine) { each((*machine).flipBit, m, m, m, m, m) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.n3.backUp()
				c.set(c.n1, "acknowledged")
				term := c.status(c.n1).Term
				harm(c.n3)
				c.n3.start()
				c.awaitSettled()
				c.expect(c.status(c.n1).Term == term, "the leader was disturbed")
			})
		})
	}
}

// Nothing takes the place of this replica, as the group has moved on.
func TestReplicaWithADamagedSnapshotIsGivenUpOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	scenario(t, cramped, func(c stage) {
		c.busy(c.n1, 10)
		c.move(c.n1, c.n2)
		ended := c.plan.Next()
		ended.Groups[0].Former = nil
		c.publish(ended)
		c.n3.tell(ended)
		c.n3.tamper("lost its snapshots", 0)
		for _, name := range c.n3.fs.find(storeDir).names() {
			if strings.HasSuffix(name, ".snapshot") {
				_ = c.n3.fs.Remove(storeDir + "/" + name)
			}
		}
		c.n3.start()
		c.expect(c.marks["saw that its disk was bad"] == 1 && c.n3.replica(0) == nil, "the replica was not left out")
		c.move(c.machines...)
		c.wait(3 * sec)
		c.n3.kill()
		c.n3.start()
		c.expect(c.marks["saw that its disk was bad"] == 1, "the replica was given up twice")
	})
}

// onThreeDisks acknowledges a write that only n1, n2 and n3 have, and that n3's backup lacks.
func (c stage) onThreeDisks() {
	c.n3.backUp()
	c.cut([]*machine{c.n1}, []*machine{c.n4, c.n5})
	c.set(c.n1, "acknowledged")
}

// The library lets even a learner vote, so silence has to be our own rule.
func TestWipedNodeDoesNotVote(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.n3.wipe()
		c.n3.start()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// These three see just what they would if the write had never been.
func TestThreeOfFiveCannotRuleOutARollback(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.rollBackUnseen(c.n3)
		c.leaderless(c.n3, c.n4, c.n5)
		c.asksToBeVouchedFor(c.n3)
		c.n2.start()
		c.do(c.elected(c.n2), reading)
	})
}

func TestWitnessExposesARollback(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.n3.rollBack()
		c.n3.start()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

func TestOperatorVouchesForThreeOfFive(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "acknowledged")
		each((*machine).reboot, c.machines...)
		each((*machine).start, c.n3, c.n4, c.n5)
		c.leaderless(c.n3, c.n4, c.n5)
		c.vouch()
		c.do(c.elected(c.n3, c.n4, c.n5), reading)
	})
}

// The leader is elected as a suspect, and acknowledges its first entry as one.
func TestVouchingHelpsALeaderThatHasYetToCommit(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each((*machine).reboot, c.machines...)
		each((*machine).start, c.machines...)
		c.hold(rivalsOf(c.n1), kind(consensus.AppendReply))
		c.awaitMessage(kind(consensus.AppendReply))
		c.wait(10 * ms)
		each((*machine).kill, c.n4, c.n5)
		c.take()
		each(c.vouchFor, c.machines...)
		c.release()
		c.set(c.elected(c.n1, c.n2, c.n3), "with three of five")
	})
}

// The leader is sound, but can commit nothing in this term or any other.
func TestSuspectBesideAnAmnesiacAsksToBeVouchedFor(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.n2.backUp()
		c.set(c.n1, "acknowledged")
		c.n2.rollBack()
		c.n3.reboot()
		each((*machine).start, c.n2, c.n3)
		c.wait(5 * sec)
		c.asksToBeVouchedFor(c.n3)
	})
}

func TestRestartedProcessGoesOnWithTwoOthersDown(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2, c.n3)
		c.n3.start()
		c.do(c.elected(c.n3), reading)
	})
}

// The nodes run for a while with another witness directory, and then with the first again.
func TestAnOldWitnessCondemnsNothing(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]int{"its frame is in the log": 1, "its frame has been released": 40} {
		t.Run(name, func(t *testing.T) {
			scenario(t, cramped, func(c stage) {
				c.set(c.n1, "sold")
				restartWith := func(witness func(*machine) *inode) {
					for _, m := range c.machines {
						m.kill()
						m.fs.root.put(witnessRoot[1:], witness(m))
					}
					each((*machine).start, c.machines...)
				}
				first := map[*machine]*inode{}
				restartWith(func(m *machine) *inode { first[m] = m.fs.find(witnessRoot); return newDirectory() })
				c.elected(c.machines...)
				c.wait(3 * sec)
				c.busy(c.elected(c.n1), writes)
				restartWith(func(m *machine) *inode { return first[m] })
				c.expect(c.status(c.n1).Doubted, "an old witness vouched for a disk that it had not watched")
				c.do(c.elected(c.machines...), reading)
			})
		})
	}
}

// Four are up, which would do if only one had forgotten. The witnesses show that two have.
func TestTwoExposedRollbacksCountForNothing(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.backUp()
		c.onThreeDisks()
		each((*machine).kill, c.n1)
		each((*machine).rollBack, c.n2, c.n3)
		each((*machine).start, c.n2, c.n3)
		c.leaderless(c.n2, c.n3, c.n4, c.n5)
	})
}

// The one other replica that has the write goes away just after it has spoken.
func TestSuspectStaysOneThroughARestart(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		c.hold(votes)
		c.n1.kill()
		c.rollBackUnseen(c.n3)
		c.wait(sec)
		c.n2.kill()
		c.wait(10 * ms)
		c.n3.kill()
		c.n3.start()
		c.take()
		c.release()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// n3 acknowledges an entry, forgets it, and meets three who lack it. Then one of
// those gets it, which would complete the old leader's majority.
func TestForgottenAcknowledgement(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(c stage){
		"still a suspect": func(c stage) { c.hold(preVotes); c.wait(sec) },
		"sound again":     func(c stage) { c.release(); c.awaitVoting(c.n3) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.n3.backUp()
				c.cut([]*machine{c.n1}, []*machine{c.n4, c.n5})
				c.hold(kind(consensus.Append).to(c.n2))
				c.begin(c.n1, setting("on two disks"))
				c.wait(10 * ms)
				reachN2 := c.take()
				c.n1.pause()
				c.rollBackUnseen(c.n3)
				meanwhile(c)
				c.split(c.n1, c.n2)
				reachN2()
				c.n1.resume()
				c.wait(20 * ms)
				c.take()
				c.release()
				if c.status(c.n3).Doubted {
					c.leaderless(c.n3, c.n4, c.n5)
				} else {
					c.set(c.elected(c.n3, c.n4, c.n5), "without it")
				}
			})
		})
	}
}

// n3 votes for n2, forgets that, and follows the old leader again. Then n2 gets the one vote that it lacked.
func TestForgottenVote(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]bool{"still a suspect": false, "sound again": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.n3.backUp()
				c.n1.pause()
				c.split(c.n1)
				c.hold(rivalsOf(c.n2), votes.unless(votes.to(c.n3)))
				c.awaitMessage(kind(consensus.VoteReply).from(c.n3))
				c.wait(5 * ms)
				c.n2.pause()
				lateVotes := c.take()
				c.hold(preVotes)
				c.rollBackUnseen(c.n3)

				c.links = network{}.links
				if c.split(c.n2); !reached {
					c.split(c.n4)
				}
				c.n1.resume()
				c.wait(300 * ms)
				c.begin(c.n1, setting("with the help of n3"))
				c.wait(100 * ms)
				c.expect(c.status(c.n3).Voting == reached, "n3 was trusted too soon, or too late")

				c.links = network{}.links
				c.split(c.n1)
				c.wait(700 * ms) // they forget their leader
				lateVotes()
				c.n2.resume()
				c.wait(sec)
			})
		})
	}
}

// n2 wins a term, and is rolled back to before it. Its voters would vote for that ID again, and their first votes may be repeated.
func TestRolledBackLeaderDoesNotWinItsTermAgain(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.backUp()
		c.n1.kill()
		c.n1.start()
		leading := kind(consensus.Append, consensus.Heartbeat)
		c.hold(rivalsOf(c.n2), kind(consensus.VoteReply))
		c.awaitMessage(kind(consensus.VoteReply))
		c.wait(10 * ms)
		firstVotes := c.take()
		c.hold(rivalsOf(c.n2), leading)
		firstVotes()
		c.awaitMessage(leading.from(c.n2))
		c.rollBackUnseen(c.n2)
		c.take()
		c.awaitMessage(votes.from(c.n2))
		firstVotes()
		c.wait(100 * ms)
		c.take()
	})
}

// deceiveInTurn has n3 and then n4 go back in time, answer an old question from a
// machine that is paused, and recover. They are never deceivers at the same time.
func (c stage) deceiveInTurn(asker *machine, question func()) {
	for _, m := range []*machine{c.n3, c.n4} {
		c.hold(preVotes)
		c.links = network{}.links
		c.split(asker)
		c.split(m)
		c.rollBackUnseen(m)
		c.link(m, asker).cut = false
		question()
		c.wait(10 * ms)
		c.links = network{}.links
		c.split(asker)
		c.hold() // the leader may give way, and another must then be able to clear it
		c.awaitVoting(m)
	}
	asker.resume()
	c.wait(sec)
}

func TestTwoDeceiversInTurnVoteForOneCandidate(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each((*machine).backUp, c.n3, c.n4)
		c.n1.kill()
		c.n1.start()
		c.hold(rivalsOf(c.n2), votes.unless(votes.to(c.n5)))
		c.awaitMessage(kind(consensus.VoteReply).from(c.n5))
		c.wait(5 * ms)
		c.n2.pause()
		question := c.take()
		c.split(c.n2, c.n5)
		c.hold(rivalsOf(c.n1))
		c.set(c.elected(c.n1), "in the same term")
		c.deceiveInTurn(c.n2, question)
	})
}

func TestTwoDeceiversInTurnAcknowledgeOneEntry(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each((*machine).backUp, c.n3, c.n4)
		c.hold(kind(consensus.Append).to(c.n3, c.n4, c.n5))
		c.begin(c.n1, setting("on two disks"))
		c.wait(10 * ms)
		c.n1.pause()
		question := c.take()
		c.split(c.n1, c.n2)
		c.hold(rivalsOf(c.n5))
		c.set(c.elected(c.n5), "in the next term")
		c.deceiveInTurn(c.n1, question)
	})
}

// n3 goes back to a log of the right length, whose last entry was never committed.
func TestHeartbeatDoesNotCommitWhatARollbackBroughtBack(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n1, c.n3)
		c.begin(c.n1, setting("never committed"))
		c.wait(10 * ms)
		c.n3.backUp()
		c.n1.kill()
		c.elected(c.n2, c.n4, c.n5)
		c.reconnect()
		c.wait(sec)
		c.rollBackUnseen(c.n3)
		c.awaitVoting(c.n3)
	})
}

// A majority answers the leader, but two of it are suspects that count only in a later term.
func TestLeaderMakesWayForAnElectionInWhichSuspectsCount(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		each((*machine).reboot, c.n3, c.n4, c.n5)
		each((*machine).start, c.n3, c.n4)
		c.wait(4 * sec)
		c.set(c.elected(c.n1, c.n2, c.n3, c.n4), "with four of five")
	})
}

// More than the model allows: the group must stop rather than guess.
func TestThreeLostDisksStopTheGroup(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		lost := []*machine{c.n1, c.n2, c.n3}
		each((*machine).kill, lost...)
		each((*machine).backUp, lost...)
		each((*machine).wipe, lost...)
		each((*machine).start, lost...)
		c.reconnect()
		c.leaderless(c.machines...)
		each((*machine).rollBack, lost...) // the disks turn up after all
	})
}

// n2 is still a suspect when n3 reboots. Nothing is lost, so nobody should have to vouch.
func TestRebootWhileAnotherNodeIsRejoining(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.n2.reboot()
		c.n2.start()
		c.awaitMessage(kind(consensus.AppendReply).from(c.n2))
		c.n3.reboot()
		// n2 gets entries that its leader then loses: no other log will ever be as long.
		c.n1.diskHangs = true
		c.begin(c.n1, setting("on n2 alone"))
		c.wait(50 * ms)
		c.n1.reboot()
		c.n1.diskHangs, c.n1.syncTime = false, 20*ms
		each((*machine).start, c.n1, c.n3)
		c.elected(c.machines...)
	})
}

// n2 once ran on an empty directory, and then gets its former one back, with no reboot.
// That directory is sound, but it says nothing about what n2 acknowledged meanwhile.
func TestFormerDirectoryReturns(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.kill()
		c.n2.backUp()
		c.n2.wipe()
		c.n2.start()
		c.awaitSettled()
		c.wait(sec)
		c.onThreeDisks() // n1, n2, n3
		c.n1.kill()
		c.n2.rollBack()
		c.n2.start()
		c.rollBackUnseen(c.n3)
		c.wait(6 * sec)
		for _, m := range []*machine{c.n3, c.n4, c.n5} {
			c.end(c.begin(m, reading))
		}
	})
}

// A rebooted node has begun to catch up when two others die.
func TestVouchingHelpsANodeThatWasCatchingUp(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "acknowledged")
		c.n3.reboot()
		c.n3.start()
		c.awaitMessage(kind(consensus.AppendReply).from(c.n3))
		each((*machine).kill, c.n1, c.n2)
		c.wait(10 * sec)
		for _, m := range []*machine{c.n3, c.n4, c.n5} {
			m.process.vouch(m.process.engine.Vouch)
		}
		c.elected(c.n3, c.n4, c.n5)
	})
}

// Four of five are up with all their data, which needs no operator.
func TestTwoRebootedNodesWereCatchingUp(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "acknowledged")
		each((*machine).reboot, c.n4, c.n5)
		c.n4.start()
		c.hold(kind(consensus.AppendReply).from(c.n4))
		c.awaitMessage(kind(consensus.AppendReply).from(c.n4))
		c.n4.kill()
		c.take()
		c.release()
		c.n5.start()
		c.awaitMessage(kind(consensus.AppendReply).from(c.n5))
		c.n1.kill()
		c.n4.start()
		c.elected(c.allBut(c.n1)...)
	})
}

// The doubt must be on the disk before the witness speaks for it again.
func TestKilledAtEveryStepOfDoubting(t *testing.T) {
	t.Parallel()
	for try := range 16 * 8 {
		scenario(t, five, func(c stage) {
			step := 1 + try/8
			c.wait(time.Duration(try%8) * 100 * ms) // chance decides whether a write that is cut short lands
			c.onThreeDisks()
			each((*machine).kill, c.n1, c.n2)
			c.n3.rollBack()
			c.n3.reboot()
			c.n3.dieAfter(step, (*machine).kill)
			c.n3.start()
			c.n3.fs.fuse = 0
			c.n3.start()
			c.leaderless(c.n3, c.n4, c.n5)
		})
	}
}
