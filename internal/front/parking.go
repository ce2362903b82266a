package front

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// A plain address may put off sending a call. The connection runs nothing else meanwhile, and the call is then dispatched again.

// A parked call waits for its timer, for more input, or for the end of its connection.
type parked struct {
	call     *call
	keys     int
	wasAlone bool
	timer    *time.Timer
	isDue    bool // The timer has run out.
	hadBytes int  // So much input had come behind the call.
}

// ignoresInput is the hadBytes of a call that waits for its timer alone.
const ignoresInput = -1

// parks reports whether it has put off a call that is about to be forwarded.
func (c *conn) parks(k *call, keys int) bool {
	if !c.server.isPlain() {
		return false
	}
	wait, hadBytes := patience.TickEvery, ignoresInput
	verdict := patience.Hold
	if !k.awaitsWarnings() {
		verdict = k.judge(true)
	}
	if verdict == patience.Wait {
		wait, hadBytes = patience.RestWithin, len(c.following())
	} else if verdict != patience.Hold {
		return false
	}
	p := &parked{call: k, keys: keys, wasAlone: k.alone, hadBytes: hadBytes}
	p.timer = c.after(wait, func() {
		if p.isDue = true; c.phase == closed {
			c.checkParked()
		} else {
			c.loop.enqueue(c) // Input may be waiting to be read.
		}
	})
	c.parked, k.alone = p, true
	return true
}

// awaitsWarnings reports whether the call is a job queue's write that may have come while the node stood still. Other nodes'
// warnings lie unread then too, and the write may be the copy that one of those is about. After a longer gap it is not begun.
func (k *call) awaitsWarnings() bool {
	c, l := k.conn, k.conn.loop
	return k.missed > 0 && k.missed < patience.StalledAfter && l.now < l.wokeAt+catchUpTime && !k.isJudged && !c.ended &&
		k.Writes() && !k.MayBlock() && c.patience(&k.Batch) == patience.WhileHeard
}

// awaitsRest reports whether to read on, though the input that has come cannot be taken yet.
func (c *conn) awaitsRest() bool {
	return c.parked != nil && len(c.ahead) == 0 && len(c.in) <= c.parked.hadBytes
}

// checkParked is for the end of each go.
func (c *conn) checkParked() {
	switch p := c.parked; {
	case p == nil:
	case p.hadBytes == ignoresInput:
		if p.isDue {
			c.unpark(p)
		}
	case len(c.in) > p.hadBytes:
		c.unpark(p)
	case p.isDue, c.ended, c.phase != serving:
		p.call.wasParked = true
		c.unpark(p)
	}
}

func (c *conn) unpark(p *parked) {
	p.timer.Stop()
	if c.parked, p.call.alone = nil, p.wasAlone; c.phase == closed {
		p.call.Answered(nil)
		return
	}
	c.loop.enqueue(c)
	c.dispatch(p.call, p.keys)
}
