package kv

import (
	"bytes"
	"time"
)

// A Tx is what a command sees of one slot: either what is committed, or a leader's draft. It is the caller who
// decides which slot a key is in. Keys have at most KeyBytesMax bytes.
//
// A Tx copies the bytes that it is given. Those that it returns must not be changed, and are valid
// until the draft ends or the state changes, whatever is written meanwhile.
type Tx struct {
	state  *State
	draft  *Draft     // It is nil in the committed view.
	recent *recentKey // It is nil in a committed view that is not a Reader's.
	slot   uint16
}

// Tx returns the committed view of a slot, which is only for reading.
func (s *State) Tx(slot uint16) Tx { return Tx{state: s, slot: slot} }

// Tx returns the draft's view of a slot.
func (d *Draft) Tx(slot uint16) Tx { return Tx{d.over.state, d, &d.over.recent, slot} }

// Slot returns the slot's number.
func (tx Tx) Slot() uint16 { return tx.slot }

// Writable reports whether tx is a draft's.
func (tx Tx) Writable() bool { return tx.draft != nil }

// Now returns the log time by which the view's keys expire.
func (tx Tx) Now() time.Duration {
	if tx.draft != nil {
		return tx.draft.now
	}
	return tx.state.now
}

// Restoration returns the group's, as it is committed.
func (tx Tx) Restoration() Restoration { return tx.state.restoration }

func (tx Tx) committed() *slot { return tx.state.slots.at(tx.slot) }

// expired reports whether an expiry has passed in this view, and has a draft log its time if the answer rests on that.
func (tx Tx) expired(expiry int64) bool {
	if tx.state.expired(expiry) {
		return true
	}
	if tx.draft == nil || !tx.draft.expired(expiry) {
		return false
	}
	tx.draft.needsStamp = true
	return true
}

// find returns what a key holds in this view, or nothing if it has expired.
func (tx Tx) find(key []byte) (v Value, expiry int64, changes *delta, present bool) {
	if tx.draft != nil {
		h := tx.draft.over.find(tx.slot, key)
		v, expiry, changes = h.value, h.expiry, h.delta
	} else if r := tx.recent; r != nil && r.knowsCommitted && r.is(tx.slot, key) {
		v, expiry = r.committed.value, r.committed.expiry
	} else if v, expiry, _ = tx.committed().get(key); r != nil && v.Type != String { // Few commands ask for a string twice.
		r.turnTo(tx.slot, key)
		r.committed.value, r.committed.expiry, r.knowsCommitted = v, expiry, true
	}
	if tx.expired(expiry) || v.Type == TimedHash && !tx.hasFields(v, changes) {
		return Value{}, Never, nil, false
	}
	return v, expiry, changes, true
}

func (tx Tx) has(key []byte) bool {
	_, _, _, present := tx.find(key)
	return present
}

// typeOf returns String for a key that is absent.
func (tx Tx) typeOf(key []byte) Type {
	v, _, _, _ := tx.find(key)
	return v.Type
}

// Get returns a key's value and its expiry.
func (tx Tx) Get(key []byte) (v Value, expiry int64, present bool) {
	if v, expiry, _, present = tx.find(key); v.Type != String {
		v = Value{Type: v.Type.shown(), Timed: v.Type == TimedHash}
	}
	return v, expiry, present
}

// SizeOf returns about how many bytes a key takes, with its string or its committed elements.
func (tx Tx) SizeOf(key []byte) (size int, present bool) {
	v, _, present := tx.Get(key)
	return chargeFor(key, v.Bytes()) + tx.Elements(key).Size(), present
}

// Put stores a string, in place of whatever the key held. With an expiry that has passed, it deletes.
func (tx Tx) Put(key, value []byte, expiry int64) {
	tx.store(Effect{Kind: Put, Key: key, Value: value}, expiry)
}

// Create stores an empty collection, as Put does a string. It stays until it is deleted, even with no elements.
func (tx Tx) Create(key []byte, t Type, expiry int64) {
	if !t.IsCollection() {
		panic("kv: Create needs a type of collection")
	}
	tx.store(Effect{Kind: Create, Key: key, Value: []byte{byte(t)}}, expiry)
}

func (tx Tx) store(e Effect, expiry int64) {
	d := tx.draft
	if d.expired(expiry) {
		tx.Delete(e.Key)
		return
	}
	if _, fixed := d.over.seedOf(tx.slot); !fixed {
		tx.write(Effect{Kind: Seed, N: d.over.newSeed(tx.slot)})
	}
	d.adds, e.N = true, d.lifeUntil(expiry)
	tx.write(e)
}

// write adds an effect to the draft, and has the overlay show it.
func (tx Tx) write(e Effect) {
	if tx.draft.notesEdits() {
		tx.writeNoting(e)
	} else {
		tx.writeUnnoted(e)
	}
}

func (tx Tx) writeUnnoted(e Effect) {
	d := tx.draft
	e.Slot = tx.slot
	d.effects = e.append(d.effects)
	kinds[e.Kind].follow(d.over, e, d.clock)
	if tx.slot == Borrowed {
		d.noteBorrowed(e.Kind)
	}
}

// Delete reports whether the key was there. It takes constant time, however many elements the key has.
func (tx Tx) Delete(key []byte) bool {
	present := tx.has(key)
	if present {
		tx.write(Effect{Kind: Remove, Key: key})
	}
	return present
}

// Expire gives a key a new expiry, if it is there. The log gets no copy of its value.
func (tx Tx) Expire(key []byte, expiry int64) {
	if tx.draft.expired(expiry) {
		tx.Delete(key)
	} else if tx.has(key) {
		tx.write(Effect{Kind: Renew, Key: key, N: tx.draft.lifeUntil(expiry)})
	}
}

// Rename passes a key's value and expiry to another key, in place of whatever that held, and reports whether
// the first was there. The log gets no copy of the value.
func (tx Tx) Rename(from, to []byte) bool {
	present := tx.has(from)
	if present && !bytes.Equal(from, to) {
		tx.draft.adds = tx.draft.adds || len(to) > len(from)
		tx.write(Effect{Kind: Rename, Key: from, Value: to})
	}
	return present
}

// Flush deletes all of the slot's keys, in constant time. That ends its feeds.
func (tx Tx) Flush() {
	tx.endFeeds()
	tx.write(Effect{Kind: Flush})
}

// Attribute returns one of the slot's attributes, which is empty until it is set.
func (tx Tx) Attribute(a Attribute) []byte {
	if tx.draft != nil {
		if c := tx.draft.over.slots.get(space(tx.slot), attributeKey(a)); c != nil {
			return c.value.Small
		}
	}
	return tx.committed().attributes[a]
}

// SetAttribute replaces it.
func (tx Tx) SetAttribute(a Attribute, value []byte) {
	tx.write(Effect{Kind: Describe, N: uint64(a), Value: value})
}

// Written returns the bytes of effects that the draft has so far, in all slots.
func (tx Tx) Written() int {
	if tx.draft == nil {
		return 0
	}
	return len(tx.draft.effects)
}

// Savepoint marks how far the draft has got, in all slots.
func (tx Tx) Savepoint() Savepoint {
	if tx.draft == nil {
		return 0
	}
	return tx.draft.savepoint()
}

// Rollback undoes what the draft has written since a savepoint. That one and earlier ones stay valid.
func (tx Tx) Rollback(to Savepoint) {
	if tx.draft != nil {
		tx.draft.rollback(to)
	}
}
