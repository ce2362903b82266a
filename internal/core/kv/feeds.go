package kv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Feed has the changes to one slot's keys with a prefix appended to a stream of that slot. This package keeps the
// declarations, notes the changes (edits.go), and keeps expired keys until they are reported (owed.go).
// Package command writes the stream. The rules are those of spec/feed.murphi.
type Feed struct {
	Stream, Prefix []byte
	BytesMax       int64 // The state's Size counts this much for the stream from the start.
	Loose          bool  // A borrowed key's entry may come after those of later writes, which spares that write an embargo.
}

// Covers reports whether the key has the feed's prefix.
func (f Feed) Covers(key []byte) bool { return bytes.HasPrefix(key, f.Prefix) }

// Declarations are what a slot's attribute Feeds holds. They must not be changed in place.
type Declarations struct {
	Feeds  []Feed
	Era    uint64 // This is the latest that any of the slot's feeds has had. It outlasts them.
	EraSum uint64 // This adds up the eras with which feeds have been declared since format.Second. Unlike a count, it differs between two histories.
}

// Find returns the index of the feed that writes to a stream, or -1.
func (d Declarations) Find(stream []byte) int {
	return slices.IndexFunc(d.Feeds, func(f Feed) bool { return bytes.Equal(f.Stream, stream) })
}

func (d Declarations) cover(key []byte) bool {
	return slices.ContainsFunc(d.Feeds, func(f Feed) bool { return f.Covers(key) })
}

// Covering counts the feeds that cover a key.
func (d Declarations) Covering(key []byte) (n int) {
	for _, f := range d.Feeds {
		n += int(wire.Bit(f.Covers(key)))
	}
	return n
}

// sumFollows is set in the stored era if EraSum comes after it.
const sumFollows = 1 << 63

// looseFeed is set in the stored BytesMax of a feed that is Loose.
const looseFeed = 1 << 41

// AtLevel returns a copy in which every feed is strict, unless the level has loose ones.
func (d Declarations) AtLevel(level format.Level) Declarations {
	d.Feeds = slices.Clone(d.Feeds)
	for i := range d.Feeds {
		d.Feeds[i].Loose = d.Feeds[i].Loose && level.HasLooseFeeds()
	}
	return d
}

// Encode returns the attribute.
func (d Declarations) Encode() []byte {
	b := wire.AppendUints(nil, d.Era)
	if d.EraSum > 0 {
		b = wire.AppendUints(nil, d.Era|sumFollows, d.EraSum)
	}
	for _, f := range d.Feeds {
		b = wire.AppendUints(wire.AppendBytes(wire.AppendBytes(b, f.Stream), f.Prefix), uint64(f.BytesMax)|looseFeed*wire.Bit(f.Loose))
	}
	return b
}

// DecodeDeclarations returns declarations that point into the attribute. An empty or damaged one has none.
func DecodeDeclarations(attribute []byte) Declarations {
	in := wire.NewDecoder(attribute)
	d := Declarations{Era: in.Uint()}
	if d.Era&sumFollows != 0 {
		d.Era, d.EraSum = d.Era&^sumFollows, in.Uint()
	}
	for in.More() {
		stream, prefix, n := in.Bytes(), in.Bytes(), in.Uint()
		d.Feeds = append(d.Feeds, Feed{stream, prefix, int64(n &^ looseFeed), n&looseFeed != 0})
	}
	if in.Err() != nil {
		return Declarations{}
	}
	return d
}

// Declarations returns the slot's.
func (tx Tx) Declarations() Declarations {
	if tx.draft != nil && tx.draft.over.declared {
		if c := tx.draft.over.slots.get(space(tx.slot), attributeKey(Feeds)); c != nil {
			return DecodeDeclarations(c.value.Small)
		}
	}
	return tx.committed().declared
}

// EverDeclared yields the slots from this one up to and including last that have had a feed, as committed. They need have no keys.
func (tx Tx) EverDeclared(last uint16) iter.Seq[Tx] {
	return func(yield func(Tx) bool) {
		for number, slot := range tx.state.slots.from(tx.slot) {
			if number > last || slot.declared.Era > 0 && !yield(tx.In(number)) {
				return
			}
		}
	}
}

// Declare replaces them. Replicas differ in which expired keys they still have, so a slot's first feed begins by dropping them all.
func (tx Tx) Declare(d Declarations) {
	if len(tx.Declarations().Feeds) == 0 && len(d.Feeds) > 0 {
		tx.write(Effect{Kind: Purge, N: 1})
	}
	tx.SetAttribute(Feeds, d.Encode())
}

// endFeeds is for a slot whose streams are about to go.
func (tx Tx) endFeeds() {
	if d := tx.Declarations(); len(d.Feeds) > 0 {
		tx.Declare(Declarations{Era: d.Era, EraSum: d.EraSum})
	}
}

// declare follows a change to a slot's attribute Feeds, or the loading of a slot.
func (s *State) declare(slot *slot) {
	slot.declared = DecodeDeclarations(slot.attributes[Feeds])
	slot.keys.keepExpired(len(slot.declared.Feeds) > 0)
	slot.followFieldClock()
	s.reckonLater(slot)
}

// reckonLater notes that the room which a slot's streams have yet to fill may have changed.
func (s *State) reckonLater(slot *slot) {
	if !slot.unreckoned {
		slot.unreckoned, s.unreckoned = true, append(s.unreckoned, slot)
	}
}

// reckon brings that up to date. As the room is set aside, a node that is full can still report deletes and expiries.
func (s *State) reckon() {
	for _, slot := range s.unreckoned {
		s.reserved -= slot.reserved
		slot.reserved, slot.unreckoned = 0, false
		for _, f := range slot.declared.Feeds {
			v, _, _ := slot.get(f.Stream)
			elements := v.elements()
			slot.reserved += max(0, f.BytesMax-int64(elements.Size()))
		}
		s.reserved += slot.reserved
	}
	s.unreckoned = s.unreckoned[:0]
}
