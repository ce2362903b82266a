package kv

import (
	"bytes"
	"encoding/binary"
	"sort"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
)

// walk yields the elements between two ranks of the view.
func (c *collection) walk(from, to int, direction Direction, yield func(name, value []byte) bool) {
	switch c.order(); {
	case from >= to:
	case c.added.Len() == 0 && c.hidden.Len() == 0:
		c.walkCommitted(from, to, direction, yield)
	default:
		c.walkMerged(from, to, direction, yield)
	}
}

func (c *collection) walkCommitted(from, to int, direction Direction, yield func(name, value []byte) bool) {
	cursor, rank := c.base.Cursor(), from
	if direction == Descending {
		rank = to - 1
	}
	for ; from <= rank && rank < to; rank += int(direction) {
		if name, value, _ := cursor.At(rank); !yield(name, value) {
			return
		}
	}
}

func (c *collection) walkMerged(from, to int, direction Direction, yield func(name, value []byte) bool) {
	c.read = true
	c.walks++ // The first write during the walk then forks the trees, and leaves those of the cursors as they are.
	defer func() { c.walks-- }()
	m := merger{over: c.over, pool: &c.over.state.keys, step: int(direction), base: c.base.Cursor(), hidden: c.hidden.Cursor(), added: c.added.Cursor()}
	if direction == Ascending {
		m.seek(c, from)
	} else {
		m.seek(c, to)
		m.b, m.h, m.a = m.b-1, m.h-1, m.a-1
	}
	for range to - from {
		if !yield(m.next()) {
			return
		}
	}
}

// A merger reads the committed elements, less the hidden ones, plus the added ones.
type merger struct {
	over                *Overlay
	pool                *pool // It counts the effort.
	base, hidden, added tree.Cursor
	b, h, a             int // The next rank in each of those.
	step                int
}

// seek finds how many elements of each of the three trees come before a rank of the view.
func (m *merger) seek(c *collection, rank int) {
	if rank == 0 { // Most commands work at an end, and that needs no search.
		return
	} else if rank == c.len() {
		m.b, m.h, m.a = c.base.Len(), c.hidden.Len(), c.added.Len()
		return
	}
	m.a = m.search(c.added.Len(), func(i int) bool {
		name, _, _ := m.added.At(i)
		m.pool.exert(4*time.Nanosecond, len(name)/comparedBytesPerNanosecond)
		return c.base.Rank(name)-c.hidden.Rank(name)+i >= rank
	})
	visible := rank - m.a
	m.h = m.search(c.hidden.Len(), func(i int) bool { return m.compare(i, visible+i) >= 0 })
	m.b = visible + m.h
}

// compare orders a hidden name and a committed one, by their ranks. A committed rank that does not exist comes last.
func (m *merger) compare(hidden, committed int) int {
	name, _, _ := m.hidden.At(hidden)
	other, _, exists := m.base.At(committed)
	if !exists {
		return -1
	}
	return m.order(name, other)
}

func (m *merger) order(name, other []byte) int {
	m.pool.exert(time.Nanosecond, min(len(name), len(other))/comparedBytesPerNanosecond)
	return bytes.Compare(name, other)
}

func (m *merger) next() (name, value []byte) {
	m.skipHidden()
	name, value, inBase := m.base.At(m.b)
	other, number, inAdded := m.added.At(m.a)
	if !inAdded || inBase && m.order(name, other) != m.step {
		m.b += m.step
		return name, value
	}
	m.a += m.step
	n, _ := binary.Uvarint(number)
	latest := m.over.elements.at(int(n)) // Its bytes outlast later writes, as those in a tree would not.
	return latest.key, latest.value.Small
}

// shortRunMax is how many hidden elements it is cheaper to step over than to search among.
const shortRunMax = 8

// skipHidden passes over a long run of hidden elements without visiting each. A busy queue has one at its head.
func (m *merger) skipHidden() {
	for range shortRunMax {
		if m.h < 0 || m.h >= m.hidden.Len() || m.compare(m.h, m.b) != 0 {
			return
		}
		m.b, m.h = m.b+m.step, m.h+m.step
		m.pool.exert(recordTime, 1)
	}
	left := m.hidden.Len() - m.h
	if m.step < 0 {
		left = m.h + 1
	}
	if left == 0 || m.compare(m.h, m.b) != 0 {
		return
	}
	run := 1 + m.search(left-1, func(i int) bool { return m.compare(m.h+(i+1)*m.step, m.b+(i+1)*m.step) != 0 })
	m.b, m.h = m.b+run*m.step, m.h+run*m.step
}

// search is sort.Search, but it first tries the two ends, where most commands work.
func (m *merger) search(n int, reached func(int) bool) int {
	probe := func(i int) bool {
		m.pool.exert(probeTime, 1)
		return reached(i)
	}
	switch {
	case n == 0 || probe(0):
		return 0
	case n == 1 || !probe(n-1):
		return n
	case n == 2 || !probe(n-2):
		return n - 1
	}
	return sort.Search(n-2, probe)
}
