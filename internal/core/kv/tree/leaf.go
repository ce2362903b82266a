package tree

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A leaf is a run of elements in order of name. Each is stored as the lengths of its name and value, and then both.
type leaf []byte

// oversized reports whether the leaf holds one long element. It is not for a leaf that is about to be split.
func (l leaf) oversized() bool { return len(l) > leafBytesMax }

// element returns the element that starts at an offset, and the offset of the next.
func (l leaf) element(start int) (name, value []byte, end int) {
	nameBytes, valueBytes, at := int(l[start]), int(l[start+1]), start+2
	if nameBytes|valueBytes >= 0x80 { // A length takes more than one byte.
		first, n := binary.Uvarint(l[start:])
		second, m := binary.Uvarint(l[start+n:])
		nameBytes, valueBytes, at = int(first), int(second), start+n+m
	}
	middle, end := at+nameBytes, at+nameBytes+valueBytes
	return l[at:middle:middle], l[middle:end:end], end
}

func (l leaf) nameAt(start int) []byte {
	name, _, _ := l.element(start)
	return name
}

// A place is the bytes of a leaf that an element takes, or the empty stretch where it belongs.
type place struct {
	start, end int
	rank       int
	value      []byte
}

func (p place) found() bool { return p.start < p.end }

// skim passes over the elements before a name, several at a time, since a step costs much less than a comparison. It may stop a few short.
func (l leaf) skim(name []byte, from mark) (start, rank int) {
	const stride = 8
	start, rank = from.offset, from.rank
	for {
		at := start
		for range stride - 1 {
			if at+1 >= len(l) || l[at]|l[at+1] >= 0x80 { // A leaf has only a few long elements.
				return start, rank
			}
			at += 2 + int(l[at]) + int(l[at+1])
		}
		if at >= len(l) {
			return start, rank
		}
		last, _, end := l.element(at)
		if bytes.Compare(last, name) >= 0 {
			return start, rank
		}
		start, rank = end, rank+stride
	}
}

// search begins at a mark that is not beyond the name.
func (l leaf) search(name []byte, from mark) (p place) {
	p.start, p.rank = l.skim(name, from)
	for p.end = p.start; p.start < len(l); p.rank++ {
		other, value, end := l.element(p.start)
		order := bytes.Compare(other, name)
		if order == 0 {
			p.end, p.value = end, value
		}
		if order >= 0 {
			break
		}
		p.start, p.end = end, end
	}
	return p
}

// splice returns the leaf with an edit made at its place. It reuses the leaf's memory, unless that is shared or a poor fit.
func (l leaf) splice(p place, e *edit, shared bool) leaf {
	var lengths, name []byte
	if !e.removes {
		lengths = binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), uint64(len(e.name)))
		lengths, name = binary.AppendUvarint(lengths, uint64(len(e.value))), e.name
	}
	end := p.start + len(lengths) + len(name) + len(e.value)
	size, spliced := end+len(l)-p.end, l
	if shared || size > cap(l) || cap(l) > 2*size+leafBytesMax/2 {
		spliced = append(slices.Grow(leaf(nil), size+min(size, leafBytesMax)/8), l[:p.start]...)
	}
	spliced = spliced[:size]
	copy(spliced[end:], l[p.end:])
	at := p.start + copy(spliced[p.start:], lengths)
	at += copy(spliced[at:], name)
	copy(spliced[at:], e.value)
	return spliced
}

// middle finds where to cut a leaf of two or more elements: the offset, the number of elements before it, and a separator.
func (l leaf) middle() (cut, count int, low string) {
	last, _, cut := l.element(0)
	for count = 1; ; count++ {
		name, _, end := l.element(cut)
		if end > len(l)/2 {
			return cut, count, separator(last, name)
		}
		last, cut = name, end
	}
}
