package dispatch

import (
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// A wait is part queue and part distance: networks, disks, and all else that a lone call waits for too. Refusing shortens only
// the queue. The distance is at least as long as the node is silent, and at most as long as a call waits. So an overloaded
// link lets itself run empty, which shows it, and allows a short queue on top of that.
const (
	queueMax      = 500 * time.Millisecond
	queueAim      = 400 * time.Millisecond
	distanceMax   = time.Second     // beyond which refusing cannot make calls quick
	excessMax     = time.Second     // of work; a network that turns slow leaves less
	limitLasts    = 2 * time.Second // after a refusal
	distanceLasts = 10 * time.Second
	rateSpan      = time.Second // covers a node's fits and the silences between them
	loadInterval  = 100 * time.Millisecond
	excessFactor  = 16 // an excess is within this factor of the replies: less is chance, and more is a burst or a silent node

	// The distance shows one silence, but a wait may hold so many more and no queue: one that
	// the node could not make up for because the network slowed, and one that the slowing made.
	hiddenSilences = 2
)

type load struct {
	emptyAt  time.Time // when a call last found the link empty; zero if it must run empty again
	heardAt  time.Time
	distance time.Duration
	rate     float64   // replies that the node can give in a second
	until    time.Time // it is overloaded

	at                      time.Time // the interval began
	backlog, unmet, replies int
	excess                  int  // the part of the backlog that came of callers steadily outrunning the node
	electing                bool // a reply in this interval told of an election
}

// noteElection has this interval end with no excess, as a long silence does.
func (l *load) noteElection() { l.electing = true }

// judge finds a link overloaded if its queue is long, holds much excess, and is still growing.
func (l *load) judge(now time.Time, waited time.Duration, backlog, replies, unmet int) {
	if replies > 0 {
		l.heardAt = now
	}
	silence := now.Sub(l.heardAt)
	l.distance = min(max(l.distance, silence), waited)
	queue := waited - l.distance
	if queue > queueMax {
		l.emptyAt = time.Time{}
	} else if !l.emptyAt.IsZero() && (l.caughtUp(now, backlog) || l.distance > distanceMax) {
		l.until = time.Time{}
	}
	working := silence < queueMax
	if !working {
		l.excess = 0 // an election, whose backlog says nothing of the callers
	}
	if l.replies += replies; now.Sub(l.at) < loadInterval {
		return
	}
	queued := queue > loadInterval
	if queued {
		unmet = max(unmet, l.unmet) // callers who wait for their answers set no new records
	}
	growth := min(backlog-l.backlog, unmet-l.unmet)
	if l.electing {
		l.excess, l.electing = 0, false
	} else if working && growth > 0 && growth < max(l.replies, l.answers(loadInterval))*excessFactor {
		l.excess += growth
	} else if met := l.unmet - unmet; met > 0 {
		l.excess = max(0, l.excess-met) // or, on a long link, each short silence would add to the last
	}
	growing := l.replies/excessFactor < growth && growth < l.replies*excessFactor
	long := queue > queueMax+hiddenSilences*min(l.distance, queueMax)
	if growing && long && l.excess > l.answers(excessMax)+excessFactor {
		l.until = now.Add(limitLasts)
	}
	// Few replies show a slow node only while calls queue for it. Otherwise a limit would feed on itself.
	rate := (l.rate*rateSpan.Seconds() + float64(l.replies)) / (rateSpan + now.Sub(l.at)).Seconds()
	if rate > l.rate || working && queued {
		l.rate = rate
	}
	l.at, l.backlog, l.unmet, l.replies, l.excess = now, backlog, unmet, 0, min(l.excess, backlog)
}

func (l *load) answers(in time.Duration) int { return int(l.rate * in.Seconds()) }

// queueLimit is how many calls may queue under a limit.
func (l *load) queueLimit() int { return min(l.answers(queueAim), resp.PipelineDepthMax) }

// caughtUp reports whether the link is idle, or has worked off most of a full queue. One that has just run empty has not.
func (l *load) caughtUp(now time.Time, backlog int) bool {
	refusedAt := l.until.Add(-limitLasts)
	wasFull := refusedAt.After(l.emptyAt) && now.Sub(refusedAt) > loadInterval
	return backlog == 0 || wasFull && backlog < l.answers(l.distance)+l.queueLimit()/4
}

func (l *load) refuses(now time.Time, backlog int) bool {
	if backlog == 0 {
		l.emptyAt, l.distance = now, 0
		return false
	}
	if !now.Before(l.until) || !l.emptyAt.IsZero() && backlog < l.answers(l.distance)+l.queueLimit() {
		return false
	}
	if now.Sub(l.emptyAt) > distanceLasts {
		l.emptyAt = time.Time{}
	}
	l.until = now.Add(limitLasts)
	return true
}

// unmet counts the calls that wait or were refused. After a pause of this process, callers get as long again to catch up.
func (c *Client) unmet(lastRound, now time.Time) int {
	if pause := now.Sub(lastRound); pause > queueMax {
		c.caughtUpAt = now.Add(pause)
	} else if now.After(c.caughtUpAt) {
		return int(c.pending.Load() + c.refused.Load())
	}
	return 0
}

// waited includes the time before the oldest call could be sent.
func (l *link) waited(now time.Time) time.Duration {
	if l.sent.len() == 0 {
		return 0
	}
	oldest := l.sent.all()[0]
	if oldest.call != nil {
		oldest.at = oldest.call.state.QueuedAt()
	}
	return max(now.Sub(oldest.at), 0)
}
