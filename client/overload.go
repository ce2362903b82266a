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
)

// A load is what a link was like when it was last judged.
type load struct {
	at             time.Time
	backlog, unmet int
	grown          int // of the backlog
	replies        int // since then

	until time.Time // it is overloaded
	limit int       // on the backlog meanwhile: what the node answers in waitMax
}

// judge is given the wait of the link's oldest call, its new replies, and how many of all the client's calls wait or were refused.
func (l *load) judge(now time.Time, waited time.Duration, backlog, replies, unmet int) {
	elapsed := now.Sub(l.at)
	if l.replies += replies; elapsed < loadInterval {
		return
	}
	growth := min(backlog-l.backlog, max(unmet-l.unmet, 0))
	if growth >= l.replies*growthFactor {
		growth = 0
	}
	l.grown = max(l.grown+growth, 0)
	if waited > waitMax && growth > l.replies/growthFactor && l.grown > backlog/2+growthFactor {
		l.until = now.Add(waitMax)
	}
	if l.limit = max(l.limit, 1, int(time.Duration(l.replies)*waitMax/elapsed)); now.After(l.until) {
		l.limit = 0
	}
	l.at, l.backlog, l.unmet, l.replies = now, backlog, unmet, 0
}

func (l *load) refuses(now time.Time, backlog int) bool {
	if !now.Before(l.until) || backlog < min(l.limit, resp.PipelineDepthMax) {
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
