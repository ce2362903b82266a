package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

func TestALeaderIsNeededIfTheOthersAreNoQuorumByTheirStandings(t *testing.T) {
	for name, tc := range map[string]struct {
		dead     placement.NodeID
		suspects []membership.ID
		needed   bool
	}{
		"all are sound":                 {},
		"one is down":                   {dead: 2},
		"one has rebooted":              {suspects: []membership.ID{3}},
		"all the others have":           {suspects: []membership.ID{2, 3, 4, 5}},
		"one is down, and one rebooted": {2, []membership.ID{3}, true},
		"one is down, and two rebooted": {2, []membership.ID{3, 4}, true},
	} {
		r := newRig(t, 5)
		r.win()
		r.dead = tc.dead
		for _, id := range tc.suspects {
			r.hear(as(recovery.Suspect, r.ackOf(id)))
		}
		r.expect(r.Needed() == tc.needed, "%s: it is needed: %v", name, r.Needed())
	}
}

// It resigned on old news of a rival. Its heir lacks its last entry, so it refuses the heir its vote.
func TestOneThatHasResignedStandsAtOnceIfNobodyElseCanWin(t *testing.T) {
	waits := func(hub placement.NodeID) int {
		r := newRig(t, 5)
		r.win()
		heirs := r.log.last()
		r.propose()
		r.Resign()
		r.hub = hub
		r.hear(Message{Kind: Vote, From: 2, Term: r.term + 1, LogTerm: heirs.Term, Index: heirs.Index, Transfer: true})
		return r.preStand()
	}
	if needed, spare := waits(1), waits(0); needed > staggerTicks || spare < unfitTicks+retryTicks {
		t.Errorf("it waited %d ticks where it was needed, and %d where it was not", needed, spare)
	}
}

func TestARequestThatCameDuringAPromiseIsAnsweredAtItsEnd(t *testing.T) {
	for _, leaderReturns := range []bool{false, true} {
		r := newRig(t, 5)
		r.leases = true
		r.follow(2)
		r.promise()
		r.Lost(2)
		r.hear(Message{Kind: PreVote, From: 3, Term: 3, LogTerm: 2, Index: 9}, Message{Kind: PreVote, From: 4, Term: 3, LogTerm: 2, Index: 8})
		r.tick(3)
		r.expect(len(r.take(PreVoteReply)) == 0, "it broke its promise")
		if leaderReturns {
			r.follow(2)
			r.Lost(2)
		}
		r.now += promiseTime
		r.tick(1)
		replies := r.take(PreVoteReply)
		if leaderReturns {
			r.expect(len(replies) == 0, "it answered a request from before its latest leader: %v", replies)
		} else {
			r.expect(len(replies) == 1 && replies[0].To == 3 && !replies[0].Reject, "the longest log must ask again: %v", replies)
		}
	}
}

func TestAFollowerForgetsALeaderThatStandsAgain(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2)
	r.hear(Message{Kind: PreVote, From: 2, Term: 2, LogTerm: 2, Index: 9})
	r.expect(r.leader == 2, "a straggler from before the election made it forget the winner")
	r.sent = nil
	r.hear(Message{Kind: PreVote, From: 2, Term: 3, LogTerm: 2, Index: 9})
	replies := r.take(PreVoteReply)
	r.expect(len(replies) == 1 && !replies[0].Reject, "it answered %v", replies)
}
