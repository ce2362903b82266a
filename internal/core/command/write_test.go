package command

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

func seat(i int) []byte { return fmt.Appendf(nil, "{train:%d}:seat:%d", i/500, i%500) }

// holdSeats holds n seats for a second, with tokens.
func holdSeats(n int) *leader {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	for i := range n {
		do(s, Command{Verb: Set, Keys: [][]byte{seat(i)}, Values: keys("ann"), Expiry: After, N: 1000, Token: tokenAt(today, uint64(i))})
	}
	return s
}

func TestHoldNeverEndsEarly(t *testing.T) {
	s, start := newLeader(), 1900*time.Microsecond
	s.Advance(stamp{Log: start, Wall: today})
	expect(t, s, Command{Verb: Set, Keys: keys("a", "b"), Values: keys("ann", "ann"), Expiry: At, N: today + 100}, "1")
	expect(t, s, Command{Verb: Set, Keys: keys("far"), Values: keys(""), Expiry: After, N: math.MaxInt64}, "1")

	var r Reply
	s.Read((&Command{Verb: TTL, Keys: keys("a")}).Append(nil), time.Hour, &r)
	if r.Int != 0 {
		t.Fatalf("an overdue hold that the log has not ended has TTL %d", r.Int)
	}
	s.Advance(stamp{Log: start + 100*time.Millisecond - 1, Wall: today + yearMillis})
	expect(t, s, Command{Verb: Exists, Keys: keys("a", "b", "far")}, "3")
	s.Advance(stamp{Log: start + 101*time.Millisecond, Wall: today - yearMillis})
	s.Advance(stamp{})
	expect(t, s, Command{Verb: Exists, Keys: keys("a", "b", "far")}, "1")
}

// The two clocks run together, but their milliseconds begin at different moments.
func TestOneUnixTimeIsOneExpiry(t *testing.T) {
	for phase := time.Duration(0); phase < time.Millisecond; phase += 125 * time.Microsecond {
		s := newLeader()
		advance := func(elapsed time.Duration) {
			s.Advance(stamp{Log: phase + elapsed, Wall: today + elapsed.Milliseconds()})
		}
		expireAt := func(at int64, when Condition) Command {
			return Command{Verb: Expire, Keys: keys("a"), If: when, Expiry: At, N: at}
		}
		advance(0)
		expect(t, s, Command{Verb: Set, Keys: keys("a"), Values: keys("ann"), Expiry: At, N: today + 100}, "1")
		for i := range int64(50) {
			advance(time.Duration(i) * 330 * time.Microsecond)
			s = reload(t, s)
			expect(t, s, expireAt(today+100+i, IfExtends), "0")
			expect(t, s, expireAt(today+100+i, IfShortens), "0")
			expect(t, s, expireAt(today+101+i, IfExtends), "1")
		}
		advance(150*time.Millisecond - 1)
		expect(t, s, Command{Verb: Count}, "1")
		advance(152 * time.Millisecond)
		expect(t, s, Command{Verb: Count}, "0")
	}
}

func TestOversizedReplyChangesNothing(t *testing.T) {
	s := newLeader()
	expect(t, s, Command{Verb: Set, Keys: keys("a"), Values: keys(strings.Repeat("x", ReplyBytesMax/2+1))}, "1")
	expect(t, s, Command{Verb: Get, Keys: keys("a", "a")}, ReplyTooLarge)
	expect(t, s, Command{Verb: Delete, Keys: keys("a", "a"), Previous: true}, ReplyTooLarge)
	expect(t, s, Command{Verb: Exists, Keys: keys("a")}, "1")
}

func FuzzOp(f *testing.F) {
	for verb := Get; verb <= Spend; verb++ {
		c := Command{Verb: verb, Keys: [][]byte{seat(0)}, Values: keys("1"), N: 5, Expiry: After, Token: tokenAt(today, 9)}
		f.Add([]byte(c.Append(nil)))
	}
	f.Add([]byte((&Command{Verb: Spend + 1, Keys: [][]byte{seat(0)}}).Append(nil)))
	f.Fuzz(func(t *testing.T, op []byte) {
		s, r := holdSeats(2), new(Reply)
		before := s.Digest()
		if s.Read(op, 0, r); s.Digest() != before {
			t.Fatal("a read changed the state")
		}
		if s.Apply(op, r); r.Err == Malformed && s.Digest() != before {
			t.Fatal("a malformed op changed the state")
		}
		if reload(t, s).Digest() != s.Digest() {
			t.Fatal("the state does not survive a snapshot")
		}
	})
}
