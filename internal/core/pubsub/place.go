package pubsub

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Place is where a message stands among those of its slot. It is the same at every node.
type Place struct {
	Handoff       uint64 // This is the version of the one that brought the slot to its group.
	Term          uint64
	Stamp, Number uint64
}

// afterAll is the Number of the place that follows all the messages of an entry.
const afterAll = math.MaxUint64

// After reports whether p is later than another.
func (p Place) After(q Place) bool {
	return cmp.Or(cmp.Compare(p.Handoff, q.Handoff), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Stamp, q.Stamp), cmp.Compare(p.Number, q.Number)) > 0
}

func later(a, b Place) Place {
	if b.After(a) {
		return b
	}
	return a
}

// An Extent is a place in each slot of a range.
type Extent struct {
	First, Last uint16
	Place
}

// ParseEnd reads the reply to command.EndOfSlots, which began at the given slot.
func ParseEnd(first uint16, items reply.Cursor) Extent {
	items.Next() // This is the array.
	next := func() uint64 { return uint64(items.Next().Int) }
	return Extent{first, uint16(next()), Place{next(), next(), next(), afterAll}}
}

// Extents are in the order of their slots.
type Extents []Extent

// With returns them with one more slot.
func (all Extents) With(slot uint16, at Place) Extents { return all.and(Extent{slot, slot, at}) }

func (all Extents) and(e Extent) Extents {
	if n := len(all); n > 0 && all[n-1].Last+1 == e.First && all[n-1].Place == e.Place {
		all[n-1].Last = e.Last
		return all
	}
	return append(all, e)
}

// In returns the place in a slot, if they cover it.
func (all Extents) In(slot uint16) (at Place, found bool) {
	i, _ := slices.BinarySearchFunc(all, slot, func(e Extent, slot uint16) int { return cmp.Compare(e.Last, slot) })
	if i == len(all) || all[i].First > slot {
		return at, false
	}
	return all[i].Place, true
}

// As returns a Gap or a Progress.
func (all Extents) As(kind Kind) Message {
	var b []byte
	for _, e := range all {
		b = wire.AppendUints(b, uint64(e.First), uint64(e.Last), e.Handoff, e.Term, e.Stamp, e.Number)
	}
	return Message{Topic: Topic{Kind: kind}, Payload: string(b)}
}

// Extents returns those of a Gap or a Progress.
func (m *Message) Extents() (all Extents) {
	for d := wire.NewDecoder([]byte(m.Payload)); d.More(); {
		all = append(all, Extent{uint16(d.Uint()), uint16(d.Uint()), Place{d.Uint(), d.Uint(), d.Uint(), d.Uint()}})
	}
	return all
}

// A SlotSet has a bit for each slot.
type SlotSet [placement.Slots / 8]byte

func (s *SlotSet) Add(slot uint16)      { s[slot/8] |= 1 << (slot % 8) }
func (s *SlotSet) Remove(slot uint16)   { s[slot/8] &^= 1 << (slot % 8) }
func (s *SlotSet) Has(slot uint16) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

// All yields the slots in order.
func (s *SlotSet) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for i := 0; i < len(s); i += 8 {
			for word := binary.LittleEndian.Uint64(s[i:]); word != 0; word &= word - 1 {
				if !yield(uint16(8*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// A Claim has the ranges of slots that a node believes it leads. It may be wrong, so it only says where listening is worthwhile.
type Claim []byte

// ClaimOf returns the slots of those groups that a node leads by its own view, and that can commit.
func ClaimOf(table *placement.SlotTable, leads func(placement.GroupID) bool) (c Claim) {
	for _, r := range table.Ranges() {
		if leads(r.Group) {
			c = c.With(r.First, r.Last)
		}
	}
	return c
}

// With returns the claim with one more range.
func (c Claim) With(first, last uint16) Claim {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(c, first), last)
}

// Has reports whether a slot is in one of the ranges.
func (c Claim) Has(slot uint16) bool {
	for ; len(c) >= 4; c = c[4:] {
		if binary.BigEndian.Uint16(c) <= slot && slot <= binary.BigEndian.Uint16(c[2:]) {
			return true
		}
	}
	return false
}

// slotsIn leaves out those of the numbered databases, which have no channels.
func slotsIn(r placement.SlotRange) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for slot := r.First; slot <= r.Last && yield(slot); slot++ {
		}
	}
}
