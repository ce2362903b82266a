package kv

import (
	"iter"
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
	stripes stripes // They are nil until one has changed.
	// larges has the keys of the large values that have changed, with the edits that lead to each, or nil if it is to be written whole.
	larges map[string]*editLog
}

// An editLog is effects, in pieces. A huge collection has gigabytes of them, and one slice would be held twice each time that it grew.
type editLog struct {
	full  [][]byte
	last  []byte
	bytes int
}

func (l *editLog) add(e Effect) {
	const pieceBytes = 1 << 20
	if len(l.last) >= pieceBytes {
		l.full, l.last = append(l.full, slices.Clone(l.last)), l.last[:0]
	}
	before := len(l.last)
	l.last = e.append(l.last)
	l.bytes += len(l.last) - before
}

var wholeTable = &tableChanges{whole: true}

// soFar returns the changes, or nil if there are none. The table must then begin anew.
func (c *tableChanges) soFar() *tableChanges {
	switch {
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
	if t.changed.stripes == nil && !t.beginMarking() {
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
	default:
		c.stripes = make(stripes, (t.records*stripesPerRecord+63)/64)
	}
	return t.changed.stripes != nil
}

func (t *table) markWhole() { t.changed = tableChanges{whole: true} }

// markDescribed is for a change to the slot's attributes, which are written with any set of stripes.
func (t *table) markDescribed() { t.mark(0) }

// markLarge says that a key has a large value which it did not have at the last checkpoint. Its rank has just been marked.
func (c *tableChanges) markLarge(key []byte, edits *editLog) {
	if c.whole {
		return
	}
	if c.larges == nil {
		c.larges = map[string]*editLog{}
	}
	c.larges[string(key)] = edits
}

// markEdits notes the part of a run that has been applied to a key's large collection, which now has so many bytes.
func (c *tableChanges) markEdits(key []byte, w window, from, until *Effect, size int) {
	edits, changed := c.larges[string(key)]
	if c.whole || changed && edits == nil {
		return
	}
	if !changed {
		edits = new(editLog)
		c.markLarge(key, edits)
	}
	for e := from; e != until; e = w.after(e) {
		edits.add(Effect{Kind: e.Kind, Slot: e.Slot, Name: e.Name, Value: e.Value, N: e.N})
	}
	if edits.bytes > size/editsParts {
		c.markLarge(key, nil)
	}
}

// FreezeAsCheckpoint is Freeze for the checkpoint of an index. The result takes over what has changed since the last one, for its Patch.
func (s *State) FreezeAsCheckpoint(index uint64) *Frozen {
	f := s.Freeze()
	f.parent, f.size, f.added = s.noted, s.Size(), s.retries.unsaved()
	for i := range f.slots {
		f.slots[i].changed = s.slots.at(f.slots[i].number).keys.changed.soFar()
	}
	s.NoteChangesSince(index)
	return f
}

// NoteChangesSince forgets what has changed so far. The caller has the state as it is now in a checkpoint of that index, which is not 0.
func (s *State) NoteChangesSince(index uint64) {
	s.noted = origin{index, s.now}
	for _, slot := range s.slots.from(0) {
		slot.keys.changed = tableChanges{}
	}
	s.retries.markSaved()
}
