package kv

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// An Overlay is a leader's uncommitted effects, over its State. It gathers admitted Drafts into
// entries, and shows what the state will be once they are all applied. It must end with the leadership.
//
// Each entry's stamps are later than those of the entries before it, so a stamp names an entry,
// and what is stamped no later than the state's time is committed.
type Overlay struct {
	state *State

	keys     layer // Its spaces are slots.
	elements layer // Its spaces are deltas.
	slots    layer // It has the changes to a slot as a whole: a flush, its seed and its attributes.
	retries  layer

	deadlines int // The number that fields have been given.

	deltas space    // The number of deltas made so far.
	spare  []*delta // These are no longer in use.
	secret uint64   // The seeds of new slots come from this.

	declared bool // It has shown a change to the feeds of some slot.

	crowds map[instant]crowd // See partyOf.

	trims  int // So many times Trim has been called.
	recent recentKey
	draft  Draft
	buffer []byte

	entry   []byte        // The open entry, which has yet to be proposed.
	stamped time.Duration // The latest stamp.
	sealed  time.Duration // The latest stamp that is not in the open entry.

	marked, heard placement.Mark // The highest that has been logged, and the highest that is to be.
}

// NewOverlay is for a state that has the whole log, but for what the overlay is to Inherit.
func NewOverlay(s *State) *Overlay {
	return &Overlay{state: s, stamped: s.now, sealed: s.now, marked: s.Mark()}
}

// SetSecret gives the overlay a random number that no client knows, from which it seeds the order of new slots' keys.
func (o *Overlay) SetSecret(random uint64) { o.secret = random }

// Inherit takes in the log's next entry, as if this overlay had sealed it. It comes before any draft.
// If the entry has an effect that no overlay follows, it reports false, and the overlay is of no use.
func (o *Overlay) Inherit(entry []byte) bool {
	o.recent.forget()
	for e := range Effects(entry) {
		follow := kinds[e.Kind].follow
		if follow == nil {
			return false
		}
		follow(o, e, clock{o.stamped})
	}
	return true
}

func (o *Overlay) layers() [4]*layer { return [...]*layer{&o.keys, &o.elements, &o.slots, &o.retries} }

// Sealed returns the last stamp of the last entry that was sealed.
func (o *Overlay) Sealed() time.Duration { return o.sealed }

// Open returns the size of the open entry.
func (o *Overlay) Open() int { return len(o.entry) }

// KeysWritten counts the changes to keys since the overlay was made, and the deadlines that fields have been given.
func (o *Overlay) KeysWritten() int { return o.keys.last() + o.deadlines }

// Empty reports whether all that was admitted has been applied.
func (o *Overlay) Empty() bool { return o.stamped <= o.state.now }

// Bytes is what the overlay would add to the state's Size, if only its splices replaced anything.
func (o *Overlay) Bytes() int64 { return o.keys.bytes + o.elements.bytes + o.retries.bytes }

// Memory is about what the overlay itself takes.
func (o *Overlay) Memory() (bytes int64) {
	for _, l := range o.layers() {
		bytes += l.bytes + l.copied + changeOverheadBytes*int64(len(l.changes))
	}
	return bytes
}

// RecordBytes returns the part of Bytes, and of the state's Size, that retry records take.
func (o *Overlay) RecordBytes() int64 {
	return o.retries.bytes + o.state.retries.bytes + o.state.retries.largeBytes
}

// HasCommitted reports whether the record that a draft would Recall for the token is a committed one.
func (o *Overlay) HasCommitted(token Token) bool {
	_, found := o.state.retries.get(token, o.state.clock)
	return found && o.retries.get(0, token[:]) == nil
}

// Stamp has the open entry move log time on. The time must be after Sealed, and never go back.
func (o *Overlay) Stamp(now time.Duration) {
	if len(o.entry) == 0 || now > o.stamped {
		o.entry, o.stamped = Effect{Kind: Stamp, N: uint64(now)}.append(o.entry), now
	}
	if o.heard > o.marked {
		o.logMark()
	}
}

// Seal returns the open entry, which is valid until the overlay is next used, and opens another.
func (o *Overlay) Seal() (entry []byte) {
	entry, o.entry, o.sealed = o.entry, wire.Reusable(o.entry), o.stamped
	return entry
}

// Trim lets go of what the state has applied. It must be called between an Apply and the next draft.
func (o *Overlay) Trim() {
	o.crowds, o.trims = nil, o.trims+1
	o.recent.forget()
	if o.deltas > 0 {
		o.rebase()
	}
	for _, l := range o.layers() {
		l.trim(o.state.now)
	}
}

// rebase has the deltas follow their collections' committed elements, so that what the leader sees stays the same.
func (o *Overlay) rebase() {
	now := o.state.now
	keys, elements := o.keys.upTo(now), o.elements.upTo(now)
	for i := range keys {
		if c := &keys[i]; c.delta != nil {
			c.delta.commitAt(c.key)
		}
	}
	for i := range elements {
		d, name := elements[i].delta, elements[i].key
		if d.count(&elements[i], -1); d.stamp <= now || !d.ordered() {
			d.ordering = &noOrdering
		} else if latest := d.latest(name); latest.stamp > now {
			d.index(name, latest)
		} else {
			d.index(name, nil)
		}
	}
	for i := range keys {
		if c := &keys[i]; c.delta != nil && c.delta.holder == c.number {
			o.retire(c.delta)
		}
	}
}

// Shed lets go of the memory that a burst has left. There must be no draft.
func (o *Overlay) Shed() {
	o.draft, o.buffer, o.crowds, o.spare, o.recent = Draft{}, nil, nil, nil, recentKey{}
	if len(o.entry) == 0 {
		o.entry = nil
	}
	for _, l := range o.layers() {
		l.shed()
	}
}
