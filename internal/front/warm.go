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

// warmNext is for a queue from which the next connection has just been taken.
func (q *queue) warmNext() {
	if s := q.peek(1); s != nil {
		prefetch.Value(s.conn)
	}
	if s := q.peek(0); s != nil {
		s.conn.warm()
	}
}

// peek returns one that is likely to be served after so many others, or nil.
func (q *queue) peek(behind int) *share {
	if q.answered.len > 0 && q.level.len > 0 {
		if q.levelIsNext == (behind%2 == 0) {
			return q.level.peek(behind / 2)
		}
		return q.answered.peek(behind / 2)
	}
	if behind < q.answered.len {
		return q.answered.peek(behind)
	}
	if behind -= q.answered.len; behind < q.level.len {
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
