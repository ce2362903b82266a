package kv

import "encoding/binary"

// A token never runs twice, whatever any clock does, because of two rules:
//
//   - by the time that its record expires, a closed span covers the time at which it was made;
//   - a token in a closed span never runs, and closed spans only grow.
//
// Records expire by log time, within about a minute. So wall clocks only decide which unseen tokens
// are turned away, and when they have been wrong, nothing stays closed but the times of tokens that ran.

// RetryWindowMillis is how far an unseen token may be from the leader's idea of the time, either way,
// and the least log time for which a reply is kept.
const RetryWindowMillis = 30_000

// A Token is a UUIDv7: it begins with the time at which it was made.
type Token [16]byte

// UnixMilli returns that time.
func (t Token) UnixMilli() int64 { return int64(binary.BigEndian.Uint64(t[:]) >> 16) }

// A Record is what a token's write was told. It is stored as its slot, then its reply.
type Record struct {
	Token  Token
	Slot   uint16 // of the write's keys, with which it must move
	Expiry int64
	// Reply has at most RecordBytesMax small bytes. Its large value, if any, is the one that Key had before the write, unless it is the record's Own.
	Reply Value
	Key   []byte
	Own   bool
	// Awaited has the record kept until it is confirmed, even if its token lacks the mark. That needs format level 12.
	Awaited bool
}

// RecordBytesMax leaves room for a few small values.
const RecordBytesMax = 4 * smallBytesMax

const slotBytes = 2

// Spent reports whether an unseen token of this Unix millisecond is refused, as it may be one that was forgotten.
func (s *State) Spent(made int64) bool { return s.ran.closed.cover(made) }

// SpentTimes is a copy of what Spent goes by.
type SpentTimes struct{ closed Spans }

// CopyFrom reuses the memory of the last copy.
func (t *SpentTimes) CopyFrom(s *State) { t.closed = append(t.closed[:0], s.ran.closed...) }

// Spent is State.Spent, as of the copy.
func (t *SpentTimes) Spent(made int64) bool { return t.closed.cover(made) }

// spend closes a stretch of time in which tokens ran elsewhere, and whose awaited records are missing.
func (s *State) spend(from, to int64) {
	if s.closeTime(from, to) {
		s.retries.awaited.forgetUntil(to)
	}
}

// closeTime reports whether the stretch has any time in it.
func (s *State) closeTime(from, to int64) bool {
	if from < 0 || to < from {
		return false
	}
	now := s.now.Milliseconds()
	s.ran.closed = s.ran.closed.add(Span{from, to, now}, now)
	return true
}
