package kv

import (
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// An Overlay is a leader's uncommitted effects, over its State. It gathers admitted Drafts into
// entries, and shows what the state will be once they are all applied. It must end with the leadership.
//
// Each entry's stamps are later than those of the entries before it, so a stamp names an entry,
// and what is stamped no later than the state's time is committed.
type Overlay struct {
	state         *State
	keys, retries layer
	draft         Draft
	buffer        []byte

	entry   []byte        // open: it has yet to be proposed
	stamped time.Duration // the latest stamp
	sealed  time.Duration // the latest that is not in the open entry
}

// NewOverlay is for a state that has the whole log, but for what the overlay is to Inherit.
func NewOverlay(s *State) *Overlay { return &Overlay{state: s, stamped: s.now, sealed: s.now} }

// Inherit takes in the log's next entry, as if this overlay had sealed it. It comes before any draft.
// If the entry has an effect that no overlay follows, it reports false, and the overlay is of no use.
func (o *Overlay) Inherit(entry []byte) bool {
	for e := range Effects(entry) {
		c := change{key: e.Key, expiry: clock{o.stamped}.expiryAfter(e.N), stamp: o.stamped}
		switch e.Kind {
		case Stamp:
			o.stamped, o.sealed = time.Duration(e.N), time.Duration(e.N)
		case Put:
			c.value = ValueOf(e.Value)
			o.keys.add(c, len(e.Value)-len(c.value.Small))
		case Remove:
			c.expiry = 0
			o.keys.add(c, 0)
		case Renew:
			c.value, _, _ = o.get(e.Key)
			o.keys.add(c, 0)
		case Remember:
			c.value.Small = e.Value
			o.retries.add(c, 0)
		default:
			return false
		}
	}
	return true
}

// get returns a key's latest value, even if that has expired.
func (o *Overlay) get(key []byte) (v Value, expiry int64, found bool) {
	if v, expiry, found = o.keys.get(key); found {
		return v, expiry, true
	}
	return o.state.Get(key)
}

// Sealed returns the last stamp of the last entry that was sealed.
func (o *Overlay) Sealed() time.Duration { return o.sealed }

// Open returns the size of the open entry.
func (o *Overlay) Open() int { return len(o.entry) }

// Empty reports whether all that was admitted has been applied.
func (o *Overlay) Empty() bool { return o.stamped <= o.state.now }

// Bytes is what the overlay would add to the state's Size, if it replaced nothing.
func (o *Overlay) Bytes() int64 { return o.keys.bytes + o.retries.bytes }

// Memory is about what the overlay itself takes.
func (o *Overlay) Memory() int64 {
	return o.Bytes() + changeOverheadBytes*int64(len(o.keys.changes)+len(o.retries.changes))
}

// RecordBytes returns the part of that, and of the state's Size, that retry records take.
func (o *Overlay) RecordBytes() int64 { return o.retries.bytes + o.state.retries.bytes }

// Stamp has the open entry move log time on. The time must be after Sealed, and never go back.
func (o *Overlay) Stamp(now time.Duration) {
	if len(o.entry) == 0 || now > o.stamped {
		o.entry, o.stamped = Effect{Kind: Stamp, N: uint64(now)}.append(o.entry), now
	}
}

// Seal returns the open entry, which is valid until the overlay is next used, and opens another.
func (o *Overlay) Seal() (entry []byte) {
	entry, o.entry, o.sealed = o.entry, wire.Reusable(o.entry), o.stamped
	return entry
}

// Trim lets go of what the state has since applied.
func (o *Overlay) Trim() {
	o.keys.trim(o.state.now)
	o.retries.trim(o.state.now)
}

// Shed lets go of the memory that a burst has left. There must be no draft.
func (o *Overlay) Shed() {
	if o.draft, o.buffer = (Draft{}), nil; len(o.entry) == 0 {
		o.entry = nil
	}
	o.keys.shed()
	o.retries.shed()
}
