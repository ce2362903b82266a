package kv

import (
	"slices"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// This file keeps a table's pages neither too full nor too empty.

// A page that needs more room is given this part of its size to spare, and then the rest of its block.
// The more it has, the less often it is copied.
const (
	growthParts = 24 // It has only gained records.
	churnParts  = 10 // Records come and go, and do not fit each other's gaps.
)

// thaw must come before any change to a page.
func (t *table) thaw(p *page) {
	if t.pool.arena.Shared(&p.block) || arena.Checked {
		t.pool.arena.Move(&p.block)
	}
}

// rebuild gives a page a new block, with some records that take so many bytes, and room for more. It returns the old block,
// which may hold those records, and which the caller must free. The records have no gaps between them if they are all of the data.
func (t *table) rebuild(p *page, occupied []cell, from []byte, live, spare int) (old arena.Block) {
	homes, cells := cellsFor(occupied)
	old, p.homes, p.cellCount = p.block, homes, uint16(cells)
	t.pool.arena.Alloc(&p.block, min(cellBytes*cells+live+spare, pageBytesMax))
	if data := p.data()[:0]; live == len(from) {
		copy(data[:live], from)
	} else if len(pack(data, occupied, from)) != live {
		panic("kv: a page's records do not add up")
	}
	p.room = room{used: uint16(live), live: uint16(live)}
	p.spread(occupied)
	return old
}

// refit rebuilds a page from its own records.
func (t *table) refit(p *page, spare int) {
	in := p.contents()
	if p.live < p.used {
		in.prefetch()
	}
	t.pool.arena.Free(t.rebuild(p, in.occupied(new(cellBuffer)), in.data, int(p.live), spare))
}

// fill is rebuild for records that the page has not had as they are. It leaves the page's place in the schedule to the caller.
func (t *table) fill(p *page, occupied []cell, from []byte, spareParts int) (old arena.Block) {
	live := 0
	p.soonest = Never
	for _, c := range occupied {
		l := layoutOf(from, c)
		live, p.soonest = live+l.end+l.padding(from)-c.offset(), min(p.soonest, expiryOf(from, c))
	}
	return t.rebuild(p, occupied, from, live, live/spareParts)
}

// enlarge makes room for a record in a page, or else halves it. The record may then belong in the other half, or still not fit.
func (t *table) enlarge(at, need int) {
	p := t.pages[at]
	spare := int(p.live) / growthParts
	if int(p.used-p.live) > spare {
		spare = int(p.live) / churnParts
	}
	if p.records > 1 && fills(int(p.records)+1, int(p.live)+need+spare) {
		t.split(at)
	} else {
		t.refit(p, need+spare)
	}
}

func (t *table) split(at int) {
	left := t.pages[at]
	in := left.contents()
	in.prefetch()
	cells := in.occupied(new(cellBuffer))
	half := len(cells) / 2
	right := &page{low: cells[half].rank()}
	if cells[half-1].rank() == right.low {
		right.lowKey = string(layoutOf(in.data, cells[half]).keyIn(in.data))
	}
	t.fill(right, cells[half:], in.data, growthParts)
	t.pool.arena.Free(t.fill(left, cells[:half], in.data, growthParts))
	t.schedule.fix(&left.timer)
	t.attach(at+1, right)
	t.reschedule()
}

// shrink follows a removal: it drops a page that is empty, folds a small one into the one before, and fits any other's memory to its records.
func (t *table) shrink(at int) {
	switch p := t.pages[at]; {
	case p.records == 0:
		t.detach(at)
	case at > 0 && !p.fillsTimes(4) && !t.pages[at-1].fillsTimes(2):
		t.fold(t.pages[at-1], p)
		t.detach(at)
	case p.wasteful():
		t.refit(p, int(p.live)/growthParts)
	}
}

func (t *table) fold(left, right *page) {
	a, b := left.contents(), right.contents()
	first, second := a.occupied(new(cellBuffer)), b.occupied(new(cellBuffer))
	t.pool.scratch = pack(pack(t.pool.scratch[:0], first, a.data), second, b.data)
	t.pool.arena.Free(t.fill(left, append(first, second...), t.pool.scratch, growthParts))
	t.schedule.fix(&left.timer)
}

func (t *table) attach(at int, p *page) {
	t.pages = slices.Insert(t.pages, at, p)
	t.lows = slices.Insert(t.lows, at, p.low)
	t.schedule.add(p, &p.timer)
	t.pool.pages++
}

// detach drops a page, whose range passes to a neighbour.
func (t *table) detach(at int) {
	t.pool.arena.Free(t.pages[at].block)
	t.schedule.remove(&t.pages[at].timer)
	t.pages = slices.Delete(t.pages, at, at+1)
	t.lows = slices.Delete(t.lows, at, at+1)
	t.pool.pages--
	if cap(t.pages) > 4*len(t.pages) {
		t.pages, t.lows, t.schedule = fitted(t.pages), fitted(t.lows), fitted(t.schedule)
	}
	t.reschedule()
	if at == 0 && len(t.pages) > 0 {
		t.lows[0], t.pages[0].low, t.pages[0].lowKey = 0, 0, ""
	}
}

// fitted is a copy that shares no memory with s, even if that is empty.
func fitted[S ~[]E, E any](s S) S { return append(S(nil), s...) }
