package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/wire"
)

// A token never runs twice, whatever any clock does, because of two rules:
//
//   - by the time that its record expires, a closed span covers the time at which it was made;
//   - a token in a closed span never runs, and closed spans only grow.
//
// Records expire by log time, within about a minute. So wall clocks only decide which unseen tokens
// are turned away, and when they have been wrong, nothing stays closed but the times of tokens that ran.

// retryWindowMillis is how far an unseen token may be from the agreed time, either way,
// and the least log time for which a reply is kept.
const retryWindowMillis = 30_000

// rank orders tokens by age: new records land on the last page, and old ones leave from the first.
func (t *Token) rank() uint64 { return binary.BigEndian.Uint64(t[:]) }

func (s *State) writeOnce(op Op, c *Command, r *Reply) {
	made, rank := c.Token.unixMilli(), c.Token.rank()
	fingerprint := xxhash.Sum64(op)

	// An expired record may still be in memory here and not on another replica, so it must not count.
	if kept, expiry, found := s.retries.get(rank, c.Token[:]); found && !s.expired(expiry) {
		if first, _ := decodeRetry(kept, r); first != fingerprint {
			r.Reset()
			r.Err = TokenReused
		}
		return
	}
	switch {
	case made < s.Agreed-retryWindowMillis || s.Spent(made):
		r.Err = TokenTooOld
	case made-retryWindowMillis > s.Agreed:
		r.Err = TokenTooNew
	default:
		whole := &s.whole // whatever r's Budget says, the record is the same on every replica
		s.write(c, whole)
		expiry := s.recordExpiry(made)
		s.ran.note(made, expiry)
		record := s.remember(&c.Token, fingerprint, whole, expiry)
		whole.Reset()
		decodeRetry(record, r)
	}
}

// Adds reports whether a node that is out of memory must refuse op: whether it can add a key, lengthen a
// value, or add a retry record when those already take so many bytes. A repeat of a token adds nothing.
func (s *State) Adds(op Op, retryBytesMax int64) bool {
	c := &s.command
	if !op.Writes() || !c.Decode(op) {
		return false
	}
	grows := c.Verb == Set || c.Verb == Incr
	if c.Token == (Token{}) {
		return grows
	}
	_, _, repeat := s.retries.get(c.Token.rank(), c.Token[:])
	return !repeat && (grows || s.retries.bytes > retryBytesMax)
}

// recordExpiry outlasts the token's own window, so that a client whose clock is ahead closes no time that others
// have yet to use. It is a whole second, so that records leave whole pages at a time.
func (s *State) recordExpiry(made int64) int64 {
	return (millisUp(s.Log) + max(0, made-s.Agreed) + retryWindowMillis + 999) / 1000 * 1000
}

// Spent reports whether an unseen token of this Unix millisecond is refused, as it may be one that was forgotten.
func (s *State) Spent(made int64) bool { return s.ran.closed.cover(made) }

// spend closes a stretch of time in which tokens ran elsewhere.
func (s *State) spend(from, to int64) {
	if now := s.Log.Milliseconds(); 0 <= from && from <= to {
		s.ran.closed = s.ran.closed.add(Span{from, to, now}, now)
	}
}

// Timely reports whether the clock is near enough to op's token for that to run. Any clock will do without a token.
func (op Op) Timely(clock int64) bool {
	if !op.HasToken() {
		return true
	}
	made := Token(op[opHeaderBytes:]).unixMilli()
	return clock-retryWindowMillis <= made && made-retryWindowMillis <= clock
}

// remember stores a retry record: the op's fingerprint, the error, the number, then the reply's one value
// if it has any. A small one follows its length plus one, or 0 if absent; a large one is referred to.
// The result is valid until the next command.
func (s *State) remember(token *Token, fingerprint uint64, r *Reply, expiry int64) (record value) {
	b := binary.LittleEndian.AppendUint64(s.buffer[:0], fingerprint)
	b = binary.AppendVarint(append(b, byte(r.Err)), r.Int)
	if r.Len() > 0 {
		record.large = r.spans[0].large
		if small, present := r.Value(0); !present {
			b = append(b, 0)
		} else if record.large == nil {
			b = append(binary.AppendUvarint(b, uint64(len(small))+1), small...)
		}
	}
	s.buffer, record.small = b, b
	s.retries.put(token.rank(), token[:], record, expiry)
	return record
}

func decodeRetry(record value, r *Reply) (fingerprint uint64, ok bool) {
	d := wire.NewDecoder(record.small)
	header := d.Take(9)
	if d.Err() != nil {
		return 0, false
	}
	r.Err, r.Int = Error(header[8]), d.Int()
	if record.large != nil {
		r.add(value{large: record.large}, true)
	} else if d.More() {
		n := d.Uint()
		r.add(valueOf(d.Take(max(n, 1)-1)), n > 0) // older snapshots have large values here too
	}
	return binary.LittleEndian.Uint64(header), d.Err() == nil && !d.More() && r.Err <= TokenTooOld
}
