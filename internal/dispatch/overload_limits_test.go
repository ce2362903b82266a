package dispatch

import (
	"testing"
	"time"
)

// An overload ends, and from then on the node has time to spare. But its writes take 600 ms, and replies come in order.
func TestALimitEndsThoughOnlyWritesAreSlow(t *testing.T) {
	const overloadEnds, steps = 4000, 124_000
	for _, writeEvery := range []int{97, 101, 103} {
		var l load
		var c Client
		type waiting struct{ since, due time.Time }
		var queue fifo[waiting]
		lastRound, calls, refused, lastRefusal := time.UnixMilli(0), 0, 0, 0
		offered := openLoop(between(0, overloadEnds, 200, 30))
		for ms, replies := 0, 0; ms < steps; ms++ {
			now := time.UnixMilli(int64(ms))
			for range offered(ms, 0) {
				takes := 2 * time.Millisecond
				if calls++; calls%writeEvery == 0 && ms >= overloadEnds {
					takes = 600 * time.Millisecond
				}
				if now = now.Add(1); l.refuses(now, queue.len()) {
					refused, lastRefusal = refused+1, ms
				} else {
					queue.push(waiting{now, now.Add(takes)})
				}
			}
			for n := 100; n > 0 && queue.len() > 0 && !now.Before(queue.all()[0].due); n-- {
				queue.pop()
				replies++
			}
			if waited := time.Duration(0); ms%10 == 0 {
				if queue.len() > 0 {
					waited = now.Sub(queue.all()[0].since)
				}
				c.pending.Store(int64(queue.len()))
				c.refused.Store(int64(refused))
				l.judge(now, waited, queue.len(), replies, c.unmet(lastRound, now))
				replies, lastRound = 0, now
			}
		}
		if lastRefusal > overloadEnds+10_000 {
			t.Errorf("with one write in %d calls, and 30%% of the node's capacity in use, calls were refused for %d s after the overload; %d of %d in all",
				writeEvery, (lastRefusal-overloadEnds)/1000, refused, calls)
		}
	}
}
