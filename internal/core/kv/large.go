package kv

import "bytes"

// smallBytesMax is the longest value that is ever copied once it has been stored.
const smallBytesMax = 1 << 10

// A Value is what a key or a retry record holds: a few bytes in place, a reference to a large value, or for a record both.
type Value struct {
	Small []byte
	Large *Large
}

// ValueOf copies b only if it is large.
func ValueOf(b []byte) Value {
	if len(b) > smallBytesMax {
		return Value{Large: &Large{bytes: bytes.Clone(b)}}
	}
	return Value{Small: b}
}

// Bytes returns a key's value.
func (v Value) Bytes() []byte {
	if v.Large != nil {
		return v.Large.bytes
	}
	return v.Small
}

// A Large value is stored once, by the write that brought it, and its bytes never change. Pages, retry
// records, replies and Frozens all refer to it, so no short request can cost a copy of a long value.
type Large struct {
	bytes []byte
	users int    // records that refer to it
	place uint32 // on the shelf, while it has users
}

const largeOverheadBytes = 64

func (l *Large) size() int64 { return int64(cap(l.bytes)) + largeOverheadBytes }

// A shelf numbers a state's large values from 1, so that entries can refer to them without pointers.
type shelf struct {
	values larges
	free   []uint32
	bytes  int64
}

type larges []*Large

// at returns nil for place 0.
func (all larges) at(place uint32) *Large {
	if place == 0 {
		return nil
	}
	return all[place-1]
}

// hold adds a user to l, which may be nil, and returns its place.
func (s *shelf) hold(l *Large) (place uint32) {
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
