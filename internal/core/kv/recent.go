package kv

import "bytes"

// A recentKey is the last key that an overlay or a Reader has looked up. A command on a collection asks for its key
// several times for each element, and each search of the overlay or the state would hash the key again.
//
// It is right only while the state stays the same. So Draft, Trim and Inherit, with which all lookups begin, first forget it.
// So does a rollback, after which the numbers of changes are used again.
type recentKey struct {
	slot uint16
	key  []byte

	knowsCommitted bool
	committed      holding
	found          bool

	hasFields bool // It holds a TimedHash that is known to have a field left. No write takes that away and leaves the key.

	knowsLatest bool
	asOf        int // The layers of keys and slots had had so many changes.
	latest      *change
	flushed     bool
}

func (r *recentKey) forget() {
	r.knowsCommitted, r.knowsLatest, r.hasFields, r.committed.value, r.latest = false, false, false, Value{}, nil
}

// A Reader makes committed views in which a command finds its collection only once. The zero value is ready.
type Reader struct{ recent recentKey }

// Tx returns one that is valid until the next, or until the state changes.
func (r *Reader) Tx(s *State, slot uint16) Tx {
	r.recent.forget()
	return Tx{state: s, recent: &r.recent, slot: slot}
}

func (r *recentKey) is(slot uint16, key []byte) bool {
	return r.slot == slot && bytes.Equal(r.key, key)
}

func (r *recentKey) turnTo(slot uint16, key []byte) {
	if !r.is(slot, key) {
		r.knowsCommitted, r.knowsLatest, r.hasFields, r.slot, r.key = false, false, false, slot, append(r.key[:0], key...)
	}
}

// committedIn returns the key's value in the state, even if that has expired. The pointer is valid until the next lookup.
func (r *recentKey) committedIn(s *State) (_ *holding, found bool) {
	if !r.knowsCommitted {
		r.committed.value, r.committed.expiry, r.found = s.slots.at(r.slot).get(r.key)
		r.knowsCommitted = true
	}
	return &r.committed, r.found
}

// latest returns a key's last change since any flush of its slot, or nil. The pointer is valid until the overlay changes.
func (o *Overlay) latest(slot uint16, key []byte) (_ *change, flushed bool) {
	r, changes := &o.recent, o.keys.last()+o.slots.last()
	if r.turnTo(slot, key); !r.knowsLatest || r.asOf != changes {
		flushedUpTo, flushed := o.number(slot, flushKey)
		c := o.keys.get(space(slot), key)
		if c != nil && c.number <= int(flushedUpTo) {
			c = nil
		}
		r.knowsLatest, r.asOf, r.latest, r.flushed = true, changes, c, flushed
	}
	return r.latest, r.flushed
}
