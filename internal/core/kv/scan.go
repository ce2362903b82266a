package kv

import (
	"cmp"
	"iter"
	"slices"
)

// PositionBits is the width of a position of Scan. A key's position is the top of its hash, and says nothing of how
// a table is laid out. So it is the same on every replica, after a restart, and while the table grows or shrinks.
const PositionBits = 20

func positionOf(rank uint32) uint32 { return rank >> (32 - PositionBits) }

// A Scan finds no more than about this much, whatever it asks for, and passes over no more absent keys.
const (
	scanKeysMax    = 1000
	scanBytesMax   = 64 << 10
	scanExpiredMax = 10_000
)

// Found is a key that a scan has come to.
type Found struct {
	Key      []byte
	Type     Type
	Slot     uint16
	Position uint32
}

// Place has the slot above the position, and so rises as a scan goes on.
func (f Found) Place() uint64 { return uint64(f.Slot)<<PositionBits | uint64(f.Position) }

// Scan finds about so many of the slot's keys from a position on, and returns the next position. Position 0 is both
// the start and the end. A key that is present throughout a scan is found exactly once, whichever replicas answer.
func (tx Tx) Scan(position uint32, count int, found func(Found)) (next uint32) {
	budget := newScanBudget(count)
	return tx.scan(position, &budget, found)
}

// ScanOnward is Scan, but goes on through later slots, up to and including last. At the end it returns the slot after that.
func (tx Tx) ScanOnward(last uint16, position uint32, count int, found func(Found)) (slot uint16, next uint32) {
	budget := newScanBudget(count)
	for each := range tx.Through(last) {
		if each.slot != tx.slot {
			position = 0
		}
		if budget.spent() {
			return each.slot, 0
		}
		if next = each.scan(position, &budget, found); next != 0 {
			return each.slot, next
		}
	}
	return last + 1, 0
}

// A scanBudget is what a Scan has left.
type scanBudget struct{ keys, bytes, expired int }

func newScanBudget(count int) scanBudget {
	return scanBudget{min(max(count, 1), scanKeysMax), scanBytesMax, scanExpiredMax}
}

func (b *scanBudget) spent() bool { return min(b.keys, b.bytes, b.expired) <= 0 }

func (tx Tx) scan(position uint32, budget *scanBudget, found func(Found)) (next uint32) {
	if position >= 1<<PositionBits {
		return 0
	}
	for r := range tx.records(position << (32 - PositionBits)) {
		// A scan cannot stop between the keys of one position.
		if budget.spent() && positionOf(r.rank) != position {
			return positionOf(r.rank)
		}
		position = positionOf(r.rank)
		if tx.expired(r.expiry) {
			budget.expired--
			tx.exert(recordTime, 1)
			continue
		}
		found(Found{r.key, r.value.Type.shown(), tx.slot, position})
		budget.keys--
		budget.bytes -= len(r.key)
	}
	return 0
}

// records yields the view's keys from a rank on, in order of rank. It includes some that are expired or deleted.
func (tx Tx) records(from uint32) iter.Seq[record] {
	if tx.draft == nil {
		return tx.committed().keys.from(from)
	}
	return func(yield func(record) bool) {
		over := tx.draft.over
		pending := over.records(tx.slot, from)
		for r := range over.base(tx.slot).keys.from(from) {
			for ; len(pending) > 0 && pending[0].rank <= r.rank; pending = pending[1:] {
				if !yield(pending[0]) {
					return
				}
			}
			if over.keys.get(space(tx.slot), r.key) == nil && !yield(r) {
				return
			}
		}
		slices.Values(pending)(yield)
	}
}

// records returns a slot's changed keys from a rank on, in order of rank.
func (o *Overlay) records(slot uint16, from uint32) (all []record) {
	seed, _ := o.seedOf(slot)
	for c := range o.changedIn(slot) {
		if rank := rankOf(seed, c.key); rank >= from {
			all = append(all, record{rank, c.key, c.value, c.expiry})
		}
	}
	slices.SortFunc(all, func(a, b record) int { return cmp.Compare(a.rank, b.rank) })
	return all
}

// Uncommitted returns the number of changes that each Scan and Count has to pass over.
func (tx Tx) Uncommitted() int {
	if tx.draft == nil {
		return 0
	}
	return len(tx.draft.over.keys.changes)
}

// Count returns the number of keys in the slot.
func (tx Tx) Count() int {
	committedTime := tx.state.now.Milliseconds()
	d := tx.draft
	if d == nil {
		keys := &tx.committed().keys
		return keys.records - keys.expired(committedTime)
	}
	base := d.over.base(tx.slot)
	expired := base.keys.expired(d.now.Milliseconds())
	d.needsStamp = d.needsStamp || expired > base.keys.expired(committedTime)
	n := base.keys.records - expired
	for c := range d.over.changedIn(tx.slot) {
		if _, expiry, _ := base.get(c.key); !d.expired(expiry) {
			n--
		}
		if !tx.expired(c.expiry) {
			n++
		}
	}
	return n
}

// Slots yields the same view of each slot that may have keys, in order, from the given one on.
func (tx Tx) Slots(from uint16) iter.Seq[Tx] {
	return func(yield func(Tx) bool) {
		var fresh []uint16 // Only the overlay has keys in these slots.
		if tx.draft != nil {
			fresh = tx.draft.over.freshSlots(from)
		}
		for number, slot := range tx.state.slots.from(from) {
			for ; len(fresh) > 0 && fresh[0] < number; fresh = fresh[1:] {
				if !yield(tx.In(fresh[0])) {
					return
				}
			}
			if slot.keys.records > 0 && !yield(tx.In(number)) {
				return
			}
		}
		for _, number := range fresh {
			if !yield(tx.In(number)) {
				return
			}
		}
	}
}

// Through is Slots from this one up to and including last.
func (tx Tx) Through(last uint16) iter.Seq[Tx] {
	return func(yield func(Tx) bool) {
		for each := range tx.Slots(tx.slot) {
			if each.slot > last || !yield(each) {
				return
			}
		}
	}
}

// In returns the same view of another slot.
func (tx Tx) In(slot uint16) Tx { return Tx{tx.state, tx.draft, tx.recent, slot} }

// freshSlots returns the slots that have changes and no committed keys, in order, from the given one on.
func (o *Overlay) freshSlots(from uint16) (all []uint16) {
	for i := range o.keys.changes {
		if slot := uint16(o.keys.changes[i].space); slot >= from && o.state.slots.at(slot).keys.records == 0 {
			all = append(all, slot)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
