package command

import (
	"encoding/binary"
	"math/bits"
)

// A position is the name of a list's element. There is always another position between two, so an insertion moves nothing.
//
// It is a series of integers, which sort as the numbers of a book's sections do: 1, then 1.-1, 1.0 and 1.1, and then 2.
// Pushes count down or up, and so do insertions that keep to one side of an element. A position gets longer only
// when an element goes between two that have adjacent numbers.

// appendBetween appends a position that sorts between two others, either of which is empty at an end of the list.
func appendBetween(b, low, high []byte) []byte {
	if len(low) == 0 {
		return appendOrdinal(b, ordinalBeyond(high, -1))
	}
	if len(high) == 0 {
		return appendOrdinal(b, ordinalBeyond(low, +1))
	}
	below, lowRest := cutOrdinal(low)
	switch above, highRest := cutOrdinal(high); above - below {
	case 0:
		return appendBetween(appendOrdinal(b, below), lowRest, highRest)
	case 1:
		return appendBetween(appendOrdinal(b, below), lowRest, nil)
	}
	return appendOrdinal(b, below+1)
}

// ordinalBeyond returns the number for a new end of a list, given the position of the old end if there is one.
func ordinalBeyond(position []byte, step int64) int64 {
	if len(position) == 0 {
		return 0
	}
	n, _ := cutOrdinal(position)
	return n + step
}

// appendOrdinal appends an integer in bytes that sort as the integers do. The first gives its sign
// and how many follow: it counts up from 0x80 for 0 and above, and down from 0x7f for the rest.
func appendOrdinal(b []byte, n int64) []byte {
	sign := n >> 63
	size := (bits.Len64(uint64(n^sign)) + 7) / 8
	var all [8]byte
	binary.BigEndian.PutUint64(all[:], uint64(n))
	return append(append(b, byte(0x80+size)^byte(sign)), all[8-size:]...)
}

func cutOrdinal(position []byte) (n int64, rest []byte) {
	if position[0] < 0x80 {
		n = -1
	}
	end := 1 + int(position[0]^byte(n)) - 0x80
	for _, digit := range position[1:end] {
		n = n<<8 | int64(digit)
	}
	return n, position[end:]
}
