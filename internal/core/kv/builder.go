package kv

import (
	"math"
	"slices"
)

// A builder fills an empty table a whole page at a time, from records that come mostly in order of rank.
// That takes no searching, and leaves no garbage.
type builder struct {
	table *table
	next  contents // These records are for the next page.
	floor uint64   // A record of a lower rank is out of order.
	late  []record
}

func (b *builder) add(r record) {
	if uint64(r.rank) < b.floor {
		b.late = append(b.late, r.clone())
		return
	}
	size := r.storedSize()
	room := max(size, roomMin)
	if fills((len(b.next.cells)+1)*8/7, (len(b.next.data)+room)*5/4) { // The page can still grow.
		b.endPage()
	}
	offset := len(b.next.data)
	b.next.cells, b.next.data = append(b.next.cells, newCell(r.rank, offset, r.expiry)), slices.Grow(b.next.data, room)[:offset+room]
	b.table.store(b.next.data[offset:], &r, size)
	b.floor = uint64(r.rank) + 1
}

// endPage leaves no room to spare, since most pages of a large state are never written to again.
func (b *builder) endPage() {
	p, at := new(page), len(b.table.pages)
	if at > 0 {
		p.low = b.next.cells[0].rank()
	}
	b.table.fill(p, b.next.cells, b.next.data, math.MaxInt)
	b.table.attach(at, p)
	b.next = contents{b.next.cells[:0], b.next.data[:0]}
}

// finish completes the table, and leaves the builder ready for another.
func (b *builder) finish() {
	if len(b.next.cells) > 0 {
		b.endPage()
	}
	b.table.reschedule()
	for _, r := range b.late {
		b.table.put(r.rank, r.key, r.value, r.expiry)
	}
	*b = builder{next: b.next}
}
