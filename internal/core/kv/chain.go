package kv

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// This file reads a snapshot and its patches. All have their slots and records in the same order, so they are
// read side by side, and each page is built once. To apply one patch after another would rebuild every page for each.

// ParentOf reads the start of a checkpoint. It returns the index of its parent, or 0 if it is a snapshot, and whether patches may rest on it.
func ParentOf(r io.Reader) (index uint64, takesPatches bool, err error) {
	in := snapshotReader{in: bufio.NewReader(r)}
	if in.version = in.number(); in.version == patchVersion {
		index = in.number()
	}
	return index, in.version >= snapshotVersion, in.err
}

// ErrOtherParent is for a patch that was not made from the state that comes before it.
var ErrOtherParent = errors.New("a patch does not follow the checkpoint before it")

// LoadChain is Load for a snapshot and the patches that follow it, in order.
func LoadChain(files []io.Reader) (*State, error) {
	if len(files) == 1 { // It may have an older format.
		return Load(files[0])
	}
	s := New()
	c := openChain(s, files)
	for c.readSlot() != nil {
	}
	if err := c.finish(); err != nil {
		s.Close()
		return nil, fmt.Errorf("reading checkpoints: %w", err)
	}
	return s, nil
}

// A chain is the files that are being read into a state, the oldest first.
type chain struct {
	state *State
	links []*link
	// having are those that have the slot which is being read.
	having []*link
}

type link struct {
	snapshotReader
	isPatch  bool
	itsNotes notes
	nextSlot uint64 // This is its number plus one, or 0 if the file has no more.

	// These are about the slot that is being read.
	changed stripes // They are empty if the file has all of it.
	kept    map[string]keptKey
	current record
	ended   bool
}

type keptKey struct {
	expiry int64
	edits  []byte
}

// openChain reads the files' heads, of which the last one counts.
func openChain(s *State, files []io.Reader) *chain {
	c := &chain{state: s}
	for i, file := range files {
		l := &link{snapshotReader: snapshotReader{in: bufio.NewReader(file)}, isPatch: i > 0}
		if l.isPatch && l.require(l.number() == patchVersion) {
			if _, parentNow := l.number(), l.number(); parentNow != uint64(s.now) {
				l.fail(ErrOtherParent)
			}
		}
		l.version = l.number()
		l.require(snapshotVersion <= l.version && l.version <= snapshotVersionWithNotes)
		s.ledger, s.notes = ledgerItems{}, notes{}
		l.head(s)
		c.links, l.itsNotes, l.nextSlot = append(c.links, l), s.notes, l.slotAfter(0)
	}
	return c
}

func (c *chain) err() (err error) {
	for _, l := range c.links {
		err = cmp.Or(err, l.err)
	}
	return err
}

// readSlot fills the next slot that any file has. It returns nil at the end, or after an error.
func (c *chain) readSlot() *slot {
	tag := slices.MinFunc(c.links, func(a, b *link) int { return cmp.Compare(a.nextSlot-1, b.nextSlot-1) }).nextSlot // 0 comes last.
	if tag == 0 || c.err() != nil {
		return nil
	}
	slot := c.state.openSlot(uint16(tag - 1))
	c.having = c.having[:0]
	for _, l := range c.links {
		if l.nextSlot != tag {
			continue
		}
		slot.description = l.description()
		if l.readChanged(); len(l.changed) == 0 {
			c.skipKeys(tag)
		}
		c.having = append(c.having, l)
	}
	c.mergeKeys(slot)
	for _, l := range c.having {
		if l.nextSlot = l.slotAfter(tag); len(l.kept) > 0 {
			l.fail(ErrOtherParent)
		}
	}
	if c.state.declare(slot); c.err() != nil {
		return nil
	}
	return slot
}

// skipKeys is for the files so far, when a later one has all of the slot.
func (c *chain) skipKeys(tag uint64) {
	for _, l := range c.having {
		l.keys(c.state, func(record) {})
		l.nextSlot = l.slotAfter(tag)
	}
	c.having = c.having[:0]
}

// readChanged reads what comes between a slot's description and its records.
func (l *link) readChanged() {
	l.changed, l.kept = l.changed[:0], nil
	if !l.isPatch {
		return
	}
	count := l.number()
	if count == 0 || !l.require(count%64 == 0 && count <= math.MaxUint32) {
		return
	}
	l.changed, l.kept = append(l.changed, make(stripes, count/64)...), map[string]keptKey{}
	for l.number() > 0 {
		expiry, key := l.expiry(), string(l.bytes())
		l.kept[key] = keptKey{expiry, bytes.Clone(l.bytes())}
	}
	for next, step := uint64(0), l.number(); step > 0 && l.require(step <= count-next); step = l.number() {
		next += step
		l.changed.set(next - 1)
	}
}

func (c *chain) mergeKeys(slot *slot) {
	for i := range c.having {
		c.advance(i, slot.seed)
	}
	b := &c.links[0].builder
	for b.table = &slot.keys; ; {
		first, rank := -1, uint64(math.MaxUint64)
		for i, l := range c.having {
			if !l.ended && uint64(l.current.rank) < rank {
				first, rank = i, uint64(l.current.rank)
			}
		}
		if first < 0 {
			b.finish()
			return
		}
		b.add(c.having[first].current)
		c.advance(first, slot.seed)
	}
}

// advance moves one of the files that have the slot to its next record which no later one replaces.
func (c *chain) advance(i int, seed uint64) {
	l := c.having[i]
	r := &l.current
	for ok := false; !ok; ok = c.survives(r, c.having[i+1:]) {
		if *r, ok = l.keyRecord(c.state); !ok {
			l.ended = true
			return
		}
		r.rank = rankOf(seed, r.key)
	}
	if l.ended = false; r.value.Type != String { // A small collection is in a buffer that all files share.
		l.small = append(l.small[:0], r.value.Small...)
		r.value.Small = l.small
	}
}

// survives takes a record through the later patches, and reports whether it is left.
func (c *chain) survives(r *record, later []*link) bool {
	for _, l := range later {
		if !l.changed.has(r.rank) {
			continue
		}
		kept, found := l.kept[string(r.key)]
		if !found {
			return false
		}
		delete(l.kept, string(r.key))
		if r.expiry = kept.expiry; len(kept.edits) > 0 && l.require(r.value.Type != String) {
			r.value = c.edited(r.value, kept.edits, l)
		}
	}
	return true
}

// edited applies a patch's edits to a collection. One of about 1 KiB may be small here, though it was large where the patch was made.
func (c *chain) edited(v Value, edits []byte, of *link) Value {
	v.Small = bytes.Clone(v.Small)
	elements := v.elements()
	for e := range Effects(edits) {
		if of.require(kinds[e.Kind].changes == oneElement) {
			e.editIn(&elements)
		}
	}
	return c.state.collection(v.Type, elements)
}

// finish reads what comes after the slots.
func (c *chain) finish() error {
	s, err := c.state, c.err()
	for i := 0; i < len(c.links) && err == nil; i++ {
		l := c.links[i]
		if l.isPatch && l.number() == 0 {
			s.retries = retryLog{}
		}
		s.notes = l.itsNotes // They say whether it ends with awaited records.
		s.retries.dropReplaceable()
		s.retries.sweep(s.clock)
		err = l.finish(s)
	}
	return err
}
