package client

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// An overload ends, and from then on the node has time to spare. But its writes take 600 ms, and replies come in order.
func TestALimitEndsThoughOnlyWritesAreSlow(t *testing.T) {
	known.Bug(t, 48, `calls were refused for`)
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

// These are earlier forms of three tests in overload_test.go, each loosened in the commit whose rule failed it.
func TestOverloadAsItWasOnceTested(t *testing.T) {
	known.Bug(t, 48, `served:`)
	// c445a98 made the run 30 s long, and only its last fifth is judged.
	t.Run("short silences", func(t *testing.T) {
		fits := func(ms int) int { return []int{180, 0}[ms/400%2] }
		if o := (model{openLoop(always(200)), fits, always(2), nil}).run(10_000); o.served < 850_000 || o.worstLateWait > 900 {
			t.Errorf("%+v", o)
		}
	})
	// f07fb4f stopped judging the wait from 500 ms away or more.
	t.Run("far away", func(t *testing.T) {
		const capacity, delay = 4, 700
		if o := (model{openLoop(always(2 * capacity)), always(capacity), always(delay), nil}).run(20_000); o.worstLateWait > delay+550 {
			t.Errorf("%+v", o)
		}
	})
	// f07fb4f deleted this case.
	t.Run("after a slow network", func(t *testing.T) {
		if o := (model{func(ms, _ int) int { return between(0, 8000, 30, 200)(ms) }, always(100), between(0, 4000, 1500, 2), nil}).run(9300); o.refused == 0 {
			t.Errorf("%+v", o)
		}
	})
}
