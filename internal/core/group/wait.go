package group

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// turnAwayTicks paces the answers of a replica that is cut off. If no side has
// a majority, each sends clients to another, and some follow for ever.
const turnAwayTicks = 10

func (g *Group) runsRequests() bool { return g.serving() || g.reignsEarly() }

// dispatchWaiting serves or redirects the requests that had nowhere to go.
func (g *Group) dispatchWaiting() {
	switch leader := g.replica.Leader(); {
	case g.runsRequests():
		g.answerAll(&g.bounced, Busy) // running one now could put it after a later one of its stream
		for g.waiting.head != nil && g.mayServe(g.waiting.head) {
			req := g.waiting.pop()
			g.serve(req)
			if g.host.Overran(req.Took) { // To run all of a flood would bring on the next election.
				g.answerAll(&g.waiting, Busy)
			}
		}
	case g.replica.Serving(): // The group is closed.
		g.answerAll(&g.bounced, Unavailable)
		g.answerAll(&g.waiting, Unavailable)
	case leader != 0 && leader != g.host.Self():
		g.answerAll(&g.bounced, Moved)
		g.answerAll(&g.waiting, Moved)
	}
}

// turnAway ends the wait for a leader while no majority is within reach. If the group has
// a leader, it is among the voters that are not, and the client may be able to reach those.
func (g *Group) turnAway() {
	if g.host.Ticks()%turnAwayTicks != 0 || g.waiting.head == nil && g.bounced.head == nil || g.replica.Leader() != 0 {
		return
	}
	voters := g.replica.Config().Voters
	beyond := slices.DeleteFunc(membership.Nodes(voters), func(n placement.NodeID) bool { return g.host.Health(n).Linked })
	if len(beyond) == 0 || 2*len(beyond) < len(voters) {
		return
	}
	// All go to one voter, or a client would resend a pipeline in parts, and out of order. Some may be
	// dead, so each has its turn; in an order that changes, or a client's timeout could fall in step.
	g.toName = slices.DeleteFunc(g.toName, func(n placement.NodeID) bool { return !slices.Contains(beyond, n) })
	if len(g.toName) == 0 {
		g.toName = beyond
	}
	i := int(g.host.Random() % uint64(len(g.toName)))
	next := g.toName[i]
	g.toName = slices.Delete(g.toName, i, i+1)
	for _, q := range []*queue{&g.bounced, &g.waiting} {
		for q.head != nil {
			g.end(q.pop(), CutOff, next)
		}
	}
}

func (g *Group) expireRequests() {
	now := g.host.Now()
	g.giveUp(now)
	expire := func(req *Request) { g.answer(req, Unavailable) }
	g.parked.takeOverdue(now, expire)
	if g.waiting.overdue(now) {
		g.waiting.takeOverdue(now, expire)
	}
	g.bounced.takeOverdue(now, expire) // Requests are bounced after waiting elsewhere, so not in order of submission.
}

func (g *Group) answerAll(q *queue, outcome Outcome) {
	for q.head != nil {
		g.answer(q.pop(), outcome)
	}
}

func (g *Group) answer(req *Request, outcome Outcome) {
	if outcome == Done && (req.HeedsEmbargoes() && g.heldByEmbargo(req) || req.attempt != nil && g.rechecks(req)) {
		return
	}
	if outcome == Done && req.errand == nil {
		g.counts.Ops++
		g.counts.Took += req.Took
		g.demand.count(placement.Home(req.Slot))
		g.counts.Reads += wire.Bit(!req.Writes())
	}
	g.end(req, outcome, g.replica.Leader())
}

func (g *Group) end(req *Request, outcome Outcome, leader placement.NodeID) {
	req.End(outcome, leader)
	g.giveBack(req)
}

// giveBack is for a request that has its outcome.
func (g *Group) giveBack(req *Request) {
	g.unanswered--
	req.Mark = g.mark
	early := g.showsTooMuch(req)
	g.endAttempt(req)
	g.unreserve(req)
	if req.errand != nil {
		g.endLetter(req)
	} else {
		g.deliver(req, early)
	}
}
