package client

import (
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// A link is overloaded if its calls wait much longer than a read that jumps the queue, and its backlog is growing, and most of it grew so: while the node
// answered, unlike in an election, and from callers who did not wait for those answers, unlike in a deep pipeline.
const (
	waitMax      = 500 * time.Millisecond
	waitAim      = 400 * time.Millisecond
	loadInterval = 100 * time.Millisecond
	// Growth is within this factor of the replies. Less is chance, and more is a node that is as good as silent.
	growthFactor = 16
)

// A load is what a link was like when it was last judged.
type load struct {
	at             time.Time
	backlog, unmet int
	grown          int     // of the backlog
	replies        int     // since then
	rate           float64 // of replies

	probedAt time.Time     // zero unless a probe is out
	distance time.Duration // what the last probe took

	until time.Time // it is overloaded
	limit int       // on the backlog meanwhile
}

// judge is given the wait of the link's oldest call, its new replies, and how many of all the client's calls wait or were refused.
func (l *load) judge(now time.Time, waited time.Duration, backlog, replies, unmet int) {
	if backlog == 0 {
		l.until = time.Time{}
	}
	elapsed := now.Sub(l.at)
	if l.replies += replies; elapsed < loadInterval {
		return
	}
	growth := min(backlog-l.backlog, max(unmet-l.unmet, 0))
	if growth >= l.replies*growthFactor {
		growth = 0
	}
	l.grown = max(l.grown+growth, 0)
	if !l.probedAt.IsZero() {
		l.distance = max(l.distance, now.Sub(l.probedAt))
	}
	if waited > l.distance+waitMax && growth > l.replies/growthFactor && l.grown > backlog/2+growthFactor {
		l.until = now.Add(waitMax)
	}
	l.rate = (l.rate*waitAim.Seconds() + float64(l.replies)) / (waitAim + elapsed).Seconds()
	l.limit = int(l.rate*l.distance.Seconds()) + min(int(l.rate*waitAim.Seconds())+1, resp.PipelineDepthMax)
	l.at, l.backlog, l.unmet, l.replies = now, backlog, unmet, 0
}

func (l *load) refuses(now time.Time, backlog int) bool {
	if !now.Before(l.until) || backlog < l.limit {
		return false
	}
	l.until = now.Add(waitMax)
	return true
}

// probe reads the oldest call's key over a connection of its own, if that call is slow. It needs l.mu.
func (l *link) probe(now time.Time) {
	if l.waited(now) < loadInterval || !l.load.probedAt.IsZero() {
		return
	}
	oldest := l.sent.all()[0].call
	if oldest == nil || oldest.raw != nil {
		return
	}
	probe := &Call{deadline: now.Add(l.node.client.options.AttemptTimeout), queuedAt: now}
	probe.request.word("EXISTS", oldest.Keys[0])
	probe.raw = func(*reply, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.load.probedAt, l.load.distance = time.Time{}, time.Since(now)
	}
	l.load.probedAt = now
	l.node.client.addPending()
	go l.node.link(len(l.node.links) - 2).queue(probe)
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
