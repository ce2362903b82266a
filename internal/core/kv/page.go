package kv

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// A page is split beyond either bound, so no change to one costs more than a few microseconds.
// Records are short, so even with room to grow, 16 bits reach all of its data.
const (
	pageEntriesMax = 128
	pageBytesMax   = 32 << 10
)

// An entry places one record. It has no pointers, so the garbage collector skips pages' contents.
type entry struct {
	rank         uint64
	expiry       int64
	offset, size uint16 // in data: the type, the key's length as a varint, the key, the small value
	large        uint32 // the place on the shelf of its large value, or 0
}

const entryBytes = 24

// contents are a page's records, in order of rank and then key.
type contents struct {
	entries []entry
	data    []byte
}

func (c *contents) record(e entry) (key, value []byte) {
	record := c.data[e.offset+1 : e.offset+e.size : e.offset+e.size]
	keyBytes, n := binary.Uvarint(record)
	return record[n:][:keyBytes], record[n:][keyBytes:]
}

func recordSize(key, value []byte) int {
	varintBytes := (bits.Len(uint(len(key))|1) + 6) / 7
	return 1 + varintBytes + len(key) + len(value)
}

// search returns where (rank, key) is or belongs.
func (c *contents) search(rank uint64, key []byte, guess int) (i int, found bool) {
	for i = guess; i > 0 && c.entries[i-1].rank >= rank; {
		i--
	}
	for ; i < len(c.entries) && c.entries[i].rank <= rank; i++ {
		if e := c.entries[i]; e.rank == rank {
			other, _ := c.record(e)
			if order := bytes.Compare(other, key); order >= 0 {
				return i, order == 0
			}
		}
	}
	return i, false
}

// below is 1 if a < b, and otherwise 0.
func below(a, b uint64) int {
	_, borrow := bits.Sub64(a, b, 0)
	return int(borrow)
}

// packInto copies the records to the end of data, without the gaps, and points the entries there.
func (c *contents) packInto(data []byte) {
	for i, e := range c.entries {
		c.entries[i].offset = uint16(len(data))
		data = append(data, c.data[e.offset:e.offset+e.size]...)
	}
	c.data = data
}

// A page holds a range of a table's records.
type page struct {
	contents
	timer
	live   int  // bytes of data that entries point to; the rest are gaps
	frozen bool // a Frozen may be reading contents: copy them before any change

	low    uint64 // the range starts at (low, lowKey)
	lowKey []byte // nil unless the page before ends with the same rank
}

// withRoom is the capacity given to n entries or bytes, so that growth is paid for rarely.
func withRoom(n int) int { return n + n/4 }

// reallocate moves p to memory of its own, with room for the given extra bytes.
func (p *page) reallocate(extra int) {
	p.entries = append(slices.Grow([]entry(nil), withRoom(len(p.entries))), p.entries...)
	p.packInto(slices.Grow([]byte(nil), withRoom(p.live+extra)))
	p.frozen = false
}

func (p *page) thaw() {
	if p.frozen {
		p.reallocate(0)
	}
}

// store writes a record for the i'th entry. It may use scratch.
func (p *page) store(i int, key []byte, v Value, scratch *[]byte) {
	size := recordSize(key, v.Small)
	if e := p.entries[i]; size > int(e.size) {
		p.live -= int(e.size)
		p.entries[i].size = 0
		p.reserve(size, scratch)
		p.entries[i].offset = uint16(len(p.data))
		p.data = p.data[:len(p.data)+size]
	}
	e := &p.entries[i]
	p.live += size - int(e.size)
	e.size = uint16(size)
	_ = append(wire.AppendBytes(append(p.data[e.offset:e.offset], byte(v.Type)), key), v.Small...) // fits, so writes in place
}

// reserve makes room for size more bytes of data: by closing the gaps, if that frees enough to last.
func (p *page) reserve(size int, scratch *[]byte) {
	switch need := p.live + size; {
	case size <= cap(p.data)-len(p.data):
	case need+need/8 <= cap(p.data):
		data := p.data
		p.packInto((*scratch)[:0])
		*scratch, p.data = p.data, append(data[:0], p.data...)
	default:
		p.packInto(slices.Grow([]byte(nil), withRoom(need)))
	}
}

// insert opens an empty i'th entry.
func (p *page) insert(i int, rank uint64) {
	if n := len(p.entries); n == cap(p.entries) {
		p.entries = append(slices.Grow([]entry(nil), withRoom(n+1)), p.entries...)
	}
	p.entries = slices.Insert(p.entries, i, entry{rank: rank, expiry: Never})
}

// recount derives live and soonest from the entries.
func (p *page) recount() {
	p.live, p.soonest = 0, Never
	for _, e := range p.entries {
		p.live += int(e.size)
		p.soonest = min(p.soonest, e.expiry)
	}
}

// fills reports whether so many entries and bytes are too many for one page.
func fills(entries, bytes int) bool {
	return entries > pageEntriesMax || bytes > pageBytesMax
}

// wasteful reports whether p holds far more memory than it uses.
func (p *page) wasteful() bool { return cap(p.data) > 3*p.live+1024 }
