package replica

// A read is taken from the leader's state at once, and its answer is held until
// a majority has confirmed, in a round begun afterwards, that no later term had
// started. The read then took effect at the moment it was taken: every write
// acknowledged by then had been applied here, and nothing else had been seen.
//
// A round costs a few bytes in the frame that the node sends each peer anyway,
// so all of a turn's reads, in all groups, share one round trip.

func (r *Replica) read(req *Request) {
	l := r.lead
	r.state.Read(req.Op, r.logTime(), &req.Reply)
	if r.leased() {
		r.counts.Reads++
		r.answer(req, Done)
		return
	}
	req.serial = l.round + 1 // replies to a round already begun may predate this read
	l.unconfirmed.push(req)
}

func (r *Replica) confirmReads() {
	if l := r.lead; l != nil && l.unconfirmed.head != nil && l.unconfirmed.tail.serial > l.round {
		r.startRound()
	}
}

func (r *Replica) startRound() {
	l := r.lead
	if l.round++; l.leases {
		l.round = max(l.round, uint64(r.host.Now())) // so that a reply says when its round began
	}
	r.counts.Rounds++
	r.askToConfirm()
	r.answerConfirmed()
}

func (r *Replica) askToConfirm() {
	for _, f := range r.lead.followers {
		if f.votes && f.round < r.lead.round {
			r.send(Message{Kind: Confirm, To: f.id, Term: r.term, Index: r.lead.round})
		}
	}
}

// onConfirm needs no disk: a vote in a later term raises r.term before it is sent.
func (r *Replica) onConfirm(m *Message) {
	if r.term <= m.Term {
		r.promiseFor(Position{m.Term, m.Index})
		r.send(Message{Kind: ConfirmReply, To: m.From, Term: m.Term, Index: m.Index})
	}
}

// A replica leads a term only once, so a term and a round name one question.
func (r *Replica) onConfirmReply(m *Message) {
	if f := r.follower(m.From); f != nil && m.Term == r.lead.term && m.Index > f.round && m.Index <= r.lead.round {
		if f.round = m.Index; r.lead.leases && r.host.Health(f.id.Node()).Leases {
			f.promised = m.Index
			r.renewLease()
		}
		r.answerConfirmed()
	}
}

func (r *Replica) answerConfirmed() {
	l := r.lead
	if l.unconfirmed.head == nil {
		return
	}
	confirmed := r.config.reached(func(id ID) uint64 {
		if id == r.id {
			return l.round
		}
		return r.follower(id).round
	})
	for l.unconfirmed.head != nil && l.unconfirmed.head.serial <= confirmed {
		r.counts.Reads++
		r.answer(l.unconfirmed.pop(), Done)
	}
}
