package lua

// A pool has the first objects of each run, so that a short script gives Go's collector nothing to do.
// It is emptied as a whole when the run ends. Only an object of the pool may have parts in it, so that sweep can find them.
type pool struct {
	tables   slab[Table]
	closures slab[closure]
	cells    slab[cell]
	values   slab[Value]
	entries  slab[entry]
	text     slab[byte]
}

func newPool() pool {
	return pool{
		newSlab[Table](128), newSlab[closure](64), newSlab[cell](32),
		newSlab[Value](2 << 10), newSlab[entry](512), newSlab[byte](32 << 10),
	}
}

func (p *pool) empty() {
	p.tables.empty()
	p.closures.empty()
	p.cells.empty()
	p.values.empty()
	p.entries.empty()
	p.text.used = 0 // Strings are always written in full.
}

// sweep makes the pool's garbage let go of whatever it refers to, which Go could otherwise never collect.
func (p *pool) sweep(live marking) {
	for i := range p.tables.used {
		if t := &p.tables.items[i]; t.marking != live {
			clear(t.array)
			clear(t.entries)
			*t = Table{}
		}
	}
	for i := range p.closures.used {
		if c := &p.closures.items[i]; c.marking != live {
			clear(c.captured)
		}
	}
	for i := range p.cells.used {
		if c := &p.cells.items[i]; c.marking != live {
			*c = cell{}
		}
	}
}

// A slab hands out its items in order.
type slab[T any] struct {
	items []T
	used  int
}

func newSlab[T any](length int) slab[T] { return slab[T]{items: make([]T, length)} }

// one returns nil if none is left.
func (s *slab[T]) one() *T {
	if s.used == len(s.items) {
		return nil
	}
	s.used++
	return &s.items[s.used-1]
}

// take returns so many items. They are the slab's if that is allowed and they would take at most half of what it has left.
func (s *slab[T]) take(count int, allowed bool) []T {
	if !allowed || 2*count > len(s.items)-s.used {
		return make([]T, count)
	}
	s.used += count
	return s.items[s.used-count : s.used : s.used]
}

func (s *slab[T]) empty() {
	clear(s.items[:s.used])
	s.used = 0
}
