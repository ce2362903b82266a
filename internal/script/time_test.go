package script

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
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

// slotsOf returns where an address sends a script that declares no keys, at 20 times in 2027. The code has the TIME in now, and a random number in draw.
func slotsOf(t *testing.T, code string) map[uint16]bool {
	s, slots := load("local now, draw = tonumber(redis.call('time')[1]), math.random(1e6) "+code), map[uint16]bool{}
	for i := range 20 {
		b := command.New("evalsha", s.SHA(), "0")
		_ = b.Attach(s)
		var r command.Reply
		if new(command.Runner).RunStateless(&b, time.Unix(1.8e9+int64(i), 0), &r); r.Err != command.NeedsSlot {
			t.Fatalf("it ended with %v", r.Err)
		}
		slots[b.Slot] = true
	}
	return slots
}

// B3660. A copy of a write is known only in the slot of its original.
func TestAWriteThatDeclaresNoKeysAlwaysGoesToOneSlot(t *testing.T) {
	for _, check := range []string{"", "if now > 1.9e9 then return end", "if now < 1.7e9 or now > 1.9e9 then return end"} {
		for _, name := range []string{"now", "draw", "'fixed'"} {
			if slots := slotsOf(t, check+" return redis.call('incr', "+name+")"); len(slots) != 1 {
				t.Errorf("a script that begins with %q and names its key by %s went to the slots %v", check, name, slots)
			}
		}
	}
}

func expectSlotOfFixedKey(t *testing.T, check string) {
	if slots := slotsOf(t, check+" return redis.call('incr', 'fixed')"); len(slots) != 1 || !slots[placement.Slot([]byte("fixed"))] {
		t.Errorf("a script that begins with %q must borrow its key, since it went to the slots %v", check, slots)
	}
}

// B3820.
func TestAWriteThatDeclaresNoKeysAndChecksADeadlineGoesToItsKey(t *testing.T) {
	for _, check := range []string{"", "if now > 1.9e9 then return end", "if now > 1.9e9 then error('late') end", "if now < 1.7e9 then return end"} {
		expectSlotOfFixedKey(t, check)
	}
}

func TestAWriteThatDeclaresNoKeysAndChecksAPeriodGoesToItsKey(t *testing.T) {
	known.Bug(t, 3880, "must borrow its key")
	expectSlotOfFixedKey(t, "if now < 1.7e9 or now > 1.9e9 then return end")
}
