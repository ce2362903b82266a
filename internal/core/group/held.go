package group

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A request that meets a lent key has done nothing, and is held until the loan ends. So are the later ones of its stream.
// They are kept apart from those that wait for a leader, or they would hold up the very Return that they wait for.

type heldRequest struct {
	*Request
	lock *command.Lock // It is nil if the request only follows another.
}

func (req *Request) followsHeld() bool {
	s := req.store
	return s != nil && (s.held || s.strayed != nil) && s.strayed != req
}

func (req *Request) noteHeld(held bool) {
	if req.store != nil {
		req.store.held = held
	}
}

// keepsLoans reports whether a request may wait at its home with what it has borrowed. If it could not linger behind
// an older one, it would borrow in vain, again and again, until it was the oldest. See L7 of spec/lending.md.
func (g *Group) keepsLoans(b *command.Borrowing, lock *command.Lock) bool {
	if b.MayWaitFor(lock) {
		return true
	}
	left := b.LingersUntil(lock) - g.logTime()
	if r := g.reign; left > 0 {
		r.judgeAt = min(cmp.Or(r.judgeAt, never), g.host.Now()+left)
	}
	return left > 0
}

func (g *Group) hold(req *Request, lock *command.Lock) {
	if a := req.attempt; a != nil && (lock == nil || !g.keepsLoans(req.Borrowing, lock)) {
		g.abandon(a)
	}
	req.noteHeld(true)
	req.wasHeld = true
	g.mayRelease = g.mayRelease || lock != nil && lock.Ended() // It is only in the committed view.
	g.reign.held = append(g.reign.held, heldRequest{req, lock})
}

// releaseHeld puts the requests whose locks have ended ahead of all that wait, and ends those that are overdue.
// Lends go after the others. So a request waits for one loan of its key, however many homes are in line for that.
func (g *Group) releaseHeld() {
	all, now := g.reign.takeHeld(), g.host.Now()
	var released, lends queue
	g.reign.judgeAt = 0
	for _, h := range all {
		switch {
		case h.deadline <= now:
			g.answer(h.Request, Contended)
		case h.lock.Brakes() && h.deadline <= now+brakeMargin:
			g.answer(h.Request, Busy)
		case h.abandoned(): // It must not pop for a client that has gone.
			g.answer(h.Request, Busy)
		case h.followsHeld() || h.lock != nil && !h.lock.Ended():
			g.hold(h.Request, h.lock)
		case h.errand != nil && h.errand.kind == command.Lend:
			h.resumedAt = now
			lends.push(h.Request)
		default:
			h.resumedAt = now
			released.push(h.Request)
		}
	}
	clear(all[len(g.reign.held):])
	g.waiting.prepend(lends)
	g.waiting.prepend(released)
	g.mayRelease = false
}

// takeHeld empties the list, whose memory the result shares.
func (r *reign) takeHeld() []heldRequest {
	all := r.held
	r.held = all[:0]
	for _, h := range all {
		h.noteHeld(false)
	}
	return all
}

func (g *Group) unreserve(req *Request) {
	if g.reign != nil {
		g.reign.runner.Unreserve(&req.Batch)
	}
}

func (r *reign) awaitsCatalog() bool {
	return slices.ContainsFunc(r.held, func(h heldRequest) bool { return r.runner.IsRelease(h.lock) })
}
