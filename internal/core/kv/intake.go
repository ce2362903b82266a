package kv

import (
	"bytes"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// No command reads a slot that its group does not serve. So these methods only log their effects, and spare the overlay.

// stagedOffset is added to the expiries of staged keys, which are still in the giver's log time. It is 139 years, so none expires.
const stagedOffset = 1 << 42

// later adds a length of time to an expiry, without reaching Never.
func later(expiry, millis int64) int64 { return min(expiry, Never-1-millis) + millis }

func (d *Draft) log(e Effect) { d.effects = e.append(d.effects) }

// Vacate deletes all that a slot has, and gives it a tenure in which it is not served.
func (d *Draft) Vacate(slot uint16, t Tenure) {
	d.Tx(slot).SetTenure(t)
	d.log(Effect{Kind: Flush, Slot: slot})
	d.log(Effect{Kind: Describe, Slot: slot, N: uint64(Feeds)})
	for _, a := range []Attribute{TimeTold, FieldClock} {
		if len(d.Tx(slot).Attribute(a)) > 0 {
			d.log(Effect{Kind: Describe, Slot: slot, N: uint64(a)})
		}
	}
}

// Stage adds a part of an Export to staged slots. It reports false if the part is damaged, or is about others.
func (d *Draft) Stage(slots placement.SlotRange, part []byte) bool {
	for e := range Effects(part) {
		if !travels(e, slots) && e.Kind != Vouch && e.Kind != Exhaust {
			return false
		}
		if e.Kind.HasLife() {
			e.N = d.lifeUntil(stagedExpiry(int64(e.N)))
		}
		if e.Kind != Remember || !d.stillRemembers(e) {
			d.log(e)
		}
	}
	return true
}

// stillRemembers reports whether the group has that very record, from when the slot was last here. It has been kept for as long as is promised
// by the time that it expires, so it needs no copy. Copies would multiply with each return, since all of them travel.
func (d *Draft) stillRemembers(e Effect) bool {
	in, offset := d.over.state.retries.find(Token(e.Key), d.clock)
	if in == nil {
		return false
	}
	r, _ := in.at(offset)
	return bytes.Equal(r.value.Small, e.Value)
}

// Vouches reports whether a part is the first of an Export that has its slots' awaited records.
func Vouches(part []byte) bool { return len(part) > 0 && Kind(part[0]) == Vouch }

func stagedExpiry(givers int64) int64 {
	if givers == Never {
		return Never
	}
	return later(givers, stagedOffset)
}

// Adopt readies staged slots for serving, given their giver's Closing.
func (d *Draft) Adopt(slots placement.SlotRange, closing []byte) {
	in := wire.NewDecoder(closing)
	giversTime := in.Uint()
	vouched := d.Tx(slots.First).Tenure().Vouched
	for in.More() {
		closed := exhaustion(int64(in.Uint()), int64(in.Uint()))
		if vouched {
			closed.Key = []byte(withAwaited)
		}
		d.log(closed)
	}
	for slot := range slots.All() {
		d.log(Effect{Kind: Retime, Slot: slot, N: giversTime})
	}
}

// retime gives each staged key and field the time that it had left at the giver. Rounding neither shortens a hold nor revives one.
func (s *State) retime(e *Effect) {
	slot := s.openSlot(e.Slot)
	if givers := slot.attributes[FieldClock]; len(givers) > 0 {
		slot.attributes[FieldClock] = fieldClockOf(givers).movedTo(int64(e.N), MillisUp(s.now)).encode()
		slot.followFieldClock()
	}
	slot.keys.retime(func(staged int64) int64 { return e.Retimed(staged, s.now) })
}

// Retimed returns what a Retime makes of a staged expiry, at a log time.
func (e Effect) Retimed(staged int64, now time.Duration) int64 {
	left := staged - stagedOffset - int64(e.N)
	if left <= 0 {
		return deleted
	}
	return later(left, MillisUp(now))
}
