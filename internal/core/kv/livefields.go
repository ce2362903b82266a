package kv

import (
	"bytes"
	"slices"
)

// Any number of fields may lapse at one instant, and reaping them takes minutes. Meanwhile a reader must not have to pass over each of them.

// MostlyLapsed reports whether Live is a better way to read the hash than All.
func (f Fields) MostlyLapsed() bool {
	lapsed := f.Lapsed()
	return lapsed > 0 && !f.Exceeds(lapsed)
}

// Live returns the fields that have not lapsed, in order. Each costs a number of lookups that is logarithmic in those that have.
// It calls pay before each lookup, and returns too few if that reports false.
func (f Fields) Live(pay func() bool) (live []Field) {
	deadlines := f.elements.Rank([]byte{byName})
	for indexed := range f.elements.Range(f.Lapsed(), deadlines, Ascending) {
		if !pay() {
			return nil
		}
		deadline, name := cutDeadlineName(indexed)
		value, _ := f.elements.Get(name)
		live = append(live, Field{Name: name, Value: value, Expiry: f.elements.tx.fieldClock().expiryOf(deadline)})
	}
	first := f.First()
	live = f.appendLasting(live, ranks{first, f.elements.Len()}, ranks{deadlines, first}, pay)
	slices.SortFunc(live, func(a, b Field) int { return bytes.Compare(a.Name, b.Name) })
	return live
}

type ranks struct{ from, to int }

func (r ranks) len() int { return r.to - r.from }

// appendLasting appends those of some fields that have no deadline. It also takes the ranks of the others' elements byName.
// Those are in the same order as the fields, so where there are as many, no field is lasting.
func (f Fields) appendLasting(live []Field, fields, timed ranks, pay func() bool) []Field {
	if fields.len() <= timed.len() || !pay() {
		return live
	}
	if timed.len() == 0 {
		for name, value := range f.elements.Range(fields.from, fields.to, Ascending) {
			if !pay() {
				break
			}
			live = append(live, Field{Name: name, Value: value, Expiry: Never})
		}
		return live
	}
	middle := fields.from + fields.len()/2
	name, _, _ := f.elements.At(middle)
	pay()
	timedMiddle := f.elements.Rank(append([]byte{byName}, name...))
	live = f.appendLasting(live, ranks{fields.from, middle}, ranks{timed.from, timedMiddle}, pay)
	return f.appendLasting(live, ranks{middle, fields.to}, ranks{timedMiddle, timed.to}, pay)
}
