package kv

import (
	"iter"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Slots is the number of slots: those to which keys hash, and then one for each of the databases 1 to 15.
const Slots = placement.AllSlots

// An Attribute is a few bytes that are replicated with a slot, and that outlast its keys. What they mean is up to
// the package that sets them. Attributes are stored in logs and snapshots: never renumber them.
type Attribute uint8

const (
	Ownership  Attribute = iota // The slot's version, and how far it is in a move between groups.
	Feeds                       // The slot's Declarations.
	TimeTold                    // The latest TIME that a writer of the slot was told.
	FieldClock                  // The time by which its hashes' fields expire. It is empty until one has had a deadline.

	attributesEnd
)

// A slot is one slot's part of a state.
type slot struct {
	description
	declared Declarations // This is the attribute Feeds.
	keys     table

	reserved   int64 // This is its part of the state's.
	unreckoned bool
}

// A description is what a slot has apart from its keys.
type description struct {
	attributes [attributesEnd][]byte
	// The seed decides the order of the keys. It is secret, so that no client can pick keys that crowd together, and
	// replicated, so that a position of Scan means the same everywhere. It changes only once, from 0, while the slot is empty.
	seed uint64
}

func hashOf(seed uint64, key []byte) uint64 { return siphash.Hash(seed, 0, key) }

func rankOf(seed uint64, key []byte) uint32 { return uint32(hashOf(seed, key) >> 32) }

// get returns a key's value, even if that has expired.
func (s *slot) get(key []byte) (v Value, expiry int64, found bool) {
	return s.keys.get(rankOf(s.seed, key), key)
}

func (s *slot) put(key []byte, v Value, expiry int64) {
	s.keys.put(rankOf(s.seed, key), key, v, expiry)
}
func (s *slot) remove(key []byte) { s.keys.remove(rankOf(s.seed, key), key) }

// slotsPerBlock keeps the index of slots small in a group that has few of them.
const slotsPerBlock = 128

// A slotIndex has the slots that have ever been written to.
type slotIndex [(Slots + slotsPerBlock - 1) / slotsPerBlock]*[slotsPerBlock]*slot

// unusedSlot stands for all the others, and never changes.
var unusedSlot slot

// at returns a slot for reading.
func (index *slotIndex) at(number uint16) *slot { return orUnused(index.placeOf(number)) }

// placeOf returns where the index has a slot, or nil.
func (index *slotIndex) placeOf(number uint16) **slot {
	if block := index[number/slotsPerBlock]; block != nil {
		return &block[number%slotsPerBlock]
	}
	return nil
}

func orUnused(place **slot) *slot {
	if place == nil || *place == nil {
		return &unusedSlot
	}
	return *place
}

// from yields the slots from a number on, in order.
func (index *slotIndex) from(first uint16) iter.Seq2[uint16, *slot] {
	return func(yield func(uint16, *slot) bool) {
		for number := first; number < Slots; number++ {
			if block := index[number/slotsPerBlock]; block == nil {
				number |= slotsPerBlock - 1
			} else if s := block[number%slotsPerBlock]; s != nil && !yield(number, s) {
				return
			}
		}
	}
}

// openSlot returns a slot for writing.
func (s *State) openSlot(number uint16) *slot {
	opened := s.slots.at(number)
	if opened == &unusedSlot {
		block := &s.slots[number/slotsPerBlock]
		if *block == nil {
			*block = new([slotsPerBlock]*slot)
		}
		opened = &slot{keys: table{slot: number}}
		(*block)[number%slotsPerBlock] = opened
		s.keys.adopt(&opened.keys)
	}
	return opened
}
