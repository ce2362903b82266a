package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// This file has the invariants of tables. Tests ask for them, and the build with the tag "checked" does after every Apply.

// shakenMax is the most pages, and tables, of a pool that is shaken whole. In a larger one, only the pages that change are moved.
const shakenMax = 64

// shake checks the tables, and moves all their pages. Whatever still points into one then finds poison.
func (p *pool) shake() {
	if p.arena.Blocks() != p.pages {
		panic(fmt.Sprintf("kv: %d pages have %d blocks", p.pages, p.arena.Blocks()))
	}
	if p.pages > shakenMax || len(p.schedule)+len(p.keeping) > 4*shakenMax {
		return
	}
	for _, scheduled := range slices.Concat(p.schedule, p.keeping) {
		t := scheduled.item
		if err := t.check(); err != nil {
			panic(fmt.Sprintf("kv: slot %d: %v", t.slot, err))
		}
		for _, page := range t.pages {
			p.arena.Move(&page.block)
		}
	}
}

// check returns an error if the table is not as its methods must leave it.
func (t *table) check() error {
	var sum tally
	var last *record
	for i, p := range t.pages {
		if err := p.check(); err != nil {
			return fmt.Errorf("page %d: %w", i, err)
		}
		low := record{rank: p.low, key: []byte(p.lowKey)}
		if p.soonest < t.soonest || !t.schedule.has(p, &p.timer) || t.lows[i] != p.low || i == 0 && p.low != 0 || last != nil && byRank(last, &low) >= 0 {
			return fmt.Errorf("page %d is out of place", i)
		}
		in := p.contents()
		for _, c := range in.occupied(new(cellBuffer)) {
			r := in.record(c, &t.shelf)
			if byRank(&low, &r) > 0 || last != nil && byRank(last, &r) >= 0 {
				return fmt.Errorf("page %d: %q is out of order", i, r.key)
			}
			last = &r
			if sum.add(tally{1, c.expiring(), int64(indexBytes + r.storedSize())}); r.value.Large != nil {
				sum.bytes += r.value.Large.size()
			}
		}
	}
	if !t.queue().has(t, &t.timer) {
		return errors.New("it is out of place in its pool")
	}
	if sum != t.tally {
		return fmt.Errorf("it counts %+v, and has %+v", t.tally, sum)
	}
	return nil
}

// has reports whether an item is where its timer says, and in order with the one above it.
func (s schedule[T]) has(item any, t *timer) bool {
	at := s[t.place]
	return any(at.item) == item && at.timer == t && at.soonest == t.soonest && s[max(0, t.place-1)/2].soonest <= at.soonest
}

func byRank(a, b *record) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), bytes.Compare(a.key, b.key))
}

func (p *page) check() error {
	type extent struct{ from, to int }
	var extents []extent
	in, live, soonest := p.contents(), 0, int64(Never)
	for i, c := range in.cells {
		if c.vacant() {
			continue
		}
		l := layoutOf(in.data, c)
		if at, _, found := p.search(c.rank(), l.keyIn(in.data)); at != i || !found {
			return fmt.Errorf("the record of cell %d cannot be found", i)
		}
		e := extent{c.offset(), l.end + l.padding(in.data)}
		extents, live, soonest = append(extents, e), live+e.to-e.from, min(soonest, expiryOf(in.data, c))
	}
	if n := len(extents); n == 0 || n != int(p.records) || p.records > p.recordsMax || !in.cells[len(in.cells)-1].vacant() || live != int(p.live) || p.soonest > soonest {
		return fmt.Errorf("it counts %d records of %d bytes from %d on, and has %d of %d from %d on", p.records, p.live, p.soonest, n, live, soonest)
	}
	for gap := p.gap; gap != 0 && len(extents) < pageBytesMax; {
		offset, size := int(gap)-1, 0
		size, gap = gapAt(in.data, offset)
		extents = append(extents, extent{offset, offset + size})
	}
	slices.SortFunc(extents, func(a, b extent) int { return a.from - b.from })
	end := 0
	for _, e := range extents {
		if e.from < end || e.to > len(in.data) {
			return fmt.Errorf("the bytes from %d to %d have two uses, or lie outside it", e.from, e.to)
		}
		end = e.to
	}
	return nil
}
