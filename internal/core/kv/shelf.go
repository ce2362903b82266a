package kv

// A shelf numbers a table's large values from 1, so that entries can refer to them without pointers.
type shelf struct {
	values []*Large
	free   []uint32
}

// at returns nil for place 0.
func (s *shelf) at(place uint32) *Large {
	if place == 0 {
		return nil
	}
	return s.values[place-1]
}

// hold returns a place for l, which may be nil.
func (s *shelf) hold(l *Large) (place uint32) {
	if l == nil {
		return 0
	}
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
	if place != 0 {
		s.values[place-1] = nil
		s.free = append(s.free, place)
	}
}
