package kv

import "bytes"

// smallBytesMax is the longest value that is ever copied once it has been stored.
const smallBytesMax = 1 << 10

// A value is what a record or a reply holds: a few bytes in place, a reference to a large value, or both.
type value struct {
	small []byte
	large *large
}

// valueOf copies b only if it is large.
func valueOf(b []byte) value {
	if len(b) > smallBytesMax {
		return value{large: &large{bytes: bytes.Clone(b)}}
	}
	return value{small: b}
}

func (v value) bytes() []byte {
	if v.large != nil {
		return v.large.bytes
	}
	return v.small
}

// A large value is stored once, by the write that brought it, and its bytes never change. Pages, retry
// records, replies and Frozens all refer to it, so no short request can cost a copy of a long value.
type large struct {
	bytes []byte
	users int    // records that refer to it
	place uint32 // on the shelf, while it has users
}

const largeOverheadBytes = 64

func (l *large) size() int64 { return int64(cap(l.bytes)) + largeOverheadBytes }

// A shelf numbers a state's large values from 1, so that entries can refer to them without pointers.
type shelf struct {
	values larges
	free   []uint32
	bytes  int64
}

type larges []*large

// at returns nil for place 0.
func (all larges) at(place uint32) *large {
	if place == 0 {
		return nil
	}
	return all[place-1]
}

// hold adds a user to l, which may be nil, and returns its place.
func (s *shelf) hold(l *large) (place uint32) {
	if l == nil {
		return 0
	}
	if l.users == 0 {
		if len(s.free) == 0 {
			s.values = append(s.values, nil)
			s.free = append(s.free, uint32(len(s.values)))
		}
		last := len(s.free) - 1
		l.place, s.free = s.free[last], s.free[:last]
		s.values[l.place-1] = l
		s.bytes += l.size()
	}
	l.users++
	return l.place
}

// release undoes a hold.
func (s *shelf) release(place uint32) {
	l := s.values.at(place)
	if l == nil {
		return
	}
	l.users--
	if l.users == 0 {
		s.values[place-1] = nil
		s.free = append(s.free, place)
		s.bytes -= l.size()
	}
}
