package client

import (
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// A wait is part queue and part distance: networks, disks, and all else that a lone call waits for too. Refusing shortens only
// the queue. So an overloaded link lets itself run empty, times the next call, and allows a short queue on top of that.
const (
	queueMax      = 500 * time.Millisecond
	queueAim      = 400 * time.Millisecond
	distanceLasts = 10 * time.Second
	loadInterval  = 100 * time.Millisecond
	excessFactor  = 16 // an excess is within this factor of the replies: less is chance, and more is a burst or a silent node
)

type load struct {
	emptyAt  time.Time     // when a call last found the link empty; zero if the distance is in doubt
	distance time.Duration // what that call took, or any since that took less
	rate     float64       // replies a second
	until    time.Time     // it is overloaded

	at                      time.Time // the interval began
	backlog, unmet, replies int
	excess                  int // the part of the backlog that came of callers steadily outrunning the node
}

// judge finds a link overloaded if its queue is long, is mostly excess, and is still growing.
func (l *load) judge(now time.Time, waited time.Duration, backlog, replies, unmet int) {
	if lone := waited >= now.Sub(l.emptyAt); lone || waited < l.distance {
		l.distance = waited
	}
	queue := waited - l.distance
	if queue > queueMax {
		l.emptyAt = time.Time{}
	} else if backlog == 0 && !l.mustEmpty(now) {
		l.until = time.Time{}
	}
	elapsed := now.Sub(l.at)
	if l.replies += replies; elapsed < loadInterval {
		return
	}
	if queue > loadInterval {
		unmet = max(unmet, l.unmet) // callers who wait for their answers set no new records
	}
	if growth := min(backlog-l.backlog, unmet-l.unmet); growth > 0 && growth < l.replies*excessFactor {
		l.excess += growth
		if (queue > queueMax || now.Before(l.until)) && growth > l.replies/excessFactor && l.excess > backlog/2+excessFactor {
			l.until = now.Add(queueMax)
		}
	}
	if l.replies > 0 {
		l.rate = (l.rate*queueAim.Seconds() + float64(l.replies)) / (queueAim + elapsed).Seconds()
	}
	l.at, l.backlog, l.unmet, l.replies, l.excess = now, backlog, unmet, 0, min(l.excess, backlog)
}

func (l *load) mustEmpty(now time.Time) bool { return now.Sub(l.emptyAt) > distanceLasts }

func (l *load) refuses(now time.Time, backlog int) bool {
	if backlog == 0 {
		l.emptyAt = now
		return false
	}
	limit := l.rate*l.distance.Seconds() + min(l.rate*queueAim.Seconds(), resp.PipelineDepthMax)
	if !now.Before(l.until) || !l.mustEmpty(now) && float64(backlog) < limit {
		return false
	}
	l.until = now.Add(queueMax)
	return true
}

// unmet counts the calls that wait or were refused. After a pause of this process, callers get as long again to catch up.
func (c *Client) unmet(lastRound, now time.Time) int {
	if pause := now.Sub(lastRound); pause > queueMax {
		c.caughtUpAt = now.Add(pause)
	}
	if now.Before(c.caughtUpAt) {
		return 0
	}
	return int(c.pending.Load() + c.refused.Load())
}

// waited includes the time before the oldest call could be sent.
func (l *link) waited(now time.Time) time.Duration {
	if l.sent.len() == 0 {
		return 0
	}
	oldest := l.sent.all()[0]
	if oldest.call != nil {
		oldest.at = oldest.call.queuedAt
	}
	return max(now.Sub(oldest.at), 0)
}
