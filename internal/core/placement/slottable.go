package placement

import (
	"encoding/json"
	"errors"
	"fmt"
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

func (r SlotRange) String() string { return fmt.Sprint(r.First, "-", r.Last) }

// A SlotTable says which data group owns each slot. A group may own any number of ranges.
// A table never changes, so the versions of a map can share one.
type SlotTable struct {
	ranges []SlotRange
	owners [Slots]GroupID // the same, in a form that routes a request with one load
}

// NewSlotTable makes a table from ranges that cover every slot once, in ascending order.
func NewSlotTable(ranges []SlotRange) (*SlotTable, error) {
	t, next := &SlotTable{ranges: ranges}, 0
	for _, r := range ranges {
		if int(r.First) != next || r.Last < r.First || r.Last >= Slots || r.Group == Meta {
			return nil, fmt.Errorf("the table of slots cannot go on from slot %d with slots %v of group %d", next, r, r.Group)
		}
		for ; next <= int(r.Last); next++ {
			t.owners[next] = r.Group
		}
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

// GroupOf returns the group that owns the slot.
func (t *SlotTable) GroupOf(slot uint16) GroupID { return t.owners[slot] }

// RangeOf returns the range that the slot is in.
func (t *SlotTable) RangeOf(slot uint16) SlotRange {
	return t.ranges[sort.Search(len(t.ranges), func(i int) bool { return t.ranges[i].Last >= slot })]
}

// Ranges returns all ranges in ascending order. The caller must not change them.
func (t *SlotTable) Ranges() []SlotRange { return t.ranges }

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
