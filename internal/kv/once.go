package kv

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/wire"
)

// A token never runs twice, whatever any clock does, because of two rules:
//
//   - its record is kept until the token is older than the watermark;
//   - a token older than the watermark never runs, and the watermark only rises.
//
// Clocks only decide how soon memory comes back and which unseen tokens are turned away.

// retryWindowMillis is how far an unseen token may be from the majority's clocks, either way,
// and the least log time for which a reply is kept.
const retryWindowMillis = 30_000

// rank orders tokens by age: new records land on the last page, and old ones leave from the first.
func (t *Token) rank() uint64 { return binary.BigEndian.Uint64(t[:]) }

func (s *State) writeOnce(op Op, c *Command, r *Reply) {
	made, rank := c.Token.unixMilli(), c.Token.rank()
	fingerprint := xxhash.Sum64(op)

	// A forgotten record may still be in memory here and not on another replica, so it must not count.
	if kept, expiry, found := s.retries.get(rank, c.Token[:]); found && !s.forgotten(rank, expiry) {
		if first, _ := decodeRetry(kept, r); first != fingerprint {
			r.Reset()
			r.Err = TokenReused
		}
		return
	}
	switch {
	case made < max(s.watermark, s.Agreed-retryWindowMillis):
		r.Err = TokenTooOld
	case made-retryWindowMillis > s.Agreed:
		r.Err = TokenTooNew
	default:
		whole := &s.whole // whatever r's Budget says, the record is the same on every replica
		s.write(c, whole)
		s.newestToken = max(s.newestToken, made)
		record := s.remember(&c.Token, fingerprint, whole, millisUp(s.Log)+retryWindowMillis)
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

// raiseWatermark follows the majority's clocks, but only just past the newest token that ran, since
// there is nothing later to forget. So if those clocks leap a year and come back, so does service.
func (c *clocks) raiseWatermark() {
	c.watermark = max(c.watermark, min(c.Agreed-retryWindowMillis, c.newestToken+1))
}

// TokensBefore returns a Unix millisecond before which every token was made that has run here,
// or in a cluster from which this one was restored.
func (s *State) TokensBefore() int64 { return max(s.newestToken+1, s.watermark) }

func (c *clocks) forgotten(rank uint64, expiry int64) bool {
	return int64(rank>>16) < c.watermark && c.expired(expiry)
}

// canForgetPage reports whether all of the oldest page of retry records is forgotten.
func (s *State) canForgetPage() bool {
	if s.retries.records == 0 {
		return false
	}
	for _, e := range slices.Backward(s.retries.pages[0].entries) {
		if !s.forgotten(e.rank, e.expiry) {
			return false
		}
	}
	return true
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
