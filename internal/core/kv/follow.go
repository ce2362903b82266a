package kv

import (
	"encoding/binary"
	"iter"
	"time"
)

// This file is how an overlay shows each kind of effect before it is committed. A draft's own
// effects and those that a new leader inherits both come through here.

// The keys of the layer of slots.
var (
	flushKey = []byte{byte(Flush)} // It holds the number of the last change to a key before the flush.
	seedKey  = []byte{byte(Seed)}
)

func attributeKey(a Attribute) []byte { return []byte{byte(Describe), byte(a)} }

func (o *Overlay) setNumber(slot uint16, key []byte, n uint64, at clock) {
	o.buffer = binary.BigEndian.AppendUint64(o.buffer[:0], n)
	o.slots.add(space(slot), key, holding{value: Value{Small: o.buffer}}, at, chargeFor(key, o.buffer))
}

func (o *Overlay) number(slot uint16, key []byte) (n uint64, found bool) {
	if c := o.slots.get(space(slot), key); c != nil {
		return binary.BigEndian.Uint64(c.value.Small), true
	}
	return 0, false
}

// base returns the committed slot that shows through the overlay, which is an empty one after a flush.
func (o *Overlay) base(slot uint16) *slot {
	if _, flushed := o.number(slot, flushKey); flushed {
		return &unusedSlot
	}
	return o.state.slots.at(slot)
}

// find returns what a key will hold, even if that has expired. The caller must not change it, and it is valid until the overlay is next used.
func (o *Overlay) find(slot uint16, key []byte) *holding {
	h, _ := o.lookUp(slot, key)
	return h
}

// lookUp also tells a key that has expired from one that is not stored.
func (o *Overlay) lookUp(slot uint16, key []byte) (h *holding, stored bool) {
	c, flushed := o.latest(slot, key)
	if c != nil {
		return &c.holding, c.expiry != deleted
	}
	if flushed {
		return &nothing, false
	}
	return o.recent.committedIn(o.state)
}

var nothing holding

// changedIn yields the latest change to each of a slot's keys since its last flush.
func (o *Overlay) changedIn(slot uint16) iter.Seq[*change] {
	flushedUpTo, _ := o.number(slot, flushKey)
	return o.keys.all(space(slot), int(flushedUpTo))
}

// carry returns what a key holds, for a change that keeps its value. A collection's elements stay where they are.
func (o *Overlay) carry(slot uint16, key []byte) holding {
	h := *o.find(slot, key)
	if h.value.Type != String && h.delta == nil {
		h.delta = o.newDelta(slot)
		h.delta.commitAt(key)
		h.value, h.delta.found, h.delta.foundAt = Value{Type: h.value.Type}, h.value, o.trims
	}
	return h
}

func (o *Overlay) set(slot uint16, key []byte, h holding, at clock) {
	if o.keys.add(space(slot), key, h, at, chargeFor(key, h.value.Small)); h.delta != nil {
		h.delta.holder = o.keys.last()
	}
}

func (o *Overlay) stamp(e Effect, _ clock) {
	o.stamped, o.sealed = time.Duration(e.N), time.Duration(e.N)
}

func (o *Overlay) put(e Effect, at clock) {
	o.fixSeed(e.Slot, at)
	h := holding{value: ValueOf(e.Value), expiry: at.expiryAfter(e.N)}
	o.keys.add(space(e.Slot), e.Key, h, at, chargeFor(e.Key, e.Value))
}

func (o *Overlay) create(e Effect, at clock) {
	o.fixSeed(e.Slot, at)
	o.set(e.Slot, e.Key, holding{Value{Type: Type(e.Value[0])}, at.expiryAfter(e.N), o.newDelta(e.Slot)}, at)
}

func (o *Overlay) remove(e Effect, at clock) { o.set(e.Slot, e.Key, holding{expiry: deleted}, at) }

func (o *Overlay) renew(e Effect, at clock) {
	h := o.carry(e.Slot, e.Key)
	h.expiry = at.expiryAfter(e.N)
	o.set(e.Slot, e.Key, h, at)
}

func (o *Overlay) rename(e Effect, at clock) {
	o.set(e.Slot, e.Value, o.carry(e.Slot, e.Key), at)
	o.remove(e, at)
}

// edit puts or removes an element.
func (o *Overlay) edit(e Effect, at clock) {
	// The key leads to the delta, so it must stay in the overlay for as long as the element does.
	c, _ := o.latest(e.Slot, e.Key)
	if c == nil || c.stamp < at.now {
		o.set(e.Slot, e.Key, o.carry(e.Slot, e.Key), at)
		c = o.keys.at(o.keys.last())
	}
	d := c.delta
	element := holding{expiry: deleted, delta: d}
	if e.Kind == PutElement {
		element.value.Small, element.expiry = e.Value, Never
	}
	o.elements.add(d.space, e.Name, element, at, chargeFor(e.Name, element.value.Small))
	made := o.elements.at(o.elements.last())
	d.stamp = at.now
	d.index(e.Name, made)
	if d.count(made, 1); d.changes > unorderedMax {
		d.order()
	}
}

func (o *Overlay) flush(e Effect, at clock) { o.setNumber(e.Slot, flushKey, uint64(o.keys.last()), at) }

func (o *Overlay) seed(e Effect, at clock) { o.setNumber(e.Slot, seedKey, e.N, at) }

// seedOf returns a slot's seed, and whether that has to stay. A slot whose keys were written before 1.0 keeps the seed 0
// until it is empty, since a new order would make the scans that are under way miss keys.
func (o *Overlay) seedOf(slot uint16) (seed uint64, fixed bool) {
	committed := o.state.slots.at(slot)
	if committed.seed != 0 {
		return committed.seed, true
	}
	seed, pending := o.number(slot, seedKey)
	return seed, pending || committed.keys.records > 0
}

// fixSeed notes that a key is on its way to such a slot, which may be empty for a moment before it arrives.
func (o *Overlay) fixSeed(slot uint16, at clock) {
	if seed, _ := o.seedOf(slot); seed == 0 {
		o.setNumber(slot, seedKey, 0, at)
	}
}

func (o *Overlay) newSeed(slot uint16) uint64 {
	return hashOf(o.secret, []byte{byte(slot >> 8), byte(slot)}) | 1
}

func (o *Overlay) describe(e Effect, at clock) {
	key := attributeKey(Attribute(e.N))
	o.declared = o.declared || Attribute(e.N) == Feeds
	o.slots.add(space(e.Slot), key, holding{value: Value{Small: e.Value}}, at, chargeFor(key, e.Value))
}

func (o *Overlay) remember(e Effect, at clock) {
	o.addRetry(e.Key, Value{Small: e.Value}, at.expiryAfter(e.N), 0, at)
}

// addRetry counts newBytes for a large value that the state does not have yet.
func (o *Overlay) addRetry(token []byte, stored Value, expiry int64, newBytes int, at clock) {
	o.retries.add(0, token, holding{value: stored, expiry: expiry}, at, chargeForRetry(stored.Small, expiry)+newBytes)
}
