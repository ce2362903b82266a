package kv

import (
	"slices"
	"unsafe"
)

// A Loan is a frozen state whose reader will say when it has finished. Pages that have not
// changed by then need never be copied, and those that have leave their old memory for the next loan's copies.
type Loan struct {
	*Frozen
	state  *State
	epoch  uint64
	pages  []lentPage // No earlier reader has these.
	spares *Spares
}

type lentPage struct {
	*page
	lent contents
}

// Lend is Freeze, for a reader who will finish soon. The spares may be nil. Otherwise they are this state's until the loan ends.
func (s *State) Lend(spares *Spares) *Loan {
	pages := make([]lentPage, 0, s.keys.pages)
	for _, slot := range s.slots.from(0) {
		for _, p := range slot.keys.pages {
			if !p.frozen {
				pages = append(pages, lentPage{p, p.contents})
			}
		}
	}
	frozen := s.Freeze()
	s.keys.spares = spares
	return &Loan{frozen, s, s.epoch, pages, spares}
}

// End says that the Frozen will not be read again. Like Apply, it needs the state to itself.
func (l *Loan) End() {
	l.state.keys.spares = nil
	if l.epoch != l.state.epoch { // A later reader has the pages too.
		return
	}
	for _, p := range l.pages {
		if p.frozen = false; l.spares != nil {
			l.spares.cells.keep(p.lent.cells, p.cells)
			l.spares.data.keep(p.lent.data, p.data)
		}
	}
}

// Spares are memory for pages. Without them, the copies that snapshots cause are half of a busy node's garbage. The zero value is ready.
type Spares struct {
	cells arrays[cell]
	data  arrays[byte]
}

// spareBytesMax is about what a busy group changes while a snapshot is saved.
const spareBytesMax = 12 << 20

type arrays[T any] struct {
	byCapacity map[int][][]T
	bytes      int
}

func bytesOf[T any](array []T) int { return cap(array) * int(unsafe.Sizeof(array[0])) }

// keep takes a page's old array, unless the page still uses it. If they are too many, it begins again, as their sizes may no longer suit.
func (a *arrays[T]) keep(old, now []T) {
	if cap(old) == 0 || unsafe.SliceData(old) == unsafe.SliceData(now) {
		return
	}
	if a.byCapacity == nil || a.bytes > spareBytesMax {
		*a = arrays[T]{byCapacity: map[int][][]T{}}
	}
	a.byCapacity[cap(old)] = append(a.byCapacity[cap(old)], old)
	a.bytes += bytesOf(old)
}

// copyOf returns a copy that has as much room to grow.
func (a *arrays[T]) copyOf(original []T) []T {
	fitting := a.byCapacity[cap(original)]
	last := len(fitting) - 1
	if last < 0 {
		return slices.Clone(original[:cap(original)])[:len(original)]
	}
	array := fitting[last]
	a.byCapacity[cap(original)], a.bytes = slices.Delete(fitting, last, last+1), a.bytes-bytesOf(array)
	return append(array[:0], original...)
}

// thaw must come before any change to a page.
func (t *table) thaw(p *page) {
	if !p.frozen {
		return
	}
	spares := t.pool.spares
	if spares == nil {
		spares = new(Spares)
	}
	p.cells, p.data, p.frozen = spares.cells.copyOf(p.cells), spares.data.copyOf(p.data), false
}
