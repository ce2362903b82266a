package kv

import "bytes"

// A recentKey is the last committed key that an overlay has looked up. A command on a collection asks for its key
// several times for each element, and each search of the state would hash the key again.
//
// It is right only while the state stays the same. So Draft, Trim and Inherit, with which all lookups begin, first forget it.
type recentKey struct {
	known  bool
	slot   uint16
	key    []byte
	value  Value
	expiry int64
	found  bool
}

func (r *recentKey) forget() { r.known, r.value = false, Value{} }

// committed returns a key's value in the state, even if that has expired.
func (o *Overlay) committed(slot uint16, key []byte) (v Value, expiry int64, found bool) {
	r := &o.recent
	if !r.known || r.slot != slot || !bytes.Equal(r.key, key) {
		r.known, r.slot, r.key = true, slot, append(r.key[:0], key...)
		r.value, r.expiry, r.found = o.state.slots.at(slot).get(key)
	}
	return r.value, r.expiry, r.found
}
