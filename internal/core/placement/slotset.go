package placement

import "sort"

// A SlotSet is some slots, as ranges in ascending order.
type SlotSet []SlotRange

// With adds a slot that is above all the others. It shares a range with its neighbour only if both are added for the same group.
func (set SlotSet) With(slot uint16, group GroupID) SlotSet {
	if last := len(set) - 1; last >= 0 && set[last].Last == slot-1 && set[last].Group == group {
		set[last].Last = slot
		return set
	}
	return append(set, SlotRange{slot, slot, group})
}

// Has reports whether the slot's Home is in the set.
func (set SlotSet) Has(slot uint16) bool {
	i := sort.Search(len(set), func(i int) bool { return set[i].Last >= Home(slot) })
	return i < len(set) && set[i].Has(slot)
}
