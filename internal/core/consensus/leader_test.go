package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// beat lets ticks pass in which only these followers answer.
func (r *rig) beat(ticks int, ids ...membership.ID) {
	for range ticks {
		for _, id := range ids {
			r.hear(Message{Kind: HeartbeatReply, From: id, Term: r.term})
		}
		r.tick(1)
	}
}

func TestAnUnsoundAcknowledgementIsWithheldUntilItIsHarmless(t *testing.T) {
	r := newRig(t, 5)
	for id := range membership.ID(3) {
		r.hear(as(recovery.Suspect, Message{Kind: HeartbeatReply, From: id + 3, Term: 1}))
	}
	r.stand()
	r.hear(r.voteOf(2), as(recovery.Suspect, r.voteOf(3)), as(recovery.Suspect, r.voteOf(4)))
	r.hear(as(recovery.Suspect, r.ackOf(3)), as(recovery.Suspect, r.ackOf(4)))
	r.expect(r.Leads() && !r.Idle(), "three of five committed")
	r.hear(as(recovery.Suspect, r.ackOf(5)))
	r.expect(r.Idle(), "four of five did not")
}

// The library would count three of five, if it were shown the amnesiac's answer.
func TestOnlyAnAcknowledgementOfThisTermMakesAQuorum(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	r.propose()
	earlier, rival := r.ackOf(2), r.ackOf(2)
	earlier.Term, rival.Kind = r.term-1, Vote
	r.hear(earlier, rival, r.ackOf(3), as(recovery.Amnesiac, r.ackOf(4)))
	r.expect(!r.Idle(), "the entry was committed")
}

func TestAStalledLeaderResignsIfItsFollowersDoNotCount(t *testing.T) {
	type nodes = []placement.NodeID
	for name, tc := range map[string]struct {
		standing         recovery.Standing
		heard            nodes
		commits, resigns bool
	}{
		"slow followers":          {heard: nodes{2, 3, 4, 5}},
		"a bare majority":         {heard: nodes{2, 3}, commits: true},
		"suspects that came late": {heard: nodes{2, 3, 4, 5}, standing: recovery.Suspect, resigns: true},
		"amnesiacs":               {heard: nodes{2, 3, 4, 5}, standing: recovery.Amnesiac, resigns: true},
	} {
		r := newRig(t, 5)
		r.win()
		r.beat(2*stallTicks, 2, 3) // being idle is no stall
		for ticks := 0; ticks < 2*stallTicks && r.Leads(); ticks++ {
			for _, node := range tc.heard {
				r.hear(as(tc.standing, Message{Kind: HeartbeatReply, From: membership.Founder(node), Term: r.term}))
			}
			if tc.commits {
				r.commitWith(2, 3)
			}
			r.propose()
			r.tick(1)
			r.expect(r.Leads() || ticks >= stallTicks-1, "%s: it resigned after %d ticks", name, ticks)
		}
		r.expect(r.Stalled() == (!tc.commits && !tc.resigns), "%s: it is stalled: %v", name, r.Stalled())
		r.expect(r.Leads() != tc.resigns, "%s: it leads: %v", name, r.Leads())
	}
}

func TestOneEntryServesAllDoubters(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	before := r.log.last().Index
	r.hear(as(recovery.Suspect, r.ackOf(2)), as(recovery.Suspect, r.ackOf(3)))
	r.tick(3)
	r.commitWith(4, 5)
	r.tick(3)
	r.expect(r.log.last().Index == before+1, "it made %d entries", r.log.last().Index-before)
}

func TestALeaderThatHandsOverProposesNothing(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.hear(as(recovery.Suspect, r.ackOf(2)))
	r.HandOver(3)
	r.want(2, 3)
	r.tick(1)
	r.Vouch(recovery.Amnesiac)
	r.expect(!r.Serving() && r.Idle(), "it serves, or has made an entry")
}

func TestALiveFollowerIsSoundAndWasHeardLately(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	r.beat(liveTicks, 2, 3, 4)
	r.hear(as(recovery.Suspect, r.ackOf(4)))
	r.want(1, 2, 3, 4, 5) // a change of members must not wipe the slate
	r.tick(1)
	r.commitWith(2, 3)
	var live []bool
	for _, f := range r.Status().Followers {
		live = append(live, f.Live)
	}
	r.expect(r.config.Target.Epoch == 2 && slices.Equal(live, []bool{true, true, false, false}), "the followers are %v in %+v", live, r.config)
}

func TestACommitIsNotAnnouncedOnItsOwn(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.beat(2*heartbeatTicks, 2)
	r.commitWith(2, 3)
	r.sent = nil
	r.propose()
	r.expect(len(r.take(Append)) == 2, "the entry was not sent in its turn")
	r.commitWith(2, 3)
	r.expect(r.Idle() && len(r.take(Append)) == 0, "its commit cost messages")
}

// The library refuses a proposal once it has stepped down, and a refusal stops the process.
func TestALeaderProposesNothingInTheTickInWhichItLosesItsMajority(t *testing.T) {
	for ticks := range 2 * electionTicks {
		r := newRig(t, 3)
		r.ticks = 2 // so that the library's count of silence is ahead of the replica's
		r.win()
		r.tick(ticks)
		r.want(1, 2, 3)
		r.tick(1)
	}
}

func TestHeartbeatsFallInStepWithTheHost(t *testing.T) {
	r := newRig(t, 3)
	r.ticks = 2
	r.win()
	for range 2 * heartbeatTicks {
		r.tick(1)
		r.expect(len(r.take(Heartbeat)) > 0 == (r.ticks%heartbeatTicks == 0), "it is out of step at tick %d", r.ticks)
	}
}

func TestANewLeaderTakesNobodyForASpareUnheard(t *testing.T) {
	r := newRig(t, 3)
	r.stand()
	r.hear(r.voteOf(2))
	r.commitWith(2)
	r.expect(r.margin().Commits && r.margin().Spare == 0, "its margin is %+v", r.margin())
}

func TestAStalledLeaderJudgesSilenceByTheLengthOfItsStall(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	r.tick(1)
	r.propose()
	for range 3 * heartbeatTicks {
		r.now += stallTicks * TickInterval / (2 * heartbeatTicks) // it is short of CPU
		r.tick(1)
	}
	r.expect(!r.Leads(), "a leader that ticks slowly waits for a whole timeout of ticks")

	r.win()
	r.propose()
	r.beat(4*stallTicks, 2, 3, 4, 5)
	r.expect(r.Leads(), "it resigned though a majority may only be slow")
	r.beat(electionTicks+1, 2)
	r.expect(!r.Leads(), "a long stall made it wait for more than a timeout")
}

func TestOnePauseIsNoStall(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	r.propose()
	r.tick(1)
	r.now += time.Minute
	r.tick(1)
	r.expect(r.Leads() && !r.Stalled() && r.Wait() > 0, "it has waited %v", r.Wait())
	r.commitWith(2)
	r.expect(r.Wait() == 0, "it still waits")
}

func TestAStalledLeaderDoesNotResignForTheSakeOfAmnesiacs(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	for ticks := 0; ticks < 2*stallTicks && r.Leads(); ticks++ {
		for i, standing := range []recovery.Standing{recovery.Sound, recovery.Sound, recovery.Amnesiac, recovery.Amnesiac} {
			r.hear(as(standing, Message{Kind: HeartbeatReply, From: r.config.Voters[i+1], Term: r.term}))
		}
		r.propose()
		r.tick(1)
	}
	r.expect(r.Leads(), "they would not count in the next term either")
}

func TestAStalledLeaderMakesWayForALatecomer(t *testing.T) {
	r := newRig(t, 5)
	r.win()
	r.propose()
	for range stallTicks + 1 {
		r.hear(as(recovery.Suspect, Message{Kind: HeartbeatReply, From: 5, Term: r.term}))
		r.beat(1, 2, 3, 4)
	}
	r.expect(!r.Leads(), "it waits for those that only seem well")
}

// The library ignores it, but the tally would pass it on as one of this term.
func TestASuspectsAcknowledgementOfAnEarlierTermIsNotTallied(t *testing.T) {
	r := newRig(t, 5)
	for _, id := range []membership.ID{3, 4, 5} {
		r.hear(as(recovery.Suspect, Message{Kind: HeartbeatReply, From: id, Term: 1}))
	}
	r.stand()
	r.hear(r.voteOf(2), as(recovery.Suspect, r.voteOf(3)), as(recovery.Suspect, r.voteOf(4)))
	for _, id := range []membership.ID{3, 4, 5} {
		earlier := r.ackOf(id)
		earlier.Term--
		r.hear(as(recovery.Suspect, earlier))
	}
	r.expect(r.Leads() && !r.Idle(), "the entry was committed")
}

func TestAnAmnesiacIsCreditedWithWhatItAcknowledgedOnceTheGroupHasCommittedWithoutIt(t *testing.T) {
	r := newRig(t, 3)
	r.win()
	before := r.tracked(3).Match
	r.propose()
	ack := as(recovery.Amnesiac, r.ackOf(3))
	r.propose()
	r.commitWith(2)
	r.hear(ack)
	r.confirm(r.NextRound(), 2)
	r.hear(ack)
	r.expect(r.tracked(3).Match == before, "it was credited before a commit")
	r.tick(1)
	r.commitWith(2)
	r.hear(ack)
	r.expect(r.tracked(3).Match == ack.Index, "it acknowledged %d, and is credited with %d", ack.Index, r.tracked(3).Match)
}

func TestANewLeaderAnnouncesItsFirstCommitAndDatesWhatItSends(t *testing.T) {
	r := newRig(t, 3)
	r.stand()
	r.hear(r.voteOf(2))
	r.tick(1)
	r.sent = nil
	r.commitWith(2)
	r.commitWith(3)
	r.propose()
	r.sent = nil
	r.commitWith(2)
	sent := r.take(Append)
	r.expect(len(sent) > 0 && sent[0].Commit == r.commit && sent[0].Hint == 1, "it sent %v", sent)
}

func TestANewLeaderTakesNobodyForASpareThatLacksItsFirstEntry(t *testing.T) {
	r := newRig(t, 3)
	r.stand()
	r.hear(r.voteOf(2))
	r.commitWith(2)
	r.beat(1, 2, 3)
	r.expect(r.margin().Commits && r.margin().Spare == 0, "its margin is %+v", r.margin())
}

func TestOnlyAServingLeaderHandsOverOrResignsAndOnlyToOneThatCouldSucceed(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2)
	r.Resign()
	r.expect(r.Leader() == 2, "a follower resigned")
	r.win()
	r.hear(as(recovery.Suspect, r.ackOf(2)))
	for _, to := range []placement.NodeID{2, 3, 4} {
		r.HandOver(to)
	}
	r.expect(r.lead.successor == 3, "it hands over to %v", r.lead.successor)
}

func TestALeaderThatHasResignedWaitsLongerOnlyIfTheOthersAreAMajority(t *testing.T) {
	const trip = 20
	waits := func(linked bool) int {
		r := newRig(t, 3)
		r.win()
		r.healths = map[placement.NodeID]Health{1: {Linked: true, Stores: true, Fit: true, RoundTrip: trip * TickInterval}}
		if !linked {
			r.hub = 1
		}
		r.Resign()
		return r.preStand()
	}
	if spared, needed := waits(true), waits(false); spared-needed < 2*trip {
		t.Errorf("it stands after %d ticks if it is needed, and after %d if not", needed, spared)
	}
}
