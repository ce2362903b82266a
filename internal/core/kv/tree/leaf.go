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
}

func (p place) found() bool { return p.start < p.end }

// skip passes over the elements whose first eight bytes show that they come before a name. Names that begin with a hash need nothing more.
// The bytes that follow a shorter name can only make it seem later, and so end the skip.
func (l leaf) skip(name []byte, from mark) mark {
	head, offset, rank := headOf(name), uint(from.offset), from.rank
	for l = l[:len(l):len(l)]; offset+10 <= uint(len(l)); rank++ {
		next := l[offset : offset+10 : offset+10] // With an open end, Go would make each step wait for a test that it is not empty.
		nameBytes, valueBytes := uint(next[0]), uint(next[1])
		if nameBytes|valueBytes >= 0x80 || binary.BigEndian.Uint64(next[2:]) >= head {
			break
		}
		offset += 2 + nameBytes + valueBytes
	}
	return mark{int(offset), rank}
}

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
func (l leaf) search(name []byte, from mark) place {
	skipped := l.skip(name, from)
	start, rank := skipped.offset, skipped.rank
	for start < len(l) {
		other, _, end := l.element(start)
		switch order := bytes.Compare(other, name); {
		case order == 0:
			return place{start, end, rank}
		case order > 0:
			return place{start, start, rank}
		case rank == skipped.rank:
			start, rank = l.skim(name, mark{end, rank + 1})
		default:
			start, rank = end, rank+1
		}
	}
	return place{start, start, rank}
}

// get returns an element's value.
func (l leaf) get(name []byte, from mark) (value []byte, found bool) {
	if at := l.search(name, from); at.found() {
		_, value, _ = l.element(at.start)
		return value, true
	}
	return nil, false
}

// splice returns the leaf with an edit made at its place. It reuses the leaf's memory, unless that is shared or too small.
func (l leaf) splice(p place, e *edit, shared bool) leaf {
	var lengths, name []byte
	if !e.removes {
		lengths = binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), uint64(len(e.name)))
		lengths, name = binary.AppendUvarint(lengths, uint64(len(e.value))), e.name
	}
	end := p.start + len(lengths) + len(name) + len(e.value)
	size, spliced := end+len(l)-p.end, l
	if shared || size > cap(l) {
		spliced = append(slices.Grow(leaf(nil), size+min(size, leafBytesMax)/16), l[:p.start]...)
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
