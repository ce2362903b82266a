package kv

import (
	"encoding/binary"
	"iter"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// An Effect is one change to a state. A log entry is a series of them, and begins with a Stamp.
// Each is stored as its kind, its slot and name if the kind has them, and its key, value and number.
type Effect struct {
	Kind       Kind
	next       uint8 // This is the place in its window of the next edit of its run, or 0. It is not stored.
	Slot       uint16
	rank       uint32 // This is Key's rank in its slot, or 0 if that is not known. It is not stored.
	Key, Value []byte
	Name       []byte // An element of the collection at Key.
	N          uint64
}

// A Kind is what an effect does. Kinds are stored in the log: never renumber them.
//
// A life is the milliseconds from the last stamp to an expiry, or 0 for none. An effect may refer
// to what a key holds, since every replica applies it at exactly the stamp at which it was decided.
type Kind uint8

const (
	Stamp         Kind = iota + 1 // Log time becomes N nanoseconds.
	Put                           // Key holds the string Value, with a life of N.
	Remove                        // Key goes.
	Renew                         // Key keeps its value, with a life of N.
	Remember                      // The token Key has the record Value, with a life of N.
	Attach                        // The record of the token Value also holds what Key holds.
	Restore                       // The Restoration becomes Value.
	Exhaust                       // No token runs that was made from Unix millisecond N to the one in Value. See withAwaited for Key.
	Rename                        // Key's value and expiry pass to the key Value.
	Create                        // Key holds an empty collection of the type in Value, with a life of N.
	PutElement                    // Key's element Name holds Value.
	RemoveElement                 // Key's element Name goes.
	Flush                         // All of the slot's keys go.
	Seed                          // The slot, which is empty, orders its keys by the secret N from now on.
	Describe                      // The slot's Attribute N becomes Value.

	Retime // The slot's staged expiries pass into this log's time, from the giver's millisecond N.
	Purge  // The slot's keys go that expire before a life of N would.
	Enter  // The ledger's item Key becomes Value, or goes if that is empty. N is 1 for a Cross.
	Detach // The record of the token Key lets go of its large value.

	Announce // The message Value is published on the channel Key. N has the NoticeKind and the slot.

	RemoveRange // Key's elements from Name to the name in Value go. For N, see RemoveIndexed.

	// These need format.Third.
	Mark    // The log has reached the mark N.
	Verdict // The findings about replicas that differ become Value.
	Vouch   // Snapshots and exports have the awaited records from now on. Some may be missing up to Unix millisecond N.
	Await   // The record of the token Key is kept until it is confirmed, if N is 1. If N is 0, it is confirmed.
	Offer   // The catalog of functions becomes Value, if that is newer. From format.Fourth on, it also does if N is 1.

	// These need format.Fourth.
	Splice  // Key's string has the bytes Value from the offset N on, and keeps its life. It grows if it must, with zeros in any gap.
	Appoint // The Duty becomes Value.
	Receive // The inbox loses its last N items, and gains the item Value.
	Advance // The inbox's first item is applied, up to the first mark of N or more.
	Install // The state gains the part N of a base, which is in Value.

	TimeFields // Key's Hash becomes a TimedHash.
	Deadline   // Key's field Name expires when the slot's FieldClock reads N, or never if that is 0.

	kindsEnd
)

// A scope is the part of a state that an effect changes.
type scope uint8

const (
	noKeys scope = iota
	oneKey
	oneElement // Name, and perhaps others after it.
	twoKeys    // Key, and the key in Value.
	allKeys
)

// kinds says all that the readers of effects need to know about each kind.
var kinds = [kindsEnd]struct {
	hasSlot bool
	changes scope
	apply   func(*State, *Effect)         // It is nil for the edits of elements, which State.editRun applies.
	follow  func(*Overlay, Effect, clock) // It is nil if an overlay cannot show the effect.
}{
	Stamp:         {false, noKeys, (*State).stamp, (*Overlay).stamp},
	Put:           {true, oneKey, (*State).put, (*Overlay).put},
	Splice:        {true, oneKey, (*State).splice, (*Overlay).splice},
	Remove:        {true, oneKey, (*State).remove, (*Overlay).remove},
	Renew:         {true, oneKey, (*State).renew, (*Overlay).renew},
	Remember:      {false, noKeys, (*State).remember, (*Overlay).remember},
	Attach:        {true, noKeys, (*State).attach, nil},
	Restore:       {false, noKeys, (*State).restore, nil},
	Exhaust:       {false, noKeys, (*State).exhaust, nil},
	Rename:        {true, twoKeys, (*State).rename, (*Overlay).rename},
	Create:        {true, oneKey, (*State).create, (*Overlay).create},
	PutElement:    {true, oneElement, nil, (*Overlay).edit},
	RemoveElement: {true, oneElement, nil, (*Overlay).edit},
	RemoveRange:   {true, oneElement, nil, (*Overlay).removeRange},
	TimeFields:    {true, oneKey, (*State).timeFields, (*Overlay).timeFields},
	Deadline:      {true, oneElement, nil, (*Overlay).deadline},
	Flush:         {true, allKeys, (*State).flush, (*Overlay).flush},
	Seed:          {true, noKeys, (*State).seed, (*Overlay).seed},
	Describe:      {true, noKeys, (*State).describe, (*Overlay).describe},
	Retime:        {true, allKeys, (*State).retime, nil},
	Purge:         {true, noKeys, (*State).purge, (*Overlay).purge},
	Enter:         {false, noKeys, (*State).enter, nil},
	Announce:      {false, noKeys, (*State).announce, func(*Overlay, Effect, clock) {}},
	Verdict:       {false, noKeys, (*State).verdict, nil},
	Offer:         {false, noKeys, (*State).offer, nil},
	Appoint:       {false, noKeys, (*State).appoint, nil},
	Receive:       {false, noKeys, (*State).receive, nil},
	Advance:       {false, noKeys, nil, nil}, // See mirror.go.
	Install:       {false, noKeys, (*State).install, nil},
	Mark:          {false, noKeys, (*State).mark, (*Overlay).mark},
	Vouch:         {false, noKeys, (*State).vouch, func(*Overlay, Effect, clock) {}}, // Its N is for slots that are not served yet.
	Await:         {true, noKeys, (*State).await, func(*Overlay, Effect, clock) {}},
	Detach:        {false, noKeys, (*State).detach, func(*Overlay, Effect, clock) {}}, // It does no harm to see the value for longer.
}

// slotFollows is set in the stored kind of an effect that names its slot. Logs from before 1.0
// never do, and then the slot is the one to which the key hashes.
const slotFollows = 0x80

func (e Effect) append(b []byte) []byte {
	if kinds[e.Kind].hasSlot {
		b = binary.BigEndian.AppendUint16(append(b, byte(e.Kind)|slotFollows), e.Slot)
	} else {
		b = append(b, byte(e.Kind))
	}
	if kinds[e.Kind].changes == oneElement {
		b = wire.AppendBytes(b, e.Name)
	}
	return binary.AppendUvarint(wire.AppendBytes(wire.AppendBytes(b, e.Key), e.Value), e.N)
}

// decode reads the next effect. One that is cut short, or that this version does not know, gets no Kind.
func (e *Effect) decode(d *wire.Decoder) {
	first := d.Take(1)[0]
	*e = Effect{Kind: Kind(first &^ slotFollows)}
	if e.Kind >= kindsEnd {
		e.Kind = 0
	}
	if first&slotFollows != 0 {
		if slot := d.Take(slotBytes); slot != nil {
			e.Slot = binary.BigEndian.Uint16(slot)
		}
	}
	if kinds[e.Kind].changes == oneElement {
		e.Name = d.Bytes()
	}
	e.Key, e.Value, e.N = d.Bytes(), d.Bytes(), d.Uint()
	if first&slotFollows == 0 && kinds[e.Kind].hasSlot {
		e.Slot = placement.Slot(e.Key)
	}
	if d.Err() != nil || !e.known() {
		*e = Effect{}
		d.Fail()
	}
}

func (e *Effect) known() bool {
	switch {
	case kinds[e.Kind].apply == nil && kinds[e.Kind].changes != oneElement || e.Slot >= Slots && e.Slot != Borrowed:
		return false
	case e.Kind == Create:
		return len(e.Value) == 1 && Type(e.Value[0]) < typesEnd
	case e.Kind == Splice:
		return e.N <= spliceOffsetMax
	case e.Kind == Deadline:
		return e.N < Never
	case e.Kind == Await:
		return len(e.Key) == len(Token{})
	case e.Kind == Install:
		return e.N < basePartsEnd
	case e.Kind == Describe:
		return e.N < uint64(attributesEnd)
	}
	return true
}

// Effects yields an entry's effects, which point into it. One that cannot be read has no Kind, and is the last.
func Effects(entry []byte) iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		var e Effect
		for d := wire.NewDecoder(entry); d.More(); {
			e.decode(&d)
			if !yield(e) {
				return
			}
		}
	}
}
