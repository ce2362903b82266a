package sim

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Ways to have a suspect count when it should not, or not when it should.

// Four of five are healthy, with all their data. The fifth still answers heartbeats, so the
// leader seems to have a sound majority.
func TestSickDiskDoesNotKeepSuspectsFromCounting(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){
		"hung": func(m *machine) { m.diskHangs = true },
		"full": func(m *machine) { m.fs.full = true },
		"dead": (*machine).kill,
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				harm(c.n3)
				c.busy(c.n1, 400)
				each((*machine).reboot, c.n4, c.n5)
				each((*machine).start, c.n4, c.n5)
				c.wait(4 * sec)
				c.set(c.elected(c.n1, c.n2, c.n4, c.n5), "with four of five")
			})
		})
	}
}

// n3 votes for n2 two terms ahead, and forgets that. The term between is won with n3's help, but its
// entries reach only n1, n3 and n4. Then n5 gives n2 its third vote.
func TestForgottenVoteInALaterTerm(t *testing.T) {
	t.Parallel()
	for _, leads := range []int{1, 3} {
		t.Run(fmt.Sprint("n", leads, " leads"), func(t *testing.T) {
			scenario(t, five, func(c stage) {
				leader := c.machines[leads-1]
				c.n3.backUp()
				c.n1.kill()
				c.n1.start()
				c.hold(rivalsOf(c.n2), votes)
				c.awaitMessage(votes)
				c.wait(5 * ms)
				c.take()
				c.hold(rivalsOf(c.n2), votes.unless(votes.to(c.n3)))
				c.awaitMessage(kind(consensus.VoteReply).from(c.n3))
				c.wait(5 * ms)
				c.n2.pause()
				lateVotes := c.take()
				c.split(c.n2)
				c.hold(preVotes.unless(preVotes.from(c.n3).to(c.n1))) // n1 hears of the suspect before it stands
				c.rollBackUnseen(c.n3)
				c.awaitMessage(preVotes.from(c.n3))
				c.wait(5 * ms)
				c.hold(rivalsOf(leader), kind(consensus.Append, consensus.Heartbeat).to(c.n5))
				c.await("a leader", func() bool { return leader.replica(0).Replica().Leads() })
				c.wait(300 * ms)
				c.begin(leader, setting("on three disks"))
				c.wait(100 * ms)
				c.take()
				c.links = network{}.links
				c.split(c.n1, c.n3, c.n4)
				c.hold(preVotes)
				lateVotes()
				c.n2.resume()
				c.wait(sec)
				c.expect(c.status(c.n3).Doubted, "n3 was trusted too soon")
			})
		})
	}
}

// All that cleared n3 after a reboot is repeated after a rollback.
func TestAnOldClearanceIsRepeated(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n3.reboot()
		c.n3.backUp()
		c.record()
		c.n3.start()
		c.awaitVoting(c.n3)
		clearance := c.stopRecording()
		c.wait(100 * ms)
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.wait(10 * ms)
		c.n3.backups = c.n3.backups[:1]
		c.rollBackUnseen(c.n3)
		c.replay(clearance, c.n3)
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// A suspect catches up a little, takes a snapshot, and restarts.
func TestSuspectStaysOneThroughASnapshot(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 256 }), func(c stage) {
		c.hold(kind(consensus.AppendReply, consensus.HeartbeatReply).from(c.n3)) // so nobody records its generation
		c.n3.reboot()
		c.n3.start()
		c.wait(300 * ms)
		for i := 0; c.status(c.n3).Snapshot <= 1; i++ {
			c.expect(i < 200, "the script is stuck, with no snapshot")
			c.busy(c.n1, 1)
		}
		c.wait(20 * ms)
		c.n3.kill()
		c.n3.start()
		c.expect(c.status(c.n3).Doubted, "a snapshot ended the doubt")
	})
}

// n4 once won without n3's vote. Now a late hand-over has it stand with only n5 and a rolled-back n3.
func TestVotesOfAnEarlierTermMakeNoQuorum(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		prefer := func(leader *machine) {
			c.preferLeader(leader)
			each(func(m *machine) { m.tell(c.plan) }, c.machines...)
		}
		c.hold(kind(consensus.VoteReply).from(c.n3))
		prefer(c.n4)
		c.elected(c.n4)
		c.take()
		prefer(c.n1)
		c.elected(c.n1)
		c.hold(kind(consensus.TimeoutNow))
		prefer(c.n4)
		c.awaitMessage(kind(consensus.TimeoutNow))
		handOver := c.take()
		c.elected(c.n1)
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.wait(10 * ms)
		c.rollBackUnseen(c.n3)
		c.take()
		c.release()
		handOver()
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// As TestTwoDeceiversInTurnVoteForOneCandidate, but the candidate last heard both as suspects, after honest reboots.
func TestTwoDeceiversThatWereSuspectsBefore(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		for _, m := range []*machine{c.n3, c.n4} {
			c.cut([]*machine{c.n1}, []*machine{m})
			m.reboot()
			m.start()
			c.wait(sec) // it asks n2 for a pre-vote
			c.reconnect()
			c.awaitVoting(m)
		}
		c.wait(100 * ms)
		c.cut([]*machine{c.n3, c.n4}, []*machine{c.n2})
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

// The library would count the same grants again in each later term.
func TestRepeatedPreVotesDoNotLetACandidateRunAhead(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		term := c.status(c.n2).Term
		c.n1.kill()
		c.hold(preVotes.unless(preVotes.from(c.n2)))
		c.awaitMessage(preVotes.from(c.n2))
		c.take()
		c.hold(preVotes.unless(preVotes.from(c.n2)), kind(consensus.PreVoteReply))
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
