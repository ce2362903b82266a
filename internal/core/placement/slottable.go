package placement

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
)

// A SlotRange is a run of slots that one group owns. Both ends are included.
type SlotRange struct {
	First uint16  `json:"first"`
	Last  uint16  `json:"last"`
	Group GroupID `json:"group"`
}

// Len returns the number of slots in the range.
func (r SlotRange) Len() int { return int(r.Last-r.First) + 1 }

// Has reports whether the slot's Home is in the range.
func (r SlotRange) Has(slot uint16) bool { return r.First <= Home(slot) && Home(slot) <= r.Last }

// All yields the slots of the range, each followed by that of the database whose home it is, if any.
func (r SlotRange) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for slot := r.First; slot <= r.Last && yield(slot); slot++ {
			if d := DatabaseAt(slot); d != 0 && !yield(d.Slot(nil)) {
				return
			}
		}
	}
}

func (r SlotRange) String() string { return fmt.Sprint(r.First, "-", r.Last) }

// A SlotTable says which data group owns each slot. A group may own any number of ranges.
// A table never changes, so the versions of a map can share one.
type SlotTable struct {
	ranges []SlotRange
	owners [AllSlots]GroupID // the same, in a form that routes a request with one load
}

// NewSlotTable makes a table from ranges that cover every slot once, in ascending order.
func NewSlotTable(ranges []SlotRange) (*SlotTable, error) {
	t, next := &SlotTable{ranges: ranges}, 0
	for _, r := range ranges {
		if int(r.First) != next || r.Last < r.First || r.Last >= Slots || r.Group == Meta {
			return nil, fmt.Errorf("the table of slots cannot go on from slot %d with slots %v of group %d", next, r, r.Group)
		}
		for slot := range r.All() {
			t.owners[slot] = r.Group
		}
		next = int(r.Last) + 1
	}
	if next != Slots {
		return nil, errors.New("the table of slots ends too soon")
	}
	return t, nil
}

// EvenSlots returns the table of a new cluster, in which each of 1 to GroupsMax groups has one range of about the same length.
func EvenSlots(groups int) *SlotTable {
	start := func(i int) int { return (i*Slots + groups - 1) / groups }
	ranges := make([]SlotRange, groups)
	for i := range ranges {
		ranges[i] = SlotRange{uint16(start(i)), uint16(start(i+1) - 1), GroupID(i + 1)}
	}
	t, err := NewSlotTable(ranges)
	if err != nil {
		panic(err)
	}
	return t
}

// FoundingTables returns the smallest and the largest table, of least to most groups, with which a cluster can have been founded.
// It is given slots that are known to have begun in their groups. Both are nil if no table fits.
func FoundingTables(least, most int, native []SlotRange) (smallest, largest *SlotTable) {
	for groups := least; groups <= min(most, GroupsMax); groups++ {
		t := EvenSlots(groups)
		if !slices.ContainsFunc(native, func(r SlotRange) bool { return t.GroupOf(r.First) != r.Group || t.GroupOf(r.Last) != r.Group }) {
			smallest, largest = cmp.Or(smallest, t), t
		}
	}
	return smallest, largest
}

// GroupOf returns the group that owns the slot.
func (t *SlotTable) GroupOf(slot uint16) GroupID { return t.owners[slot] }

// RangeOf returns the range that the slot is in.
func (t *SlotTable) RangeOf(slot uint16) SlotRange {
	return t.ranges[sort.Search(len(t.ranges), func(i int) bool { return t.ranges[i].Last >= Home(slot) })]
}

// Ranges returns all ranges in ascending order. The caller must not change them.
func (t *SlotTable) Ranges() []SlotRange { return t.ranges }

// Joined returns the ranges as people should see them, with neighbours of one group as one.
func (t *SlotTable) Joined() (joined []SlotRange) {
	for _, r := range t.ranges {
		if n := len(joined); n > 0 && joined[n-1].Group == r.Group {
			joined[n-1].Last = r.Last
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// cutFor returns a table with the same owners, in which each handoff has a range of its own.
// Clients take a redirection to be about a whole range, so it helps them to learn the new bounds early.
func (t *SlotTable) cutFor(handoffs []Handoff) *SlotTable {
	var begins [Slots + 1]bool
	for _, r := range t.ranges {
		begins[r.First] = true
	}
	for _, h := range handoffs {
		begins[h.First], begins[h.Last+1] = true, true
	}
	cut := &SlotTable{owners: t.owners}
	for slot := range uint16(Slots) {
		if begins[slot] {
			cut.ranges = append(cut.ranges, SlotRange{First: slot, Group: t.owners[slot]})
		}
		cut.ranges[len(cut.ranges)-1].Last = slot
	}
	return cut
}

// After returns the table in which the taker has the slots of a handoff, which must lie within one range.
// They make a range of their own. Ranges are never joined, so all slots of one have had the same history.
func (t *SlotTable) After(h Handoff) *SlotTable {
	whole, parts := t.RangeOf(h.First), []SlotRange{{h.First, h.Last, h.To}}
	if whole.First < h.First {
		parts = slices.Insert(parts, 0, SlotRange{whole.First, h.First - 1, whole.Group})
	}
	if h.Last < whole.Last {
		parts = append(parts, SlotRange{h.Last + 1, whole.Last, whole.Group})
	}
	i := slices.Index(t.ranges, whole)
	after := &SlotTable{slices.Concat(t.ranges[:i], parts, t.ranges[i+1:]), t.owners}
	for slot := range h.All() {
		after.owners[slot] = h.To
	}
	return after
}

// MarshalJSON writes the ranges.
func (t *SlotTable) MarshalJSON() ([]byte, error) { return json.Marshal(t.ranges) }

// UnmarshalJSON reads the ranges, and checks them as NewSlotTable does.
func (t *SlotTable) UnmarshalJSON(text []byte) error {
	var ranges []SlotRange
	if err := json.Unmarshal(text, &ranges); err != nil {
		return err
	}
	read, err := NewSlotTable(ranges)
	if err == nil {
		*t = *read
	}
	return err
}
