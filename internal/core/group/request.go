package group

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Deadline is how long a request may wait. It is long enough to sit out an
// election, and shorter than the timeouts of stock clients. An answer is promised
// within 2 s, which leaves time for the next tick, and for a long turn before it.
const Deadline = 1800 * time.Millisecond

// A Request is a batch of commands on its way through a group.
type Request struct {
	Group placement.GroupID
	command.Batch
	// Session names the connection. One session's requests on one slot take
	// effect in the order in which they were submitted.
	Session uint64
	Caller  Caller

	Outcome Outcome
	Leader  placement.NodeID // for Moved and CutOff; 0 if this node has no replica of the group
	Reply   command.Reply    // for Done
	Took    time.Duration    // This estimates how long it took to run.

	pipeline *Pipeline // nil if its sender has one request at a time, or minds no order
	place    uint64    // in that

	deadline time.Duration
	round    uint64 // of confirmation, that it waits for
	next     *Request

	// For one that the leader has run.
	term   uint64
	stamp  time.Duration // the log time then
	after  time.Duration // the last stamp that had been proposed
	logged bool          // it has effects
}

const (
	noRound = math.MaxUint64 // is never confirmed
	never   = time.Duration(math.MaxInt64)
)

// Logged says where an audit may find the request's effects, if it has any and they are committed.
func (req *Request) Logged() (term uint64, stamp time.Duration, ok bool) {
	return req.term, req.stamp, req.logged
}

// A Caller waits for requests.
type Caller interface {
	// Answered is called exactly once for each request, on the node's loop, so
	// it must never block. From then on the request is the caller's again.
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
)

// Answer ends the request.
func (req *Request) Answer(outcome Outcome, leader placement.NodeID) {
	if outcome != Done && outcome != Full { // no client resends on those
		req.bar()
	}
	req.end(outcome, leader)
}

func (req *Request) end(outcome Outcome, leader placement.NodeID) {
	req.Outcome, req.Leader = outcome, leader
	req.Caller.Answered(req)
}

// A queue holds requests, first in first out. A request is in one at a time.
type queue struct {
	head, tail *Request
}

func (q *queue) push(req *Request) {
	if q.head == nil {
		q.head = req
	} else {
		q.tail.next = req
	}
	q.tail = req
}

func (q *queue) pop() *Request {
	req := q.head
	if q.head, req.next = req.next, nil; q.head == nil {
		q.tail = nil // or it would keep the request alive, and its reply
	}
	return req
}

func (q *queue) overdue(now time.Duration) bool { return q.head != nil && q.head.deadline <= now }
