package sim

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// This file stands in for package client: it carries a forwarder's attempts to the nodes. Every decision is package retry's.

// patrolGap is how often a call with an attempt under way is looked at.
const patrolGap = 40 * ms

// A forwardedCall is one batch, with all its attempts.
type forwardedCall struct {
	retry.Call
	from      *forwarder
	at        *shop
	batch     command.Batch
	firstSent time.Time
	cause     string // This is the last error.
	relayed   bool   // A reply.Pending ends it.

	// finished is given the reply, or nil.
	finished func(*command.Reply)
	// served, if set, is told of each reply that a leader gives, whether or not that arrives.
	served func(*command.Reply)
}

// A forwardedAttempt ends once: with its answer, or when its call leaves it.
type forwardedAttempt struct {
	group.Request
	call     *forwardedCall
	isTry    bool
	givenUp  time.Duration // It is left by then.
	ended    bool
	isClosed bool // Its node has seen the end of its connection.
}

func (s *simulation) wall() time.Time { return time.UnixMilli(epoch).Add(s.now) }

// ask makes a call that needs no token, as one of the forwarder's own.
func (f *forwarder) ask(at *shop, b command.Batch, within time.Duration, then func(*forwardedCall, *command.Reply)) {
	c := &forwardedCall{from: f, at: at, batch: b}
	c.batch.Slot, c.Forwarded = at.slot(), true
	c.finished = func(r *command.Reply) { then(c, r) }
	c.start(f.wall().Add(within))
}

func (c *forwardedCall) start(deadline time.Time) {
	c.Begin(c.from.wall(), deadline)
	c.sendUnless(c.Over(c.from.wall()))
}

func (c *forwardedCall) again() { c.sendUnless(c.Again(c.from.wall())) }

func (c *forwardedCall) sendUnless(end retry.End) {
	f := c.from
	if end != 0 {
		c.finished(nil)
		return
	}
	c.Queue(f.wall())
	m := f.route(c.at)
	if m.process == nil || !f.canConnect() {
		c.take(retry.Retry)
		return
	}
	if c.firstSent.IsZero() {
		c.firstSent = f.wall()
	}
	newToken, first := c.Leave(!f.chance(f.unmarked))
	if newToken {
		made := time.UnixMilli(epoch).Add(f.tokenTime() - f.tokenLag)
		c.batch.Token = c.Adopt(retry.NewToken(retry.Ticks(made), f.rand.Uint64()))
	} else if c.IsUnknown() {
		f.marks["forwarded write sent again"]++
	}
	a := c.newAttempt(first)
	f.note("%v sends %q to %v, with token %x", f, c.batch.Encoded(), m, c.batch.Token)
	f.toNode(func() { a.arrive(m) })
	if !first && f.chance(f.echoes) { // The network may repeat any attempt that is not marked, at any time and to any node.
		echo := c.newAttempt(false)
		echo.ended = true
		f.after(f.upTo(oneOf(f.dice, sec, time.Minute)), func() { echo.arrive(f.route(c.at)) })
	}
	a.patrol()
}

func (c *forwardedCall) newAttempt(first bool) *forwardedAttempt {
	f := c.from
	a := &forwardedAttempt{call: c, isTry: c.Stage() == retry.InTries, givenUp: f.now + f.attemptTimeout}
	a.Request = group.Request{Batch: c.batch, Caller: a, Interest: a}
	a.First, a.Blocking = first, command.Blocking{InTries: true, Confirms: true}
	if a.isTry {
		a.Blocking.Elapsed = c.Waited(f.wall())
		a.Blocking.TryUntil, a.givenUp = a.Blocking.Elapsed+f.tryLength, a.givenUp+f.tryLength
	}
	return a
}

// Err makes the attempt its request's Interest.
func (a *forwardedAttempt) Err() error {
	if a.isClosed {
		return context.Canceled
	}
	return nil
}

func (a *forwardedAttempt) arrive(m *machine) {
	if p := m.process; p != nil {
		a.Group = a.call.at.groupAt(m)
		p.input(func() { p.submit(&a.Request) })
	}
}

func (a *forwardedAttempt) patrol() {
	c, f := a.call, a.call.from
	f.after(patrolGap, func() {
		if a.ended {
			return
		}
		isOver := c.Over(f.wall()) != 0
		if isOver && a.isTry && c.IsRecalledPop() { // Its connection is half closed, so the node can still reply.
			a.givenUp, isOver = min(a.givenUp, f.now+retry.LastReplyPatience), false
			a.close()
		}
		if f.now < a.givenUp && (!isOver || c.AwaitsLastReply(f.wall())) {
			a.patrol()
			return
		}
		a.ended = true
		a.close()
		c.Lost()
		c.take(retry.Retry)
	})
}

func (a *forwardedAttempt) close() { a.call.from.toNode(func() { a.isClosed = true }) }

func (a *forwardedAttempt) Answered(*group.Request) {
	c, f, refusal := a.call, a.call.from, refusalOf(&a.Request)
	f.witness([]byte(refusal))
	if refusal == "" && c.served != nil {
		c.served(&a.Reply)
	}
	f.fromNode(func() {
		if !a.ended {
			a.ended = true
			f.note("%v hears %q, or else %v, for token %x", f, refusal, a.Reply.First(), a.Token)
			c.answered(refusal, &a.Reply)
		}
	})
}

// refusalOf returns the error that a node gives for a request as a whole, or at least its code.
func refusalOf(req *group.Request) string {
	switch req.Outcome {
	case group.Done:
		if req.Reply.Err != command.OK {
			return req.Reply.Err.String()
		}
		return ""
	case group.Moved:
		return "MOVED"
	case group.Unavailable, group.CutOff:
		return "CLUSTERDOWN"
	case group.Full:
		return "OOM"
	case group.Uncertain:
		return reply.Uncertain
	}
	return "TRYAGAIN"
}

func (c *forwardedCall) answered(refusal string, r *command.Reply) {
	f := c.from
	switch c.cause = refusal; {
	case refusal != "":
		c.take(c.Refused(f.wall(), refusal, f))
	case r.First().Kind == reply.Pending && !c.relayed:
		f.marks["forwarded wait tried again"]++
		c.take(c.Pending(f.wall(), c.firstSent, reply.ParseNextTry(r.First().Bytes).Left))
	default:
		if f.wall().UnixMilli()-c.batch.Token.UnixMilli() > 2*kv.RetryWindowMillis && c.IsUnknown() {
			f.marks["reply outlived its retry record"]++
		}
		if c.Confirms(&r.Values) {
			f.confirm(c.at, c.batch.Token)
		}
		c.finished(r)
	}
}

func (c *forwardedCall) take(step retry.Step) {
	f := c.from
	switch step {
	case retry.Continue:
		c.again()
	case retry.Retry:
		f.after(c.Rest(f.rand.Uint32()), c.again)
	case retry.Void:
		f.ask(c.at, command.New(command.Void, c.batch.Token[:]), f.attemptTimeout, func(_ *forwardedCall, r *command.Reply) {
			answer := retry.NoAnswer
			if r != nil && r.First().Int == 1 {
				answer = retry.NeverRan
				f.marks["token voided"]++
			} else if r != nil {
				answer = retry.CannotTell
			}
			c.take(c.Voided(answer))
		})
	default:
		c.finished(nil)
	}
}

// confirm lets a shop's tokens gather for a moment.
func (f *forwarder) confirm(at *shop, token kv.Token) {
	if f.unconfirmed[at] = append(f.unconfirmed[at], token[:]...); len(f.unconfirmed[at]) > len(token) {
		return
	}
	f.after(retry.ConfirmAfter, func() {
		f.ask(at, command.New(command.Confirm, f.unconfirmed[at]), 10*sec, func(*forwardedCall, *command.Reply) {})
		delete(f.unconfirmed, at)
	})
}

// Spend makes the forwarder its calls' retry.Budget.
func (f *forwarder) Spend() bool { return true }

// route mostly knows the leader.
func (f *forwarder) route(at *shop) *machine {
	anyone := oneOf(f.dice, f.allBut()...)
	if leader, _ := f.leader(int(at.groupAt(anyone))); leader != nil && !f.chance(f.misroutes) {
		return leader
	}
	return anyone
}

// A cut drops what a forwarder sends to the nodes, or what they send to it, or both.
type cut struct {
	since, until   time.Duration
	sends, replies bool
}

// canConnect is true for a while after a cut has begun, since the connections that were open then still take attempts.
func (f *forwarder) canConnect() bool {
	return f.now >= f.cut.until || f.now < f.cut.since+f.attemptTimeout
}

// toNode may deliver what a cut has held back, since TCP goes on resending that.
func (f *forwarder) toNode(arrive func()) {
	switch {
	case f.now >= f.cut.until || !f.cut.sends:
		f.after(f.delay+f.about(f.hop), arrive)
	case f.chance(0.3):
		f.after(f.cut.until-f.now+f.upTo(2*sec), arrive)
	}
}

func (f *forwarder) fromNode(arrive func()) {
	if f.now >= f.cut.until || !f.cut.replies {
		f.after(f.about(f.hop), arrive)
	}
}
