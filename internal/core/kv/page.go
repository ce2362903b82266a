package kv

import (
	"bytes"
	"math"
	"unsafe"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// A page is split before it passes either bound, so no change to one costs more than a few microseconds.
const (
	pageRecordsMax = 256
	pageBytesMax   = arena.BlockBytesMax
)

// A cell places one record. Its rank is in halves, so that it takes six bytes and not eight.
type cell struct {
	low, high uint16
	at        uint16 // The record's offset in the data, and the bit expires.
}

const (
	cellBytes = int(unsafe.Sizeof(cell{}))
	expires   = 1 << 15
	nowhere   = expires - 1
)

// vacancy is a cell with no record. It ends every search, and never expires.
var vacancy = cell{math.MaxUint16, math.MaxUint16, nowhere}

func newCell(rank uint32, offset int, expiry int64) cell {
	c := cell{uint16(rank), uint16(rank >> 16), uint16(offset)}
	if expiry != Never {
		c.at |= expires
	}
	return c
}

func (c cell) rank() uint32 { return uint32(c.low) | uint32(c.high)<<16 }
func (c cell) offset() int  { return int(c.at &^ expires) }
func (c cell) vacant() bool { return c.at == nowhere }

// expiring is 1 if the record has an expiry, and otherwise 0.
func (c cell) expiring() int { return int(c.at / expires) }

// moved returns the cell for a copy of its record.
func (c cell) moved(offset int) cell { return cell{c.low, c.high, c.at&expires | uint16(offset)} }

// contents are a page's records. The cells are in order of rank and then key, with vacancies between them.
type contents struct {
	cells []cell
	data  []byte
}

func (c *contents) record(at cell, s *shelf) record {
	l := layoutOf(c.data, at)
	return record{at.rank(), l.keyIn(c.data), l.valueIn(c.data, s), expiryOf(c.data, at)}
}

// each yields the records from the i'th cell on, and reports whether it got to the end.
func (c *contents) each(i int, s *shelf, yield func(record) bool) bool {
	for _, at := range c.cells[i:] {
		if !at.vacant() && !yield(c.record(at, s)) {
			return false
		}
	}
	return true
}

// A cellBuffer has room for the records of any page.
type cellBuffer [pageRecordsMax + 1]cell

// occupied copies the cells that are not vacant to a buffer.
func (c *contents) occupied(buffer *cellBuffer) []cell {
	n := 0
	for _, at := range c.cells {
		buffer[n] = at
		n += below(0, uint32(at.at^nowhere))
	}
	return buffer[:n]
}

// below is 1 if a < b, and otherwise 0. It has no branch to mispredict.
func below(a, b uint32) int { return int((uint64(a) - uint64(b)) >> 63) }

// A page holds a range of a table's records. It is a hash table with linear probing that is also sorted: a record's
// home cell rises with its rank, and the record is at its home, or as soon after as the records before it allow.
// So ranks that are evenly spread take one or two cache lines to find, and the worst take one pass over the page.
//
// Its cells and then its data are one block of the state's arena, which has no pointers. That may move whenever the state changes.
type page struct {
	block     arena.Block
	homes     homes
	cellCount uint16
	room
	records    uint16
	recordsMax uint16 // Beyond this, the page needs new cells.
	low        uint32 // The range starts at (low, lowKey).
	timer
	lowKey string // It is empty unless the page before ends with the same rank.
}

func (p *page) cells() []cell {
	return unsafe.Slice((*cell)(unsafe.Pointer(unsafe.SliceData(p.block.Bytes()))), p.cellCount)
}

// data includes the room that is not used yet.
func (p *page) data() []byte { return p.block.Bytes()[cellBytes*int(p.cellCount):] }

func (p *page) contents() contents { return contents{p.cells(), p.data()[:p.used]} }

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
	cells, i := p.cells(), p.homes.of(rank)
	for cells[i].rank() < rank {
		i++
	}
	return i
}

// search returns the cell at which (rank, key) is or belongs, and the record's layout if it is there.
func (p *page) search(rank uint32, key []byte) (i int, l layout, found bool) {
	cells, data := p.cells(), p.data()
	for i = p.start(rank); cells[i].rank() == rank && !cells[i].vacant(); i++ {
		l = layoutOf(data, cells[i])
		if order := bytes.Compare(l.keyIn(data), key); order >= 0 {
			return i, l, order == 0
		}
	}
	return i, l, false
}

// vacancyFor returns the cell that an insertion at the i'th would fill, or false if the page needs new cells first.
func (p *page) vacancyFor(i int) (_ int, ok bool) {
	cells := p.cells()
	for !cells[i].vacant() {
		i++
	}
	return i, p.records < p.recordsMax && i < len(cells)-1
}

// insert puts a cell where search said that it belongs, and moves up those before the vacancy.
func (p *page) insert(i, vacant int, c cell) {
	cells := p.cells()
	for ; vacant > i; vacant-- {
		cells[vacant] = cells[vacant-1]
	}
	cells[i] = c
	p.records++
}

// remove vacates the i'th cell, and moves the records that it had displaced towards their homes.
func (p *page) remove(i int) {
	cells := p.cells()
	for ; !cells[i+1].vacant() && p.homes.of(cells[i+1].rank()) <= i; i++ {
		cells[i] = cells[i+1]
	}
	cells[i] = vacancy
	p.records--
}

// cellsFor plans the cells of some records, of which about a quarter are to be vacant. One more record is sure to fit.
func cellsFor(occupied []cell) (h homes, count int) {
	n := len(occupied)
	if n > 0 {
		first, last := occupied[0].rank(), occupied[n-1].rank()
		h = homes{first, last, uint64(n+n/3) << 32 / (uint64(last-first) + 1)}
	}
	for _, c := range occupied {
		count = max(count, h.of(c.rank())) + 1
	}
	return h, count + 2 + n/32
}

// cellsMax is the most that cellsFor gives, which it does if nearly all ranks crowd at the end.
func cellsMax(records int) int { return records*5/2 + 3 }

// spread lays out the cells that cellsFor has planned.
func (p *page) spread(occupied []cell) {
	cells := p.cells()
	cells[0] = vacancy
	for done := 1; done < len(cells); done *= 2 {
		copy(cells[done:], cells[:done])
	}
	i := -1
	for _, c := range occupied {
		i = max(i+1, p.homes.of(c.rank()))
		cells[i] = c
	}
	n := len(occupied)
	p.records, p.recordsMax = uint16(n), uint16(min(n+n/8+1, pageRecordsMax))
}

// fills reports whether so many records and bytes are too many for one page.
func fills(records, bytes int) bool {
	return records > pageRecordsMax || bytes+cellBytes*cellsMax(records) > pageBytesMax
}

// fillsTimes reports whether so many times the page's records would be.
func (p *page) fillsTimes(times int) bool { return fills(times*int(p.records), times*int(p.live)) }

// wasteful reports whether p holds much more memory than it uses.
func (p *page) wasteful() bool {
	return len(p.data()) > int(p.live)*4/3+256 || p.recordsMax > 2*p.records+16
}
