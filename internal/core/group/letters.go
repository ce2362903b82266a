package group

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// Reigns reports whether the group takes letters here.
func (g *Group) Reigns() bool { return g.reign != nil }

// Receive takes in a letter from another group's leader. The group must Reign.
func (g *Group) Receive(l *command.Letter) {
	g.hearMark(l.Mark)
	r := g.reign
	own := l.Attempt.Leadership == r.leadership
	switch a := r.attempts[l.Attempt.Number]; {
	case l.Kind <= command.Aborted, l.Kind == command.Overdue && !own, l.Kind == command.Inquiry:
		g.submitLetter(l)
	case l.Kind == command.Returned:
		if d := r.deliveryOf(l.Attempt); d != nil {
			d.Returns = slices.DeleteFunc(d.Returns, func(sent *command.Letter) bool { return sent.To == l.From && sent.Attempt == l.Attempt })
			if len(d.Returns) == 0 {
				g.post(d.Lifts...)
				d.Lifts = nil
			}
		}
	case !own:
	case l.Kind == command.Receipt:
		r.mail.hearReceipt(l)
	case a != nil:
		if l.Kind != command.Overdue && (a.stage == asking || a.stage == rechecking) {
			g.hear(a, l)
		}
	case (l.Kind == command.Granted || l.Kind == command.Overdue) && r.deliveryOf(l.Attempt) == nil:
		g.post(l.Answer(command.Aborted, nil)) // This reign has dropped the attempt, or else the loan is for a late copy of its Lend.
	}
}

// A subject is the same for all the copies of a letter.
type subject struct {
	kind    command.LetterKind
	attempt command.Attempt
}

// An errand is what a request has if it is a letter.
type errand struct {
	subject
	bytes int // This is its part of the group's letterBytes.

	ranAt time.Duration // This is by the monotonic clock.
}

// letterBytesMax bounds the letters that a group has yet to answer, with the answers that wait to be confirmed.
const letterBytesMax = 16 << 20

func (g *Group) charge(e *errand, l *command.Letter) {
	if l != nil {
		e.bytes, g.letterBytes = e.bytes+len(l.Body), g.letterBytes+len(l.Body)
	}
}

func (s subject) endsLoan() bool { return s.kind == command.Return || s.kind == command.Aborted }

// crowdsOut reports whether the group has no room for a letter. No limit keeps out one that ends a loan.
func (g *Group) crowdsOut(s subject) bool {
	return !s.endsLoan() && (g.unanswered > requestsMax || g.letterBytes > letterBytesMax)
}

// submitLetter has a letter served like a client's request.
func (g *Group) submitLetter(l *command.Letter) {
	about := subject{l.Kind, l.Attempt}
	if g.letters[about] != nil || g.crowdsOut(about) {
		return
	}
	if lend := g.letters[subject{command.Lend, l.Attempt}]; lend != nil && l.Kind == command.Aborted {
		g.unreserve(lend)
		lend.Batch = l.Batch() // If it is held, it now locks nothing when its turn comes.
	}
	req := &Request{Group: l.To, Batch: l.Batch(), errand: &errand{subject: about}, deadline: g.host.Now() + Deadline}
	g.letters[about] = req
	g.charge(req.errand, l)
	g.unanswered++
	if about.endsLoan() {
		g.admit(req)
	} else if l.Kind == command.Inquiry { // A round's letters come in one turn, and the messages that they ask after have been paced.
		g.admit(req)
		g.spend(req.Took)
	} else {
		g.resume(req)
	}
	if g.waiting.head != nil && g.replica.Serving() {
		g.dispatchWaiting()
	}
}

// resume serves a request that no pacer has let in. A flood of those must not make the turn so long as to bring on an election.
func (g *Group) resume(req *Request) {
	if g.reign.overranAt == g.host.Now() {
		g.answer(req, Busy)
		return
	}
	g.admit(req)
	g.spend(req.Took)
}

// spend counts the time of a request that has run outside the pacer.
func (g *Group) spend(took time.Duration) {
	if g.reign != nil && g.host.Overran(took) {
		g.reign.overranAt = g.host.Now()
	}
}

// endLetter sends the answer, if there is one. Otherwise the sender will try again.
func (g *Group) endLetter(req *Request) {
	delete(g.letters, req.errand.subject)
	g.letterBytes -= req.errand.bytes
	if req.Outcome == Done && req.Reply.Letter != nil {
		if req.errand.ranAt != 0 {
			req.Reply.Letter.NoteHeld(g.host.Now() - req.errand.ranAt)
		}
		g.post(req.Reply.Letter)
	}
}

func (g *Group) send(l *command.Letter, again bool) {
	l.Mark = g.mark
	g.host.Post(l, again)
}

func (g *Group) post(letters ...*command.Letter) {
	for _, l := range letters {
		g.send(l, false)
	}
}

func (g *Group) repost(letters ...*command.Letter) {
	for _, l := range letters {
		g.send(l, true)
	}
}

// A delivery is an outcome in the ledger, or on its way there, with the Returns that have yet to be answered.
type delivery struct {
	*command.Outcome
	stamp, resendAt time.Duration
}

// returnsEvery is how often a Return is sent again.
const returnsEvery = 200 * time.Millisecond

func (r *reign) deliveryOf(attempt command.Attempt) *delivery {
	if i := slices.IndexFunc(r.outcomes, func(d *delivery) bool { return d.Attempt == attempt.Whole() }); i >= 0 {
		return r.outcomes[i]
	}
	return nil
}

// conclude is for a request that spans slots, and whose draft is about to be admitted.
func (g *Group) conclude(req *Request, draft *kv.Draft) *command.Outcome {
	o := g.reign.runner.Conclude(&req.Batch, draft)
	switch {
	case o != nil:
		g.reign.outcomes = append(g.reign.outcomes, &delivery{Outcome: o, stamp: draft.Now()})
		g.reign.unsent++
		g.advance(req.attempt, idle)
	case req.Borrowing.Rides():
		req.Borrowing.Alight()
		g.advance(req.attempt, idle)
	case req.attempt.stage == ready:
		g.advance(req.attempt, ran)
	}
	return o
}

// sendReturns is for an entry that has just been applied.
func (g *Group) sendReturns() {
	for r := g.reign; r.unsent > 0; r.unsent-- {
		d := r.outcomes[len(r.outcomes)-r.unsent]
		if d.stamp > g.state.Now() {
			return
		}
		d.resendAt = g.host.Now() + returnsEvery
		g.post(d.Returns...)
	}
}

// tickLending moves on the timers of a reign, both as a home and as a lender.
func (g *Group) tickLending() {
	r, now := g.reign, g.host.Now()
	if len(r.outcomes) > 0 && g.replica.Serving() && !g.replica.Stalled() && !g.runsAlone() {
		g.forgetDelivered()
	}
	g.repost(r.runner.Tick(g.replica.Group(), g.logTime())...)
	g.lapseClaims()
	g.releaseHeld()
	g.tickAttempts()
	for _, d := range r.outcomes[:len(r.outcomes)-r.unsent] {
		if d.resendAt <= now {
			d.resendAt = now + returnsEvery
			g.repost(d.Returns...)
		}
	}
}

func (g *Group) forgetDelivered() {
	r := g.reign
	draft := r.overlay.Draft(g.logTime())
	r.outcomes = slices.DeleteFunc(r.outcomes, func(d *delivery) bool {
		if len(d.Returns) == 0 {
			d.Forget(draft)
			r.alone = false
		}
		return len(d.Returns) == 0
	})
	draft.Admit()
}
