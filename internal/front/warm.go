package front

import (
	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// A backend has thousands of connections, and uses each a few times a second. So all that a request touches has left the
// cache. The loop knows which connections come next, and this file asks the processor for those while it serves the present one.

// warmAhead is how many connections ahead the loop looks where each takes it only a moment.
const warmAhead = 4

// A readyConn is one that the poller has reported.
type readyConn struct {
	conn *conn
	is   poll.Readiness
}

// hearPoller passes on what the poller has reported.
func (l *loop) hearPoller() {
	for _, first := range l.polled[:min(warmAhead, len(l.polled))] {
		prefetch.Value(first.conn)
	}
	for i, each := range l.polled {
		if i+warmAhead < len(l.polled) {
			prefetch.Value(l.polled[i+warmAhead].conn)
		}
		if each.conn.phase != closed {
			each.conn.ready(each.is)
		}
	}
	clear(l.polled)
	l.polled = l.polled[:0]
}

// warmNext is for the client from which the next connection has just been taken. It fetches the one that follows in the same line.
func (l *loop) warmNext(client *branch) {
	peek := client.ready.peek
	if l.onlyReplies {
		peek = client.answered.peek
	}
	if s := peek(1); s != nil {
		prefetch.Value(s.conn)
	}
	if s := peek(0); s != nil {
		s.conn.warm()
	}
}

// peek returns one that is likely to be served after so many others, or nil.
func (q *queue) peek(behind int) *share {
	if behind < q.level.len {
		return q.level.peek(behind)
	}
	if behind -= q.level.len; behind < len(q.sorted) {
		return q.sorted[behind]
	}
	return nil
}

// warm is for a connection that is itself in the cache.
func (c *conn) warm() {
	prefetch.Value(c.socket)
	if k := c.head; k != nil && k.done {
		c.footprint.WarmToWrite()
		k.WarmToReply()
	}
	if c.readable {
		c.footprint.WarmToRead()
		prefetch.Value(c.policy)
	}
}
