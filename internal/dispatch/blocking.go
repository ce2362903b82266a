package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// The client does not know which commands block. It learns that from a Pending, and then waits in tries of up to resp.TryMax. See retry.InTries.

// resume acts on a Pending.
func (c *Client) resume(call *Call, pending *Reply) {
	next := typed.ParseNextTry([]byte(pending.text))
	if len(next.Commands) > 0 {
		call.request.replaceCommands(next.Commands)
	}
	c.take(call.state.Pending(time.Now(), call.Sent, next.Left), call, nil)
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
	isPop, interest := call.state.IsPop(), call.ctx
	disarm := context.AfterFunc(ctx, func() { conn.endWait(isPop && context.Cause(interest) == resp.ErrRecalled) })
	r, done, err := n.client.sendTry(conn, call)
	defer done()
	if disarm() && err == nil && r.kind != '-' {
		n.vigil.keep(n, conn)
	} else {
		conn.Close()
	}
	end()
	if err != nil {
		call.state.Lost()
		n.tryFailed(call, err)
		return
	}
	n.client.answered(call, n, &r)
}

// endWait ends the connection's output, which is what ends a wait at the node. The node still replies.
func (conn *connection) endWait(wantsReply bool) {
	if half, ok := conn.Conn.(interface{ CloseWrite() error }); ok && wantsReply {
		time.AfterFunc(retry.LastReplyPatience, func() { conn.Close() })
		_ = half.CloseWrite() // If it fails, so does the read.
	} else {
		conn.Close()
	}
}

// sendTry waits for the reply. The caller must call done once it has passed that on.
func (c *Client) sendTry(conn *connection, call *Call) (r Reply, done func(), err error) {
	now, done := time.Now(), func() {}
	call.request.setElapsed(call.state.Waited(now))
	var number int64 // No reply can pass another here, but a number also lets a pop tell its key's life.
	if conn.takesNumbers && call.takesNumber() {
		number = 1
	}
	if _, err := conn.Write(call.appendAttempt(nil, &conn.ticket, number, now, nil)); err != nil {
		return r, done, err
	}
	if _, err := readNumber(conn.from); err != nil {
		return r, done, err
	}
	if err := c.seal.read(conn.from); err != nil {
		return r, done, err
	}
	kind, err := conn.from.Peek(1)
	switch {
	case err != nil:
	case hasItems(kind[0]) && call.Batch != nil:
		c.reading <- struct{}{}
		done, err = func() { <-c.reading }, r.readFlat(conn.from, new(typed.Values))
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
