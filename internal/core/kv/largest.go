package kv

import (
	"cmp"
	"math/bits"
	"slices"
)

// A pool lists its larger values by size, with their keys, so that naming the largest takes no pass over the others.

const (
	// ListedBytesMin is the size from which a value is listed. An entry takes about 80 bytes.
	ListedBytesMin = 4 << 10
	// Largest looks at no more entries. If more are about as large as those, it names some that are within a fifth of the largest.
	listedSeenMax = 256
)

// A listing is a value's entry in its pool's list.
type listing struct {
	key          string
	slot         uint16
	class, index int32
}

// sizeClass rises by four as the size doubles. It is negative for a value that is not listed.
func sizeClass(bytes int64) int32 {
	if bytes < ListedBytesMin {
		return -1
	}
	doublings := bits.Len64(uint64(bytes/ListedBytesMin)) - 1
	return int32(4*doublings) + int32(bytes>>doublings/(ListedBytesMin/4)) - 4
}

// list follows the storing of a key's large value, or a change to its size.
func (t *table) list(key []byte, l *Large) {
	class, p := sizeClass(l.size()), t.pool
	if l.listing != nil && l.listing.class == class {
		return
	}
	if p.unlist(l); class < 0 {
		return
	}
	for len(p.listed) <= int(class) {
		p.listed = append(p.listed, nil)
	}
	l.listing = &listing{string(key), t.slot, class, int32(len(p.listed[class]))}
	p.listed[class] = append(p.listed[class], l)
}

func (p *pool) unlist(l *Large) {
	if l.listing == nil {
		return
	}
	class := p.listed[l.listing.class]
	last := len(class) - 1
	class[l.listing.index], class[last].listing.index = class[last], l.listing.index
	class[last] = nil
	p.listed[l.listing.class], l.listing = class[:last], nil
}

// A LargeKey is one whose value takes at least ListedBytesMin.
type LargeKey struct {
	Slot  uint16
	Key   string
	Type  Type
	Bytes int64
}

// Largest returns up to so many of the keys that the group serves, the largest first.
func (s *State) Largest(count int) (keys []LargeKey) {
	seen := 0
	for _, class := range slices.Backward(s.keys.listed) {
		for _, l := range class[:min(len(class), listedSeenMax-seen)] {
			seen++
			tx := s.Tx(l.listing.slot)
			if v, _, _, present := tx.find([]byte(l.listing.key)); present && tx.Serves() {
				keys = append(keys, LargeKey{tx.slot, l.listing.key, v.Type, l.size()})
			}
		}
		if len(keys) >= count {
			break
		}
	}
	slices.SortFunc(keys, func(a, b LargeKey) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return keys[:min(count, len(keys))]
}
