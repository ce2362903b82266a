package tree

import (
	"bytes"
	"encoding/binary"
)

// A mark is where an element of a leaf starts, or where the leaf ends. A leaf can only be read forwards, so a search begins at the nearest.
type mark struct{ offset, rank int }

// marks are in order. They only save time, and the zero value is right for any leaf.
type marks struct {
	offsets [marksMax][2]byte // With uint16 they would be padded, and a node would be larger.
	ranks   [marksMax]uint8
}

const marksMax = 5

func (m *marks) at(i int) mark {
	return mark{int(binary.LittleEndian.Uint16(m.offsets[i][:])), int(m.ranks[i])}
}

func (m *marks) set(i int, to mark) {
	binary.LittleEndian.PutUint16(m.offsets[i][:], uint16(to.offset))
	m.ranks[i] = uint8(to.rank)
}

// markedBytesMin leaves out the leaves that may be packed, and would then lose their marks after each edit.
const markedBytesMin = leafBytesMax / 2

// marksOf spreads them evenly. The last is at the last element, since lists and streams grow there.
func marksOf(l leaf, count int) (m marks) {
	if l.oversized() {
		return m
	}
	offset, rank := 0, 0
	for i := range marksMax {
		for ; rank < (count-1)*(i+1)/marksMax; rank++ {
			_, _, offset = l.element(offset)
		}
		m.set(i, mark{offset, rank})
	}
	return m
}

// before returns the last mark that is not beyond the place of a name.
func (m *marks) before(l leaf, name []byte) mark {
	if m.ranks[marksMax-1] == 0 { // A small leaf has none.
		return mark{}
	}
	low, high := 0, marksMax
	for low < high {
		i := (low + high) / 2
		if offset := m.at(i).offset; offset == 0 || offset < len(l) && bytes.Compare(l.nameAt(offset), name) <= 0 {
			low = i + 1
		} else {
			high = i
		}
	}
	return m.ending(low)
}

// upTo returns the last mark that is not beyond a rank.
func (m *marks) upTo(rank int) mark {
	n := 0
	for n < marksMax && int(m.ranks[n]) <= rank {
		n++
	}
	return m.ending(n)
}

// ending returns the last of the first n marks, or the start of the leaf.
func (m *marks) ending(n int) mark {
	if n == 0 {
		return mark{}
	}
	return m.at(n - 1)
}

// shift follows an edit at an offset, which has added so many bytes and elements.
func (m *marks) shift(offset, bytes, elements int) {
	for i := marksMax - 1; i >= 0 && m.at(i).offset > offset; i-- {
		m.set(i, mark{m.at(i).offset + bytes, m.at(i).rank + elements})
	}
}
