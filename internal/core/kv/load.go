package kv

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// Load reads a snapshot, to the end of r. The state must be closed.
//
// Directories and backups outlive programs, so it also reads earlier versions. Version 5 has only strings, and no slots.
// In version 4 retry records name no slot either, so their tokens are only marked as spent, and there are three more clocks.
// Version 3 also has a watermark in place of the spans. Version 2 also has every value in its record, and version 1 lacks
// the restoration and one clock.
func Load(r io.Reader) (_ *State, err error) {
	s := New()
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	in := snapshotReader{in: bufio.NewReader(r)}
	in.version = in.number()
	if in.version > snapshotVersionWithNotes {
		return nil, fmt.Errorf("snapshot has format %d, and this program reads formats up to %d", in.version, snapshotVersionWithNotes)
	}
	in.require(in.version > 0)
	if in.head(s); in.version < 6 {
		in.keys(s, func(r record) { s.openSlot(placement.Slot(r.key)).put(r.key, r.value, r.expiry) })
	} else {
		in.slots(s)
	}
	if err := in.finish(s); err != nil {
		return nil, fmt.Errorf("reading snapshot: %w", err)
	}
	return s, nil
}

// head reads all that comes between the version and the keys.
func (r *snapshotReader) head(s *State) {
	if r.header(s); r.version >= 6 {
		r.ledger(&s.ledger)
		r.notes(&s.notes)
		r.inbox(s)
	}
}

// finish reads all that comes after the keys.
func (r *snapshotReader) finish(s *State) error {
	r.retries(s)
	s.ran.closeDue(s.now.Milliseconds())
	if s.notes.vouches() {
		r.awaited(s)
	} else {
		s.retries.awaited.forgetUntil(s.ran.closedUntil())
	}
	if r.err != nil {
		return r.err
	}
	// The caller's reader may only report a bad checksum at its end.
	if _, err := r.in.ReadByte(); err != io.EOF {
		return fmt.Errorf("at its end: %w", errors.Join(errDamaged, err))
	}
	s.reckon()
	s.keys.written = 0
	return nil
}

func (r *snapshotReader) header(s *State) {
	s.now = time.Duration(r.number())
	r.require(s.now >= 0 && s.now < math.MaxInt64-time.Minute)
	r.skipBefore(5, 2)
	if r.version < 4 {
		watermark, _ := r.number(), r.number()
		s.spend(0, int64(watermark)-1)
	}
	if r.version > 1 {
		r.skipBefore(5, 1)
		s.restoration = restorationOf(r.number)
	}
	if r.version > 3 {
		s.ran = tokenTimes{open: r.spans(), closed: r.spans()}
	}
}

func (r *snapshotReader) slots(s *State) {
	for tag := r.slotAfter(0); tag > 0; tag = r.slotAfter(tag) {
		slot := s.openSlot(uint16(tag - 1))
		slot.description, r.builder.table = r.description(), &slot.keys
		r.keys(s, func(rec record) {
			rec.rank = rankOf(slot.seed, rec.key)
			r.builder.add(rec)
		})
		r.builder.finish()
		s.declare(slot)
	}
}

// slotAfter returns the number of the next slot plus one, or 0 at the end.
func (r *snapshotReader) slotAfter(last uint64) uint64 {
	if tag := r.number(); tag > 0 && r.require(last < tag && tag <= Slots) {
		return tag
	}
	return 0
}

func (r *snapshotReader) description() (d description) {
	d.seed = r.number()
	for tag := r.number(); tag > 0 && r.require(tag <= uint64(attributesEnd)); tag = r.number() {
		d.attributes[tag-1] = bytes.Clone(r.bytes())
	}
	return d
}

func (r *snapshotReader) keys(s *State, add func(record)) {
	for rec, ok := r.keyRecord(s); ok; rec, ok = r.keyRecord(s) {
		add(rec)
	}
}

// keyRecord is record for a series of keys.
func (r *snapshotReader) keyRecord(s *State) (rec record, ok bool) {
	if rec, ok = r.record(s); ok && rec.value.Type == String && rec.value.Large == nil {
		rec.value = ValueOf(rec.value.Small)
	}
	return rec, ok && r.require(rec.value.Large == nil || len(rec.value.Small) == 0)
}

func (r *snapshotReader) retries(s *State) {
	for rec, ok := r.record(s); ok && r.require(len(rec.key) == len(Token{})); rec, ok = r.record(s) {
		token := Token(rec.key)
		if r.version < 5 {
			s.ran.note(token.UnixMilli(), s.now.Milliseconds())
		} else if r.require(isReply(rec.value)) {
			s.retries.add(token, rec.value.Small, rec.expiry, s.clock)
			if rec.value.Large != nil {
				s.retries.attach(token, rec.value.Large, s.clock)
			}
		}
	}
}

// isReply reports whether a retry record could hold the value.
func isReply(v Value) bool {
	return v.Type == String && slotBytes <= len(v.Small) && len(v.Small) <= slotBytes+RecordBytesMax
}

// record returns the next record, which is valid until the next read, or false at the end of a series.
func (r *snapshotReader) record(s *State) (rec record, ok bool) {
	tag := r.number()
	if tag == 0 {
		return rec, false
	}
	rec.expiry = r.expiry()
	if r.version < 6 {
		rec.key, rec.value = r.untypedRecord(tag)
	} else if r.require(tag <= uint64(typesEnd)) {
		r.key = append(r.key[:0], r.bytes()...)
		rec.key, rec.value = r.key, r.value(s, Type(tag-1))
	}
	return rec, r.require(len(rec.key) <= KeyBytesMax)
}

func (r *snapshotReader) value(s *State, t Type) Value {
	if t == String {
		r.small = append(r.small[:0], r.bytes()...)
		return Value{Small: r.small, Large: r.large()}
	}
	s.borrowed = slices.Grow(s.borrowed[:0], smallBytesMax) // A small collection grows there, and so leaves no garbage.
	elements := tree.Unpack(s.borrowed)
	count := r.number()
	for i := uint64(0); i < count && r.err == nil; i++ {
		r.name = append(r.name[:0], r.bytes()...)
		elements.Put(r.name, r.bytes())
	}
	r.require(uint64(elements.Len()) == count)
	return s.collection(t, elements)
}

// untypedRecord reads the rest of a record of version 5 or earlier, which began with the size of its key and small value.
func (r *snapshotReader) untypedRecord(size uint64) (key []byte, v Value) {
	if r.version > 2 {
		v.Large = r.large()
	}
	d := wire.NewDecoder(r.take(size))
	key, v.Small = d.Bytes(), d.Rest()
	r.require(d.Err() == nil)
	return key, v
}
