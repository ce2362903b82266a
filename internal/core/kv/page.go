package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// A page is split beyond either bound, so no change to one costs more than a few microseconds.
// Records are short, so even with room to grow, 16 bits reach all of its data.
const (
	pageRecordsMax = 256
	pageBytesMax   = 32 << 10
)

// A cell places one record. It has no pointers, so the garbage collector skips pages' contents.
type cell struct {
	expiry int64
	rank   uint32
	extent
}

// vacancy is a cell with no record. It ends every search, and never expires.
var vacancy = cell{expiry: Never, rank: math.MaxUint32}

func (c cell) vacant() bool { return c.size == 0 }

// expiring is 1 if the record has an expiry, and otherwise 0.
func (c cell) expiring() int { return int(wire.Bit(c.expiry != Never)) }

// contents are a page's records. The cells are in order of rank and then key, with vacancies between them.
type contents struct {
	cells []cell
	data  []byte
}

func (c *contents) bytes(e extent) []byte {
	return c.data[e.offset : e.offset+e.size : e.offset+e.size]
}

func (c *contents) key(e extent) []byte {
	key, _ := splitRecord(c.bytes(e))
	return key
}

// each yields the records from the i'th cell on, and reports whether it got to the end.
func (c *contents) each(i int, s *shelf, yield func(record) bool) bool {
	for _, at := range c.cells[i:] {
		if !at.vacant() && !yield(record{at.rank, c.key(at.extent), decodeValue(c.bytes(at.extent), s), at.expiry}) {
			return false
		}
	}
	return true
}

// A cellBuffer has room for the records of any page.
type cellBuffer [pageRecordsMax + 2]cell

// occupied copies the cells that are not vacant to a buffer.
func (c *contents) occupied(buffer *cellBuffer) []cell {
	n := 0
	for _, at := range c.cells {
		buffer[n] = at
		n += below(0, uint32(at.size))
	}
	return buffer[:n]
}

// below is 1 if a < b, and otherwise 0. It has no branch to mispredict.
func below(a, b uint32) int { return int((uint64(a) - uint64(b)) >> 63) }

// A page holds a range of a table's records. It is a hash table with linear probing that is also sorted: a record's
// home cell rises with its rank, and the record is at its home, or as soon after as the records before it allow.
// So ranks that are evenly spread take one or two cache lines to find, and the worst take one pass over the page.
type page struct {
	contents
	homes homes
	timer
	live       int // Records take so many bytes of the data, and the rest are gaps.
	records    int
	recordsMax int16  // Beyond this, the page needs new cells.
	frozen     bool   // A Frozen may be reading the contents, so they must be copied before any change.
	gap        extent // This is the first of a list of gaps in the data. See space.go.

	low    uint32 // The range starts at (low, lowKey).
	lowKey string // It is empty unless the page before ends with the same rank.
}

func newPage() *page {
	return &page{contents: contents{cells: []cell{vacancy, vacancy}}, timer: timer{soonest: Never}, recordsMax: 1}
}

// homes spreads the ranks from first to last evenly over some cells. Other ranks share the nearer end.
type homes struct {
	first, last uint32
	scale       uint64 // This is the number of cells for each rank, times 2³².
}

func (h homes) of(rank uint32) int {
	return int(uint64(min(max(rank, h.first), h.last)-h.first) * h.scale >> 32)
}

// start returns the first cell whose rank is at least the given one, from that rank's home on. The last cell is always vacant.
func (p *page) start(rank uint32) int {
	i := p.homes.of(rank)
	for p.cells[i].rank < rank {
		i++
	}
	return i
}

// search returns the cell at which (rank, key) is or belongs.
func (p *page) search(rank uint32, key []byte) (i int, found bool) {
	for i = p.start(rank); p.cells[i].rank == rank && !p.cells[i].vacant(); i++ {
		if order := bytes.Compare(p.key(p.cells[i].extent), key); order >= 0 {
			return i, order == 0
		}
	}
	return i, false
}

// insert puts a cell where search said that it belongs. If the page is crowded then, it must be spread before the next search.
func (p *page) insert(i int, c cell) {
	for ; !c.vacant(); i++ {
		c, p.cells[i] = p.cells[i], c
	}
	p.records++
	if i == len(p.cells) { // No vacancy is left to end a search.
		p.recordsMax = 0
	}
}

// vacate frees the i'th cell and its data. Records that it had displaced cannot be found until it is filled again.
func (p *page) vacate(i int) {
	p.release(p.cells[i].extent)
	p.cells[i] = vacancy
	p.records--
}

// remove vacates the i'th cell, and moves the records that it had displaced towards their homes.
func (p *page) remove(i int) {
	p.vacate(i)
	for ; !p.cells[i+1].vacant() && p.homes.of(p.cells[i+1].rank) <= i; i++ {
		p.cells[i], p.cells[i+1] = p.cells[i+1], vacancy
	}
}

// crowded reports whether the page needs more cells.
func (p *page) crowded() bool { return p.records > int(p.recordsMax) }

// spread gives the page new cells, of which about a third are vacant. There must be at least one record.
func (p *page) spread(occupied []cell) {
	n := len(occupied)
	first, last := occupied[0].rank, occupied[n-1].rank
	p.homes = homes{first, last, uint64(n+n/2) << 32 / (uint64(last-first) + 1)}
	end := 0
	for _, c := range occupied {
		end = max(end, p.homes.of(c.rank)) + 1
	}
	cells := slices.Grow([]cell(nil), end+2+n/32)
	cells = cells[:cap(cells)]
	for i := range cells {
		cells[i] = vacancy
	}
	i := -1
	for _, c := range occupied {
		i = max(i+1, p.homes.of(c.rank))
		cells[i] = c
	}
	p.cells, p.records, p.recordsMax = cells, n, int16(n+n/5+1)
}

// fill makes the page a copy of some records, in memory of its own.
func (p *page) fill(occupied []cell, data []byte) {
	p.live, p.soonest, p.frozen = 0, Never, false
	for _, c := range occupied {
		p.live, p.soonest = p.live+c.room(), min(p.soonest, c.expiry)
	}
	p.data, p.gap = pack(newData(p.live), occupied, data), extent{}
	p.spread(occupied)
}

// fills reports whether so many records and bytes are too many for one page.
func fills(records, bytes int) bool { return records > pageRecordsMax || bytes > pageBytesMax }

// wasteful reports whether p holds far more memory than it uses.
func (p *page) wasteful() bool { return cap(p.data) > 2*p.live+1024 || len(p.cells) > 4*p.records+16 }

// small reports whether p may be worth folding into its neighbour.
func (p *page) small() bool { return !fills(4*p.records, 4*p.live) }

func (p *page) unbalanced() bool { return fills(p.records, p.live) || p.wasteful() || p.crowded() }
