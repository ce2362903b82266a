package arena

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Moment is an arena as it was when an epoch began. It keeps each block of that time which the owner has freed since, at first in
// memory, and after Spill in a file. So three parties meet here: the owner, the readers, and whoever spills.
type Moment struct {
	arena   *Arena
	epoch   uint32
	readers atomic.Int32 // Once this is 0 it stays so.

	returning atomic.Bool // Some blocks are spilled and have not been reclaimed.
	spills    atomic.Bool // Spill has come to it.
	failure   atomic.Pointer[error]

	// The lock guards the rest, and the Values. It is never held during I/O.
	sync.Mutex
	blockBytes, valueBytes atomic.Int64 // These are its parts of the books. They may be read without the lock.
	freed                  int64        // The present Spill has taken this much from them.
	enrolled, over         bool
	kept, returned         []retiredBlock
	spilled                map[uintptr]Extent // They go by the address that each block had. No two of one moment had the same.
	cursors                []*Cursor
	values                 Values
	file                   spillFile
}

// A retiredBlock has been freed, and its place is vacated once no moment keeps it in memory.
type retiredBlock struct {
	slab  *slab
	place uint16
}

func addressOf(block []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(block))) }

// Values are what an arena's owner keeps on Go's heap for the readers of a moment.
type Values interface {
	// Spill has the moment Put one value, or a piece of it, and lets go of that. It reports false if none is left. The moment is not locked.
	Spill() bool
	// Drop lets go of all, since the moment has ended. It is locked.
	Drop()
}

// Attach gives a new moment its values. They must not refer to a Reader, which would then never be ended by the collector.
func (m *Moment) Attach(v Values) { m.values = v }

// Charge adds to the memory that only the moment's Values hold, or takes from that. The moment must be locked.
func (m *Moment) Charge(bytes int64) { m.count(&m.valueBytes, &books.keptValues, bytes) }

func (m *Moment) count(own, all *atomic.Int64, bytes int64) {
	if m.over {
		return
	}
	if !m.enrolled {
		m.enrolled = true
		m.enrol()
	}
	m.freed -= min(0, bytes)
	own.Add(bytes)
	all.Add(bytes)
}

// Ended reports whether all of its readers have.
func (m *Moment) Ended() bool { return m.readers.Load() == 0 }

// hold adds a reader, unless the moment has ended.
func (m *Moment) hold() bool {
	for readers := m.readers.Load(); readers > 0; readers = m.readers.Load() {
		if m.readers.CompareAndSwap(readers, readers+1) {
			return true
		}
	}
	return false
}

func (m *Moment) letGo() {
	if m.readers.Add(-1) > 0 {
		return
	}
	m.Lock()
	if m.over = true; m.enrolled {
		m.disenrol()
		books.keptBlocks.Add(-m.blockBytes.Swap(0))
		books.keptValues.Add(-m.valueBytes.Swap(0))
	}
	if m.values != nil {
		m.values.Drop()
	}
	m.file.close()
	m.spilled, m.values = nil, nil
	m.Unlock()
	m.arena.leave()
}

// retire hands a freed block to the moments that have it.
func (a *Arena) retire(b *Block) {
	s := b.slab
	if s.keepers == nil {
		s.keepers = make([]uint16, s.class.perSlab)
	}
	for _, m := range a.moments {
		if b.born < m.epoch {
			s.keepers[b.place]++
			m.Lock()
			m.kept = append(m.kept, retiredBlock{s, b.place})
			m.count(&m.blockBytes, &books.keptBlocks, int64(b.size))
			m.Unlock()
		}
	}
	a.Retired(int64(b.size) * int64(s.keepers[b.place]))
}

func (m *Moment) hasReturns() bool { return m.returning.Load() || m.Ended() }

// reclaim takes back the blocks that moments have spilled, and all those of the moments that have ended, which it forgets.
func (a *Arena) reclaim() {
	a.moments = slices.DeleteFunc(a.moments, func(m *Moment) bool {
		blocks, ended := m.returns()
		for _, b := range blocks {
			if b.slab.keepers[b.place]--; b.slab.keepers[b.place] == 0 {
				a.vacate(b.slab, b.place)
			}
		}
		return ended
	})
	if a.frozen = 0; len(a.moments) > 0 {
		a.frozen = a.moments[len(a.moments)-1].epoch
	}
}

// returns gives up the blocks that the moment no longer needs in memory.
func (m *Moment) returns() (blocks []retiredBlock, ended bool) {
	m.Lock()
	defer m.Unlock()
	blocks, m.returned = m.returned, nil
	if m.Ended() {
		blocks, m.kept = append(m.kept, blocks...), nil
		return blocks, true
	}
	m.returning.Store(false)
	return slices.DeleteFunc(blocks, func(b retiredBlock) bool {
		address := addressOf(b.slab.bytes(b.place))
		i := slices.IndexFunc(m.cursors, func(c *Cursor) bool { return c.at == address })
		if i >= 0 {
			m.cursors[i].spilled = append(m.cursors[i].spilled, b)
		}
		return i >= 0
	}), false
}

// A Cursor reads a moment's blocks, one at a time. It is for one goroutine, and must be closed before the moment ends.
type Cursor struct {
	moment  *Moment
	at      uintptr        // It is reading this block in memory,
	spilled []retiredBlock // which is here too if it has been spilled meanwhile.
	buffer  []byte
}

// Cursor returns a new one.
func (m *Moment) Cursor() *Cursor {
	m.Lock()
	defer m.Unlock()
	c := &Cursor{moment: m}
	m.cursors = append(m.cursors, c)
	return c
}

// Read takes the first bytes of a block, as the owner had them at the moment. It returns
// their contents of that time, which are valid until the next call, or nil if the moment has an Err.
func (c *Cursor) Read(block []byte) []byte {
	m := c.moment
	m.Lock()
	c.leave()
	extent, spilled := m.spilled[addressOf(block)]
	if !spilled {
		c.at = addressOf(block)
	}
	if m.Unlock(); !spilled {
		return block
	}
	if c.buffer = m.Get(extent, c.buffer); c.buffer == nil {
		return nil
	}
	return c.buffer[:len(block)]
}

func (c *Cursor) leave() {
	if c.at = 0; c.spilled != nil {
		c.moment.returned, c.spilled = append(c.moment.returned, c.spilled...), nil
		c.moment.returning.Store(true)
	}
}

// Close ends its use of the last block.
func (c *Cursor) Close() {
	m := c.moment
	m.Lock()
	defer m.Unlock()
	c.leave()
	m.cursors = slices.DeleteFunc(m.cursors, func(other *Cursor) bool { return other == c })
}
