package kv

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// A table notes what has changed in it since the last checkpoint, so that the next can leave out the rest. See journal/checkpoints.md.
//
// It cuts the ranks into equal stripes, and sets a bit for each stripe in which a record has come, gone or changed. So a delete
// needs no tombstone, a busy key costs one bit however often it is written, and pages may split and move as they like.

// stripesPerRecord trades memory for writing. With 8, a table takes a byte for each record, and a change brings along an eighth of another record.
const stripesPerRecord = 8

// editsParts bounds the edits that are kept for a large collection, as a part of its size. Beyond that it is written whole.
const editsParts = 4

type tableChanges struct {
	whole   bool    // All of the table is to be written, and nothing else is noted.
	owned   bool    // There are stripes, and no Frozen has them or the larges.
	stripes stripes // They are nil until one has changed.
	// larges has the keys of the large values that have changed, with the edits that lead to each, or nil if it is to be written whole.
	larges map[string][]byte
}

var wholeTable = &tableChanges{whole: true}

// lend returns the changes so far, or nil if there are none. They never change, since the table copies them before it adds to them.
func (c *tableChanges) lend() *tableChanges {
	switch c.owned = false; {
	case c.whole:
		return wholeTable
	case c.stripes == nil:
		return nil
	}
	return new(*c)
}

// stripes are a set of equal ranges of ranks, with one bit for each.
type stripes []uint64

func (s stripes) count() uint64 { return 64 * uint64(len(s)) }

func (s stripes) of(rank uint32) uint64 { return uint64(rank) * s.count() >> 32 }

func (s stripes) add(rank uint32) { s.set(s.of(rank)) }

func (s stripes) set(stripe uint64) { s[stripe/64] |= 1 << (stripe % 64) }

func (s stripes) has(rank uint32) bool {
	stripe := s.of(rank)
	return s[stripe/64]>>(stripe%64)&1 == 1
}

// all yields the numbers of those in the set, in order.
func (s stripes) all() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint64(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// mark must come before any change to a record of that rank.
func (t *table) mark(rank uint32) {
	if !t.changed.owned && !t.beginMarking() {
		return
	}
	t.changed.stripes.add(rank)
}

// beginMarking reports whether the table's changes are worth telling apart. The stripes need
// not grow with it: however many records are added, each brings along the same share of an old one.
func (t *table) beginMarking() bool {
	switch c := &t.changed; {
	case c.whole:
	case t.records == 0:
		t.markWhole()
	case c.stripes == nil:
		c.owned, c.stripes = true, make(stripes, (t.records*stripesPerRecord+63)/64)
	default:
		c.owned, c.stripes, c.larges = true, slices.Clone(c.stripes), maps.Clone(c.larges)
	}
	return t.changed.owned
}

func (t *table) markWhole() { t.changed = tableChanges{whole: true} }

// markDescribed is for a change to the slot's attributes, which are written with any set of stripes.
func (t *table) markDescribed() { t.mark(0) }

// markLarge says that a key has a large value which it did not have at the last checkpoint. Its rank has just been marked.
func (c *tableChanges) markLarge(key, edits []byte) {
	if c.whole {
		return
	}
	if c.larges == nil {
		c.larges = map[string][]byte{}
	}
	c.larges[string(key)] = edits
}

// markEdits notes the part of a run that has been applied to a key's large collection, which now has so many bytes.
func (c *tableChanges) markEdits(key []byte, w window, from, until *Effect, size int) {
	edits, changed := c.larges[string(key)]
	if c.whole || changed && edits == nil {
		return
	}
	for e := from; e != until; e = w.after(e) {
		edits = Effect{Kind: e.Kind, Slot: e.Slot, Name: e.Name, Value: e.Value, N: e.N}.append(edits)
	}
	if len(edits) > size/editsParts {
		edits = nil
	}
	c.markLarge(key, edits)
}

// NoteChangesSince forgets what has changed so far. The caller has the state as it is now in a checkpoint of that index, which is not 0.
func (s *State) NoteChangesSince(index uint64) {
	s.noted = origin{index, s.now}
	for _, slot := range s.slots.from(0) {
		slot.keys.changed = tableChanges{}
	}
	s.retries.markSaved()
}
