package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// Tools send the commands of a restore, so one may be anything.
func TestAMalformedBatchDoesNothing(t *testing.T) {
	s := holdSeats(1)
	before := s.Digest()
	for i, b := range []Batch{
		{}, cmd("nosuch"), cmd("exec"), cmd("get"), cmd("incr", "a", "b"), cmd("get", strings.Repeat("k", kv.KeyBytesMax+1)),
		cmd(Close), cmd(Fill, "a", "x", 0), cmd(Count, "a"), restoring(1, cmd(Close, "a")), restoring(1, once(tokenAt(today, 1), cmd(Close))),
	} {
		var read, run Reply
		s.Read(b, 0, &read)
		s.Apply(b, &run)
		s.runner.Prefetch(s.State, &b, new(kv.Prefetcher))
		if read.Err != Malformed || run.Err != Malformed || s.Digest() != before {
			t.Errorf("batch %d got %v and %v", i, read.Err, run.Err)
		}
	}
	expect(t, s, cmd("exists", strings.Repeat("k", kv.KeyBytesMax)), "0")
}

func TestNeitherViewRunsTheOthersCommands(t *testing.T) {
	s, r := holdSeats(1), new(Reply)
	if s.Read(increment(kv.Token{}), 0, r); r.Err != Malformed {
		t.Errorf("a write to what is committed got %v", r.Err)
	}
	freeze := cmd(Freeze)
	if s.Apply(freeze, r); r.Err != Malformed {
		t.Errorf("freezing a draft got %v", r.Err)
	}
	if s.Read(freeze, 0, r); r.Frozen == nil {
		t.Errorf("freezing the state got %v", r.Err)
	}
}

// A retry record outlives an upgrade, so neither what it hashes nor how it holds a reply may change.
func TestTheFormatOfARetryRecord(t *testing.T) {
	s, c := newLeader(), increment(tokenAt(today, 1))
	s.Advance(stamp{Agreed: today})
	expect(t, s, c, "1")
	sum := sha256.Sum256([]byte("\x02\x04incr\x01n"))
	want := slices.Concat(sum[:8], []byte{16}, sum[9:25], binary.BigEndian.AppendUint16(nil, c.Slot), []byte{0}, []byte{3, 2})
	if record, _ := kv.NewOverlay(s.State).Draft(s.Now()).Recall(c.Token); !bytes.Equal(record.Small, want) {
		t.Errorf("the record is %x, not %x", record.Small, want)
	}
}

func TestATokenIsTimelyByJustTheClocksThatWouldRunIt(t *testing.T) {
	op := increment(tokenAt(today, 1))
	for _, clock := range []int64{today - 30_001, today - 30_000, today + 30_000, today + 30_001} {
		s, r := newLeader(), new(Reply)
		s.Advance(stamp{Agreed: clock})
		if s.Apply(op, r); op.Timely(clock) != (r.Err == OK) {
			t.Errorf("%d ms off, it got %v", clock-today, r.Err)
		}
	}
	if !new(cmd("del", "k")).Timely(today) {
		t.Error("an op with no token is not")
	}
}

// A copy that was delayed must not succeed after its client has been told of a failure.
func TestAnErrorIsRememberedLikeAnyReply(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	do(s, cmd("set", "n", "ann"))
	expect(t, s, increment(tokenAt(today, 1)), ErrNotInteger)
	do(s, cmd("del", "n"))
	expect(t, reload(t, s), increment(tokenAt(today, 1)), ErrNotInteger)
	expect(t, s, once(tokenAt(today, 2), cmd("msetex", 0, "a", "x")), errKeyCount) // It has no key.
}

func TestAFailedCommandRepliesWithNoValues(t *testing.T) {
	s, half := newLeader(), strings.Repeat("x", reply.BytesMax/2)
	do(s, cmd("mset", "{t}a", half, "{t}b", "x"))
	expect(t, s, cmd("mget", "{t}a", "{t}a"), "['"+half+"' '"+half+"']")
	expect(t, s, cmd("mget", "{t}a", "{t}a", "{t}b", "{t}none"), errReplyTooLarge)
	expect(t, s, cmd("mset", "{t}a", "x", "{t}b"), ErrArity("mset"))
}

func TestTheEdgesOfNumbersAndTimes(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Log: time.Second + 1, Wall: today})
	expect(t, s, cmd("incrby", "n", math.MinInt64), "-9223372036854775808")
	expect(t, s, cmd("decr", "n"), errOverflow)
	expect(t, s, cmd("pexpire", "n", 100), "1")
	expect(t, s, cmd("pttl", "n"), "100")
	expect(t, s, cmd("pexpire", "n", 100, "xx", "lt"), "0")
	expect(t, s, cmd("pexpire", "n", 99, "xx", "lt"), "1")
	expect(t, s, cmd("pexpire", "n", 0), "1") // The key goes, although log time is rounded up.
	expect(t, s, cmd("exists", "n"), "0")
	expect(t, s, cmd("set", "n", 1), "OK")
	expect(t, s, cmd("pexpireat", "n", math.MinInt64), "1")
	expect(t, s, cmd("exists", "n"), "0")
	s.Advance(stamp{Log: 2 * time.Second, Wall: -today}) // a clock before 1970 counts as 1970
	do(s, cmd("set", "n", "1", "pxat", math.MaxInt64))
	expect(t, s, cmd("exists", "n"), "1")
}

// A snapshot may hold any bytes for one.
func TestARecordThatIsCutShortMatchesNoOp(t *testing.T) {
	token := tokenAt(today, 1)
	expect(t, withRecord(token, []byte{1}), increment(token), TokenTooOld)
}

func TestAClosedGroupShowsAReaderNothing(t *testing.T) {
	s, r := newLeader(), new(Reply)
	do(s, restoring(monday, cmd(Close)))
	if s.Read(cmd(Freeze), 0, r); r.Err != Restoring || r.Frozen != nil {
		t.Errorf("it got %+v", r)
	}
}

func TestTheWallClocksNextMillisecondMovesNoUnixTime(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Log: time.Second, Wall: today})
	do(s, cmd("set", "a", "ann", "pxat", today+100))
	s.Advance(stamp{Log: time.Second, Wall: today + 1})
	expect(t, s, cmd("pexpireat", "a", today+100, "lt"), "0")
}

func TestATTLGoesByNoTimeBeforeTheLogs(t *testing.T) {
	s, r := holdSeats(1), new(Reply)
	s.Advance(stamp{Log: 400 * time.Millisecond})
	if s.Read(cmd("pttl", seat(0)), 0, r); r.First().Int != 600 {
		t.Errorf("it is %d", r.First().Int)
	}
}
