package kv

import (
	"bytes"
	"iter"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
)

// Borrowed is the slot in which a draft keeps its copies of other groups' keys. No state has it, and it is never logged.
const Borrowed = uint16(len(slotIndex{})*slotsPerBlock - 1)

// Borrow empties the slot Borrowed, and has fill write the copies there. That makes no effects.
func (d *Draft) Borrow(fill func(Tx)) {
	tx, before := d.Tx(Borrowed), len(d.effects)
	tx.Flush()
	tx.WithoutGrowth(func() { fill(tx) })
	d.effects, d.borrowed = d.effects[:before], nil
}

// CopyCollection is for the fill of Borrow. It stores a whole collection, from elements that are in order, far faster than by one Put each.
func (tx Tx) CopyCollection(key []byte, t Type, elements iter.Seq2[[]byte, []byte]) {
	tx.Create(key, t, Never)
	tx.draft.over.find(tx.slot, key).delta.start = new(tree.Build(elements))
}

// An Origin says how an effect on a borrowed key came about, which the effect itself does not show.
type Origin struct {
	Savepoints int  // The draft had taken so many. Writes with a savepoint between them are separate edits.
	Adds       bool // It stores a value, and not WithoutGrowth.
}

func (d *Draft) noteBorrowed(kind Kind) {
	if kind != Seed {
		d.borrowed = append(d.borrowed, Origin{d.savepoints, !d.withoutGrowth && (kind == Put || kind == Create || kind == PutElement)})
	}
}

// A BorrowedWrite is an effect on the slot Borrowed.
type BorrowedWrite struct {
	Effect
	Origin
}

// TakeBorrowed removes the effects on the slot Borrowed from the draft, and returns those that change keys.
// It must come before Admit. Of the savepoints, only those from before the draft's first effect stay valid.
func (d *Draft) TakeBorrowed() (taken []BorrowedWrite) {
	all := bytes.Clone(d.effects)
	d.effects = d.effects[:0]
	for e := range Effects(all) {
		if e.Slot != Borrowed {
			d.log(e)
		} else if e.Kind != Seed {
			taken = append(taken, BorrowedWrite{e, d.borrowed[len(taken)]})
			d.tookRemoval = d.tookRemoval || e.Kind.removes()
		}
	}
	return taken
}

// ExpiryOf returns the expiry that one of the draft's effects gives its key or its field.
func (d *Draft) ExpiryOf(e Effect) int64 {
	if e.Kind == Deadline {
		return d.Tx(e.Slot).fieldClock().expiryOf(e.N)
	}
	return d.expiryAfter(e.N)
}

// Reinstate gives a key back an expiry that was taken from it. If that has passed meanwhile, a feed reports the key as expired.
func (tx Tx) Reinstate(key []byte, expiry int64) {
	before := tx.Savepoint()
	tx.Expire(key, expiry)
	for i := range tx.EditsSince(before) {
		tx.EditsSince(before)[i].Expired = true
	}
}
