package kv

import (
	"bytes"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
)

// This file removes any number of elements with one short effect. See journal/range-removal.md.

// RemoveRange takes out the elements whose rank is at least from, and less than to. There must be some.
func (e Elements) RemoveRange(from, to int) { e.removeRange(from, to, 0) }

// RemoveIndexed is RemoveRange for a collection whose first half is an index of its second, as a sorted set's is. The range is in
// the index, and the elements that it refers to go too. A name in the index is one byte, such an element's value, and that element's
// name without a prefix of so many bytes. It reads the whole second half, so the caller must first ask SiftTime.
func (e Elements) RemoveIndexed(from, to, prefixBytes int) { e.removeRange(from, to, prefixBytes) }

func (e Elements) removeRange(from, to, prefixBytes int) {
	first, _, _ := e.At(from)
	last, _, _ := e.At(to - 1)
	e.write(Effect{Kind: RemoveRange, Key: e.key, Name: first, Value: last, N: uint64(prefixBytes)})
}

// SiftTime returns about how long RemoveIndexed would take, here and then on each replica, and how long the uncommitted ones will.
func (e Elements) SiftTime() (this, uncommitted time.Duration) {
	c := e.open()
	return siftTime(&c.base), e.tx.draft.over.sifting()
}

func siftTime(t *tree.Tree) time.Duration {
	return time.Duration(t.Len()/2)*siftedElementTime + time.Duration(t.Size()/2/siftedBytesPerNanosecond)
}

// siftingKey is in the layer of slots, so that its sum is undone with a draft, and leaves with the last effect that added to it.
var siftingKey = []byte{byte(RemoveRange)}

func (o *Overlay) sifting() time.Duration {
	sum, _ := o.number(0, siftingKey)
	return time.Duration(sum)
}

// cut makes a RemoveRange in a tree.
func (e *Effect) cut(t *tree.Tree) {
	from, to := t.Rank(e.Name), t.Rank(e.Value)+1
	if e.N > 0 && len(e.Name) > 0 && len(e.Value) > 0 {
		first, last := e.Name[1:], e.Value[1:]
		t.Sift(t.Len()/2, t.Len(), func(name, value []byte) bool {
			name = name[min(e.N, uint64(len(name))):]
			return compareJoined(value, name, last) <= 0 && compareJoined(value, name, first) >= 0
		})
	}
	t.RemoveRange(from, to)
}

// compareJoined compares head, followed by tail, with other.
func compareJoined(head, tail, other []byte) int {
	n := min(len(head), len(other))
	if order := bytes.Compare(head, other[:n]); order != 0 {
		return order
	}
	return bytes.Compare(tail, other[n:])
}

// removeRange gives the key a new delta, which rests on a tree of its own until the effect is committed.
func (o *Overlay) removeRange(e Effect, at clock) {
	h := o.carry(e.Slot, e.Key)
	elements := h.delta.fork()
	if e.N > 0 {
		o.setNumber(0, siftingKey, uint64(o.sifting()+siftTime(&elements)), at)
	}
	e.cut(&elements)
	h.delta = o.newDelta(e.Slot)
	h.delta.start = &elements
	o.set(e.Slot, e.Key, h, at)
}

// fork returns what the leader sees, as a tree that no commit disturbs.
func (d *delta) fork() tree.Tree {
	d.order()
	base := d.base()
	if d.committed {
		base = d.over.state.share(d.stored())
	}
	fork, hidden, added := base.Fork(), d.hidden.Cursor(), d.added.Cursor()
	for rank := range hidden.Len() {
		name, _, _ := hidden.At(rank)
		fork.Remove(name)
	}
	for rank := range added.Len() {
		name, _, _ := added.At(rank)
		value := d.latest(name).value.Small
		fork.Put(name, value)
		d.over.state.keys.exert(time.Nanosecond, len(name)+len(value))
	}
	d.over.state.keys.exert(2*probeTime, hidden.Len()+added.Len())
	return fork
}

// share returns a collection's elements, and sees to it that the state no longer changes that tree in place.
func (s *State) share(v Value) tree.Tree {
	if v.Large != nil {
		v.Large.epoch = s.epoch - 1
	}
	v.Small = bytes.Clone(v.Small)
	return v.elements()
}
