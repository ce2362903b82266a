package client

import (
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// A node cannot tell overload from a bulk load: both keep its socket full. The client can. A link is overloaded if its calls
// wait longer than a slow network explains, and its backlog is growing, and most of it grew so: while the node
// answered, unlike in an election, and from callers who did not wait for those answers, unlike in a deep pipeline.
const (
	waitMax      = 500 * time.Millisecond
	loadInterval = 100 * time.Millisecond
	// Growth is within this factor of the replies. Less is chance, and more is a node that is as good as silent.
	growthFactor = 16

	// If calls stay slow under a limit, it is cut for a while. That shortens a queue, but not a distance.
	slowWait   = waitMax + loadInterval
	probeAfter = time.Second
)

// A load is what a link was like when it was last judged.
type load struct {
	at             time.Time
	backlog, unmet int
	grown          int // of the backlog
	replies        int // since then

	waited, took time.Duration // the oldest call, and the last such call that was answered
	distance     time.Duration // a wait that no limit shortens

	slowSince time.Time // every answer under this limit has been slow
	until     time.Time // it is overloaded
	limit     int       // on the backlog meanwhile: what the node answers in waitMax
}

// judge is given the wait of the link's oldest call, its new replies, and how many of all the client's calls wait or were refused.
func (l *load) judge(now time.Time, waited time.Duration, backlog, replies, unmet int) {
	if replies > 0 {
		l.took, l.distance = l.waited, min(l.distance, l.waited)
	}
	l.waited = waited
	l.reconsider(now, backlog, replies)
	elapsed := now.Sub(l.at)
	if l.replies += replies; elapsed < loadInterval {
		return
	}
	growth := min(backlog-l.backlog, max(unmet-l.unmet, 0))
	if growth >= l.replies*growthFactor {
		growth = 0
	}
	l.grown = max(l.grown+growth, 0)
	if waited > l.distance+waitMax && growth > l.replies/growthFactor && l.grown > backlog/2+growthFactor {
		l.until = now.Add(waitMax)
	}
	if l.limit = max(l.limit, 1, int(time.Duration(l.replies)*waitMax/elapsed)); now.After(l.until) {
		l.slowSince, l.limit = now, 0
	}
	l.at, l.backlog, l.unmet, l.replies = now, backlog, unmet, 0
}

// Refusals prolong a limit, so it must end when the node is short of work, or when calls that it let in are slow all the same.
func (l *load) reconsider(now time.Time, backlog, replies int) {
	switch {
	case replies == 0 || !now.Before(l.until):
	case backlog < l.backlogMax(now)/growthFactor && l.took < waitMax/4:
		l.until = time.Time{}
	case l.took <= slowWait:
		l.slowSince = now
	case now.Sub(l.slowSince) > l.took+probeAfter+waitMax:
		l.until, l.distance = time.Time{}, l.took
	}
}

func (l *load) backlogMax(now time.Time) int {
	most := min(l.limit, resp.PipelineDepthMax)
	if l.took > slowWait && now.Sub(l.slowSince) > probeAfter {
		return max(1, most/4)
	}
	return most
}

func (l *load) refuses(now time.Time, backlog int) bool {
	if !now.Before(l.until) || backlog < l.backlogMax(now) {
		return false
	}
	l.until = now.Add(waitMax)
	return true
}

// waited includes the time before the oldest call could be sent.
func (l *link) waited(now time.Time) time.Duration {
	if l.sent.len() == 0 {
		return 0
	}
	oldest := l.sent.all()[0]
	if oldest.call == nil {
		return now.Sub(oldest.at)
	}
	return now.Sub(oldest.call.queuedAt)
}
