package kv

import (
	"iter"
	"sort"

	"github.com/harrowgate/tappet/internal/wire"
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
	changed  tableChanges
	slot     uint16
	keeps    bool // Its expired records stay until they are removed. See owed.go.

	timed      *timedHashes // It is nil if there are none.
	fieldClock fieldClock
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
	i, l, found := p.search(rank, key)
	if !found {
		return Value{}, 0, false
	}
	data := p.data()
	return l.valueIn(data, &t.shelf), expiryOf(data, p.cells()[i]), true
}

// put adds or replaces a record. Neither key nor v.Small may point into the state.
func (t *table) put(rank uint32, key []byte, v Value, expiry int64) {
	if t.update(rank, key, v, expiry); v.Large != nil {
		t.changed.markLarge(key, nil)
	}
}

// update is put for a key whose large value, if it has one, is the one that it had, but for the edits that the caller marks.
func (t *table) update(rank uint32, key []byte, v Value, expiry int64) {
	t.mark(rank)
	r := record{rank, key, v, expiry}
	size := r.storedSize()
	need := max(size, roomMin)
	if len(t.pages) == 0 {
		first := &page{timer: timer{soonest: Never}}
		t.rebuild(first, nil, nil, 0, need)
		t.attach(0, first)
	}
	for {
		at := t.pageOf(rank, key)
		if p := t.pages[at]; !t.tryPut(p, &r, size) {
			t.enlarge(at, need)
		} else if p.wasteful() {
			t.refit(p, int(p.live)/growthParts)
			return
		} else {
			return
		}
	}
}

// tryPut reports whether the page had room. If not, it has still lost the key's old record.
func (t *table) tryPut(p *page, r *record, size int) bool {
	t.thaw(p)
	i, old, found := p.search(r.rank, r.key)
	vacant, oldExpiry := i, int64(Never)
	if found {
		if r.value.Type != TimedHash {
			t.unlistIfTimed(p, old)
		}
		oldExpiry = t.drop(p, p.cells()[i], old)
	} else if v, ok := p.vacancyFor(i); ok {
		vacant = v
	} else {
		return false
	}
	data := p.data()
	offset, room := p.allocate(data, max(size, roomMin))
	switch c := newCell(r.rank, offset, r.expiry); {
	case room > 0 && found:
		p.cells()[i] = c
	case room > 0:
		p.insert(i, vacant, c)
	case found:
		p.remove(i)
	}
	if room > 0 {
		t.store(data[offset:offset+room], r, size)
		if r.expiry < p.soonest {
			t.setSoonest(p, r.expiry)
		}
	}
	if t.keeps {
		t.settle(p, oldExpiry)
	}
	return room > 0
}

func (t *table) remove(rank uint32, key []byte) {
	if len(t.pages) == 0 {
		return
	}
	at := t.pageOf(rank, key)
	p := t.pages[at]
	i, l, found := p.search(rank, key)
	if !found {
		return
	}
	t.mark(rank)
	t.thaw(p)
	t.unlistIfTimed(p, l)
	expiry := t.drop(p, p.cells()[i], l)
	if p.remove(i); t.keeps {
		t.settle(p, expiry)
	}
	t.shrink(at)
}

// sweep removes the records that expire by the given time from the page that has the soonest.
func (t *table) sweep(by int64) {
	p := t.schedule[0].item
	soonest, in, thawed := int64(Never), p.contents(), false
	in.prefetchExpiries()
	for i := len(in.cells) - 1; i >= 0; i-- { // A removal moves only later cells.
		c := in.cells[i]
		if expiry := expiryOf(in.data, c); expiry > by {
			soonest = min(soonest, expiry)
			continue
		}
		if !thawed {
			t.thaw(p)
			in, thawed = p.contents(), true
		}
		t.mark(c.rank())
		l := layoutOf(in.data, c)
		t.unlistIfTimed(p, l)
		t.drop(p, c, l)
		p.remove(i)
	}
	p.soonest = soonest
	t.schedule.fix(&p.timer)
	t.shrink(t.pageOf(p.low, []byte(p.lowKey)))
	t.reschedule()
}

// from yields the records of at least the given rank, in order.
func (t *table) from(rank uint32) iter.Seq[record] {
	return func(yield func(record) bool) {
		if len(t.pages) == 0 {
			return
		}
		for _, p := range t.pages[t.pageOf(rank, nil):] {
			if in := p.contents(); !in.each(p.start(rank), &t.shelf, yield) {
				return
			}
		}
	}
}

// clear drops all records at once.
func (t *table) clear() {
	t.markWhole()
	t.unlistAllTimed()
	t.add(tally{-t.records, -t.expiring, -t.bytes})
	for _, p := range t.pages {
		t.pool.arena.Free(p.block)
	}
	for i, l := range t.shelf.values {
		if l != nil {
			t.unshelve(uint32(i+1), l)
		}
	}
	t.pool.pages -= len(t.pages)
	t.pages, t.lows, t.schedule, t.shelf = nil, nil, nil, shelf{}
	t.reschedule()
}

// expired counts the records that expire by the given time.
func (t *table) expired(by int64) int {
	return t.schedule.sum(0, by, func(p *page) (n int) {
		in := p.contents()
		t.pool.exert(cellTime, len(in.cells))
		for _, c := range in.cells {
			if expiryOf(in.data, c) <= by {
				n++
			}
		}
		return n
	})
}

// retime replaces every expiry but Never. The function must keep their order.
func (t *table) retime(replace func(expiry int64) int64) {
	t.markWhole()
	for _, p := range t.pages {
		if p.soonest == Never {
			continue
		}
		t.thaw(p)
		in := p.contents()
		for _, c := range in.cells {
			if c.expiring() == 1 {
				setExpiry(in.data[c.offset():], replace(expiryOf(in.data, c)))
			}
		}
		p.soonest = replace(p.soonest)
		t.schedule[p.place].soonest = p.soonest
	}
	t.reschedule()
}

func (t *table) setSoonest(p *page, soonest int64) {
	p.soonest = soonest
	t.schedule.fix(&p.timer)
	t.reschedule()
}

func (t *table) reschedule() {
	if soonest := t.schedule.soonest(); soonest != t.soonest {
		t.soonest = soonest
		t.queue().fix(&t.timer)
	}
}

// store writes a record of the given storedSize, and counts it.
func (t *table) store(room []byte, r *record, size int) {
	r.encode(room, &t.shelf)
	bytes := int64(indexBytes + size)
	if r.value.Large != nil {
		bytes += r.value.Large.size()
		t.list(r.key, r.value.Large)
		t.pool.shelve(r.value.Large)
	}
	if r.value.Type == TimedHash {
		t.listTimed(r.key, r.value)
	}
	t.add(tally{1, int(wire.Bit(r.expiry != Never)), bytes})
	t.pool.written += bytes
}

// drop undoes a store and frees the record's room, but leaves its cell to the caller. It returns the record's expiry.
func (t *table) drop(p *page, c cell, l layout) (expiry int64) {
	data := p.data()
	bytes, expiry := int64(indexBytes+l.end-c.offset()), expiryOf(data, c)
	if place := l.place(data); place != 0 {
		bytes += t.shelf.at(place).size()
		t.unshelve(place, t.shelf.at(place))
		t.shelf.release(place)
	}
	if t.add(tally{-1, -c.expiring(), -bytes}); expiry <= t.pool.sweptAt {
		t.pool.lapsed++
	}
	p.release(data, c.offset(), l.end+l.padding(data)-c.offset())
	return expiry
}

func (t *table) add(change tally) {
	t.tally.add(change)
	t.pool.add(change)
}
