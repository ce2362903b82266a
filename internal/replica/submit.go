package replica

import (
	"slices"

	"github.com/harrowgate/tappet/internal/placement"
)

const (
	requestsMax = 1 << 16 // unanswered, in one group
	// turnAwayTicks paces the answers of a replica that is cut off. If no side has
	// a majority, each sends clients to another, and some follow for ever.
	turnAwayTicks = 10
)

// requests are those that a replica holds, besides the ones in its leadership.
type requests struct {
	waiting  queue // for a leader that can serve them
	proposed queue // writes in the log; they outlast the leadership that proposed them
	bounced  queue // certainly not applied; they wait only to learn where to go
	// lastWrites has each stream's latest unanswered write. A read that
	// follows it must see it.
	lastWrites map[stream]*Request
	unanswered int
	toName     []placement.NodeID // voters beyond reach that have yet to have their turn
	counts     Counts
}

// Counts only rise, for as long as the process lives.
type Counts struct {
	Ops    uint64 `json:"ops"`    // requests served
	Reads  uint64 `json:"reads"`  // of which reads
	Rounds uint64 `json:"rounds"` // rounds of confirmation begun for them
}

// A stream is the requests whose order must be kept.
type stream struct{ session, slot uint64 }

func streamOf(req *Request) stream { return stream{req.Session, uint64(req.Slot)} }

// Submit takes in a request, which is answered within Deadline.
func (r *Replica) Submit(req *Request) {
	if r.unanswered == requestsMax {
		req.Answer(Busy, 0)
		return
	}
	r.unanswered++
	req.deadline = r.host.Now() + Deadline
	if r.waiting.head == nil && r.serving() {
		r.serve(req)
	} else {
		r.waiting.push(req)
	}
}

// serving reports whether the replica can take requests: it leads, and has
// applied an entry of its own term, and so everything committed before it.
func (r *Replica) serving() bool { return r.lead != nil && r.lead.current && r.lead.successor == 0 }

func (r *Replica) serve(req *Request) {
	if req.Op.Writes() {
		r.addWrite(req)
	} else if write := r.lastWrites[streamOf(req)]; write != nil {
		write.behind.push(req)
	} else {
		r.read(req)
	}
}

// dispatchWaiting serves or redirects the requests that had nowhere to go.
func (r *Replica) dispatchWaiting() {
	switch leader := r.leaderNode(); {
	case r.serving():
		r.answerAll(&r.bounced, Busy) // running one now could put it after a later one of its stream
		for r.waiting.head != nil {
			r.serve(r.waiting.pop())
		}
	case leader != 0 && leader != r.host.Self():
		r.answerAll(&r.bounced, Moved)
		r.answerAll(&r.waiting, Moved)
	}
}

// turnAway ends the wait for a leader while no majority is within reach. If the group has
// a leader, it is among the voters that are not, and the client may be able to reach those.
func (r *Replica) turnAway() {
	if r.host.Ticks()%turnAwayTicks != 0 || r.waiting.head == nil && r.bounced.head == nil || r.leaderNode() != 0 {
		return
	}
	beyond := slices.DeleteFunc(nodesOf(r.config.Voters), func(n placement.NodeID) bool { return r.host.Health(n).Linked })
	if len(beyond) == 0 || 2*len(beyond) < len(r.config.Voters) {
		return
	}
	// All go to one voter, or a client would resend a pipeline in parts, and out of order. Some may be
	// dead, so each has its turn; in an order that changes, or a client's timeout could fall in step.
	if r.toName = slices.DeleteFunc(r.toName, func(n placement.NodeID) bool { return !slices.Contains(beyond, n) }); len(r.toName) == 0 {
		r.toName = beyond
	}
	i := int(r.host.Random() % uint64(len(r.toName)))
	next := r.toName[i]
	r.toName = slices.Delete(r.toName, i, i+1)
	for _, q := range []*queue{&r.bounced, &r.waiting} {
		for q.head != nil {
			r.unanswered--
			q.pop().Answer(CutOff, next)
		}
	}
}

func (r *Replica) leaderNode() placement.NodeID {
	if r.silent() || r.leader == 0 {
		return r.rumoured.Node()
	}
	return r.leader.Node()
}

func (r *Replica) expireRequests() {
	now := r.host.Now()
	for r.proposed.overdue(now) {
		r.endWrite(r.proposed.pop(), Uncertain)
	}
	for r.waiting.overdue(now) {
		r.answer(r.waiting.pop(), Unavailable)
	}
	// Requests join these two after waiting elsewhere, so not in order of deadline.
	expire := func(q *queue) {
		all := *q
		for *q = (queue{}); all.head != nil; {
			if all.overdue(now) {
				r.answer(all.pop(), Unavailable)
			} else {
				q.push(all.pop())
			}
		}
	}
	expire(&r.bounced)
	if r.lead != nil {
		expire(&r.lead.unconfirmed)
	}
}

// giveUpOnWrites is for when the entries that would have settled them will never be seen.
func (r *Replica) giveUpOnWrites() {
	for r.proposed.head != nil {
		r.endWrite(r.proposed.pop(), Uncertain)
	}
}

// Close answers every request that the replica still holds.
func (r *Replica) Close() {
	if r.lead != nil {
		r.stepDown()
	}
	r.giveUpOnWrites()
	r.answerAll(&r.bounced, Busy)
	r.answerAll(&r.waiting, Busy)
}

func (r *Replica) answerAll(q *queue, outcome Outcome) {
	for q.head != nil {
		r.answer(q.pop(), outcome)
	}
}

func (r *Replica) answer(req *Request, outcome Outcome) {
	r.unanswered--
	if outcome == Done {
		r.counts.Ops++
	}
	req.Answer(outcome, r.leaderNode())
}
