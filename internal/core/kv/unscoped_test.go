package kv

import "github.com/harrowgate/tappet/internal/core/placement"

// These methods let tests name a key without its slot.

// Get is Tx.Get.
func (s *State) Get(key []byte) (v Value, expiry int64, present bool) {
	return s.Tx(placement.Slot(key)).Get(key)
}

// Get is Tx.Get.
func (d *Draft) Get(key []byte) (v Value, expiry int64, present bool) {
	return d.Tx(placement.Slot(key)).Get(key)
}

// Put is Tx.Put.
func (d *Draft) Put(key, value []byte, expiry int64) {
	d.Tx(placement.Slot(key)).Put(key, value, expiry)
}

// Delete is Tx.Delete.
func (d *Draft) Delete(key []byte) bool { return d.Tx(placement.Slot(key)).Delete(key) }

// Expire is Tx.Expire.
func (d *Draft) Expire(key []byte, expiry int64) { d.Tx(placement.Slot(key)).Expire(key, expiry) }

// Add is Fetch.
func (p *Prefetcher) Add(s *State, key []byte) { p.Fetch(s.Tx(placement.Slot(key)), key) }

// CursorBits is the width of a cursor of State.Scan; the bits above are free to name the group.
const CursorBits = 48

// Scan is Tx.Scan over all slots. Its cursor is a slot and then a position.
func (s *State) Scan(cursor uint64, count int64, found func(key []byte)) (next uint64) {
	first, budget := uint16(min(cursor>>PositionBits, Slots)), newScanBudget(int(count))
	for tx := range s.Tx(0).Slots(first) {
		var position uint32
		if tx.slot == first {
			position = uint32(cursor) & (1<<PositionBits - 1)
		}
		if budget.spent() {
			return uint64(tx.slot) << PositionBits
		}
		position = tx.scan(position, &budget, func(f Found) { found(f.Key) })
		if position != 0 {
			return uint64(tx.slot)<<PositionBits | uint64(position)
		}
	}
	return 0
}
