package lua

import (
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// A Table keeps the keys from 1 upwards in an array, and all others in the order in which they came. So no traversal depends on
// a hash or an address. The array grows when it would in C, so that a table with holes nearly always has the same length as there.
type Table struct {
	array []Value
	// An entry whose value is nil stays until the table is next rebuilt, so that a traversal can go on from its key.
	entries []entry
	// index finds entries by hash, with linear probing. It holds their positions plus one. A table with few entries has none.
	index []uint32
	meta  *Table

	filled   int32 // Unless the table is ragged, the array begins with so many values, and the rest of it is nil.
	ragged   bool
	readOnly bool // It belongs to an Environment. Such a table has no array.
	pooled   bool // It lies in the machine's pool, and so may its parts.
	marking
}

type entry struct{ key, value Value }

// unindexedMax is the most entries that are searched one by one.
const unindexedMax = 8

// seed is random, so that no script can choose keys that collide.
var (
	seed     = maphash.MakeSeed()
	mixSeeds = [...]uint64{rand.Uint64(), rand.Uint64() | 1, rand.Uint64() | 1}
)

// mix is several times quicker than maphash. One round would leave some runs of whole numbers in long clusters.
func mix(n uint64) uint32 {
	high, low := bits.Mul64(n^mixSeeds[0], mixSeeds[1])
	high, low = bits.Mul64(high^low, mixSeeds[2])
	return uint32(high ^ low)
}

func hash(key Value) uint32 {
	switch {
	case key.IsNumber():
		return mix(math.Float64bits(key.Number() + 0)) // The sum makes the two zeros one.
	case key.IsString():
		return uint32(maphash.String(seed, key.Text()))
	}
	return uint32(maphash.Comparable(seed, key))
}

// ReadOnlyTable returns a table for an Environment. Its values must belong to no run.
func ReadOnlyTable(fields map[string]Value, meta *Table) *Table {
	t := &Table{meta: meta, readOnly: true, entries: make([]entry, 0, len(fields)), index: newIndex(len(fields))}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		t.addEntry(String(name), fields[name])
	}
	return t
}

// Metatable returns nil if the table has none.
func (t *Table) Metatable() *Table { return t.meta }

// position returns where in the array a key belongs, if it does.
func (t *Table) position(key Value) (i int, ok bool) {
	i = int(key.Number()) - 1
	return i, key.IsNumber() && uint(i) < uint(len(t.array)) && float64(i+1) == key.Number()
}

// find returns the position of a key's entry, or -1.
func (t *Table) find(key Value) int {
	if t.index == nil {
		for i := range t.entries {
			if t.entries[i].key.equals(key) {
				return i
			}
		}
		return -1
	}
	mask := uint32(len(t.index) - 1)
	for at := hash(key) & mask; ; at = (at + 1) & mask {
		if i := int(t.index[at]) - 1; i < 0 || t.entries[i].key.equals(key) {
			return i
		}
	}
}

// addEntry needs room for it.
func (t *Table) addEntry(key, value Value) {
	if t.entries = append(t.entries, entry{key, value}); t.index == nil {
		return
	}
	mask := uint32(len(t.index) - 1)
	at := hash(key) & mask
	for t.index[at] != 0 {
		at = (at + 1) & mask
	}
	t.index[at] = uint32(len(t.entries))
}

func (t *Table) get(key Value) Value {
	if i, ok := t.position(key); ok {
		return t.array[i]
	} else if i := t.find(key); i >= 0 {
		return t.entries[i].value
	}
	return Nil
}

// store sets a position of the array.
func (t *Table) store(i int, v Value) {
	switch adds := t.array[i].IsNil(); {
	case adds == v.IsNil():
	case adds && i == int(t.filled):
		t.filled++
	case !adds && i == int(t.filled)-1:
		t.filled--
	default:
		t.ragged = true
	}
	t.array[i] = v
}

// At returns t[i], ignoring the metatable.
func (t *Table) At(i int) Value {
	if uint(i-1) < uint(len(t.array)) {
		return t.array[i-1]
	}
	return t.get(Int(i))
}

// Field returns t[name], ignoring the metatable. The name must be short.
func (t *Table) Field(name string) Value {
	if t == nil || len(t.entries) == 0 {
		return Nil
	}
	return t.get(String(name))
}

// List returns the values from t[1] on, and whether the table is known to have no others.
// The caller may replace them with anything but nil, until the table is next changed.
func (t *Table) List() (values []Value, whole bool) {
	if t.ragged {
		return nil, false
	}
	return t.array[:t.filled], len(t.entries) == 0
}

// Len returns #t, which is some n for which t[n] is not nil and t[n+1] is.
func (t *Table) Len() int {
	if t.knowsLength() {
		return int(t.filled)
	}
	return t.searchBorder()
}

func (t *Table) knowsLength() bool {
	return !t.ragged && (int(t.filled) < len(t.array) || len(t.entries) == 0)
}

func (t *Table) searchBorder() int {
	const exactMax = 1 << 52
	present, absent := 0, len(t.array)
	if absent == 0 || !t.array[absent-1].IsNil() {
		for present, absent = absent, absent+1; absent < exactMax && !t.At(absent).IsNil(); {
			present, absent = absent, 2*absent
		}
	}
	for absent-present > 1 {
		if middle := (present + absent) / 2; t.At(middle).IsNil() {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

// item returns the key and the value at a place of a traversal, which has the array and then the entries. The value may be nil.
func (t *Table) item(place int) (key, value Value) {
	if place < len(t.array) {
		return Int(place + 1), t.array[place]
	}
	e := &t.entries[place-len(t.array)]
	return e.key, e.value
}

func (t *Table) places() int { return len(t.array) + len(t.entries) }

// traverse returns the first item from the given place on, and the place after it. The first place is 0. At the end, the key is nil.
func (m *Machine) traverse(t *Table, from int) (key, value Value, next int) {
	for next = from; next < t.places() && value.IsNil(); next++ {
		key, value = t.item(next)
	}
	if m.Spend(next - from); value.IsNil() {
		return Nil, Nil, next
	}
	return key, value, next
}

// Items yields a table's keys and values, in the order of next.
func (m *Machine) Items(t *Table) iter.Seq2[Value, Value] {
	return func(yield func(key, value Value) bool) {
		for key, value, place := m.traverse(t, 0); !key.IsNil() && yield(key, value); {
			key, value, place = m.traverse(t, place)
		}
	}
}

// placeAfter returns where a traversal goes on after a key.
func (m *Machine) placeAfter(t *Table, key Value) int {
	if key.IsNil() {
		return 0
	} else if i, ok := t.position(key); ok {
		return i + 1
	}
	m.spendOnKey(key)
	i := t.find(key)
	if i < 0 {
		m.fault("invalid key to 'next'")
	}
	return len(t.array) + i + 1
}

// spendOnKey counts a search, which may compare a long key with every entry of a small table.
func (m *Machine) spendOnKey(key Value) { m.SpendOnBytes(unindexedMax * key.textBytes()) }

// RawGet returns t[key], ignoring the metatable.
func (m *Machine) RawGet(t *Table, key Value) Value {
	m.spendOnKey(key)
	return t.get(key)
}

// RawSet does t[key] = v, ignoring the metatable.
func (m *Machine) RawSet(t *Table, key, v Value) {
	if i, ok := t.position(key); ok {
		t.store(i, v)
		return
	}
	m.checkWritable(t)
	m.spendOnKey(key)
	if i := t.find(key); i >= 0 {
		t.entries[i].value = v
	} else if m.checkKey(key); !v.IsNil() {
		m.insert(t, key, v)
	}
}

// SetAt does t[i] = v, ignoring the metatable.
func (m *Machine) SetAt(t *Table, i int, v Value) {
	if uint(i-1) < uint(len(t.array)) {
		t.store(i-1, v)
	} else {
		m.RawSet(t, Int(i), v)
	}
}

// SetMetatable removes the table's if meta is nil.
func (m *Machine) SetMetatable(t, meta *Table) {
	m.checkWritable(t)
	t.meta = meta
}

func (m *Machine) checkWritable(t *Table) {
	if t.readOnly {
		m.fault("Attempt to modify a readonly table")
	}
}

func (m *Machine) checkKey(key Value) {
	if key.IsNil() {
		m.fault("table index is nil")
	} else if !key.equals(key) {
		m.fault("table index is NaN")
	}
}
