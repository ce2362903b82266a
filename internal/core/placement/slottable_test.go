package placement

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/format"
)

// Earlier builds stored no table, and placed each key by this formula. Their keys must be found where they are.
func TestAStoredMapWithNoTableKeepsEverySlotWhereItWas(t *testing.T) {
	for _, groups := range []int{1, 7, 60, 4095, GroupsMax} {
		stored := found(t, 3, 1, groups)
		stored.Slots, stored.Level = nil, 0
		m, err := Decode(stored.Encode())
		if err != nil || m.Level != format.Spoken.Oldest || !m.Raised {
			t.Fatal(m, err)
		}
		for slot := range Slots {
			if got, want := m.GroupOf(uint16(slot)), GroupID(1+slot*groups/Slots); got != want {
				t.Fatalf("of %d groups, group %d has slot %d, which was in group %d", groups, got, slot, want)
			}
		}
	}
}

func TestAGroupMayOwnSeveralRanges(t *testing.T) {
	ranges := []SlotRange{{0, 99, 2}, {100, 100, 3}, {101, Slots - 1, 2}}
	first := found(t, 3, 1, 3)
	changed := first.Next()
	changed.Slots, _ = NewSlotTable(ranges)
	m, err := Decode(changed.Encode())
	if err != nil || !slices.Equal(m.Slots.Ranges(), ranges) || m.GroupOf(99) != 2 || m.GroupOf(100) != 3 || m.GroupOf(101) != 2 {
		t.Fatal(m, err)
	}
	if !m.SamePlaces(changed) || m.SamePlaces(first) {
		t.Error("maps were compared without their tables")
	}
}

func TestATableMustGiveEachSlotOneDataGroup(t *testing.T) {
	const last = Slots - 1
	for name, ranges := range map[string][]SlotRange{
		"no ranges":        {},
		"a gap":            {{0, 5, 1}, {7, last, 2}},
		"an overlap":       {{0, 5, 1}, {5, last, 2}},
		"a reversed range": {{0, 5, 1}, {6, 2, 2}, {6, last, 2}},
		"too few slots":    {{0, last - 1, 1}},
		"too many slots":   {{0, last + 1, 1}},
		"group 0":          {{0, last, Meta}},
		"an unknown group": {{0, last, 4}},
	} {
		m := found(t, 3, 1, 3)
		m.Slots = &SlotTable{ranges: ranges}
		if _, err := Decode(m.Encode()); err == nil {
			t.Errorf("a map with %s was accepted", name)
		}
	}
}
