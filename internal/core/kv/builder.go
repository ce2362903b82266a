package kv

import "bytes"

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
		r.key, r.value.Small = bytes.Clone(r.key), bytes.Clone(r.value.Small)
		b.late = append(b.late, r)
		return
	}
	if fills(len(b.next.cells)*8/7, len(b.next.data)*5/4) { // Then any record fits, and the page can still grow.
		b.endPage()
	}
	c := cell{r.expiry, r.rank, extent{uint16(len(b.next.data)), uint16(storedSize(r.key, r.value))}}
	b.next.cells, b.next.data = append(b.next.cells, c), append(b.next.data, make([]byte, c.room())...)
	b.table.store(&b.next, c, r.key, r.value)
	b.floor = uint64(r.rank) + 1
}

func (b *builder) endPage() {
	p, at := new(page), len(b.table.pages)
	if at > 0 {
		p.low = b.next.cells[0].rank
	}
	p.fill(b.next.cells, b.next.data)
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
