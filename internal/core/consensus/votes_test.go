package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

func TestATermAndAVoteAreEachOnDiskBeforeTheVoteIsSent(t *testing.T) {
	r := newRig(t, 5)
	r.expect(r.term == foundingPosition.Term, "it is founded in term %d", r.term)
	r.hear(Message{Kind: Vote, From: 4, Term: 5}) // whose log is too short
	r.restart()
	r.expect(r.term == 5, "it has forgotten the term")

	r.slowDisk = true
	r.hear(Message{Kind: Vote, From: 2, Term: 5, LogTerm: 1, Index: 1})
	r.expect(len(r.take(VoteReply)) == 0 && r.AwaitsDisk(), "the vote did not wait for the disk")
	r.slowDisk = false
	r.hear()
	replies := r.take(VoteReply)
	r.expect(len(replies) == 1 && !replies[0].Reject && !r.AwaitsDisk(), "it answered %v", replies)

	r.restart()
	r.Step(&Message{Kind: Vote, From: 3, To: 1, Term: 5, LogTerm: 1, Index: 1})
	r.Flush()
	replies = r.take(VoteReply)
	r.expect(len(replies) == 1 && replies[0].Reject, "it answered a second candidate with %v", replies)
}

func TestAHeldVoteKeepsTheStandingThatItWasCastWith(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Suspect)
	r.slowDisk = true
	r.hear(Message{Kind: Vote, From: 3, Term: 2, LogTerm: 1, Index: 1})
	r.Vouch(recovery.Suspect)
	r.slowDisk = false
	r.hear()
	replies := r.take(VoteReply)
	r.expect(len(replies) == 1 && replies[0].Mark.Standing == recovery.Suspect, "a suspect's vote left as %v", replies)
}

func TestAHungDiskHoldsABoundedNumberOfMessages(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	r.slowDisk = true
	for range heldMessagesMax + 10 {
		r.hear(r.next(0, entry{}))
	}
	r.expect(len(r.held) == heldMessagesMax, "it holds %d", len(r.held))
}

// In each case the library would count three of five, if it were shown the amnesiac's answer.
func TestAnAnswerFromAnEarlierTermMakesNoQuorum(t *testing.T) {
	for _, late := range []bool{false, true} {
		r := newRig(t, 5)
		r.stand()
		old := r.voteOf(2)
		if !late {
			r.hear(old)
		}
		r.stand()
		if late {
			r.hear(old)
		}
		r.hear(r.voteOf(3), as(recovery.Amnesiac, r.voteOf(4)))
		r.expect(!r.Leads(), "a vote of an earlier term counted (late: %v)", late)
	}

	r := newRig(t, 5)
	r.follow(2)
	r.preStand()
	preVote := func(from membership.ID, term uint64) Message {
		return Message{Kind: PreVoteReply, From: from, Term: term}
	}
	r.hear(preVote(2, 1), preVote(3, 3), as(recovery.Amnesiac, preVote(4, 3)))
	r.expect(r.term == 2, "a pre-vote of an earlier term counted")
}

func TestASuspectsOwnVoteCountsInAHandOver(t *testing.T) {
	r := newRig(t, 3)
	r.restartAs(recovery.Suspect)
	r.hear(as(recovery.Suspect, Message{Kind: HeartbeatReply, From: 3, Term: 1}))
	r.stand()
	r.hear(r.voteOf(2))
	r.expect(!r.Leads(), "two of three sufficed")
	r.hear(as(recovery.Suspect, r.voteOf(3)))
	r.expect(r.Leads(), "three of three did not")
}

func TestARefusalBringsNewsOfALaterTerm(t *testing.T) {
	r := newRig(t, 3)
	r.preStand()
	r.hear(Message{Kind: PreVoteReply, From: 2, Term: 9, Reject: true})
	r.expect(r.term == 9, "it is in term %d", r.term)
}

func TestNobodyWaitsForARivalThatItHasRefused(t *testing.T) {
	r := newRig(t, 3)
	for range 2 * electionTicks {
		r.hear(Message{Kind: PreVote, From: 2, Term: 2}) // whose log is too short
		r.tick(1)
	}
	r.expect(len(r.take(PreVote)) > 0, "it never stood")
}

// A slow disk may need longer for an election than the first few attempts allow.
func TestEachFailedCandidacyIsGivenLonger(t *testing.T) {
	r := newRig(t, 3)
	fail := func() (ticks int) {
		r.hear(Message{Kind: PreVoteReply, From: 2, Term: r.term + 1})
		return r.preStand()
	}
	for range 2 {
		r.follow(r.term + 1)
		r.preStand()
		for range 4 { // votes for others do not add to it
			r.hear(Message{Kind: Vote, From: 3, Term: r.term + 1, LogTerm: 1, Index: 1})
		}
		r.preStand()
		got := [...]int{fail(), fail(), fail(), fail()}
		r.expect(got == [...]int{retryTicks, 2 * retryTicks, 2 * retryTicks, 4 * retryTicks}, "it waited %v ticks", got)
	}
}

func TestAReplicaStandsInItsTurnUnlessAnElectionIsUnderWay(t *testing.T) {
	r := newRig(t, 3)
	r.hear(Message{Kind: Vote, From: 3, Term: 2, LogTerm: 1, Index: 1})
	r.restart()
	r.expect(r.preStand() == 1, "it did not take its turn after a start")
	r.expect(r.preStand() == retryTicks, "it gave its own attempt no time")
	r.follow(3)
	r.hear(Message{Kind: Vote, From: 3, Term: 4, Transfer: true}) // whose log is too short
	r.expect(r.preStand() == 1, "it waited for a candidate that it had refused")
}

func TestAnUnfitRivalIsHeardOnlyOnceTheOthersHaveHadTheirTurn(t *testing.T) {
	r := newRig(t, 5)
	r.unfit = 2
	answers := func(kind, reply Kind, from membership.ID) bool {
		r.hear(Message{Kind: kind, From: from, Term: r.term + 1, LogTerm: r.term, Index: 9})
		return len(r.take(reply)) > 0
	}
	for range 2 {
		r.follow(r.term + 1)
		r.tick(patienceTicks + unfitTicks - 1)
		r.expect(!answers(PreVote, PreVoteReply, 2) && answers(PreVote, PreVoteReply, 3), "the fit did not come first")
		r.tick(1)
		r.expect(answers(PreVote, PreVoteReply, 2), "the unfit never come")
	}
	r.follow(r.term + 1)
	r.Lost(2)
	r.expect(answers(Vote, VoteReply, 2), "an election that is under way was held up")
}

// If both went on, they would split the vote of a bare majority, again and again on a slow network.
func TestOfTwoRivalsThatCouldWinOneWithdraws(t *testing.T) {
	fit, resting, cutOff := Health{Linked: true, Fit: true}, Health{Linked: true, Stores: true}, Health{Linked: true}
	for name, tc := range map[string]struct {
		own, rivals Health
		preferred   placement.NodeID
		withdraws   bool
	}{
		"both fit, and it comes first":        {fit, fit, 1, false},
		"both fit, and the rival comes first": {fit, fit, 2, true},
		"only the rival is fit":               {resting, fit, 1, true},
		"only it is fit":                      {fit, resting, 2, false},
		"both rest, and it comes first":       {resting, resting, 1, false},
		"both rest, and the rival does":       {resting, resting, 2, true},
		"the rival could not win":             {resting, cutOff, 2, false},
	} {
		r := newRig(t, 3)
		r.wanted.Leader, r.healths = tc.preferred, map[placement.NodeID]Health{1: tc.own, 2: tc.rivals}
		r.standAside(2, r.log.last())
		r.expect(r.withdrawn == tc.withdraws, "%s: it withdrew: %v", name, r.withdrawn)
	}
}

// The rival refuses this replica its pre-vote, so it has no cause to withdraw itself.
func TestAReplicaWithdrawsForARivalWithALongerLog(t *testing.T) {
	r := newRig(t, 3)
	r.wanted.Leader = 1
	r.standAside(2, Position{r.log.last().Term, r.log.last().Index + 1})
	r.expect(r.withdrawn, "both go on")
}

// On a thin link, a candidate's request may come after the news of its term.
func TestAVoteInAKnownTermPutsOffACampaign(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2)
	r.hear(Message{Kind: PreVoteReply, From: 3, Term: 3, Reject: true})
	r.hear(Message{Kind: Vote, From: 4, Term: 3, LogTerm: 2, Index: 9})
	r.tick(retryTicks - 1)
	r.expect(r.vote == 4 && len(r.take(PreVote)) == 0, "it voted for %v, and stood all the same", r.vote)
}

func TestARefusedVotePutsOffACampaign(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2, entry{term: 2})
	r.Lost(2)
	r.hear(Message{Kind: Vote, From: 4, Term: 3, LogTerm: 1, Index: 1})
	r.tick(retryTicks)
	r.expect(r.term == 3 && r.vote == 0 && len(r.take(PreVote)) == 0, "in term %d it voted for %v, or stood while others' votes were on their way", r.term, r.vote)
}

// After a power cut, a candidate sets its timer before any round trip has been timed.
func TestACandidateWaitsForItsVotesByTheLatestRoundTrip(t *testing.T) {
	const tripTicks = 20
	r := newRig(t, 5)
	r.stand()
	r.healths = map[placement.NodeID]Health{1: {Linked: true, Stores: true, Fit: true, RoundTrip: tripTicks * TickInterval}}
	waited := r.preStand()
	r.expect(waited >= 2*tripTicks+retryTicks, "it gave up after %d ticks", waited)
}
