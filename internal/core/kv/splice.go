package kv

import "slices"

// This file changes part of a large string with a short effect. See journal/one-train.md.

// spliceShare bounds the work that a byte of the log can bring. Others may hold a stored string, so each replica may have to copy it for a Splice.
// If that could be far longer than the effect, a short log might take minutes to replay.
const spliceShare = 64

// spliceOffsetMax is far beyond any string. It keeps a damaged effect from asking for all memory.
const spliceOffsetMax = 64 << 20

// Splice is Put for a value that differs from the key's string only between two offsets, and is no shorter. The key keeps its expiry.
// Any bytes by which the string grows must be zeros, or lie between those offsets. The cluster's level must have splices.
func (tx Tx) Splice(key, value []byte, from, to int) {
	old, expiry, _ := tx.Get(key)
	if old.Large == nil || tx.slot == Borrowed {
		tx.Put(key, value, expiry)
		return
	}
	if len(value) > len(old.Bytes()) {
		to = len(value)
	}
	least := len(value) / spliceShare
	from = max(0, min(from, to-least))
	tx.draft.adds = true
	tx.write(Effect{Kind: Splice, Key: key, Value: value[from:max(to, from+least)], N: uint64(from)})
}

// spliced returns a string as the effect leaves it.
func (e *Effect) spliced(old Value) Value {
	text, length := old.Bytes(), max(len(old.Bytes()), int(e.N)+len(e.Value))
	if length == len(text) {
		text = slices.Clone(text)
	} else { // It gets the capacity that a clone would have, since that counts towards the state's size.
		text = append(slices.Grow([]byte(nil), length), text...)[:length]
	}
	if copy(text[e.N:], e.Value); length <= smallBytesMax {
		return Value{Small: text}
	}
	return Value{Large: &Large{bytes: text}}
}

// splice makes one copy for a run of changes to a string.
func (s *State) splice(e *Effect) {
	slot := s.openSlot(e.Slot)
	rank := e.rankIn(slot)
	v, expiry, found := slot.keys.get(rank, e.Key)
	s.assume(found && v.Type == String, e)
	if v.Large != nil && v.Large == s.unseen && int(e.N)+len(e.Value) <= len(v.Large.bytes) {
		copy(v.Large.bytes[e.N:], e.Value)
		return
	}
	v = e.spliced(v)
	slot.keys.put(rank, e.Key, v, expiry)
	s.unseen = v.Large
}

func (o *Overlay) splice(e Effect, at clock) {
	h := o.find(e.Slot, e.Key)
	v, before := e.spliced(h.value), len(h.value.Bytes())
	o.keys.add(space(e.Slot), e.Key, holding{value: v, expiry: h.expiry}, at, len(v.Bytes())-before)
	o.keys.noteCopy(before)
}
