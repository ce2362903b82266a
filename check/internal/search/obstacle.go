package search

// obstacle returns the cell of a required operation that a legal move would leave no way to do,
// or nil. That operation has to come first.
func (s *state) obstacle(m move) *cell {
	if m.kind == choose {
		if start := s.keys[s.values[m.id].key].start; start != none && start != m.id {
			return s.lastNeeder(start, none)
		}
		return nil
	}
	if m.kind == expire {
		for _, k := range s.leaseMates(make([]int32, 0, 8), m.id) {
			if c := s.stranded(k, s.keys[k].absent, none); c != nil {
				return c
			}
		}
		return nil
	}
	o := &s.ops[m.id]
	for ci := o.first; ci < o.end; ci++ {
		if c := &s.cells[ci]; c.changes() {
			if other := s.stranded(c.key, s.result(c), m.id); other != nil {
				return other
			}
			if other := s.shutOut(c); other != nil {
				return other
			}
		}
	}
	return nil
}

// stranded returns a cell that needs a value which key k would never hold again, were operation by
// to change it to next.
func (s *state) stranded(k, next, by int32) *cell {
	if now := s.slots[k].value; now != next && (s.values[now].writers == 0 || s.keys[k].rises()) {
		return s.lastNeeder(now, by)
	}
	return nil
}

func (s *state) lastNeeder(v, except int32) *cell {
	if s.values[v].needs == 0 {
		return nil
	}
	for ci := s.waiting.last(v); s.waiting.isItem(ci); ci = s.waiting.links[ci].prev {
		if c := &s.cells[ci]; c.op != except && !s.ops[c.op].either {
			return c
		}
	}
	return nil
}

// shutOut returns a cell that does not fit the tenure which c begins, and cannot wait for its end.
func (s *state) shutOut(c *cell) *cell {
	if c.effect != put {
		return nil
	}
	v := &s.values[c.put]
	if c.test == is && s.values[c.want].tenure == v.tenure && s.values[c.want].writers == 0 {
		return nil // the tenure's first write has been through this already
	}
	until := s.heldUntil(c)
	for ci := s.pinned.first(c.key); s.pinned.isItem(ci); ci = s.pinned.links[ci].next {
		other := &s.cells[ci]
		if s.ops[other.op].hi >= until {
			break
		}
		if other.op != c.op && !s.fits(other, v.tenure) {
			return other
		}
	}
	return nil
}
