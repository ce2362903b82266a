package command

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
)

func seat(i int) string { return fmt.Sprintf("{train:%d}:seat:%d", i/500, i%500) }

// holdSeats holds n seats for a second, with tokens.
func holdSeats(n int) *leader {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	for i := range n {
		do(s, once(tokenAt(today, uint64(i)), cmd("set", seat(i), "ann", "px", 1000)))
	}
	return s
}

func TestHoldNeverEndsEarly(t *testing.T) {
	s, start := newLeader(), 1900*time.Microsecond
	s.Advance(stamp{Log: start, Wall: today})
	expect(t, s, cmd("msetex", 2, "{t}a", "ann", "{t}b", "ann", "pxat", today+100), "1")
	expect(t, s, cmd("set", "{t}far", "", "px", math.MaxInt64-today), "OK")

	var r Reply
	s.Read(cmd("pttl", "{t}a"), time.Hour, &r)
	if r.First().Int != 0 {
		t.Fatalf("an overdue hold that the log has not ended has TTL %d", r.First().Int)
	}
	s.Advance(stamp{Log: start + 100*time.Millisecond - 1, Wall: today + yearMillis})
	expect(t, s, cmd("exists", "{t}a", "{t}b", "{t}far"), "3")
	s.Advance(stamp{Log: start + 101*time.Millisecond, Wall: today - yearMillis})
	s.Advance(stamp{})
	expect(t, s, cmd("exists", "{t}a", "{t}b", "{t}far"), "1")
}

// The two clocks run together, but their milliseconds begin at different moments.
func TestOneUnixTimeIsOneExpiry(t *testing.T) {
	for phase := time.Duration(0); phase < time.Millisecond; phase += 125 * time.Microsecond {
		s := newLeader()
		advance := func(elapsed time.Duration) {
			s.Advance(stamp{Log: phase + elapsed, Wall: today + elapsed.Milliseconds()})
		}
		expireAt := func(at int64, when string) Batch {
			return cmd("pexpireat", "a", at, when)
		}
		advance(0)
		expect(t, s, cmd("set", "a", "ann", "pxat", today+100), "OK")
		for i := range int64(50) {
			advance(time.Duration(i) * 330 * time.Microsecond)
			s = reload(t, s)
			expect(t, s, expireAt(today+100+i, "gt"), "0")
			expect(t, s, expireAt(today+100+i, "lt"), "0")
			expect(t, s, expireAt(today+101+i, "gt"), "1")
		}
		advance(150*time.Millisecond - 1)
		expect(t, s, cmd(Count), "1")
		advance(152 * time.Millisecond)
		expect(t, s, cmd(Count), "0")
	}
}

func TestOversizedReplyChangesNothing(t *testing.T) {
	s := newLeader()
	expect(t, s, cmd("set", "a", strings.Repeat("x", reply.BytesMax/2+1)), "OK")
	expect(t, s, cmd("mget", "a", "a"), errReplyTooLarge)
	expect(t, s, transaction(cmd("get", "a"), cmd("getdel", "a")), errReplyTooLarge)
	expect(t, s, cmd("exists", "a"), "1")
}

// Whatever a client sends, it gets exactly one value, and a command that fails changes no key.
func FuzzCommand(f *testing.F) {
	const token = "01a3185c-5000-73e4-a310-744d2167fc5b"
	for _, seed := range []string{"set k v nx get ex 1", "msetex 1 k v ifeq x keepttl once " + token, "mdelifeq 1 k v", "expire k 1 xx lt",
		"delex k ifne v", "mset a 1", "decrby k 1", "setex k 1 v", "once k " + token + " incr k", "first x once k " + token + " exec"} {
		f.Add(seed)
	}
	for row := range Rows() {
		for args := range 6 {
			f.Add(row.Name + " k" + strings.Repeat(" 1", args))
		}
	}
	f.Fuzz(func(t *testing.T, line string) {
		var p Parsed
		args := bytes.Split([]byte(line), []byte(" "))
		if row := Lookup(args[0]); row == nil || p.Parse(row, args) != nil || p.Row.Run == nil {
			return
		}
		b := Batch{Token: p.Token, First: true}
		b.Slot, _ = p.Slot(0)
		b.Add(p.Row, p.Args)
		s, r := holdSeats(2), new(Reply)
		do(s, cmd("set", "k", "v"))
		before := s.Digest()
		if s.Read(b, 0, r); s.Digest() != before {
			t.Fatal("a read changed the state")
		}
		s.Apply(b, r)
		if shown := show(r); (r.Err != OK || r.First().Kind == reply.Error || !b.Writes()) && s.Digest() != before {
			t.Fatalf("it changed the state, and replied %s", shown)
		}
		if reload(t, s).Digest() != s.Digest() {
			t.Fatal("the state does not survive a snapshot")
		}
	})
}
