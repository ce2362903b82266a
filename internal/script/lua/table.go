package lua

import (
	"hash/maphash"
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// A Table keeps the keys from 1 up in a list, and all others in the order in which they came.
type Table struct {
	list []Value // It may hold nils. The key just past its end is never among the fields.
	// A field that is set to nil keeps its place until the fields next grow, so that a walk can go on from it.
	fields []field
	index  []int32 // This is a hash table of places in fields, counted from 1. Few fields need none.
	meta   *Table
	frozen bool
	mark   mark
}

type field struct{ key, value Value }

const unindexedMax = 8

var seed = maphash.MakeSeed()

// hash is also what a script sees of an object's address.
func (v Value) hash() uint64 {
	if v.Kind() == StringKind {
		return maphash.String(seed, v.Text())
	}
	return maphash.Comparable(seed, v.bits^uint64(uintptr(v.pointer)))
}

// asKey makes -0 the same key as 0.
func (v Value) asKey() Value {
	if v.isNumber() && v.Float() == 0 {
		return Number(0)
	}
	return v
}

// Fields are the contents of a library's table.
type Fields map[string]Value

// Library returns a table that no script can change, and that all may therefore share. Its tables must be libraries too.
func Library(natives Natives, fields Fields) Value {
	t := &Table{frozen: true}
	t.fill(natives, fields)
	return t.Value()
}

func (t *Table) fill(natives Natives, fields Fields) {
	for _, name := range slices.Sorted(maps.Keys(natives)) {
		t.set(Constant(name), natives[name].Named(name))
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		t.set(Constant(name), fields[name])
	}
}

// place returns where in a list a key would be, or a number beyond any list.
func place(key Value) uint {
	if i := int(key.Float()); key.isNumber() && float64(i) == key.Float() {
		return uint(i - 1)
	}
	return ^uint(0)
}

// Get asks no metatable.
func (t *Table) Get(key Value) Value {
	if i := place(key); i < uint(len(t.list)) {
		return t.list[i]
	}
	if i := t.find(key); i >= 0 {
		return t.fields[i].value
	}
	return Value{}
}

// Field is Get for a name. The table may be nil.
func (t *Table) Field(name string) Value {
	if t == nil {
		return Value{}
	}
	return t.Get(Constant(name))
}

// find returns a key's place among the fields, or -1.
func (t *Table) find(key Value) int {
	if key = key.asKey(); t.index == nil {
		for i := range t.fields {
			if k := t.fields[i].key; k.bits == key.bits && k.sameContents(key) {
				return i
			}
		}
		return -1
	}
	return int(*t.probe(key)) - 1
}

// probe returns the key's entry in the index, or the empty one that it would take.
func (t *Table) probe(key Value) *int32 {
	for at := key.hash(); ; at++ {
		entry := &t.index[at&uint64(len(t.index)-1)]
		if *entry == 0 {
			return entry
		}
		if k := t.fields[*entry-1].key; k.bits == key.bits && k.sameContents(key) {
			return entry
		}
	}
}

// set reports how many bytes of keys it had to hash again.
func (t *Table) set(key, v Value) (hashed int) {
	at := place(key)
	if at < uint(len(t.list)) {
		t.list[at] = v
		return 0
	}
	if at == uint(len(t.list)) && !v.IsNil() {
		t.push(v)
		return 0
	}
	if i := t.find(key); i >= 0 {
		t.fields[i].value = v
	} else if !v.IsNil() {
		if len(t.fields) == cap(t.fields) {
			hashed = t.growFields(1)
		}
		t.addField(field{key.asKey(), v})
	}
	return hashed
}

// push lengthens the list, even by a nil, and takes in the fields that then follow on.
func (t *Table) push(v Value) {
	for t.list = append(t.list, v); len(t.fields) > 0; {
		i := t.find(Int(len(t.list) + 1))
		if i < 0 || t.fields[i].value.IsNil() {
			return
		}
		t.list, t.fields[i].value = append(t.list, t.fields[i].value), Value{}
	}
}

func (t *Table) addField(f field) {
	if t.fields = append(t.fields, f); t.index != nil {
		*t.probe(f.key) = int32(len(t.fields))
	}
}

func (t *Table) growFields(more int) (hashed int) {
	live := slices.DeleteFunc(t.fields, func(f field) bool { return f.value.IsNil() })
	room := len(live) + max(more, len(live)/2, 2)
	if t.fields, t.index = make([]field, 0, room), nil; room > unindexedMax {
		t.index = make([]int32, 1<<bits.Len(uint(room+room/2)))
	}
	for _, f := range live {
		t.addField(f)
		hashed += fieldBytes + len(f.key.Text())
	}
	return hashed
}

// Len returns the operator #. If the list has holes, that is the place before any one of them.
func (t *Table) Len() int {
	filled, empty := 0, len(t.list)
	if empty == 0 || !t.list[empty-1].IsNil() {
		return empty
	}
	for empty-filled > 1 {
		if middle := (filled + empty) / 2; t.list[middle-1].IsNil() {
			empty = middle
		} else {
			filled = middle
		}
	}
	return filled
}

// List returns the values from 1 to Len. They are valid until the table next changes. To change them, first call State.CheckWritable.
func (t *Table) List() []Value { return t.list[:t.Len()] }

// CheckWritable raises an error for a library.
func (s *State) CheckWritable(t *Table) {
	if t.frozen {
		s.Fail("Attempt to modify a readonly table")
	}
}

// Set asks no metatable.
func (s *State) Set(t *Table, key, v Value) {
	switch s.CheckWritable(t); {
	case key.IsNil():
		s.Fail("table index is nil")
	case !key.Equals(key):
		s.Fail("table index is NaN")
	}
	before := t.bytes()
	s.Spend(t.set(key, v))
	s.allocate(max(0, t.bytes()-before))
}

// Append adds a value to a list that a native is building.
func (s *State) Append(t *Table, v Value) { s.setItems(t, len(t.list), v) }

// setItems puts values into the list after the first so many, which it must have.
func (s *State) setItems(t *Table, after int, values ...Value) {
	before := t.bytes()
	for i, v := range values {
		if after+i < len(t.list) {
			t.list[after+i] = v
		} else {
			t.push(v)
		}
	}
	s.allocate(t.bytes() - before)
}

// from returns the first pair at or after a position of a walk, and the position after it. The key is nil at the end.
func (s *State) from(t *Table, at int) (key, v Value, next int) {
	for ; at < len(t.list)+len(t.fields); at++ {
		if s.Spend(valueBytes); at < len(t.list) {
			key, v = Int(at+1), t.list[at]
		} else {
			key, v = t.fields[at-len(t.list)].key, t.fields[at-len(t.list)].value
		}
		if !v.IsNil() {
			return key, v, at + 1
		}
	}
	return Value{}, Value{}, at
}

// Next is Lua's next.
func (s *State) Next(t *Table, after Value) (key, v Value) {
	at := 0
	if i := place(after); i < uint(len(t.list)) {
		at = int(i) + 1
	} else if i := t.find(after); i >= 0 {
		at = len(t.list) + i + 1
	} else if !after.IsNil() {
		s.Fail("invalid key to 'next'")
	}
	key, v, _ = s.from(t, at)
	return key, v
}

// Pairs walks a table.
func (s *State) Pairs(t *Table) iter.Seq2[Value, Value] {
	return func(yield func(key, v Value) bool) {
		key, v, at := s.from(t, 0)
		for !key.IsNil() && yield(key, v) {
			key, v, at = s.from(t, at)
		}
	}
}
