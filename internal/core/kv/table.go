package kv

import (
	"container/heap"
	"iter"
	"slices"
	"sort"
)

// A table is a sorted run of small pages, each of which is a hash table. Its user gives each key a rank, and records
// are in order of rank and then key, which is the same on every replica. It grows and shrinks a page at a time,
// so it never stalls, and whatever ranks an attacker picks, a lookup takes at most a binary search and a pass over one page.
//
// A table stores expiries but does not act on them unless told to.
type table struct {
	pages []*page  // They are in order. None is empty, and the first starts at rank 0.
	lows  []uint32 // This is each page's low, side by side for the cache's sake.
	pool  *pool
	tally
	timer
	schedule schedule[*page]
	shelf    shelf
	slot     uint16
	keeps    bool // Its expired records stay until they are removed. See owed.go.
}

// lastPageOf returns the index of the last page that may hold a rank. The table is not empty.
func (t *table) lastPageOf(rank uint32) (at int) {
	lows := t.lows
	for n := len(lows); n > 1; n -= n >> 1 {
		at += n >> 1 & (below(rank, lows[at+n>>1]) - 1)
	}
	return at
}

// pageOf returns the index of the page whose range holds (rank, key).
func (t *table) pageOf(rank uint32, key []byte) int {
	last := t.lastPageOf(rank)
	if t.lows[last] != rank {
		return last
	}
	return sort.Search(last, func(at int) bool { return t.lows[at+1] == rank && t.pages[at+1].lowKey > string(key) })
}

func (t *table) get(rank uint32, key []byte) (_ Value, expiry int64, found bool) {
	if len(t.pages) == 0 {
		return Value{}, 0, false
	}
	p := t.pages[t.pageOf(rank, key)]
	i, found := p.search(rank, key)
	if !found {
		return Value{}, 0, false
	}
	return decodeValue(p.bytes(p.cells[i].extent), &t.shelf), p.cells[i].expiry, true
}

// put adds or replaces a record. Neither key nor v.Small may point into the table.
func (t *table) put(rank uint32, key []byte, v Value, expiry int64) {
	if len(t.pages) == 0 {
		t.attach(0, newPage())
	}
	at := t.pageOf(rank, key)
	p := t.pages[at]
	t.thaw(p)
	i, found := p.search(rank, key)
	if found { // The old record's cell is left vacant, so the new one displaces nothing.
		old := p.cells[i]
		t.drop(p, old)
		if p.vacate(i); t.keeps {
			t.settle(p, old.expiry)
		}
	}
	c := cell{expiry, rank, p.allocate(storedSize(key, v), &t.pool.scratch)}
	p.insert(i, c)
	t.store(&p.contents, c, key, v)
	if expiry < p.soonest {
		p.soonest = expiry
		heap.Fix(&t.schedule, p.place)
		t.reschedule()
	}
	if p.unbalanced() {
		t.balance(at)
		t.reschedule()
	}
}

func (t *table) remove(rank uint32, key []byte) {
	if len(t.pages) == 0 {
		return
	}
	at := t.pageOf(rank, key)
	p := t.pages[at]
	i, found := p.search(rank, key)
	if !found {
		return
	}
	t.thaw(p)
	old := p.cells[i]
	t.drop(p, old)
	if p.remove(i); t.keeps {
		t.settle(p, old.expiry)
	}
	if p.small() || p.wasteful() {
		t.join(at)
		t.reschedule()
	}
}

// sweep removes the records that expire by the given time from the page that has the soonest.
func (t *table) sweep(by int64) {
	p := t.schedule[0]
	soonest := int64(Never)
	for i := len(p.cells) - 1; i >= 0; i-- { // A removal moves only later cells.
		if expiry := p.cells[i].expiry; expiry > by {
			soonest = min(soonest, expiry)
			continue
		}
		t.thaw(p)
		t.drop(p, p.cells[i])
		p.remove(i)
	}
	p.soonest = soonest
	heap.Fix(&t.schedule, p.place)
	t.join(t.pageOf(p.low, []byte(p.lowKey)))
	t.reschedule()
}

// from yields the records of at least the given rank, in order.
func (t *table) from(rank uint32) iter.Seq[record] {
	return func(yield func(record) bool) {
		if len(t.pages) == 0 {
			return
		}
		for _, p := range t.pages[t.pageOf(rank, nil):] {
			if !p.each(p.start(rank), &t.shelf, yield) {
				return
			}
		}
	}
}

// A view is a table's records at one instant.
type view struct {
	pages []contents
	shelf shelf
}

// view returns the records. If frozen, they will never change; otherwise they are valid until the table changes.
func (t *table) view(frozen bool) view {
	all := make([]contents, len(t.pages))
	for i, p := range t.pages {
		all[i] = p.contents
		p.frozen = p.frozen || frozen
	}
	return view{all, shelf{values: slices.Clone(t.shelf.values)}}
}

func (v *view) all() iter.Seq[record] {
	return func(yield func(record) bool) {
		for i := range v.pages {
			v.pages[i].prefetch()
			if !v.pages[i].each(0, &v.shelf, yield) {
				return
			}
		}
	}
}

// clear drops all records at once.
func (t *table) clear() {
	t.add(tally{-t.records, -t.expiring, -t.bytes})
	t.pool.pages -= len(t.pages)
	t.pages, t.lows, t.schedule, t.shelf = nil, nil, nil, shelf{}
	t.reschedule()
}

// expired counts the records that expire by the given time.
func (t *table) expired(by int64) int {
	return t.schedule.sum(0, by, func(p *page) (n int) {
		t.pool.exert(cellTime, len(p.cells))
		for _, c := range p.cells {
			if c.expiry <= by {
				n++
			}
		}
		return n
	})
}

// retime replaces every expiry but Never. The function must keep their order.
func (t *table) retime(replace func(expiry int64) int64) {
	for _, p := range t.pages {
		if p.soonest == Never {
			continue
		}
		if p.frozen { // Only the cells change, so the data stays shared.
			p.cells = slices.Clone(p.cells)
		}
		for i := range p.cells {
			if c := &p.cells[i]; c.expiry != Never {
				c.expiry = replace(c.expiry)
			}
		}
		p.soonest = replace(p.soonest)
	}
	t.reschedule()
}

func (t *table) reschedule() {
	if soonest := t.schedule.soonest(); soonest != t.soonest {
		t.soonest = soonest
		heap.Fix(t.queue(), t.place)
	}
}

// store writes a cell's record, and counts it.
func (t *table) store(in *contents, c cell, key []byte, v Value) {
	encodeRecord(in.bytes(c.extent), key, v, &t.shelf)
	bytes := indexBytes + int64(c.size)
	if v.Large != nil {
		bytes += v.Large.size()
	}
	t.add(tally{1, c.expiring(), bytes})
	t.pool.written += bytes
}

// drop undoes a store, but leaves the cell and its data to the caller.
func (t *table) drop(p *page, c cell) {
	bytes := indexBytes + int64(c.size)
	if !t.shelf.empty() { // Otherwise a sweep need not wait for the record to be read.
		if place := placeOf(p.bytes(c.extent)); place != 0 {
			bytes += t.shelf.at(place).size()
			t.shelf.release(place)
		}
	}
	if t.add(tally{-1, -c.expiring(), -bytes}); c.expiry <= t.pool.sweptAt {
		t.pool.lapsed++
	}
}

func (t *table) add(change tally) {
	t.tally.add(change)
	t.pool.add(change)
}
