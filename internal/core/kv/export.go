package kv

import (
	"encoding/binary"
	"iter"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file is the giver's side of a handoff, and intake.go is the taker's. Slots travel as parts, which are series of
// effects like entries. But a part has no stamps, and in place of a key's life it has its expiry, in the giver's log time.

// An Export is the effects that bring a copy of some slots up to date. It may be read on any thread.
type Export iter.Seq[Effect]

// Parts yields the effects in parts of about so many bytes, which it asks anew for each. A part is valid until the next.
func (x Export) Parts(bytes func() int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var part []byte
		size := bytes()
		for e := range x {
			if len(part) >= size && !e.completesRecord() {
				if !yield(part) {
					return
				}
				part, size = part[:0], bytes()
			}
			part = e.append(part)
		}
		if len(part) > 0 {
			yield(part)
		}
	}
}

// completesRecord reports whether an effect belongs with the record before it, which may expire before the next part.
func (e *Effect) completesRecord() bool {
	return e.Kind == Attach || e.Kind == Await && e.N == awaiting
}

// HasLife reports whether the N of an effect is a key's life.
func (k Kind) HasLife() bool { return k == Put || k == Create || k == Renew || k == Purge }

func slotOfRecord(stored []byte) uint16 { return binary.BigEndian.Uint16(stored) }

// Bytes returns about how much memory the slot's committed keys take.
func (tx Tx) Bytes() int64 { return tx.committed().keys.bytes + tx.committed().reserved }

// Export returns all that some slots had, with their retry records. After a Vouch, it has their awaited records too, and begins by saying so.
// The result may be read once, which ends f. It is whole only if f then has no Err.
func (f *Frozen) Export(slots placement.SlotRange) Export {
	return func(yield func(Effect) bool) {
		defer f.End()
		defer f.hold()()
		more := !f.notes.vouches() || yield(Effect{Kind: Vouch, N: uint64(f.awaited.forgotten)})
		more = more && f.exportRecords(slots, yield)
		for i := 0; more && i < len(f.slots); i++ {
			more = !slots.Has(f.slots[i].number) || f.exportSlot(&f.slots[i], yield)
		}
	}
}

// exportRecords comes before the keys. A record can only get a large value from a key, so each such value is
// put under a temporary one. It is thus sent and stored once, however many records share it.
func (f *Frozen) exportRecords(slots placement.SlotRange, yield func(Effect) bool) bool {
	type shared struct {
		slot  uint16
		large *Large
	}
	temporary, borrowed := map[shared][]byte{}, map[uint16]bool{}
	for r, awaited := range f.travellingRecords() {
		slot := slotOfRecord(r.value.Small)
		if !slots.Has(slot) {
			continue
		}
		value := shared{slot, r.value.Large}
		if value.large != nil && temporary[value] == nil {
			temporary[value], borrowed[slot] = []byte(strconv.Itoa(len(temporary))), true
			if !yield(Effect{Kind: Put, Slot: slot, Key: temporary[value], Value: r.value.Bytes(), N: Never}) {
				return false
			}
		}
		if !yield(Effect{Kind: Remember, Key: r.key, Value: r.value.Small, N: f.lifeUntil(r.expiry)}) {
			return false
		}
		if value.large != nil && !yield(Effect{Kind: Attach, Slot: slot, Key: temporary[value], Value: r.key}) {
			return false
		}
		// The taker would go by the token's mark.
		if f.notes.vouches() && awaited != retry.IsAwaited(Token(r.key)) && !yield(Effect{Kind: Await, Slot: slot, Key: r.key, N: wire.Bit(awaited)}) {
			return false
		}
	}
	for slot := range slots.All() {
		if borrowed[slot] && !yield(Effect{Kind: Flush, Slot: slot}) {
			return false
		}
	}
	return true
}

func (f *Frozen) exportSlot(s *frozenSlot, yield func(Effect) bool) bool {
	if !yield(Effect{Kind: Seed, Slot: s.number, N: s.seed}) {
		return false
	}
	for a := Ownership + 1; a < attributesEnd; a++ {
		if len(s.attributes[a]) > 0 && !yield(Effect{Kind: Describe, Slot: s.number, N: uint64(a), Value: s.attributes[a]}) {
			return false
		}
	}
	for r := range s.keys.all() {
		if (!f.expired(r.expiry) || s.keepsExpired) && !s.keyEffects(r, uint64(r.expiry), yield) {
			return false
		}
	}
	return f.Err() == nil
}

// keyEffects yields those that make a key. The expiry is in the form that their reader expects.
func (s *frozenSlot) keyEffects(r record, expiry uint64, yield func(Effect) bool) bool {
	slot := s.number
	if r.value.Type == String {
		return s.keys.moment.Err() == nil && yield(Effect{Kind: Put, Slot: slot, Key: r.key, Value: r.value.Bytes(), N: expiry})
	}
	if !yield(Effect{Kind: Create, Slot: slot, Key: r.key, Value: []byte{byte(r.value.Type)}, N: expiry}) {
		return false
	}
	_, elements := s.keys.elementsOf(r.value)
	for name, value := range elements {
		if !yield(Effect{Kind: PutElement, Slot: slot, Key: r.key, Name: name, Value: value}) {
			return false
		}
	}
	return s.keys.moment.Err() == nil
}

// A Backlog gathers what has been committed in some slots since they were exported.
type Backlog struct {
	Slots   placement.SlotRange
	vouched bool     // The taker has been told that it gets all awaited records, so it must hear of a time that is closed without them.
	pieces  [][]byte // There is one for each entry, so that a long backlog is never copied.
	bytes   int
}

// Backlog returns an empty one, to follow an Export that is made now.
func (s *State) Backlog(slots placement.SlotRange) *Backlog {
	return &Backlog{Slots: slots, vouched: s.notes.vouches()}
}

// Add takes in the next committed entry.
func (b *Backlog) Add(entry []byte) {
	var piece []byte
	var at clock
	for e := range Effects(entry) {
		if e.Kind == Stamp {
			at.now = time.Duration(e.N)
		} else if e.Kind.HasLife() {
			e.N = uint64(at.expiryAfter(e.N))
		}
		if travels(e, b.Slots) || b.vouched && e.Kind == Exhaust {
			piece = e.append(piece)
		}
	}
	if len(piece) > 0 {
		b.pieces, b.bytes = append(b.pieces, piece), b.bytes+cap(piece)
	}
}

// travels reports whether an effect is one that the taker of some slots must have.
func travels(e Effect, slots placement.SlotRange) bool {
	if e.Kind == Remember {
		return len(e.Key) == len(Token{}) && len(e.Value) >= slotBytes && slots.Has(slotOfRecord(e.Value))
	}
	return kinds[e.Kind].hasSlot && slots.Has(e.Slot) && (e.Kind != Describe || Attribute(e.N) != Ownership)
}

// TravellingBytes returns how much the draft will add to the backlog of some slots.
func (d *Draft) TravellingBytes(slots placement.SlotRange) int {
	b := Backlog{Slots: slots}
	b.Add(d.record)
	b.Add(d.effects)
	return b.Bytes()
}

// Bytes returns the memory that the backlog takes.
func (b *Backlog) Bytes() int { return b.bytes }

// Drain returns the backlog, and empties it.
func (b *Backlog) Drain() Export {
	pieces := b.pieces
	b.pieces, b.bytes = nil, 0
	return func(yield func(Effect) bool) {
		for _, piece := range pieces {
			for e := range Effects(piece) {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// Closing returns what a taker needs after the last part: the giver's log time, and the times of the tokens that it has forgotten.
func (s *State) Closing() []byte {
	b := wire.AppendUints(nil, uint64(s.now.Milliseconds()))
	for _, span := range s.ran.closed {
		b = wire.AppendUints(b, uint64(span.From), uint64(span.To))
	}
	return b
}
