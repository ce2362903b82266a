package lua

import (
	"math/bits"
	"slices"
)

const (
	// arrayBitsMax bounds the keys that an array may have. Memory runs out long before.
	arrayBitsMax = 26
	// roomMin spares a new table from growing several times in a row.
	roomMin = 4
)

// powerOfTwo returns the least one that is at least n, or 0 for 0.
func powerOfTwo(n int) int {
	if n == 0 {
		return 0
	}
	return 1 << bits.Len(uint(n-1))
}

// newIndex returns one that so many entries fill at most half of.
func newIndex(entries int) []uint32 {
	if entries <= unindexedMax {
		return nil
	}
	return make([]uint32, 2*powerOfTwo(entries))
}

// NewTable returns an empty table, whose array has the given length, and which has room for so many other keys.
func (m *Machine) NewTable(length, others int) *Table {
	m.allocate(tableBytes)
	t := m.pool.tables.one()
	if t == nil {
		t = new(Table)
	} else {
		t.pooled = true
	}
	if length > 0 {
		t.array = m.newArray(t, length)
	}
	if others > 0 {
		m.makeEntries(t, others)
	}
	return t
}

// NewList returns a table of the values.
func (m *Machine) NewList(values []Value) *Table {
	t := m.NewTable(len(values), 0)
	for i, v := range values {
		t.store(i, v)
	}
	return t
}

func (m *Machine) newArray(t *Table, length int) []Value {
	m.allocate((length - len(t.array)) * valueBytes)
	return m.pool.values.take(length, t.pooled)
}

func (m *Machine) makeEntries(t *Table, room int) {
	m.allocate((room - cap(t.entries)) * entryBytes)
	t.entries, t.index = m.pool.entries.take(room, t.pooled)[:0], newIndex(room)
}

// insert adds a key that the table lacks, and that lies outside its array.
func (m *Machine) insert(t *Table, key, v Value) {
	switch length := len(t.array); {
	case key == Int(length+1) && t.isFull():
		m.resizeArray(t, powerOfTwo(length+1))
	case len(t.entries) == cap(t.entries):
		m.rebuild(t, key)
	}
	if i, ok := t.position(key); ok {
		t.store(i, v)
	} else {
		t.addEntry(key, v)
	}
	for key.IsNumber() && len(t.entries) > 0 && t.isFull() && !t.At(len(t.array)+1).IsNil() { // A list that is filled out of order is traversed in order.
		m.resizeArray(t, powerOfTwo(len(t.array)+1))
	}
}

func (t *Table) isFull() bool { return !t.ragged && int(t.filled) == len(t.array) }

// recount finds out whether a ragged array still has holes.
func (t *Table) recount() {
	filled := slices.Index(t.array, Nil)
	if filled < 0 {
		filled = len(t.array)
	}
	t.filled, t.ragged = int32(filled), slices.ContainsFunc(t.array[filled:], func(v Value) bool { return !v.IsNil() })
}

// resizeArray makes the array longer, and moves the entries into it that then belong there.
func (m *Machine) resizeArray(t *Table, length int) {
	if old := t.array; length <= cap(old) {
		t.array = old[:length]
	} else {
		t.array = m.newArray(t, max(length, roomMin))[:length]
		copy(t.array, old)
		clear(old) // It may lie in the pool.
	}
	m.Spend(len(t.entries))
	for at := range t.entries {
		e := &t.entries[at]
		if i, ok := t.position(e.key); ok && !e.value.IsNil() {
			t.store(i, e.value)
			e.value = Nil
		}
	}
	if t.ragged {
		t.recount()
	}
}

// rebuild makes room for a new key. It drops the entries that have been removed, and gives the array its best length.
func (m *Machine) rebuild(t *Table, key Value) {
	var surplus []Value
	length := m.bestLength(t, key)
	if length > len(t.array) {
		m.resizeArray(t, length)
	} else if length < len(t.array) {
		surplus = t.array[length:]
		t.array = t.array[:length:length]
		t.filled = min(t.filled, int32(length))
	}

	old, needed := t.entries, 0
	for _, e := range old {
		if m.spendOnKey(e.key); !e.value.IsNil() {
			needed++
		}
	}
	if needed < len(old) { // Keys come and go, so this would soon be needed again.
		needed += needed / 4
	}
	for _, v := range surplus {
		if !v.IsNil() {
			needed++
		}
	}
	if _, inArray := t.position(key); !inArray {
		needed++
	}
	if key.IsString() {
		needed = max(needed, roomMin)
	}

	m.makeEntries(t, powerOfTwo(needed))
	for i, v := range surplus {
		if !v.IsNil() {
			t.addEntry(Int(length+i+1), v)
		}
	}
	for _, e := range old {
		if !e.value.IsNil() {
			t.addEntry(e.key, e.value)
		}
	}
	if clear(old); surplus != nil {
		kept := t.array
		t.array = slices.Clone(kept) // Otherwise it would hold on to the surplus.
		clear(kept)
		clear(surplus)
	}
	m.Spend(len(old))
}

// bestLength returns the greatest power of two for which over half of the array would be in use, once the table has the new key.
func (m *Machine) bestLength(t *Table, key Value) (length int) {
	var census keyCensus
	census.add(key)
	for _, e := range t.entries {
		if !e.value.IsNil() {
			census.add(e.key)
		}
	}
	if census == (keyCensus{}) {
		return len(t.array)
	}
	m.Spend(len(t.array))
	for i, v := range t.array {
		if !v.IsNil() {
			census[bits.Len(uint(i))]++
		}
	}
	upTo := 0
	for power, count := range census {
		if upTo += int(count); count > 0 && 2*upTo > 1<<power {
			length = 1 << power
		}
	}
	return length
}

// A keyCensus counts the keys that an array could hold, by the least power of two that would reach each.
type keyCensus [arrayBitsMax + 1]int32

func (c *keyCensus) add(key Value) {
	if n := key.Number(); key.IsNumber() && 1 <= n && n <= 1<<arrayBitsMax && n == float64(int(n)) {
		c[bits.Len(uint(n)-1)]++
	}
}
