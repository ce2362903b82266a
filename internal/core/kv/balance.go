package kv

import (
	"container/heap"
	"slices"
)

// This file keeps a table's pages neither too full nor too empty.

// balance follows a change to a page. It halves the page until its parts are within bounds, and fits their memory to their records.
func (t *table) balance(at int) {
	switch p := t.pages[at]; {
	case fills(p.records, p.live):
		t.split(at)
		t.balance(at + 1)
		t.balance(at)
	case p.wasteful():
		t.refill(p, p.occupied(new(cellBuffer)), p.data)
	case p.crowded():
		p.spread(p.occupied(new(cellBuffer)))
	}
}

func (t *table) refill(p *page, occupied []cell, data []byte) {
	p.fill(occupied, data)
	heap.Fix(&t.schedule, p.place)
}

func (t *table) split(at int) {
	left := t.pages[at]
	cells := left.occupied(new(cellBuffer))
	half := len(cells) / 2
	right := &page{low: cells[half].rank}
	if cells[half-1].rank == right.low {
		right.lowKey = string(left.key(cells[half].extent))
	}
	right.fill(cells[half:], left.data)
	t.refill(left, cells[:half], left.data)
	t.attach(at+1, right)
}

// join follows a removal: it drops a page that is empty, and folds a small one into the one before.
func (t *table) join(at int) {
	switch p := t.pages[at]; {
	case p.records == 0:
		t.detach(at)
	case at > 0 && p.small() && !fills(2*t.pages[at-1].records, 2*t.pages[at-1].live):
		t.fold(t.pages[at-1], p)
		t.detach(at)
	default:
		t.balance(at)
	}
}

func (t *table) fold(left, right *page) {
	first, second := left.occupied(new(cellBuffer)), right.occupied(new(cellBuffer))
	t.pool.scratch = pack(pack(t.pool.scratch[:0], first, left.data), second, right.data)
	t.refill(left, append(first, second...), t.pool.scratch)
}

func (t *table) attach(at int, p *page) {
	t.pages = slices.Insert(t.pages, at, p)
	t.lows = slices.Insert(t.lows, at, p.low)
	heap.Push(&t.schedule, p)
	t.pool.pages++
}

// detach drops a page, whose range passes to a neighbour.
func (t *table) detach(at int) {
	heap.Remove(&t.schedule, t.pages[at].place)
	t.pages = slices.Delete(t.pages, at, at+1)
	t.lows = slices.Delete(t.lows, at, at+1)
	t.pool.pages--
	if cap(t.pages) > 4*len(t.pages) {
		t.pages, t.lows, t.schedule = fitted(t.pages), fitted(t.lows), fitted(t.schedule)
	}
	if at == 0 && len(t.pages) > 0 {
		t.lows[0], t.pages[0].low, t.pages[0].lowKey = 0, 0, ""
	}
}

// fitted is a copy that shares no memory with s, even if that is empty.
func fitted[S ~[]E, E any](s S) S { return append(S(nil), s...) }
