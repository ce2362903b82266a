package group

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Deadline is how long a request may wait. It is long enough to sit out an
// election, and shorter than the timeouts of stock clients. An answer is promised
// within 2 s, which leaves time for the next tick, and for a long turn before it.
const Deadline = 1800 * time.Millisecond

// WaitedMax is how long a node that has no time for a request may keep it from its group.
const WaitedMax = time.Second

// A Request is a batch of commands on its way through a group.
type Request struct {
	Group placement.GroupID
	command.Batch
	// Interest, if set, is a context that ends when nobody waits for the answer any more. A request that is blocked then ends as Busy.
	Interest interface{ Err() error }
	Session  uint64 // This names the connection.
	Caller   Caller
	Waited   time.Duration // This part of its Deadline, at most WaitedMax, passed before it reached its group.

	Outcome Outcome
	Leader  placement.NodeID // for Moved and CutOff; 0 if this node has no replica of the group
	Reply   command.Reply    // for Done
	Took    time.Duration    // This estimates how long it took to run.
	// MovedTo goes with Moved if the slot is another group's.
	MovedTo placement.GroupID

	order // Pipeline.Add fills this in.

	deadline time.Duration
	round    uint64 // of confirmation, that it waits for
	next     *Request

	// For one that the leader has run.
	term   uint64
	stamp  time.Duration // the log time then
	after  time.Duration // the last stamp that had been proposed
	offset int           // how long the open entry was then
	logged bool          // it has effects

	blockedSince time.Duration // It is set once the request has been Woken.
	claim        *claim        // It is set while a woken request cannot run yet.

	resumedAt time.Duration // It last stopped waiting for a lock or a lender then, or never if this is 0.

	trial   trial
	wasHeld bool     // See held.go.
	attempt *attempt // It is set if the request spans slots.
	errand  *errand  // It is set if the request is a letter, which has no Caller.
}

const (
	noRound = math.MaxUint64 // is never confirmed
	never   = time.Duration(math.MaxInt64)
)

// Logged says where an audit may find the request's effects, if it has any and they are committed.
func (req *Request) Logged() (term uint64, stamp time.Duration, ok bool) {
	return req.term, req.stamp, req.logged
}

// Offset says where in their entry the effects begin.
func (req *Request) Offset() int { return req.offset }

// A Caller waits for requests.
type Caller interface {
	// Answered is called exactly once for each request, by Deliver. A node's loop
	// does that, so it must never block. From then on the request is the caller's again.
	Answered(*Request)
}

// A Signal is a Caller that another goroutine can wait for. It needs room for all its requests.
type Signal chan struct{}

func (s Signal) Answered(*Request) { s <- struct{}{} }

// An Outcome says what became of a request. All but Done and Uncertain promise
// that it was not applied and never will be.
type Outcome uint8

const (
	Done        Outcome = iota + 1
	Moved               // another node leads the group
	Unavailable         // no leader could be confirmed by the deadline, or the leader commits nothing
	CutOff              // this node reaches no majority of the group; Leader is a voter that it cannot reach
	Busy                // worth sending again
	Full                // the memory limit is reached
	Uncertain           // it may have been applied, or may yet be; or so may one that follows it in its Pipeline
	TooLarge            // for the links as they now are; worth sending again later
	Contended           // a key stayed lent, or another group did not lend its keys in time; worth sending again
)

// End gives the request its outcome. Its Caller learns of that only from Deliver.
func (req *Request) End(outcome Outcome, leader placement.NodeID) {
	req.Outcome, req.Leader = outcome, leader
	req.noteEnded()
	if outcome != Done {
		req.Reply.EndFrozen()
	}
	if outcome != Done && outcome != Full { // No client resends on those.
		req.bar()
	}
}

// Deliver gives a request that has ended back to its Caller. It belongs on the thread of the request's Pipeline, so no group does it.
func (req *Request) Deliver() {
	if req.pipeline != nil {
		req.pipeline.answered(req)
	}
	req.Caller.Answered(req)
}

// Answer is End and Deliver, for a request that goes to no group.
func (req *Request) Answer(outcome Outcome, leader placement.NodeID) {
	req.End(outcome, leader)
	req.Deliver()
}

// DeliverAll delivers requests in order.
func DeliverAll(ended []*Request) {
	for i, req := range ended {
		warmToDeliver(ended, i)
		req.Deliver()
	}
}

// turnedAway reports whether the answer is of the kind that says "not applied, send it again".
func (req *Request) turnedAway() bool {
	switch req.Outcome {
	case Moved, Unavailable, CutOff, Busy, TooLarge, Contended:
		return true
	case Done:
		return req.Reply.Err == command.Restoring || req.Reply.Err == command.OK && req.Reply.Withheld && !req.Writes()
	}
	return false
}

// A queue holds requests, first in first out. A request is in one at a time.
type queue struct {
	head, tail *Request
	soonest    time.Duration // No deadline in the queue is before this.
}

func (q *queue) push(req *Request) {
	if q.head == nil {
		q.head, q.soonest = req, req.deadline
	} else {
		q.tail.next, q.soonest = req, min(q.soonest, req.deadline)
	}
	q.tail = req
}

func (q *queue) prepend(first queue) {
	switch {
	case q.head == nil:
		*q = first
	case first.head != nil:
		first.tail.next, q.head = q.head, first.head
		q.soonest = min(q.soonest, first.soonest)
	}
}

func (q *queue) pop() *Request {
	req := q.head
	if q.head, req.next = req.next, nil; q.head == nil {
		q.tail = nil // or it would keep the request alive, and its reply
	} else {
		prefetch.Value(q.head.next)
	}
	return req
}

// submitted returns when the request reached its group.
func (req *Request) submitted() time.Duration { return req.deadline - Deadline + req.Waited }

// overdue reports whether any deadline has passed. Deadlines are in no order: a request that is woken
// gets a new one, and may then be ahead of requests that have long waited for a leader.
func (q *queue) overdue(now time.Duration) bool {
	if now < q.soonest {
		return false
	}
	soonest := never
	for req := q.head; req != nil; req = req.next {
		if req.deadline <= now {
			return true
		}
		soonest = min(soonest, req.deadline)
	}
	q.soonest = soonest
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
