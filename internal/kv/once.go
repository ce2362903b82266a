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

// entryKeptBytesMax bounds the values that one log entry's retry records hold, give or take the last.
// They are copies that a few bytes of request can ask for, and the memory limit is checked only between entries.
const entryKeptBytesMax = 4 << 20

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
	case c.Previous && s.entryKeptBytes >= entryKeptBytesMax:
		r.Err = TooMuchToKeep
	default:
		budget := r.Budget
		r.Budget = nil // the record must be whole, and the same on every replica
		s.write(c, r)
		r.Budget = budget
		s.entryKeptBytes += len(r.data)
		s.newestToken = max(s.newestToken, made)
		s.buffer = appendRetry(s.buffer[:0], fingerprint, r)
		s.retries.put(rank, c.Token[:], s.buffer, millisUp(s.Log)+retryWindowMillis)
	}
}

// Remembers reports whether op has a token that has run, so that applying it adds nothing.
func (s *State) Remembers(op Op) bool {
	c := &s.command
	if !c.Decode(op) || c.Token == (Token{}) {
		return false
	}
	_, _, found := s.retries.get(c.Token.rank(), c.Token[:])
	return found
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

// appendRetry encodes a retry record: the op's fingerprint, the error, the number, then each
// value after its length plus one, or 0 if absent.
func appendRetry(to []byte, fingerprint uint64, r *Reply) []byte {
	to = binary.LittleEndian.AppendUint64(to, fingerprint)
	to = binary.AppendVarint(append(to, byte(r.Err)), r.Int)
	for i := range r.Len() {
		if value, present := r.Value(i); present {
			to = append(binary.AppendUvarint(to, uint64(len(value))+1), value...)
		} else {
			to = append(to, 0)
		}
	}
	return to
}

func decodeRetry(record []byte, r *Reply) (fingerprint uint64, ok bool) {
	d := wire.NewDecoder(record)
	header := d.Take(9)
	if d.Err() != nil {
		return 0, false
	}
	r.Err, r.Int = Error(header[8]), d.Int()
	for d.More() {
		n := d.Uint()
		r.Add(d.Take(max(n, 1)-1), n > 0)
	}
	return binary.LittleEndian.Uint64(header), d.Err() == nil && r.Err <= TokenTooOld
}
