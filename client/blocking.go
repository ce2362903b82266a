package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// The client does not know which commands block. It sends each on a shared connection, where none may wait, and one
// that would is answered with Pending. From then on each attempt is a try: it has a connection to itself, and waits
// there for up to resp.TryMax. A Pending is confirmed, and shows that its token can never run. So the next try
// takes a new token, and a wait may outlast any number of them. See spec/blocking.murphi.

// resume acts on a Pending.
func (c *Client) resume(call *Call, pending *reply) {
	next, now := typed.ParseNextTry([]byte(pending.text)), time.Now()
	if len(next.Commands) > 0 {
		call.request.replaceCommands(next.Commands)
	}
	if call.Batch != nil {
		call.ctx, call.deadline = call.Batch.Interest, now.Add(next.Left+call.Batch.Patience)
	} else if call.Deadline.IsZero() {
		call.deadline = now.Add(next.Left + c.options.Timeout)
	}
	call.maybe, call.unheard = call.maybe && call.hasOwnToken(), false
	cutShort := call.blocked() && now.Sub(call.queuedAt) < backoffMax
	if cutShort { // A clock that is far behind makes tokens that are too old to wait.
		c.retry(call, nil)
		return
	}
	call.blockedAt, call.setbacks, call.cause = call.Sent, 0, nil
	c.dispatch(call, now)
}

func (call *Call) blocked() bool { return !call.blockedAt.IsZero() }

// hasFirstChance lets a batch's prompt first attempt end, whatever its Interest says. A client that has only stopped sending still reads the reply.
func (call *Call) hasFirstChance(now time.Time) bool {
	return call.Batch != nil && call.Batch.Interest != nil && !call.blocked() && call.setbacks == 0 && now.Sub(call.queuedAt) < stallAfter
}

// settlePatience is how long a pop that may have taken an item goes on asking for it. After a token's life, there is no reply to fetch.
const settlePatience = 25 * time.Second

// isForwardedPop reports whether the call may wait for an item, which only the forwarder's token can fetch again.
func (call *Call) isForwardedPop() bool {
	return call.Batch != nil && call.ctx != nil && call.writes() && !call.hasOwnToken()
}

// leaveUnheard is for an attempt during which its node fell silent, or stopped hearing from its followers. A leader that
// cannot be heard may be well, and goes on giving items to the pops that it has. So those get longer to fetch them.
func (call *Call) leaveUnheard() {
	if call.isForwardedPop() && !call.unheard {
		call.deadline = call.deadline.Add(max(0, settlePatience-call.Batch.Patience))
	}
	call.unheard = true
}

// settleIfRecalled turns a recalled wait whose last try is in doubt into an attempt that cannot wait. That has
// the try's token, so it gets what the try took, or else a Pending after which the try can take nothing.
func (call *Call) settleIfRecalled(now time.Time) {
	if call.maybe && call.isForwardedPop() && context.Cause(call.ctx) == resp.ErrRecalled {
		patience := max(call.Batch.Patience, min(call.deadline.Sub(now), settlePatience))
		call.ctx, call.blockedAt, call.deadline = nil, time.Time{}, now.Add(patience)
		call.request.dropElapsed()
	}
}

// readingMax is how many replies to a forwarder's tries may be read, or wait for room, at one time. One write can wake thousands.
const readingMax = 4

// try makes one attempt of a blocked call.
func (n *node) try(call *Call) {
	ctx, end := n.vigil.begin(n, call)
	conn, err := n.vigil.connection(ctx, n)
	if err != nil {
		end()
		n.tryFailed(call, err)
		return
	}
	disarm := context.AfterFunc(ctx, func() { conn.Close() }) // That is what ends the wait at the node.
	r, done, err := n.client.sendTry(conn, call)
	defer done()
	if disarm() && err == nil && r.kind != '-' {
		n.vigil.keep(n, conn)
	} else {
		conn.Close()
	}
	end()
	if err != nil {
		if call.maybe = true; n.vigil.wasSilentSince(call.queuedAt) {
			call.leaveUnheard()
		}
		n.tryFailed(call, err)
		return
	}
	n.client.answered(call, n, &r)
}

// sendTry waits for the reply. The caller must call done once it has passed that on.
func (c *Client) sendTry(conn *connection, call *Call) (r reply, done func(), err error) {
	now, done := time.Now(), func() {}
	call.request.setElapsed(now.Sub(call.blockedAt))
	if _, err := conn.Write(call.appendAttempt(nil, &conn.ticket, now, nil)); err != nil {
		return r, done, err
	}
	kind, err := conn.from.Peek(1)
	switch {
	case err != nil:
	case hasItems(kind[0]) && call.Batch != nil:
		c.reading <- struct{}{}
		done, err = func() { <-c.reading }, r.readFlat(conn.from)
	default:
		err = r.read(conn.from, 0)
	}
	if err == nil && r.endsConnection() {
		err = errors.New(r.text)
	}
	return r, done, err
}

func (n *node) tryFailed(call *Call, err error) {
	c := n.client
	if errors.Is(err, ErrDenied) {
		c.fail(call, err)
		return
	}
	if now := time.Now(); c.over(call, now) == nil {
		c.routes.doubt(n)
		n.vigil.closeIdle(now)
	}
	c.retry(call, fmt.Errorf("waiting at %s: %w", n.addr, err))
}
