package lua

import "strings"

// A weak table loses what nothing else refers to, but only when the live data is added up. Most runs end before that.

// A weakness says which parts of a table's items are weak.
type weakness struct{ keys, values bool }

func (w *walk) weaknessOf(t *Table) weakness {
	mode := t.meta.Field("__mode").Text()
	w.m.SpendOnBytes(len(mode))
	return weakness{strings.Contains(mode, "k"), strings.Contains(mode, "v")}
}

// part follows a key or a value of a table. A string is never weak.
func (w *walk) part(v Value, weak bool) {
	if !weak || v.IsString() {
		w.value(v)
	}
}

func (w *walk) isGarbage(v Value) bool {
	mark := markingOf(v)
	return mark != nil && *mark != w.m.walks
}

// prune removes the garbage from a weak table, once all that is live has been marked.
func (w *walk) prune(t *Table) {
	w.m.Spend(t.places())
	for i, v := range t.array {
		if w.isGarbage(v) {
			t.store(i, Nil)
		}
	}
	for i := range t.entries {
		if e := &t.entries[i]; w.isGarbage(e.key) {
			*e = entry{key: tagged(tagGone)}
		} else if w.isGarbage(e.value) {
			e.value = Nil
		}
	}
}
