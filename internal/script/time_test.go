package script

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/placement"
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

// B3660. A copy of a write is known only in the slot of its original.
func TestAWriteThatDeclaresNoKeysAlwaysGoesToOneSlot(t *testing.T) {
	slotsOf := func(name string) map[uint16]bool {
		s, slots := load("local now, draw = redis.call('time'), math.random(1e6) return redis.call('incr', "+name+")"), map[uint16]bool{}
		for i := range 20 {
			b := command.New("evalsha", s.SHA(), "0")
			_ = b.Attach(s)
			var r command.Reply
			if new(command.Runner).RunStateless(&b, time.Unix(1e9+int64(i), 0), &r); r.Err != command.NeedsSlot {
				t.Fatalf("it ended with %v", r.Err)
			}
			slots[b.Slot] = true
		}
		return slots
	}
	for _, name := range []string{"now[1]", "draw", "'fixed'"} {
		if slots := slotsOf(name); len(slots) != 1 || name == "'fixed'" && !slots[placement.Slot([]byte("fixed"))] {
			t.Errorf("a script that names its key by %s went to the slots %v", name, slots)
		}
	}
}
