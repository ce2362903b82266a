package kv

import (
	"encoding/binary"
	"slices"
)

// This file finds room for records in a page's data. A record that goes leaves a gap, and the next one that fits takes it.
// Each gap begins with the extent of the one before, so they form a list. When none fits and the data is full, all are closed.

// An extent is a part of a page's data.
type extent struct{ offset, size uint16 }

const (
	// Every record's room is a multiple of this, so that records of nearly one size fit each other's gaps.
	roomUnit = 8
	// A record looks at no more gaps than this.
	gapsTriedMax = 4
)

func (e extent) room() int { return (int(e.size) + roomUnit - 1) &^ (roomUnit - 1) }

// newData returns empty data for so many bytes, with room to spare so that growth is paid for rarely.
func newData(bytes int) []byte { return slices.Grow([]byte(nil), bytes+bytes/8) }

// pack appends some cells' records to data, with no gaps, and points the cells there.
func pack(data []byte, cells []cell, from []byte) []byte {
	for i, c := range cells {
		if !c.vacant() {
			cells[i].offset = uint16(len(data))
			data = append(data, from[c.offset:][:c.room()]...)
		}
	}
	return data
}

func (p *page) gapAfter(gap extent) extent {
	link := binary.LittleEndian.Uint32(p.data[gap.offset:])
	return extent{uint16(link), uint16(link >> 16)}
}

func (p *page) link(gap, next extent) {
	binary.LittleEndian.PutUint32(p.data[gap.offset:], uint32(next.offset)|uint32(next.size)<<16)
}

// release makes a gap of a record's room.
func (p *page) release(e extent) {
	p.link(e, p.gap)
	p.gap = e
	p.live -= e.room()
}

// allocate finds room for a record. It may move the others, and use scratch to do so.
func (p *page) allocate(size int, scratch *[]byte) extent {
	e := extent{size: uint16(size)}
	room := e.room()
	gap, found := p.takeGap(room)
	if found {
		e.offset = gap.offset
	} else {
		p.reserve(room, scratch)
		e.offset, p.data = uint16(len(p.data)), p.data[:len(p.data)+room]
	}
	p.live += room
	return e
}

// takeGap takes the first gap with enough room off the list. What is left of it is lost until the gaps are closed.
func (p *page) takeGap(room int) (gap extent, found bool) {
	var before extent
	gap = p.gap
	for tried := 1; gap.room() < room; tried++ {
		if gap.size == 0 || tried == gapsTriedMax {
			return gap, false
		}
		before, gap = gap, p.gapAfter(gap)
	}
	if gap == p.gap {
		p.gap = p.gapAfter(gap)
	} else {
		p.link(before, p.gapAfter(gap))
	}
	return gap, true
}

// reserve makes room at the end of the data. It keeps the memory if closing the gaps frees enough to last.
func (p *page) reserve(room int, scratch *[]byte) {
	switch need := p.live + room; {
	case room <= cap(p.data)-len(p.data):
	case p.live == len(p.data):
		p.data = append(newData(need), p.data...)
	case need+need/10 <= cap(p.data):
		*scratch = append((*scratch)[:0], p.data...)
		p.data, p.gap = pack(p.data[:0], p.cells, *scratch), extent{}
	default:
		p.data, p.gap = pack(newData(need+need/16), p.cells, p.data), extent{}
	}
}

// nextRoom returns where a new record is most likely to go.
func (p *page) nextRoom() []byte {
	if p.gap.size > 0 {
		return p.bytes(p.gap)
	}
	return p.data[len(p.data):]
}
