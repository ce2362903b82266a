package kv

import (
	"bytes"
	"container/heap"
	"iter"
	"slices"
)

// A table is a sorted run of small pages: a B+tree of height two. Its user gives each key a rank,
// and records are in order of rank, then key. Unlike a hash table's, its worst case is logarithmic
// whatever keys an attacker picks, it never rehashes, and its order is the same on every replica.
//
// A table stores expiries but does not act on them unless told to.
type table struct {
	pages    []*page  // in order; none is empty, and the first starts at rank 0
	lows     []uint64 // pages[i].low, side by side for the cache's sake
	schedule schedule[*page]
	shelf    shelf

	pool *pool
	timer
	tally
}

// A record is a view into a table, valid until the table changes.
type record struct {
	rank   uint64
	key    []byte
	value  Value
	expiry int64
}

// pageOf returns the index of the page whose range holds (rank, key).
func (t *table) pageOf(rank uint64, key []byte) int {
	at := 0
	for n := len(t.lows); n > 1; n -= n / 2 {
		mid := at + n/2
		if low := t.lows[mid]; low != rank {
			at += n / 2 * below(low, rank)
		} else if bytes.Compare(t.pages[mid].lowKey, key) <= 0 {
			at = mid
		}
	}
	return at
}

// seek returns the page and the entry at which (rank, key) is or belongs. The table is not empty.
func (t *table) seek(rank uint64, key []byte) (at, i int, found bool) {
	at = t.pageOf(rank, key)
	i, found = t.pages[at].search(rank, key, t.guess(at, rank))
	return at, i, found
}

// guess interpolates a rank's entry in a page.
func (t *table) guess(at int, rank uint64) int {
	n, high := len(t.pages[at].entries), ^uint64(0)
	if at+1 < len(t.lows) {
		high = t.lows[at+1]
	} else if t.pool.sharesLarges {
		return max(0, n-1)
	}
	return min(max(0, n-1), int(float64(n)*float64(rank-t.lows[at])/(float64(high-t.lows[at])+1)))
}

func (t *table) record(p *page, e entry) record { return recordOf(&p.contents, e, &t.shelf) }

func recordOf(c *contents, e entry, s *shelf) record {
	key, small := c.record(e)
	return record{e.rank, key, Value{small, s.at(e.large), Type(c.data[e.offset])}, e.expiry}
}

func (t *table) get(rank uint64, key []byte) (_ Value, expiry int64, found bool) {
	if t.records == 0 {
		return Value{}, 0, false
	}
	at, i, found := t.seek(rank, key)
	if !found {
		return Value{}, 0, false
	}
	r := t.record(t.pages[at], t.pages[at].entries[i])
	return r.value, r.expiry, true
}

// put adds or replaces a record. Neither key nor v.Small may point into the table.
func (t *table) put(rank uint64, key []byte, v Value, expiry int64) {
	if t.records == 0 {
		t.attach(0, &page{timer: timer{soonest: Never}})
	}
	at, i, found := t.seek(rank, key)
	p := t.pages[at]
	p.thaw()
	if found {
		t.drop(p.entries[i])
	} else {
		p.insert(i, rank)
	}
	p.store(i, key, v, &t.pool.scratch)
	p.entries[i].expiry, p.entries[i].large = expiry, t.shelf.hold(v.Large)
	t.count(p.entries[i], +1)
	t.pool.written += int64(entryBytes + len(key) + len(v.Bytes()))
	if expiry < p.soonest {
		p.soonest = expiry
		heap.Fix(&t.schedule, p.place)
	}
	t.balance(at)
	t.reschedule()
}

func (t *table) remove(rank uint64, key []byte) {
	if t.records == 0 {
		return
	}
	at, i, found := t.seek(rank, key)
	if !found {
		return
	}
	p := t.pages[at]
	p.thaw()
	t.drop(p.entries[i])
	p.live -= int(p.entries[i].size)
	p.entries = slices.Delete(p.entries, i, i+1)
	t.join(at)
	t.reschedule()
}

// sweep removes the records that expire by the given time from the page that has the soonest.
func (t *table) sweep(by int64) {
	p := t.schedule[0]
	p.thaw()
	kept := p.entries[:0]
	for _, e := range p.entries {
		if e.expiry <= by {
			t.drop(e)
		} else {
			kept = append(kept, e)
		}
	}
	p.entries = kept
	t.recount(p)
	t.join(t.pageOf(p.low, p.lowKey))
	t.reschedule()
}

// from yields the records of at least the given rank, in order.
func (t *table) from(rank uint64) iter.Seq[record] {
	return func(yield func(record) bool) {
		if t.records == 0 {
			return
		}
		at, i, _ := t.seek(rank, nil)
		for _, p := range t.pages[at:] {
			for _, e := range p.entries[i:] {
				if !yield(t.record(p, e)) {
					return
				}
			}
			i = 0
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
			for _, e := range v.pages[i].entries {
				if !yield(recordOf(&v.pages[i], e, &v.shelf)) {
					return
				}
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
		for _, e := range p.entries {
			if e.expiry <= by {
				n++
			}
		}
		return n
	})
}

func (t *table) reschedule() {
	if soonest := t.schedule.soonest(); soonest != t.soonest {
		t.soonest = soonest
		heap.Fix(&t.pool.schedule, t.place)
	}
}

func (t *table) drop(e entry) {
	t.count(e, -1)
	t.shelf.release(e.large)
}

func (t *table) count(e entry, sign int) {
	change := tally{records: sign, bytes: int64(sign) * (entryBytes + int64(e.size))}
	if e.expiry != Never {
		change.expiring = sign
	}
	if l := t.shelf.at(e.large); l != nil {
		change.bytes += t.pool.charge(l, sign)
	}
	t.add(change)
}

func (t *table) add(change tally) {
	t.tally.add(change)
	t.pool.add(change)
}

func (t *table) recount(p *page) {
	p.recount()
	heap.Fix(&t.schedule, p.place)
}

// balance halves a page until its parts are within bounds, and gives back memory that it wastes.
func (t *table) balance(at int) {
	left := t.pages[at]
	if !fills(len(left.entries), left.live) {
		if left.wasteful() {
			left.reallocate(0)
		}
		return
	}
	// The right half keeps the memory: records that arrive in order will fill it again.
	right, half := &page{contents: left.contents}, len(left.entries)/2
	left.entries = left.entries[:half]
	t.recount(left)
	left.reallocate(0)
	right.entries = slices.Delete(right.entries, 0, half)
	right.recount()

	right.low = right.entries[0].rank
	if left.entries[half-1].rank == right.low {
		key, _ := right.record(right.entries[0])
		right.lowKey = bytes.Clone(key)
	}
	t.attach(at+1, right)
	t.balance(at + 1)
	t.balance(at)
}

// join follows a removal: it drops a page that is empty, and folds a small one into the one before.
func (t *table) join(at int) {
	p := t.pages[at]
	if len(p.entries) == 0 {
		t.detach(at)
		return
	}
	if at > 0 && !fills(4*len(p.entries), 4*p.live) {
		if left := t.pages[at-1]; !fills(2*len(left.entries), 2*left.live) {
			left.reallocate(p.live)
			p.packInto(left.data)
			left.contents = contents{append(left.entries, p.entries...), p.data}
			t.recount(left)
			t.detach(at)
			at--
		}
	}
	t.balance(at)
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
		t.lows[0], t.pages[0].low, t.pages[0].lowKey = 0, 0, nil
	}
}

// fitted is a copy that shares no memory with s, even if that is empty.
func fitted[S ~[]E, E any](s S) S { return append(S(nil), s...) }
