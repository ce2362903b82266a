package command

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// Tools send ops, so one may be anything.
func TestAMalformedOpDoesNothing(t *testing.T) {
	token, set := tokenAt(today, 1), (&Command{Verb: Set, Keys: keys("a"), Values: keys("x")}).Append(nil)
	with := func(at int, b byte) Op {
		op := bytes.Clone(set)
		op[at] = b
		return op
	}
	ops := []Op{
		with(1, byte(conditionsEnd)), with(2, byte(expiriesEnd)), with(3, flagsKnown+1), append(bytes.Clone(set), 0),
		append(bytes.Clone(set[:opHeaderBytes+3]), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f), // a count of keys
	}
	for n := range set {
		ops = append(ops, set[:n])
	}
	for _, c := range []Command{
		{Verb: Close, Backup: 1, Token: token}, {Verb: Close}, {Verb: Close, Backup: 1, Keys: keys("a")}, {Verb: Count, Keys: keys("a")},
		{Verb: Delete, Keys: keys("a", "b"), Previous: true, Token: token}, {Verb: Incr, Keys: keys("a", "b")}, {Verb: Get},
		{Verb: Get, Keys: keys(strings.Repeat("k", kv.KeyBytesMax+1))},
	} {
		ops = append(ops, c.Append(nil))
	}
	s := holdSeats(1)
	before := s.Digest()
	for i, op := range ops {
		var read, run Reply
		s.Read(op, 0, &read)
		s.Apply(op, &run)
		if op.Writes(); read.Err != Malformed || run.Err != Malformed || s.Digest() != before || s.runner.Keys(op) != nil {
			t.Errorf("op %d got %v and %v", i, read.Err, run.Err)
		}
		op.WholeGroup()
		op.Timely(0)
	}
	expect(t, s, Command{Verb: Exists, Keys: keys(strings.Repeat("k", kv.KeyBytesMax))}, "0")
	if got := s.runner.Keys(set); len(got) != 1 {
		t.Errorf("a good op has the keys %q", got)
	}
}

func TestNeitherViewRunsTheOthersCommands(t *testing.T) {
	s, r := holdSeats(1), new(Reply)
	if s.Read(new(increment(kv.Token{})).Append(nil), 0, r); r.Err != Malformed {
		t.Errorf("a write to what is committed got %v", r.Err)
	}
	freeze := (&Command{Verb: Freeze}).Append(nil)
	if s.Apply(freeze, r); r.Err != Malformed {
		t.Errorf("freezing a draft got %v", r.Err)
	}
	if s.Read(freeze, 0, r); r.Frozen == nil {
		t.Errorf("freezing the state got %v", r.Err)
	}
}

// A retry record has the hash of these bytes, and outlives an upgrade.
func TestAnOpHasOnlyThePartsThatItUses(t *testing.T) {
	if got := (&Command{Verb: Get, Keys: keys("a")}).Append(nil); string(got) != "\x01\x00\x00\x00\x00\x00\x00\x01\x01a" {
		t.Errorf("it is %q", got)
	}
}

func TestATokenIsTimelyByJustTheClocksThatWouldRunIt(t *testing.T) {
	op := new(increment(tokenAt(today, 1))).Append(nil)
	for _, clock := range []int64{today - 30_001, today - 30_000, today + 30_000, today + 30_001} {
		s, r := newLeader(), new(Reply)
		s.Advance(stamp{Agreed: clock})
		if s.Apply(op, r); op.Timely(clock) != (r.Err == OK) {
			t.Errorf("%d ms off, it got %v", clock-today, r.Err)
		}
	}
	if !(&Command{Verb: Delete, Keys: keys("a key as long as a token")}).Append(nil).Timely(today) {
		t.Error("an op with no token is not")
	}
}

// A copy that was delayed must not succeed after its client has been told of a failure.
func TestAnErrorIsRememberedLikeAnyReply(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	do(s, Command{Verb: Set, Keys: keys("n"), Values: keys("ann")})
	expect(t, s, increment(tokenAt(today, 1)), NotInteger)
	do(s, Command{Verb: Delete, Keys: keys("n")})
	expect(t, reload(t, s), increment(tokenAt(today, 1)), NotInteger)
	expect(t, s, Command{Verb: Open, Token: tokenAt(today, 2)}, "0") // it has no key, and so no slot
}

func TestAFailedCommandRepliesWithNoValues(t *testing.T) {
	s, half := newLeader(), strings.Repeat("x", ReplyBytesMax/2)
	do(s, Command{Verb: Set, Keys: keys("a", "b"), Values: keys(half, "x")})
	for _, tc := range []struct {
		Command
		values int
	}{
		{Command{Verb: Get, Keys: keys("a", "a")}, 2},
		{Command{Verb: Get, Keys: keys("a", "a", "b", "none")}, 0},
		{Command{Verb: Incr, Keys: keys("b"), Previous: true}, 0},
	} {
		var r Reply
		if s.Apply(tc.Append(nil), &r); r.Len() != tc.values || r.Err == OK != (tc.values > 0) {
			t.Errorf("%s got %d values and %v", tc.Keys, r.Len(), r.Err)
		}
	}
}

func TestTheEdgesOfNumbersAndTimes(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Log: time.Second + 1, Wall: today})
	for _, step := range []struct {
		Command
		want any
	}{
		{Command{Verb: Incr, N: math.MinInt64}, "-9223372036854775808"},
		{Command{Verb: Incr, N: -1}, Overflow},
		{Command{Verb: Expire, Expiry: After, N: 100}, "1"},
		{Command{Verb: TTL}, "100"},
		{Command{Verb: Expire, If: IfShortensXX, Expiry: After, N: 100}, "0"},
		{Command{Verb: Expire, If: IfShortensXX, Expiry: After, N: 99}, "1"},
		{Command{Verb: Expire, Expiry: After, N: 0}, "1"}, // though log time is rounded up
		{Command{Verb: Exists}, "0"},
		{Command{Verb: Set, Expiry: At, N: math.MinInt64}, "1"},
		{Command{Verb: Exists}, "0"},
	} {
		step.Keys, step.Values = keys("n"), keys("1")
		expect(t, s, step.Command, step.want)
	}
	s.Advance(stamp{Log: 2 * time.Second, Wall: -today}) // a clock before 1970 counts as 1970
	do(s, Command{Verb: Set, Keys: keys("n"), Values: keys("1"), Expiry: At, N: math.MaxInt64})
	expect(t, s, Command{Verb: Exists, Keys: keys("n")}, "1")
}

// A snapshot may hold any bytes for one.
func TestARecordThatIsCutShortMatchesNoOp(t *testing.T) {
	token := tokenAt(today, 1)
	expect(t, withRecord(token, []byte{1}), increment(token), TokenTooOld)
}

func TestAClosedGroupShowsAReaderNothing(t *testing.T) {
	s, r := newLeader(), new(Reply)
	do(s, Command{Verb: Close, Backup: monday})
	if s.Read((&Command{Verb: Freeze}).Append(nil), 0, r); r.Err != Restoring || r.Frozen != nil {
		t.Errorf("it got %+v", r)
	}
}

func TestTheWallClocksNextMillisecondMovesNoUnixTime(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Log: time.Second, Wall: today})
	do(s, Command{Verb: Set, Keys: keys("a"), Values: keys("ann"), Expiry: At, N: today + 100})
	s.Advance(stamp{Log: time.Second, Wall: today + 1})
	expect(t, s, Command{Verb: Expire, Keys: keys("a"), If: IfShortens, Expiry: At, N: today + 100}, "0")
}

func TestATTLGoesByNoTimeBeforeTheLogs(t *testing.T) {
	s, r := holdSeats(1), new(Reply)
	s.Advance(stamp{Log: 400 * time.Millisecond})
	if s.Read((&Command{Verb: TTL, Keys: [][]byte{seat(0)}}).Append(nil), 0, r); r.Int != 600 {
		t.Errorf("it is %d", r.Int)
	}
}
