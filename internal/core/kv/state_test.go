package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func seat(i int) []byte { return fmt.Appendf(nil, "{train:%d}:seat:%d", i/500, i%500) }

// holdSeats holds n seats for a second, with tokens.
func holdSeats(n int) *State {
	s := New()
	s.Advance(Stamp{Agreed: today})
	for i := range n {
		do(s, Command{Verb: Set, Keys: [][]byte{seat(i)}, Values: keys("ann"), Expiry: After, N: 1000, Token: tokenAt(today, uint64(i))})
	}
	return s
}

func TestHoldNeverEndsEarly(t *testing.T) {
	s, start := New(), 1900*time.Microsecond
	s.Advance(Stamp{Log: start, Wall: today})
	expect(t, s, Command{Verb: Set, Keys: keys("a", "b"), Values: keys("ann", "ann"), Expiry: At, N: today + 100}, "1")
	expect(t, s, Command{Verb: Set, Keys: keys("far"), Values: keys(""), Expiry: After, N: math.MaxInt64}, "1")

	var r Reply
	s.Read((&Command{Verb: TTL, Keys: keys("a")}).Append(nil), time.Hour, &r)
	if r.Int != 0 {
		t.Fatalf("an overdue hold that the log has not ended has TTL %d", r.Int)
	}
	s.Advance(Stamp{Log: start + 100*time.Millisecond - 1, Wall: today + yearMillis})
	expect(t, s, Command{Verb: Exists, Keys: keys("a", "b", "far")}, "3")
	s.Advance(Stamp{Log: start + 101*time.Millisecond, Wall: today - yearMillis})
	s.Advance(Stamp{})
	expect(t, s, Command{Verb: Exists, Keys: keys("a", "b", "far")}, "1")
}

// The two clocks run together, but their milliseconds begin at different moments.
func TestOneUnixTimeIsOneExpiry(t *testing.T) {
	for phase := time.Duration(0); phase < time.Millisecond; phase += 125 * time.Microsecond {
		s := New()
		advance := func(elapsed time.Duration) {
			s.Advance(Stamp{Log: phase + elapsed, Wall: today + elapsed.Milliseconds()})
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

func TestWriteOfALaterVersionStopsTheReplica(t *testing.T) {
	for at, unknown := range [opHeaderBytes]byte{byte(verbsEnd), byte(conditionsEnd), byte(expiriesEnd), flagsKnown + 1} {
		op := (&Command{Verb: Set, Keys: keys("a"), Values: keys("ann")}).Append(nil)
		op[at] = unknown
		func() {
			defer func() {
				if got := recover(); got != errNewerWrite {
					t.Errorf("with %d at byte %d: %v", unknown, at, got)
				}
			}()
			New().Apply(op, nil)
		}()
	}
}

// Ticking only when Due says so ends every hold on time, frees all memory in small steps, and stops.
func TestIdleGroupEmptiesItself(t *testing.T) {
	s := holdSeats(50_000)
	for ticks := 0; ; ticks++ {
		at, ok := s.Due()
		if !ok {
			break
		}
		if gap := at - s.Now(); ticks > 1000 || gap < tickGapMin || s.Keys() > 0 && gap > 500*time.Millisecond {
			t.Fatalf("tick %d is due after %v", ticks, gap)
		}
		before := s.Keys()
		s.Advance(Stamp{Log: at, Agreed: today + at.Milliseconds()})
		if swept := before - s.Keys(); swept > 8*pageEntriesMax {
			t.Fatalf("one step swept %d keys", swept)
		}
		expect(t, s, Command{Verb: Count}, map[bool]string{true: "50000", false: "0"}[at < time.Second])
	}
	if s.Size() != 0 {
		t.Fatalf("%d bytes are left", s.Size())
	}
}

func TestSweepingKeepsUpWithLargeEntries(t *testing.T) {
	s := New()
	for entry := range 100 {
		s.Advance(Stamp{Log: time.Duration(entry) * time.Second})
		for i := range 3000 {
			do(s, Command{Verb: Set, Keys: [][]byte{seat(entry*3000 + i)}, Values: keys(""), Expiry: After, N: 1})
		}
	}
	if s.Keys() > 10_000 {
		t.Fatalf("%d keys are in memory, of which 3000 are live", s.Keys())
	}
}

func TestScanSurvivesGrowthAndRestore(t *testing.T) {
	s, next := holdSeats(2000), 2000
	seen := map[string]int{}
	for _, key := range scanAll(s, 100, func() {
		for range 100 {
			do(s, Command{Verb: Set, Keys: [][]byte{seat(next)}, Values: keys("bob")})
			next++
		}
		*s = *reload(t, s)
	}) {
		seen[key]++
	}
	for i := range 2000 {
		if n := seen[string(seat(i))]; n != 1 {
			t.Fatalf("seat %d was returned %d times", i, n)
		}
	}
}

func TestOversizedReplyChangesNothing(t *testing.T) {
	s := New()
	expect(t, s, Command{Verb: Set, Keys: keys("a"), Values: keys(strings.Repeat("x", ReplyBytesMax/2+1))}, "1")
	expect(t, s, Command{Verb: Get, Keys: keys("a", "a")}, ReplyTooLarge)
	expect(t, s, Command{Verb: Delete, Keys: keys("a", "a"), Previous: true}, ReplyTooLarge)
	expect(t, s, Command{Verb: Exists, Keys: keys("a")}, "1")
}

func TestFrozenIgnoresLaterWrites(t *testing.T) {
	s := holdSeats(5000)
	want, frozen, got := snapshot(s.Freeze()), s.Freeze(), make(chan []byte)
	go func() { got <- snapshot(frozen) }()
	for i := range 5000 {
		s.Advance(Stamp{Log: time.Duration(i) * 10 * time.Millisecond, Agreed: today + int64(i)*10})
		do(s, Command{Verb: Set, Keys: [][]byte{seat(i)}, Values: keys("bob")})
	}
	if !bytes.Equal(<-got, want) || !bytes.Equal(snapshot(frozen), want) {
		t.Fatal("the snapshot changed")
	}
}

func TestLoadRefusesAnythingButAWholeSnapshot(t *testing.T) {
	whole := snapshot(holdSeats(3).Freeze())
	bad := []io.Reader{
		io.MultiReader(bytes.NewReader(whole), strings.NewReader("x")),
		io.MultiReader(bytes.NewReader(whole), iotest.ErrReader(errors.New("bad checksum"))),
		io.MultiReader(bytes.NewReader([]byte{snapshotVersion + 1}), bytes.NewReader(whole[1:])),
	}
	for n := range whole {
		bad = append(bad, bytes.NewReader(whole[:n]))
	}
	for i, r := range bad {
		if _, err := Load(r); err == nil {
			t.Errorf("loaded bad snapshot %d", i)
		}
	}
}

func FuzzOp(f *testing.F) {
	for verb := Get; verb < verbsEnd; verb++ {
		c := Command{Verb: verb, Keys: [][]byte{seat(0)}, Values: keys("1"), N: 5, Expiry: After, Token: tokenAt(today, 9)}
		f.Add([]byte(c.Append(nil)))
	}
	f.Add([]byte((&Command{Verb: verbsEnd, Keys: [][]byte{seat(0)}}).Append(nil)))
	f.Fuzz(func(t *testing.T, op []byte) {
		s, r := holdSeats(2), new(Reply)
		before := s.Digest()
		if s.Read(op, 0, r); s.Digest() != before {
			t.Fatal("a read changed the state")
		}
		if Op(op).newer() {
			defer func() {
				if recover() != errNewerWrite || s.Digest() != before {
					t.Error("a later version's op was not refused untouched")
				}
			}()
		}
		if s.Apply(op, r); r.Err == Malformed && s.Digest() != before {
			t.Fatal("a malformed op changed the state")
		}
		if reload(t, s).Digest() != s.Digest() {
			t.Fatal("the state does not survive a snapshot")
		}
	})
}

func FuzzLoad(f *testing.F) {
	f.Add(snapshot(holdSeats(3).Freeze()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Load(bytes.NewReader(data)); err == nil {
			s.Advance(Stamp{Log: time.Second})
			do(s, increment(tokenAt(today, 1)))
			reload(t, s)
		}
	})
}
