package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/kv/tree"
	"github.com/harrowgate/tappet/internal/wire"
)

// errNewerEffect ends the process. Other replicas have applied the effect, so one that went on would answer differently.
const errNewerEffect = "the log holds a kind of write that this version of Tappet does not know, so this node stops; " +
	"its data is sound: start it with the newer version that the other nodes run"

// Apply applies committed entries. It never refuses, but panics if only a later version could have made one.
func (s *State) Apply(entries ...[]byte) {
	for _, entry := range entries {
		for d := wire.NewDecoder(entry); d.More(); {
			s.window = append(s.window, Effect{})
			e := &s.window[len(s.window)-1]
			e.decode(&d)
			if e.Kind == 0 {
				panic(errNewerEffect)
			}
			if len(s.window) >= s.windowLength() || e.Kind == Seed || e.Kind >= Advance && e.Kind <= Install { // The ranks of later keys depend on the seeds, which these can change.
				s.applyWindow()
			}
		}
	}
	s.applyWindow()
	s.unseen = nil
	s.reckon()
	s.keys.shed()
	s.tidy(applyTidiesMax)
}

// rankIn returns the rank of the effect's key, without hashing that again if Apply already has.
func (e *Effect) rankIn(s *slot) uint32 {
	if e.rank == 0 {
		return rankOf(s.seed, e.Key)
	}
	return e.rank
}

// assume checks that an effect's key holds what it did at the leader. If not, this replica or that one has gone wrong.
//
// Only the checked build stops then. The fault may be the leader's, and to stop would end all of its sound followers, at every start.
// So the effect is applied as release 1.1 applies it, which keeps replicas of both releases alike, and the group raises the alarm.
func (s *State) assume(holds bool, e *Effect) {
	if holds {
		return
	}
	if s.misfits++; arena.Checked {
		panic(fmt.Sprintf("kv: an effect of kind %d does not fit what the key %q of slot %d holds", e.Kind, e.Key, e.Slot))
	}
}

// Misfits counts the effects that this copy of the state has applied to a key that was missing, or of another type.
func (s *State) Misfits() int { return s.misfits }

func (s *State) stamp(e *Effect) { s.advance(time.Duration(e.N)) }

func (s *State) put(e *Effect) {
	slot := s.openSlot(e.Slot)
	slot.keys.put(e.rankIn(slot), e.Key, ValueOf(e.Value), s.expiryAfter(e.N))
}

func (s *State) remove(e *Effect) {
	slot := s.openSlot(e.Slot)
	slot.keys.remove(e.rankIn(slot), e.Key)
}

func (s *State) renew(e *Effect) {
	slot := s.openSlot(e.Slot)
	rank := e.rankIn(slot)
	v, expiry, found := slot.keys.get(rank, e.Key)
	s.assume(found, e)
	if slot.keys.update(rank, e.Key, s.borrow(v), s.expiryAfter(e.N)); v.Large != nil && s.expired(expiry) {
		slot.keys.changed.markLarge(e.Key, nil) // The last checkpoint may have left it out.
	}
}

func (s *State) rename(e *Effect) {
	slot := s.openSlot(e.Slot)
	v, expiry, found := slot.get(e.Key)
	s.assume(found, e)
	v = s.borrow(v)
	slot.remove(e.Key)
	slot.put(e.Value, v, expiry)
}

func (s *State) create(e *Effect) {
	s.openSlot(e.Slot).put(e.Key, Value{Type: Type(e.Value[0])}, s.expiryAfter(e.N))
}

// editRun applies an effect that puts an element or removes some, and returns the first of its run that is left, if any is.
// A small collection is copied out of its page and back again, so the edits that follow share that for as long as it keeps its form.
// The result is the same as if each had been applied by itself.
func (s *State) editRun(e *Effect) (left *Effect) {
	slot := s.openSlot(e.Slot)
	rank := e.rankIn(slot)
	v, expiry, found := slot.keys.get(rank, e.Key)
	s.assume(found && v.Type != String, e)
	if slot.keys.keeps {
		s.reckonLater(slot)
	}
	elements := s.borrow(v).elements()
	inPlace := v.Large != nil && v.Large.epoch == s.epoch
	if v.Large != nil && !inPlace {
		elements = elements.Fork()
	}
	// A tree becomes small again only well below the bound, so that one which hovers there does not go back and forth.
	staysInPlace := func() bool { return inPlace && elements.Size() > smallBytesMax/2 }
	staysSmall := func() bool { return found && v.Type != String && v.Large == nil && elements.Packs(smallBytesMax) }
	worn, isKept := 0, v.Large != nil && (v.Large.kept != nil || !inPlace)
	for left = e; left == e || left != nil && (staysInPlace() || staysSmall()); left = s.window.after(left) {
		if isKept {
			worn += left.wearOf(&elements)
		}
		left.editIn(&elements)
	}
	if staysInPlace() {
		grown := elements.Size() - v.Large.tree.Size()
		if grown < 0 {
			elements.Refit()
		}
		slot.keys.mark(rank)
		slot.keys.add(tally{bytes: int64(grown)})
		*v.Large.tree = elements
		s.keys.arena.Weigh(int64(grown))
		s.keys.wear(v.Large, int64(worn))
		if slot.keys.list(e.Key, v.Large); v.Type == TimedHash {
			slot.keys.listTimed(e.Key, v)
		}
	} else {
		buffer := s.borrowed
		edited := s.collection(v.Type, elements)
		if v.Large != nil { // This tree was never in the buffer.
			s.borrowed = buffer
		}
		if slot.keys.update(rank, e.Key, edited, expiry); edited.Large == nil {
			return left
		} else if isKept {
			s.keys.succeed(v.Large, edited.Large)
			s.keys.wear(edited.Large, int64(worn))
		}
	}
	if v.Large != nil && v.Type != String && !s.expired(expiry) {
		slot.keys.changed.markEdits(e.Key, s.window, e, left, elements.Size())
	} else {
		slot.keys.changed.markLarge(e.Key, nil)
	}
	return left
}

func (e *Effect) editIn(elements *tree.Tree) {
	switch e.Kind {
	case PutElement:
		elements.Put(e.Name, e.Value)
	case RemoveElement:
		elements.Remove(e.Name)
	case RemoveRange:
		e.cut(elements)
	case Deadline:
		e.setDeadline(elements)
	}
}

// collection returns the value that holds the elements, which is valid until the next call.
func (s *State) collection(t Type, elements tree.Tree) Value {
	var small bool
	if s.packed, small = elements.Pack(s.packed[:0], smallBytesMax); small {
		return Value{Type: t, Small: s.packed}
	}
	s.borrowed = nil // The tree may have grown in that buffer, and then keeps it.
	return Value{Type: t, Large: &Large{tree: new(elements), epoch: s.epoch}}
}

func (s *State) flush(e *Effect) { s.openSlot(e.Slot).keys.clear() }

// seed drops the keys that this replica has yet to sweep. Leaders seed only an empty slot, but no key depends on that.
func (s *State) seed(e *Effect) {
	slot := s.openSlot(e.Slot)
	var kept []record
	for r := range slot.keys.from(0) {
		if !s.expired(r.expiry) {
			kept = append(kept, r.clone())
		}
	}
	slot.keys.clear()
	slot.seed = e.N
	for _, r := range kept {
		slot.put(r.key, r.value, r.expiry)
	}
}

func (s *State) describe(e *Effect) {
	slot := s.openSlot(e.Slot)
	slot.attributes[e.N] = bytes.Clone(e.Value)
	slot.followFieldClock()
	if slot.keys.markDescribed(); Attribute(e.N) == Feeds {
		slot.keys.markWhole() // Checkpoints have a slot's expired keys only while it has a feed.
		s.declare(slot)
	} else if Attribute(e.N) == Ownership {
		s.handoffs = nil
		s.noticeTenure(e.Slot)
	}
}

func (s *State) remember(e *Effect) {
	token, expiry := Token(e.Key), s.expiryAfter(e.N)
	s.retries.add(token, e.Value, expiry, s.clock)
	if !token.IsOfTally() {
		s.ran.note(token.UnixMilli(), expiry)
	}
}

func (s *State) attach(e *Effect) {
	v, _, found := s.Tx(e.Slot).Get(e.Key)
	s.assume(found && v.Type == String, e)
	if v.Large == nil { // The leader's version may call large what this one calls small.
		v.Large = &Large{bytes: bytes.Clone(v.Small)}
	}
	s.unseen = nil
	s.retries.attach(Token(e.Value), v.Large, s.clock)
}

func (s *State) detach(e *Effect) { s.retries.detach(Token(e.Key), s.clock) }

func (s *State) restore(e *Effect) {
	d := wire.NewDecoder(e.Value)
	s.restoration = restorationOf(d.Uint)
}

// withAwaited is the Key of an Exhaust whose awaited records have come with a Vouch.
const withAwaited = "a"

func (s *State) exhaust(e *Effect) {
	to, _ := binary.Varint(e.Value)
	if string(e.Key) == withAwaited {
		s.closeTime(int64(e.N), to)
	} else {
		s.spend(int64(e.N), to)
	}
}

// borrow copies a value out of its table, so that it can be put back. The copy is valid until the next call.
func (s *State) borrow(v Value) Value {
	if s.borrowed == nil { // A tree would leave a smaller buffer as it grew, and keep a larger one if it became large.
		s.borrowed = make([]byte, 0, smallBytesMax)
	}
	s.borrowed = append(s.borrowed[:0], v.Small...)
	v.Small = s.borrowed
	return v
}
