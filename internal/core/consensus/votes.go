package consensus

import (
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// What stands between the library and a vote. Each rule only drops or delays a
// message, as the network might, so none can break what Raft itself guarantees.

func (r *Replica) onVoteRequest(m *Message) {
	if r.asksWhileOdd(m) {
		return
	}
	if m.Term > r.term {
		r.noteLeaderless(m)
	}
	if !r.freeToAnswer(m) {
		r.putOffAnswer(m)
		return
	}
	// R3. The library would grant the same ID again, though it may have forgotten that it has led this term.
	if m.Kind == Vote && m.Term == r.term && m.From == r.vote {
		return
	}
	if m.Kind == Vote && m.Term > r.term && r.couldWinWithoutIt(m.From) { // even if this replica refuses
		r.campaignIn = max(r.campaignIn, 2*r.roundTripTicks()+retryTicks+r.turnToStand())
		r.balloting, r.overtimeTicks = true, 0
	}
	// setLeader hears of a vote only if it brings a new term, and news of the term may have come first.
	knewTerm := m.Kind == Vote && m.Term == r.term && r.vote == 0
	if r.show(m); knewTerm {
		if r.process(); r.vote == m.From {
			r.postponeCampaign()
			r.balloting, r.overtimeTicks = true, 0
		}
	}
}

func (r *Replica) freeToAnswer(m *Message) bool {
	// The wait must be the voter's: a leader that has resigned begins its own before the others know.
	awaitsFitter := m.Kind == PreVote && !r.host.Health(m.From.Node()).Fit && r.vacantTicks < unfitTicks
	return !awaitsFitter && (m.Transfer || !r.promised())
}

// putOffAnswer keeps the request with the longest log, since its sender may be the only one that can win. On a slow network, that would not ask again for a second.
func (r *Replica) putOffAnswer(m *Message) {
	if m.Kind == PreVote && r.leader == 0 && (r.putOff == nil || !m.position().behind(r.putOff.position())) {
		r.putOff = new(*m)
	}
}

func (r *Replica) answerPutOff() {
	if m := r.putOff; m != nil && r.freeToAnswer(m) {
		r.putOff = nil
		r.stepRaft(m)
	}
}

// addressReply completes a reply that the library has made.
func (r *Replica) addressReply(m Message) Message {
	switch {
	case m.Kind == VoteReply && m.To == r.id:
		m.Addressee = r.incarnation
	case m.Kind == VoteReply:
		m.Addressee = r.showing.Mark.Incarnation
	case m.Kind == PreVoteReply && !m.Reject && m.To != r.id:
		r.standAside(m.To, r.showing.position())
	}
	return m
}

func (r *Replica) onVoteReply(m *Message) {
	switch {
	case m.Reject:
		r.show(m)
	case m.Kind == VoteReply:
		if m.Term == r.term && m.Addressee == r.incarnation { // R3
			r.count(&r.votes, m)
		}
	case m.Term == r.term+1 && !r.withdrawn && !r.promised(): // to go on would be to vote for itself
		r.count(&r.preVotes, m)
	}
}

// count is R4, for a vote that was granted.
func (r *Replica) count(votes *recovery.Tally, m *Message) {
	votes.Add(m.From, r.roll.Weigh(m.From, m.Mark.Standing, m.Term), 1)
	if m.Mark.Standing == recovery.Sound {
		r.show(m)
	}
	votes.Release(&r.config, 0, func(from membership.ID, _ uint64) {
		r.show(&Message{Kind: m.Kind, From: from, To: r.id, Term: m.Term})
	})
}
