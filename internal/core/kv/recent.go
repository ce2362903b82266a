package kv

import "bytes"

// A recentKey is the last key that an overlay has looked up. A command on a collection asks for its key
// several times for each element, and each search of the overlay or the state would hash the key again.
//
// It is right only while the state stays the same. So Draft, Trim and Inherit, with which all lookups begin, first forget it.
// So does a rollback, after which the numbers of changes are used again.
type recentKey struct {
	slot uint16
	key  []byte

	knowsCommitted bool
	value          Value
	expiry         int64
	found          bool

	knowsLatest bool
	asOf        int // The layers of keys and slots had had so many changes.
	latest      *change
	flushed     bool
}

func (r *recentKey) forget() {
	r.knowsCommitted, r.knowsLatest, r.value, r.latest = false, false, Value{}, nil
}

func (r *recentKey) turnTo(slot uint16, key []byte) {
	if r.slot != slot || !bytes.Equal(r.key, key) {
		r.knowsCommitted, r.knowsLatest, r.slot, r.key = false, false, slot, append(r.key[:0], key...)
	}
}

// committed returns a key's value in the state, even if that has expired.
func (o *Overlay) committed(slot uint16, key []byte) (v Value, expiry int64, found bool) {
	r := &o.recent
	if r.turnTo(slot, key); !r.knowsCommitted {
		r.value, r.expiry, r.found = o.state.slots.at(slot).get(key)
		r.knowsCommitted = true
	}
	return r.value, r.expiry, r.found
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
