package sim

import (
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/replica"
)

// Ways to make a replica act on a memory that has holes. See replica/rejoin.go.

var (
	preVotes = kind(replica.PreVote)
	votes    = kind(replica.Vote)
	fences   = pattern(func(m *replica.Message) bool { return m.Kind == replica.Ask && m.Term != 0 })
)

// The library panics on a follower that lacks what it acknowledged, or rejects its appends for ever.
func TestFollowerReturnsWithABadDisk(t *testing.T) {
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
func TestReplicaWithADamagedSnapshotIsGivenUpForGood(t *testing.T) {
	scenario(t, cramped, func(c stage) {
		c.busy(c.n1, 10)
		c.move(c.n1, c.n2)
		c.n3.tamper("lost its snapshots", false)
		for _, name := range c.n3.fs.find(storeDir).names() {
			if strings.HasSuffix(name, ".snapshot") {
				_ = c.n3.fs.Remove(storeDir + "/" + name)
			}
		}
		c.n3.start()
		c.n3.kill()
		c.n3.start()
		c.expect(c.marks["saw that its disk was bad"] == 1, "the replica was given up twice")
		c.move(c.machines...)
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
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.n3.rollBack()
		c.n3.start()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

func TestOperatorVouchesForThreeOfFive(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.set(c.n1, "acknowledged")
		each((*machine).reboot, c.machines...)
		each((*machine).start, c.n3, c.n4, c.n5)
		c.leaderless(c.n3, c.n4, c.n5)
		c.vouch()
		c.do(c.elected(c.n3, c.n4, c.n5), reading)
	})
}

func TestRestartedProcessGoesOnWithTwoOthersDown(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2, c.n3)
		c.n3.start()
		c.do(c.elected(c.n3), reading)
	})
}

// The one witness that has the write goes away just after it has reported.
func TestFloorOutlivesItsHolder(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		c.hold(preVotes)
		c.n1.kill()
		c.rollBackUnseen(c.n3)
		c.awaitVoting(c.n3)
		c.n2.kill()
		c.wait(10 * ms)
		c.n3.kill()
		c.n3.start()
		c.take()
		c.release()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// n3 acknowledges an entry, forgets it, and asks three who lack it. Then one of
// those gets it, which would complete the old leader's majority.
func TestForgottenAcknowledgement(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.n3.backUp()
		c.cut([]*machine{c.n1}, []*machine{c.n4, c.n5})
		c.hold(kind(replica.Append).to(c.n2))
		c.begin(c.n1, setting("on two disks"))
		c.wait(10 * ms)
		reachN2 := c.take()
		c.n1.pause()
		c.hold(preVotes)
		c.rollBackUnseen(c.n3)
		c.awaitVoting(c.n3)
		c.split(c.n1, c.n2)
		reachN2()
		c.n1.resume()
		c.wait(20 * ms)
		c.take()
		c.release()
		c.set(c.elected(c.n3, c.n4, c.n5), "without it")
	})
}

// standAlone leaves the group without a leader, and lets only n2 stand. Its
// first attempts reach nobody; then n3 votes for it, and forgets that.
func (c stage) standAlone(attempts int) {
	c.n3.backUp()
	c.n1.kill()
	c.n1.start()
	rivals := preVotes.unless(preVotes.from(c.n2))
	c.hold(rivals, votes)
	for range attempts - 1 {
		c.awaitMessage(votes)
	}
	c.hold(rivals, votes.unless(votes.to(c.n3)))
	c.awaitMessage(kind(replica.VoteReply).from(c.n3))
	c.n2.kill()
	c.take()
	c.hold(preVotes, fences)
	c.rollBackUnseen(c.n3)
}

// n1 reports its term, and stands in the next before the fence reaches it.
func TestForgottenVote(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.standAlone(1)
		c.awaitMessage(fences)
		c.hold(preVotes.unless(preVotes.from(c.n1)), fences, votes)
		c.awaitMessage(votes.from(c.n1))
		c.hold(preVotes, votes)
		c.awaitVoting(c.n3)
		c.release()
		c.wait(sec)
	})
}

// Were a lone candidate free to run ahead, the forgotten vote could lie beyond any fence.
func TestForgottenVoteForACandidateThatRanAhead(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.standAlone(3)
		c.take()
		c.hold(preVotes)
		c.awaitVoting(c.n3)
		c.hold(preVotes.unless(preVotes.from(c.n1)))
		c.elected(c.n1)
	})
}

// The library would count the same grants again in each later term.
func TestRepeatedPreVotesDoNotLetACandidateRunAhead(t *testing.T) {
	scenario(t, five, func(c stage) {
		term := c.status(c.n2).Term
		c.n1.kill()
		c.hold(preVotes.unless(preVotes.from(c.n2)))
		c.awaitMessage(preVotes.from(c.n2))
		c.take()
		c.hold(preVotes.unless(preVotes.from(c.n2)), kind(replica.PreVoteReply))
		c.wait(10 * ms)
		grants := c.take()
		c.split(c.n2)
		for range 3 {
			grants()
			c.awaitMessage(preVotes.from(c.n2))
		}
		c.expect(c.status(c.n2).Term <= term+1, "a candidate ran ahead of the majority's term")
	})
}

// An entry is committed by n1, n3 and n5 together with n5's removal. Among the
// four that remain, three witnesses would seem enough, and could miss it.
func TestRollbackJustAfterAVoterWasRemoved(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.n3.backUp()
		c.hold(kind(replica.AppendReply))
		c.move(c.n1, c.n2, c.n3, c.n4)
		c.awaitMessage(kind(replica.AppendReply))
		c.wait(10 * ms)
		c.cut([]*machine{c.n1}, []*machine{c.n2, c.n4})
		c.begin(c.n1, setting("acknowledged"))
		c.wait(10 * ms)
		c.take()()
		c.hold(kind(replica.Append).to(c.n2, c.n4))
		c.mendLinks(c.n1)
		c.wait(300 * ms)
		each((*machine).kill, c.n1, c.n5)
		c.take()
		c.release()
		c.rollBackUnseen(c.n3)
		c.leaderless(c.n2, c.n3, c.n4)
	})
}

// More than the model allows: the group must stop rather than guess.
func TestThreeLostDisksStopTheGroup(t *testing.T) {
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

// n2 has given up its old ID when n3 reboots. Nothing is lost, so nobody should have to vouch.
func TestRebootWhileAnotherNodeIsRejoining(t *testing.T) {
	scenario(t, three, func(c stage) {
		c.n2.reboot()
		c.n2.start()
		c.awaitMessage(kind(replica.AppendReply).from(c.n2))
		c.n3.reboot()
		// The learner gets entries that its leader then loses: no voter's log will ever be as long.
		c.n1.diskHangs = true
		c.begin(c.n1, setting("on the learner alone"))
		c.wait(50 * ms)
		c.n1.reboot()
		c.n1.diskHangs, c.n1.syncTime = false, 20*ms
		each((*machine).start, c.n1, c.n3)
		c.elected(c.n1, c.n3)
	})
}

func TestRejoinedReplicaLeadsWhileItsOldIDIsAVoter(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.n2.wipe()
		c.n2.start()
		c.awaitVoting(c.n2)
		c.n1.kill()
		c.hold(preVotes.unless(preVotes.from(c.n2)))
		c.wait(sec)
	})
}

// If the end of a change of members were forgotten, the old ID of n3 would count again.
func TestRestartOfAnIdleGroupKeepsItsNewMembers(t *testing.T) {
	scenario(t, with(five, func(s *settings) { s.nodes = 4 }), func(c stage) {
		c.n3.wipe()
		c.heal()
		c.n4.wipe()
		each((*machine).kill, c.machines...)
		each((*machine).start, c.machines...)
		c.elected(c.n1, c.n2, c.n3)
	})
}

// The same, when the entry that follows the change was only on the leader's disk, and that is the one lost.
func TestRestartJustAfterAChangeKeepsItsNewMembers(t *testing.T) {
	scenario(t, with(five, func(s *settings) { s.nodes = 4 }), func(c stage) {
		var end uint64 // the entry that leaves the joint configuration
		c.hold(func(m *replica.Message) bool {
			for _, e := range m.Entries {
				if e.GetType() == pb.EntryConfChangeV2 && len(e.Data) == 0 {
					end = e.GetIndex()
				}
			}
			return end != 0 && m.Commit >= end && len(m.Entries) > 0
		})
		c.n3.wipe()
		c.n3.start()
		c.awaitVoting(c.n3)
		c.await("followers to see the change end", func() bool {
			return !slices.ContainsFunc(c.allBut(c.n1), func(m *machine) bool { return !c.status(m).Settled })
		})
		c.wait(100 * ms)
		c.n1.wipe()
		each((*machine).kill, c.machines...)
		c.take()
		c.release()
		c.wait(100 * ms) // so that no last heartbeat reminds them
		each((*machine).start, c.machines...)
		c.elected(c.n2, c.n3, c.n4)
	})
}

// n2's heir is dropped as a learner, while its old ID is still a voter. Had it then deleted
// its data, nobody could have told n3 that the old ID need not be waited for.
func TestNodeKeepsAGroupWhileItsOldIDIsAVoter(t *testing.T) {
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		n4.kill()
		c.hold(kind(replica.AppendReply).from(c.n2))
		c.n2.reboot()
		c.n2.start()
		c.await("n2 to be a learner", func() bool { return len(c.status(c.n2).Learners) > 0 })
		c.move(c.n1, c.n3, n4)
		c.wait(3 * sec)
		c.release()
		c.n3.reboot()
		c.wait(2 * sec) // n1 steps down
		c.n3.start()
		c.set(c.elected(c.n1, c.n3), "with no operator")
		c.replanning = true // to see the move through
	})
}

// Until they hear that the change has ended, n3 and n4 need two of the old three.
func TestNodeKeepsAGroupUntilTheFollowersKnowThatItHasLeft(t *testing.T) {
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		var end uint64 // the index of the entry that ends the joint configuration
		c.hold(func(m *replica.Message) bool {
			for _, e := range m.Entries {
				if e.GetType() == pb.EntryConfChangeV2 && len(e.Data) == 0 {
					end = e.GetIndex()
				}
			}
			return end != 0 && m.Commit >= end && (m.Kind == replica.Append || m.Kind == replica.Heartbeat)
		})
		c.move(c.n1, c.n3, n4)
		c.await("the end of the change", func() bool { return end != 0 })
		c.wait(2 * sec)
		c.n1.wipe()
		c.take()
		c.release()
		c.wait(100 * ms)
		c.n1.start()
		c.set(c.elected(c.n2, c.n3, n4, c.n1), "one disk is not too many to lose")
		c.expect(c.within(10*sec, ms, func() bool { return c.n2.replica(0) == nil }), "n2 keeps a group that has left it")
		c.replanning = true // to see the move through
	})
}
