package dispatch

import (
	"fmt"
	"slices"
	"time"
)

const (
	patrolInterval = 10 * time.Millisecond

	// A round looks at every waiting call, and holds up new ones meanwhile, so
	// the larger the backlog, the longer the rest between rounds.
	restPerCall       = 500 * time.Nanosecond
	patrolIntervalMax = 250 * time.Millisecond

	// A node that has owed an answer for this long may be dead, paused or cut off
	// from its peers. Suspicion is cheap: nothing is sent again unless another
	// node says that someone else leads.
	stallAfter = 150 * time.Millisecond

	patienceMax   = 2500 * time.Millisecond // outlasts a node's own deadline
	patienceWanes = 8                       // times more slowly than time passes
)

// A pace tells a node that has stalled from one that is always slow. The node that says who else leads may be
// on the wrong side of a split, so to doubt a slow one would be to take back every attempt before its answer.
//
// It goes by the silence between answers that are not errors, also those to attempts that were taken back.
type pace struct {
	answeredAt time.Time
	silence    time.Duration // for which an answer has been owed, and none given
	extra      time.Duration // of patience
}

func (p *pace) patience() time.Duration { return stallAfter + p.extra }
func (p *pace) stalled() bool           { return p.silence > p.patience() }

// observe is told whether there were answers since its last call, and when the oldest unanswered attempt was sent, if any was.
func (p *pace) observe(now time.Time, answered bool, owedSince time.Time) {
	if answered {
		// One pause only doubles the patience, so the next failure is still seen soon.
		called := min(2*p.silence, 2*p.patience(), patienceMax) - stallAfter
		p.extra, p.answeredAt = max(0, called, p.extra-now.Sub(p.answeredAt)/patienceWanes), now
	}
	if p.silence = 0; !owedSince.IsZero() {
		p.silence = min(now.Sub(owedSince), now.Sub(p.answeredAt))
	}
}

// patrol does all that depends on time, so that no call needs a timer. It
// sleeps while there are no calls, and ends when the last has ended after Close.
func (c *Client) patrol() {
	defer close(c.patrolDone)
	for now := time.Now(); ; {
		if c.pending.Load() == 0 {
			select {
			case <-c.busy:
				now = time.Now()
			case <-c.ctx.Done():
				if c.pending.Load() == 0 {
					return
				}
			}
		}
		time.Sleep(min(max(patrolInterval, time.Duration(c.pending.Load())*restPerCall), patrolIntervalMax))
		lastRound := now
		now = time.Now()
		unmet := c.unmet(lastRound, now)

		var due []*Call
		c.mu.Lock()
		links := c.links
		c.resting = slices.DeleteFunc(c.resting, func(call *Call) bool {
			if now.Before(call.restTill) && c.over(call, now) == nil {
				return false
			}
			due = append(due, call)
			return true
		})
		c.mu.Unlock()

		var busyLinks int64
		for _, l := range links {
			var busy bool
			if due, busy = l.inspect(now, unmet, due); busy {
				busyLinks++
			}
		}
		c.busyLinks.Store(busyLinks)
		for _, call := range due {
			c.dispatch(call, now)
		}
		c.routes.refresh(now)
	}
}

// inspect withdraws the calls that are over and, if the link is in trouble,
// those that another node now leads or that have a lane to go to. It appends them to withdrawn.
func (l *link) inspect(now time.Time, unmet int, withdrawn []*Call) (_ []*Call, busy bool) {
	c := l.node.client
	l.mu.Lock()
	l.load.judge(now, l.waited(now), l.backlog(), l.replies, unmet)
	if l.replies > 0 {
		l.replies, l.heardAt, l.troubledAt = 0, now, time.Time{}
	}
	var owedSince time.Time
	if l.sent.len() > 0 {
		owedSince = l.sent.all()[0].at
	}
	l.pace.observe(now, l.answered, owedSince)
	l.answered = false
	if l.sent.len() == 0 && l.unsent.len() == 0 {
		l.mu.Unlock()
		return withdrawn, false
	}
	trouble := l.trouble(now)
	var hungUp *connection
	if l.sent.len() > 0 && now.Sub(owedSince) > c.options.AttemptTimeout && now.Sub(l.heardAt) > c.options.AttemptTimeout {
		hungUp = l.conn
	}
	held := l.held(now)
	if held {
		l.lanes.useFrom(now)
		l.noteHolder(now)
	}
	var laneless []uint16 // the slot of the first call that lacks one, if any does
	withdraw := func(call *Call, sent bool) bool {
		stays := sent && l.awaitsRefusal(call)
		elsewhere := !stays && trouble != nil && call.raw == nil && c.routes.target(call) != l.node
		if !stays && !elsewhere && held && l.waitsForOthers(call) {
			if elsewhere = l.laneFor(call, now) != nil; !elsewhere && laneless == nil {
				laneless = []uint16{call.slot}
			}
		}
		goesOn := c.over(call, now) == nil || sent && call.state.AwaitsLastReply(now)
		if !elsewhere && goesOn && (call.raw == nil || l.broken == nil) {
			return false
		}
		if trouble != nil {
			call.cause = trouble
		}
		withdrawn = append(withdrawn, call)
		return true
	}
	for i, a := range l.sent.all() {
		if a.call != nil && withdraw(a.call, true) {
			a.call.state.Lost()
			l.sent.all()[i].call = nil
		}
	}
	l.unsent.deleteFunc(func(call *Call) bool { return withdraw(call, false) })
	if trouble != nil && l.troubledAt.IsZero() {
		l.troubledAt = now
	}
	stranded := trouble != nil && now.Sub(l.troubledAt) > detourAfter && l.keepsACallerWaiting()
	known := l.pace
	l.mu.Unlock()

	for _, slot := range laneless {
		l.openLane(slot, known, now)
	}
	if trouble != nil {
		c.routes.doubt(l.node)
	}
	if stranded {
		c.routes.stranded(l.node)
	}
	if hungUp != nil {
		go hungUp.Close() // closing TLS writes, and so may block
	}
	return withdrawn, true
}

// keepsACallerWaiting reports whether any call on the link is more than a question of the client's own.
func (l *link) keepsACallerWaiting() bool {
	isCallers := func(call *Call) bool { return call != nil && call.raw == nil }
	return slices.ContainsFunc(l.unsent.all(), isCallers) || slices.ContainsFunc(l.sent.all(), func(a attempt) bool { return isCallers(a.call) })
}

// trouble returns what is wrong with a link that has work, if anything is.
func (l *link) trouble(now time.Time) error {
	switch {
	case l.broken != nil:
		return l.broken
	case l.conn == nil && now.Sub(l.dialledAt) > stallAfter:
		return fmt.Errorf("%s is slow to connect", l.node.addr)
	case l.pace.stalled():
		return fmt.Errorf("%s is slow to answer", l.node.addr)
	}
	return nil
}
