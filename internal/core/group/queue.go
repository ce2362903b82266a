package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/prefetch"
)

// A queue holds requests, first in first out. A request is in one at a time.
type queue struct {
	head, tail *Request

	// To follow a list costs a cache miss at each step, so each request also points some way ahead.
	unaimed  *Request // This is the first that does not yet,
	trailing int      // and so many follow it.
}

func (q *queue) push(req *Request) {
	if q.head == nil {
		q.head = req
	} else {
		q.tail.next = req
	}
	q.tail = req
	switch {
	case q.unaimed == nil:
		q.unaimed, q.trailing = req, 0
	case q.trailing < warmAhead:
		q.trailing++
	default:
		q.unaimed.ahead = req
		q.unaimed = q.unaimed.next
	}
}

func (q *queue) prepend(first queue) {
	switch {
	case q.head == nil:
		*q = first
	case first.head != nil:
		first.tail.next, q.head = q.head, first.head
	}
}

func (q *queue) pop() *Request {
	req := q.head
	prefetch.Value(req.ahead)
	req.ahead = nil
	if req == q.unaimed {
		q.unaimed, q.trailing = req.next, q.trailing-1
	}
	if q.head, req.next = req.next, nil; q.head == nil {
		q.tail = nil // or it would keep the request alive, and its reply
	}
	return req
}

// submitted returns when the request reached its group.
func (req *Request) submitted() time.Duration { return req.deadline - Deadline + req.Waited }

// overdue reports whether any deadline has passed, in a queue that is in order of submission.
func (q *queue) overdue(now time.Duration) bool {
	for req := q.head; req != nil && req.submitted()+Deadline-WaitedMax <= now; req = req.next {
		if req.deadline <= now {
			return true
		}
	}
	return false
}

// takeOverdue removes the requests whose deadlines have passed, and yields them. Those of one stream come due in order.
func (q *queue) takeOverdue(now time.Duration, yield func(*Request)) {
	all := *q
	for *q = (queue{}); all.head != nil; {
		if req := all.pop(); req.deadline <= now {
			yield(req)
		} else {
			q.push(req)
		}
	}
}
