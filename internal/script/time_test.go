package script

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
)

// Rate limiters name each request by its time.
func TestEachRunHasALaterTimeThatStandsStill(t *testing.T) {
	s := load(`local a, b = redis.call("time"), redis.call("time") assert(a[2] == b[2]) return a[1] * 1e6 + a[2]`)
	st, leader, last := newStore(), new(command.Runner), int64(0)
	for range 3 {
		b, r := st.batch(s), command.Reply{}
		commandtest.RunWith(leader, st.state, &b, 1e12, &r)
		now := r.First().Int
		if now <= last || now/1000 != 1e12 {
			t.Fatalf("the time is %d, after %d", now, last)
		}
		last = now
	}
}
