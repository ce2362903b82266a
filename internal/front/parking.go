package front

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// A plain address may put off sending a call, once. The connection runs nothing else meanwhile, and the call is then dispatched again.

// A parked call waits for its timer, for more input, or for the end of its connection.
type parked struct {
	call     *call
	keys     int
	wasAlone bool
	timer    *time.Timer
}

// parks reports whether it has put off a call that is about to be forwarded.
func (c *conn) parks(k *call, keys int) bool {
	var wait time.Duration
	switch {
	case !c.server.isPlain() || k.wasParked:
		return false
	case k.asksForJobInDrain(): // Celery would reconnect at once, again and again.
		wait = drainTimeMax
	case k.judge(true) == patience.Wait:
		wait = patience.RestWithin
	default:
		return false
	}
	p := &parked{call: k, keys: keys, wasAlone: k.alone}
	p.timer = time.AfterFunc(wait, func() { c.loop.soon(func() { c.unpark(p) }) })
	c.parked, k.alone, k.wasParked = p, true, true
	return true
}

// checkParked is for the end of each go.
func (c *conn) checkParked() {
	if c.parked != nil && (len(c.in) > 0 || c.phase != serving) {
		c.unpark(c.parked)
	}
}

func (c *conn) unpark(p *parked) {
	if c.parked != p {
		return
	}
	p.timer.Stop()
	if c.parked, p.call.alone = nil, p.wasAlone; c.phase == closed {
		p.call.Answered(nil)
		return
	}
	c.loop.enqueue(c)
	c.dispatch(p.call, p.keys)
}
