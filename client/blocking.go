package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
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
		call.ctx = call.Batch.Interest
	}
	if call.Batch != nil || call.Deadline.IsZero() {
		call.deadline = now.Add(next.Left + c.options.Timeout)
	}
	call.maybe = call.maybe && call.hasOwnToken()
	cutShort := call.blocked() && now.Sub(call.queuedAt) < backoffMax
	if cutShort { // A clock that is far behind makes tokens that are too old to wait.
		c.retry(call, nil)
		return
	}
	call.blockedAt, call.setbacks, call.cause = call.Sent, 0, nil
	c.dispatch(call, now)
}

func (call *Call) blocked() bool { return !call.blockedAt.IsZero() }

// try makes one attempt of a blocked call.
func (n *node) try(call *Call) {
	c := n.client
	ctx, end := n.vigil.begin(n, call)
	conn, err := n.vigil.connection(ctx, n)
	var r reply
	if err == nil {
		r, err = conn.try(ctx, call)
	}
	end()
	switch {
	case errors.Is(err, ErrDenied):
		c.fail(call, err)
	case err != nil:
		if c.over(call, time.Now()) == nil {
			c.routes.doubt(n)
			n.vigil.closeIdle(time.Now())
		}
		c.retry(call, fmt.Errorf("waiting at %s: %w", n.addr, err))
	case r.kind == '-':
		conn.Close()
		c.answered(call, n, &r)
	default:
		n.vigil.keep(n, conn)
		c.answered(call, n, &r)
	}
}

// try closes the connection if it fails, or if ctx ends. That is what ends the wait at the node.
func (conn *connection) try(ctx context.Context, call *Call) (r reply, err error) {
	disarm := context.AfterFunc(ctx, func() { conn.Close() })
	now := time.Now()
	call.request.setElapsed(now.Sub(call.blockedAt))
	_, err = conn.Write(call.appendAttempt(nil, &conn.ticket, now, nil))
	if err == nil {
		err = r.read(conn.from, 0)
	}
	if err == nil && r.endsConnection() {
		err = errors.New(r.text)
	}
	conn.spent = !disarm()
	if err != nil {
		call.maybe = true
		conn.Close()
	}
	return r, err
}
