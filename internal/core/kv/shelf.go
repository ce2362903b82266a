package kv

// A shelf numbers a table's large values from 1, so that records can refer to them without pointers.
type shelf struct {
	values []*Large
	free   []uint32
}

func (s *shelf) empty() bool { return len(s.values) == len(s.free) }

func (s *shelf) at(place uint32) *Large { return s.values[place-1] }

// hold returns a place for l.
func (s *shelf) hold(l *Large) (place uint32) {
	if len(s.free) == 0 {
		s.values = append(s.values, l)
		return uint32(len(s.values))
	}
	last := len(s.free) - 1
	place, s.free = s.free[last], s.free[:last]
	s.values[place-1] = l
	return place
}

// release undoes a hold.
func (s *shelf) release(place uint32) {
	s.values[place-1] = nil
	s.free = append(s.free, place)
	if s.empty() {
		*s = shelf{}
	}
}
