package kv

import "encoding/binary"

// This file finds room for records in a page's data. A record that goes leaves a gap, and the next one that fits takes it.
// When none fits and the data is full, the page is copied to another block, which closes them all.

// room is how a page's data is used.
type room struct {
	used   uint16 // The bytes after these have never had a record.
	live   uint16 // Records take so many, with their padding, and the rest are gaps.
	gap    uint16 // This is the first of a list of gaps, as its offset plus one. It is 0 if there is none.
	gapMax uint16 // None that would be tried is larger, so a larger record need not wait to read them.
}

const (
	// A gap begins with its size, and then names the next. No record has less room than that.
	roomMin = 4
	// A record looks at no more gaps than this.
	gapsTriedMax = 4
)

// release makes a gap of a record's room.
func (r *room) release(data []byte, offset, size int) {
	if r.live -= uint16(size); offset+size == int(r.used) { // So a collection that grows stays where it is.
		r.used = uint16(offset)
	} else {
		r.addGap(data, offset, size)
	}
}

func (r *room) addGap(data []byte, offset, size int) {
	binary.LittleEndian.PutUint32(data[offset:], uint32(size)|uint32(r.gap)<<16)
	r.gap, r.gapMax = uint16(offset+1), max(r.gapMax, uint16(size))
}

func gapAt(data []byte, offset int) (size int, next uint16) {
	link := binary.LittleEndian.Uint32(data[offset:])
	return int(uint16(link)), uint16(link >> 16)
}

// allocate finds so much room, which is at least roomMin, and a few bytes more if a gap has them. The size is 0 if there is none.
func (r *room) allocate(data []byte, need int) (offset, size int) {
	offset, size = r.takeGap(data, need)
	switch rest := size - need; {
	case size == 0 && need <= len(data)-int(r.used):
		offset, size = int(r.used), need
		r.used += uint16(need)
	case rest >= paddingMax: // The shortest record needs one byte of padding already.
		if size = need; 2*rest >= need { // A smaller gap would only keep others from being tried.
			r.addGap(data, offset+need, rest)
		}
	}
	r.live += uint16(size)
	return offset, size
}

// takeGap takes the first gap with enough room off the list.
func (r *room) takeGap(data []byte, need int) (offset, size int) {
	if need > int(r.gapMax) {
		return 0, 0
	}
	before, largest := -1, 0
	for tried, gap := 0, r.gap; gap != 0 && tried < gapsTriedMax; tried++ {
		offset = int(gap) - 1
		if size, gap = gapAt(data, offset); size < need {
			before, largest = offset, max(largest, size)
			continue
		}
		if before < 0 {
			r.gap = gap
		} else {
			binary.LittleEndian.PutUint16(data[before+2:], gap)
		}
		return offset, size
	}
	r.gapMax = uint16(largest)
	return 0, 0
}

// pack appends some cells' records to data, with no gaps, and points the cells there. Their padding stays.
func pack(data []byte, cells []cell, from []byte) []byte {
	for i, c := range cells {
		l := layoutOf(from, c)
		cells[i] = c.moved(len(data))
		data = append(data, from[c.offset():l.end+l.padding(from)]...)
	}
	return data
}
