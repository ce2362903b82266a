package consensus

import (
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// A leader may have been deposed without knowing it. It finds out in rounds: once
// a majority has confirmed a round, no later term had a leader when that round began.
//
// A round costs a few bytes in the frame that the node sends each peer anyway,
// so all of a turn's questions, in all groups, share one round trip.

// NextRound returns a round that will begin by the end of this turn, and has
// not begun yet. The replica must lead.
func (r *Replica) NextRound() uint64 {
	r.lead.wantedRound = r.lead.round + 1
	return r.lead.wantedRound
}

// Confirmed returns the latest round that a majority has confirmed. The replica must lead.
func (r *Replica) Confirmed() uint64 {
	return r.config.Reached(func(id membership.ID) uint64 {
		if id == r.id {
			return r.lead.round
		}
		return r.follower(id).round
	})
}

func (r *Replica) startRound() {
	l := r.lead
	l.round++
	if l.leases {
		l.round = max(l.round, uint64(r.host.Now())) // so that a reply says when its round began
	}
	r.rounds++
	for _, f := range l.followers {
		if f.votes {
			r.send(Message{Kind: Confirm, To: f.id, Term: r.term, Index: l.round})
		}
	}
}

// onConfirm needs no disk: a vote in a later term raises r.term before it is sent.
// But only a sound replica knows that it has cast none (R7).
func (r *Replica) onConfirm(m *Message) {
	if r.standing == recovery.Sound && r.term <= m.Term && !r.stale(m) {
		r.promiseFor(Position{m.Term, m.Index})
		r.send(Message{Kind: ConfirmReply, To: m.From, Term: m.Term, Index: m.Index})
	}
}

// A replica leads a term only once, so a term and a round name one question.
func (r *Replica) onConfirmReply(m *Message) {
	f := r.follower(m.From)
	if f == nil || m.Term != r.lead.term || m.Index <= f.round || r.outdated(m.From, m.Mark) {
		return
	}
	f.round = m.Index
	r.hearGeneration(f, m.Mark)
	if r.host.Health(f.id.Node()).Leases {
		f.promised = m.Index
		r.renewLease()
	}
}
