package lua

import (
	"slices"
	"unsafe"
)

// Go's collector frees a script's garbage, so a run only counts. It adds up what it allocates, and when that
// could have filled its heap, it takes a census of what it can still reach.

const (
	valueBytes    = int(unsafe.Sizeof(Value{}))
	fieldBytes    = int(unsafe.Sizeof(field{}))
	cellBytes     = int(unsafe.Sizeof(cell{}))
	frameBytes    = int(unsafe.Sizeof(frame{}))
	functionBytes = int(unsafe.Sizeof(function{}))

	// A heap that is nearly full gets this much more before the next census, or each allocation would take one.
	censusGapBytes = HeapBytesMax / 8
	// A string up to this long counts once for each use, since to find out whether it is shared would cost more.
	shortStringBytes = 32
)

func (t *Table) bytes() int {
	return int(unsafe.Sizeof(*t)) + cap(t.list)*valueBytes + cap(t.fields)*fieldBytes + len(t.index)*4
}

func (f *function) bytes() int { return functionBytes + len(f.cells)*8 }

func (t *thread) bytes() int {
	return int(unsafe.Sizeof(*t)) + cap(t.stack)*valueBytes + cap(t.frames)*frameBytes
}

func (s *State) allocate(bytes int) {
	s.fuel -= bytes
	if s.room -= bytes; s.room < 0 {
		s.takeCensus()
	}
}

// A mark is the number of the last census that reached an object.
type mark uint32

type census struct {
	number  mark
	bytes   int
	pending []Value
	strings map[Value]bool
}

func (s *State) takeCensus() {
	s.censuses++
	c := census{number: s.censuses, strings: map[Value]bool{}}
	c.reach(s.held...)
	c.reach(s.main.value(), s.thread.value())
	for len(c.pending) > 0 && c.bytes <= HeapBytesMax {
		last, before := c.pending[len(c.pending)-1], c.bytes
		c.pending = c.pending[:len(c.pending)-1]
		c.visit(last)
		s.Spend(c.bytes - before)
	}
	if c.bytes > HeapBytesMax {
		s.Stop(ErrMemory)
	}
	s.room = max(HeapBytesMax-c.bytes, censusGapBytes)
}

func (c *census) reach(values ...Value) {
	for _, v := range values {
		var m *mark
		switch kind := v.Kind(); {
		case kind == StringKind && len(v.Text()) <= shortStringBytes:
			c.bytes += len(v.Text())
		case kind == StringKind && !c.strings[v]:
			c.bytes, c.strings[v] = c.bytes+len(v.Text()), true
		case kind == TableKind && !v.Table().frozen:
			m = &v.Table().mark
		case kind == FunctionKind && !v.function().shared:
			m = &v.function().mark
		case kind == ThreadKind:
			m = &v.thread().mark
		case kind == cellKind:
			m = &v.cell().mark
		}
		if m != nil && *m != c.number {
			*m, c.pending = c.number, append(c.pending, v)
		}
	}
}

func (c *census) visit(v Value) {
	switch v.Kind() {
	case TableKind:
		t := v.Table()
		c.bytes += t.bytes()
		c.reach(t.list...)
		for _, f := range t.fields {
			c.reach(f.key, f.value)
		}
		if t.meta != nil {
			c.reach(t.meta.Value())
		}
	case FunctionKind:
		c.bytes += v.function().bytes()
		for _, captured := range v.function().cells {
			c.reach(captured.value())
		}
	case ThreadKind:
		t := v.thread()
		c.bytes += t.bytes()
		t.dropUnused()
		c.reach(t.stack...)
	case cellKind:
		c.bytes += cellBytes
		c.reach(v.cell().Value)
	}
}

// A nursery holds the first strings and tables of each run. So a short script leaves Go's collector no garbage.
type nursery struct {
	bytes  [8 << 10]byte
	tables [32]Table
	values [256]Value
	fields [128]field

	used struct{ bytes, tables, values, fields int }
}

// carve returns room for n items, from a block if that has any left.
func carve[T any](block []T, used *int, n int) []T {
	if n > len(block)-*used {
		return make([]T, 0, n)
	}
	*used += n
	return block[*used-n : *used-n : *used]
}

func (n *nursery) empty() {
	clear(n.tables[:n.used.tables])
	clear(n.values[:n.used.values])
	clear(n.fields[:n.used.fields])
	n.used.bytes, n.used.tables, n.used.values, n.used.fields = 0, 0, 0, 0
}

func (s *State) newTable(items, fields int) *Table {
	n := &s.nursery
	t := &carve(n.tables[:], &n.used.tables, 1)[:1][0]
	if t.list = carve(n.values[:], &n.used.values, items); fields <= unindexedMax {
		t.fields = carve(n.fields[:], &n.used.fields, fields)
	} else {
		t.growFields(fields)
	}
	s.allocate(t.bytes())
	return t
}

// NewTable returns one with room for so many items and fields. It counts as live until the native that made it returns.
func (s *State) NewTable(items, fields int) *Table {
	t := s.newTable(min(items, ValuesMax), min(fields, ValuesMax))
	s.held = append(s.held, t.Value())
	return t
}

// NewRecord returns a table with one field.
func (s *State) NewRecord(name string, v Value) Value {
	t := s.NewTable(0, 1)
	s.Set(t, Constant(name), v)
	return t.Value()
}

// stringRoom returns an empty buffer for a string of just that length.
func (s *State) stringRoom(bytes int) []byte {
	s.CheckLength(bytes)
	s.stepFuel = max(s.stepFuel, bytes)
	s.allocate(bytes)
	return carve(s.nursery.bytes[:], &s.nursery.used.bytes, bytes)
}

// NewString copies text. A part of a string must not share its bytes, which would keep them all alive uncounted.
func (s *State) NewString(text string) Value {
	if len(text) == 1 {
		return stringIn(singleBytes[text[0]:][:1])
	}
	return stringIn(append(s.stringRoom(len(text)), text...))
}

// NewBytes is NewString for bytes.
func (s *State) NewBytes(text []byte) Value {
	return stringIn(append(s.stringRoom(len(text)), text...))
}

var singleBytes = func() (all [256]byte) {
	for i := range all {
		all[i] = byte(i)
	}
	return all
}()

// NewFunction returns a native of this run's own. It is given any values that it keeps, so that they count.
func (s *State) NewFunction(name string, native Native, keeps ...Value) Value {
	f := &function{native: native, name: name}
	for _, v := range keeps {
		f.cells = append(f.cells, &cell{Value: v})
	}
	s.allocate(f.bytes() + len(keeps)*cellBytes)
	return f.value()
}

// A Builder gathers a string while its native calls the script, which could otherwise nest hundreds of them uncounted.
type Builder struct {
	s     *State
	bytes []byte
	held  int // This is its place in State.held.
}

func (s *State) NewBuilder() Builder {
	s.held = append(s.held, Value{})
	return Builder{s, s.stringRoom(64), len(s.held) - 1}
}

func (b *Builder) Add(text string) {
	b.s.CheckLength(len(b.bytes) + len(text))
	if len(text) > cap(b.bytes)-len(b.bytes) {
		b.bytes = slices.Grow(b.bytes, len(b.bytes)+len(text))
		b.s.held[b.held] = stringIn(b.bytes[:cap(b.bytes)])
		b.s.allocate(cap(b.bytes))
	}
	b.bytes = append(b.bytes, text...)
}

func (b *Builder) Value() Value { return b.s.NewBytes(b.bytes) }
