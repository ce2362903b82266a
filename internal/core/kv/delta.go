package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
)

// A delta puts one collection's uncommitted changes in order of name. The changes themselves are in the overlay's layer
// of elements. The leader sees the committed elements, less the hidden ones, plus the added ones, and a rank is the same sum.
//
// A delta follows its collection through a Rename. A collection that is deleted and made again, or loses a range, gets a new one.
type delta struct {
	over  *Overlay
	space space // It tells this collection's changes from others' in the layer.
	slot  uint16

	// The committed elements are at the key home, if the collection's making is committed.
	home      []byte
	committed bool
	start     *tree.Tree // Until then, these stand in for them, if a RemoveRange or a CopyCollection has made the delta.

	// This is what home held after so many trims. The state changes only before a trim, so a busy key is searched for once for each commit.
	found   Value
	foundAt int

	// holder is the number of the latest change to a key that has had this delta. The last of its elements' changes is committed no later.
	// If that change is undone, a later one has the number, so the delta is only ever retired by one that has it.
	holder int

	changes  int // The number that are uncommitted.
	removals int // So many of those remove an element.

	// Most writes are never followed by a question about order, so this is noOrdering until one is asked, or the changes are many.
	*ordering
	spare *ordering // This is the last that it has made for a few changes, or nil.

	stamp time.Duration // No element was changed later.
	walks int           // The number of walks that are under way.
	read  bool          // The latest of them has begun since the trees were last forked.
}

type ordering struct {
	added  tree.Tree // The changed names that the leader sees, each with the number of its latest change.
	hidden tree.Tree // The changed names that are committed.
}

// These never change.
var (
	noOrdering ordering
	unchanged  = delta{ordering: &noOrdering} // It is the delta of every collection that has no uncommitted changes.
)

func (d *delta) ordered() bool { return d.ordering != &noOrdering }

func (o *Overlay) newDelta(slot uint16) *delta {
	var d *delta
	if last := len(o.spare) - 1; last >= 0 {
		d, o.spare = o.spare[last], o.spare[:last]
	} else {
		d = new(delta)
	}
	o.deltas++
	*d = delta{over: o, space: o.deltas, slot: slot, home: d.home[:0], ordering: &noOrdering, spare: d.spare}
	return d
}

// So many deltas are kept for use again, if their keys were no longer than this.
const spareDeltasMax, spareKeyBytesMax = 256, 256

// retire is for a delta to which no change refers any more.
func (o *Overlay) retire(d *delta) {
	if len(o.spare) < spareDeltasMax && cap(d.home) <= spareKeyBytesMax {
		d.start, d.found, d.ordering = nil, Value{}, &noOrdering
		if d.spare != nil {
			d.spare.clear()
		}
		o.spare = append(o.spare, d)
	}
}

// commitAt notes that the committed state has the collection at a key.
func (d *delta) commitAt(key []byte) {
	d.home, d.committed, d.foundAt = append(d.home[:0], key...), true, d.over.trims-1
}

func (d *delta) base() tree.Tree {
	switch {
	case d.committed:
		return d.stored().elements()
	case d.start != nil:
		return *d.start
	}
	return tree.Tree{}
}

func (d *delta) stored() Value {
	if o := d.over; d.foundAt != o.trims {
		d.found, _, _ = o.state.slots.at(d.slot).get(d.home)
		d.foundAt = o.trims
	}
	return d.found
}

// latest returns the last uncommitted change to an element, or nil.
func (d *delta) latest(name []byte) *change { return d.over.elements.get(d.space, name) }

// count is told of each change with 1 when it is made, and with -1 when it is committed or undone.
func (d *delta) count(c *change, sign int) {
	if d.changes += sign; c.expiry == deleted {
		d.removals += sign
	}
}

// unorderedMax bounds the work that earlier commands can leave to the one that first needs the order, to a few milliseconds.
// It is more than a stream of large writes to one key has uncommitted, since a write to an ordered delta costs twice as much.
const unorderedMax = 1 << 14

// order must come before the trees are read.
func (d *delta) order() {
	if d.ordered() || d.changes == 0 {
		return
	}
	if d.changes > fewChangesMax {
		d.orderMany()
		return
	}
	if d.spare == nil {
		d.spare = new(ordering)
	}
	d.ordering = d.spare
	d.ordering.clear()
	for c := range d.over.elements.all(d.space, 0) {
		d.index(c.key, c)
	}
}

// fewChangesMax is how many changes it is quicker to put in order one at a time, which also makes no garbage.
const fewChangesMax = 32

func (o *ordering) clear() {
	o.added.Clear()
	o.hidden.Clear()
}

func (d *delta) orderMany() {
	latest, base := slices.AppendSeq(make([]*change, 0, d.changes), d.over.elements.all(d.space, 0)), d.base()
	slices.SortFunc(latest, func(a, b *change) int { return bytes.Compare(a.key, b.key) })
	d.ordering = new(ordering)
	d.added = tree.Build(func(yield func(name, value []byte) bool) {
		var number [binary.MaxVarintLen64]byte
		for _, c := range latest {
			if c.expiry != deleted && !yield(c.key, binary.AppendUvarint(number[:0], uint64(c.number))) {
				return
			}
		}
	})
	d.hidden = tree.Build(func(yield func(name, value []byte) bool) {
		for _, c := range latest {
			if _, committed := base.Get(c.key); committed && !yield(c.key, nil) {
				return
			}
		}
	})
}

// index brings the trees up to date for one name, given its last uncommitted change or nil.
// That is all that it takes to follow a write, an undo or a commit.
func (d *delta) index(name []byte, latest *change) {
	if !d.ordered() {
		return
	}
	if d.walks > 0 && d.read {
		d.added, d.hidden, d.read = d.added.Fork(), d.hidden.Fork(), false
	}
	if latest != nil && latest.expiry != deleted {
		d.added.Put(name, binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(latest.number)))
	} else {
		d.added.Remove(name)
	}
	if latest != nil && d.isCommitted(name) {
		d.hidden.Put(name, nil)
	} else if d.hidden.Len() > 0 {
		d.hidden.Remove(name)
	}
}

func (d *delta) isCommitted(name []byte) bool {
	_, found := d.inBase(name)
	return found
}

// inBase is base and then Get, without the copy of the tree's root.
func (d *delta) inBase(name []byte) (value []byte, found bool) {
	switch {
	case d.committed:
		return d.stored().element(name)
	case d.start != nil:
		return d.start.Get(name)
	}
	return nil, false
}

// get returns an element as the leader sees it.
func (d *delta) get(name []byte) (value []byte, present bool) {
	if d.changes > 0 {
		if latest := d.latest(name); latest != nil {
			return latest.value.Small, latest.expiry != deleted
		}
	}
	return d.inBase(name)
}

// A collection is the elements that one view has at a key.
type collection struct {
	base tree.Tree
	*delta
}

func (c *collection) len() int {
	c.order()
	return c.base.Len() - c.hidden.Len() + c.added.Len()
}

func (c *collection) exceeds(n int) bool { return c.base.Len()-c.removals > n || c.len() > n }

func (c *collection) rank(name []byte) int {
	c.order()
	return c.base.Rank(name) - c.hidden.Rank(name) + c.added.Rank(name)
}

func (c *collection) get(name []byte) (value []byte, present bool) {
	if c.changes > 0 {
		return c.delta.get(name)
	}
	return c.base.Get(name)
}
