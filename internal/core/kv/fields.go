package kv

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
)

// This file owns the rule by which a hash's fields expire. See journal/field-expiry.md.
//
// A hash becomes a TimedHash when one of its fields first gets a deadline, so no other pays for any of this. Each such field has
// two more elements, whose names sort before those of all fields:
//
//	byDeadline, the deadline, the field's name   holds nothing
//	byName, the field's name                     holds the deadline
//
// A field has lapsed once log time has reached its deadline. Readers pass over it from then on, and a hash whose fields have all
// lapsed is absent. The elements stay until a leader reaps them, which fieldreap.go does.
const (
	byDeadline, byName, indexEnd = 0, 1, 2

	deadlineBytes         = 8
	elementsPerTimedField = 3
)

func appendDeadlineName(b []byte, deadline uint64, name []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, byDeadline), deadline), name...)
}

func cutDeadlineName(b []byte) (deadline uint64, name []byte) {
	return binary.BigEndian.Uint64(b[1:]), b[1+deadlineBytes:]
}

// deadlineIn returns a field's, or 0 if it has none.
func deadlineIn(c *collection, name []byte) uint64 {
	if value, found := c.get(append(append(make([]byte, 0, 64), byName), name...)); found {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// A fieldClock is the time in which a slot's deadlines are stored. It runs with log time, but goes with the slot to another group,
// so a handoff changes only the clock, however many fields there are.
type fieldClock struct {
	origin int64  // It reads 0 at this millisecond of log time.
	floor  uint64 // It had read this much when the slot arrived. So rounding revives no field.
}

func fieldClockOf(attribute []byte) fieldClock {
	if len(attribute) != 2*deadlineBytes {
		return fieldClock{}
	}
	return fieldClock{int64(binary.BigEndian.Uint64(attribute)), binary.BigEndian.Uint64(attribute[deadlineBytes:])}
}

func (c fieldClock) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(c.origin)), c.floor)
}

// at returns the latest deadline that has passed by a millisecond of log time.
func (c fieldClock) at(millis int64) uint64 { return uint64(max(int64(c.floor), millis-c.origin)) }

func (c fieldClock) expiryOf(deadline uint64) int64 {
	switch {
	case deadline == 0:
		return Never
	case deadline <= c.floor:
		return deleted
	}
	return shifted(int64(deadline), c.origin)
}

// deadlineOf is for an expiry that is yet to come.
func (c fieldClock) deadlineOf(expiry int64) uint64 {
	if expiry == Never {
		return 0
	}
	return uint64(max(shifted(expiry, -c.origin), int64(c.floor)+1))
}

func shifted(millis, by int64) int64 {
	if by < 0 {
		return millis + by
	}
	return later(millis, by)
}

// movedTo returns a clock that reads at a millisecond of a new log what this one read at a millisecond of the old.
func (c fieldClock) movedTo(old, millis int64) fieldClock {
	return fieldClock{millis - int64(c.at(old)), c.at(old)}
}

func (tx Tx) fieldClock() fieldClock { return fieldClockOf(tx.Attribute(FieldClock)) }

// Fields tells when the fields of the hash at a key expire. A field goes by the name of its element.
type Fields struct{ elements Elements }

// Fields is for a key that holds a hash, or nothing.
func (tx Tx) Fields(key []byte) Fields { return Fields{tx.Elements(key)} }

// First returns the rank of the first element that is a field.
func (f Fields) First() int { return f.elements.Rank([]byte{indexEnd}) }

// Expiry returns when a field goes, and whether it has. That is Never for one that is not stored.
func (f Fields) Expiry(name []byte) (expiry int64, lapsed bool) {
	tx, c := f.elements.tx, f.elements.open()
	expiry = tx.fieldClock().expiryOf(deadlineIn(&c, name))
	if tx.holdsFields() {
		return expiry, tx.slot != Borrowed && expiry <= tx.draft.fieldsHeldAt.Milliseconds()
	}
	return expiry, tx.expired(expiry)
}

// Expire gives a stored field an expiry that is yet to come, or Never. A field must have none when its element is removed.
func (f Fields) Expire(name []byte, expiry int64) {
	tx, key := f.elements.tx, f.elements.key
	c := f.elements.open()
	had := deadlineIn(&c, name) != 0
	if !had && expiry == Never {
		return
	}
	if tx.typeOf(key) == Hash {
		tx.write(Effect{Kind: TimeFields, Key: key})
	}
	if !had && tx.slot != Borrowed && len(tx.Attribute(FieldClock)) == 0 { // Only a slot that has the attribute is retimed.
		tx.SetAttribute(FieldClock, fieldClock{}.encode())
	}
	tx.draft.adds = tx.draft.adds || !had
	f.elements.write(Effect{Kind: Deadline, Key: key, Name: name, N: tx.fieldClock().deadlineOf(expiry)})
}

// Lapsed counts the fields that have expired, and are still stored.
func (f Fields) Lapsed() int {
	c := f.elements.open()
	return f.elements.tx.lapsedIn(&c)
}

// Soonest yields the names of so many fields, in order of expiry. So it begins with those that have lapsed.
func (f Fields) Soonest(count int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for indexed := range f.elements.Range(0, count, Ascending) {
			if _, name := cutDeadlineName(indexed); !yield(name) {
				return
			}
		}
	}
}

// Len counts the fields that have not lapsed.
func (f Fields) Len() int {
	c := f.elements.open()
	return f.elements.tx.liveIn(&c)
}

// Exceeds reports whether Len is more than n. Like that of Elements, it is the cheaper.
func (f Fields) Exceeds(n int) bool {
	c := f.elements.open()
	return f.elements.tx.liveExceeds(&c, n)
}

// A Field is one as Fields.All yields it.
type Field struct {
	Name, Value []byte
	Expiry      int64
	Lapsed      bool
}

// All yields every field that is stored, in order.
func (f Fields) All() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for name, value := range f.elements.Range(f.First(), f.elements.Len(), Ascending) {
			if expiry, lapsed := f.Expiry(name); !yield(Field{name, value, expiry, lapsed}) {
				return
			}
		}
	}
}

// HoldingFields runs a function for which no field has lapsed since the given time. It is for keys that were lent then,
// whose borrower has seen those fields. A hash does not vanish meanwhile for having only lapsed ones.
func (tx Tx) HoldingFields(since time.Duration, run func()) {
	tx.draft.holdsFields, tx.draft.fieldsHeldAt = true, since
	run()
	tx.draft.holdsFields = false
	tx.draft.over.recent.forget()
}

func (tx Tx) holdsFields() bool {
	return tx.draft != nil && tx.draft.holdsFields || tx.slot == Borrowed
}

// lapsedBound returns a name that comes after those of the lapsed fields by deadline, and before the others.
func (tx Tx) lapsedBound() (name [1 + deadlineBytes]byte) {
	now := tx.Now()
	if tx.slot == Borrowed {
		return name
	} else if tx.holdsFields() {
		now = tx.draft.fieldsHeldAt
	}
	binary.BigEndian.PutUint64(name[1:], tx.fieldClock().at(now.Milliseconds())+1)
	return name
}

func (tx Tx) lapsedIn(c *collection) int {
	bound := tx.lapsedBound()
	n := c.rank(bound[:])
	c.walk(max(0, n-1), n, Ascending, func(last, _ []byte) bool {
		deadline, _ := cutDeadlineName(last)
		return tx.expired(tx.fieldClock().expiryOf(deadline)) // That has a draft log its time.
	})
	return n
}

func (tx Tx) liveIn(c *collection) int { return c.len() - c.rank([]byte{indexEnd}) - tx.lapsedIn(c) }

// liveExceeds first goes by the committed elements, each uncommitted change to which can end at most one field.
func (tx Tx) liveExceeds(c *collection, n int) bool {
	bound := tx.lapsedBound()
	return c.base.Len()/elementsPerTimedField-c.base.Rank(bound[:])-c.changes > n || tx.liveIn(c) > n
}

// allLapsed reports whether a key holds a hash that has no field left.
func (tx Tx) allLapsed(v Value, changes *delta) bool {
	if v.Type != TimedHash {
		return false
	}
	c := collectionOf(v, changes)
	if tx.holdsFields() {
		return !c.exceeds(0)
	}
	return !tx.liveExceeds(&c, 0)
}

// hasFields is the opposite, for a TimedHash that has just been looked up. A command asks several times for each field.
func (tx Tx) hasFields(v Value, changes *delta) bool {
	recent := tx.recent
	if recent == nil || tx.holdsFields() {
		return !tx.allLapsed(v, changes)
	}
	recent.hasFields = recent.hasFields || !tx.allLapsed(v, changes)
	return recent.hasFields
}

// A step is a change that a Deadline makes to one of a hash's elements.
type step struct {
	kind        Kind
	name, value []byte
}

// expand returns a Deadline's steps, of which the last may have no kind. It appends their bytes to a buffer.
func (e *Effect) expand(in *collection, buffer []byte) (steps [3]step, grown []byte) {
	buffer = append(append(buffer, byName), e.Name...)
	named, n := buffer, 0
	if old := deadlineIn(in, e.Name); old != 0 {
		buffer = appendDeadlineName(buffer, old, e.Name)
		steps[0], n = step{kind: RemoveElement, name: buffer[len(named):]}, 1
	}
	if e.N == 0 {
		steps[n] = step{kind: RemoveElement, name: named}
		return steps, buffer
	}
	start := len(buffer)
	buffer = appendDeadlineName(buffer, e.N, e.Name)
	steps[n], steps[n+1] = step{PutElement, buffer[start:], nil}, step{PutElement, named, buffer[start+1:][:deadlineBytes]}
	return steps, buffer
}

func (e *Effect) setDeadline(elements *tree.Tree) {
	steps, _ := e.expand(&collection{*elements, &unchanged}, make([]byte, 0, 192))
	for _, s := range steps {
		switch s.kind {
		case PutElement:
			elements.Put(s.name, s.value)
		case RemoveElement:
			elements.Remove(s.name)
		}
	}
}

func (o *Overlay) deadline(e Effect, at clock) {
	h := o.find(e.Slot, e.Key)
	c := collectionOf(h.value, h.delta)
	var steps [3]step
	steps, o.buffer = e.expand(&c, o.buffer[:0])
	for _, s := range steps {
		if s.kind != 0 {
			o.edit(Effect{Kind: s.kind, Slot: e.Slot, Key: e.Key, Name: s.name, Value: s.value}, at)
		}
	}
	if e.N != 0 {
		o.deadlines++
	}
}

func (s *State) timeFields(e *Effect) {
	slot := s.openSlot(e.Slot)
	v, expiry, found := slot.get(e.Key)
	if s.assume(found && v.Type == Hash, e); v.Type == Hash {
		v.Type = TimedHash
		slot.put(e.Key, s.borrow(v), expiry)
	}
}

func (o *Overlay) timeFields(e Effect, at clock) {
	h := o.carry(e.Slot, e.Key)
	h.value.Type = TimedHash
	o.set(e.Slot, e.Key, h, at)
}
