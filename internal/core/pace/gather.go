package pace

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// A gathering is the next requests of the lanes, which the host may run side by side. A backlog on one thread would never
// end, on a node that needs several to keep up. The requests stay in their lanes until it is known which have run.
type gathering struct {
	requests []*group.Request
	lanes    []*lane
	expected time.Duration
}

// gather adds a lane's quick requests for as long as they are likely to fit the turn, and reports whether that was all of the lane.
func (p *Pacer) gather(l *lane) bool {
	g := &p.gathered
	for ; l.gathered < len(l.waiting); l.gathered++ {
		w := l.waiting[l.gathered]
		if p.spent+g.expected >= TurnTime || p.now < l.slowUntil || SeemsSlow(w.request) {
			return false
		}
		if l.gathered == 0 {
			g.lanes = append(g.lanes, l)
		}
		w.request.Waited = p.now - w.since
		g.requests = append(g.requests, w.request)
		g.expected += max(l.latest, requestTime+usualTime(w.request))
	}
	return true
}

// runGathered reports whether any request had been gathered.
func (p *Pacer) runGathered() bool {
	g := &p.gathered
	if len(g.requests) == 0 {
		return false
	}
	left := p.host.RunSideBySide(g.requests)
	for ; len(left) > 0 && p.HasTime(); left = left[1:] {
		p.host.Run(left[0])
		p.Ran(left[0])
	}
	for _, l := range slices.Backward(g.lanes) {
		left = l.keep(left)
	}
	clear(g.requests)
	clear(g.lanes)
	*g = gathering{requests: g.requests[:0], lanes: g.lanes[:0]}
	return true
}

// keep removes the gathered requests that have run. The others are at the end of left, which it returns without them.
func (l *lane) keep(left []*group.Request) []*group.Request {
	first := l.gathered
	for _, w := range slices.Backward(l.waiting[:l.gathered]) {
		if last := len(left) - 1; last >= 0 && left[last] == w.request {
			first, left = first-1, left[:last]
			l.waiting[first] = w
		} else if !wasSlow(w.request) { // Ran has charged a slow one.
			l.spent, l.latest = l.spent+w.request.Took, w.request.Took
		}
	}
	clear(l.waiting[:first])
	l.waiting, l.gathered = l.waiting[first:], 0
	return left
}
