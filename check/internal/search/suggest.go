package search

import (
	"cmp"
	"slices"
)

// optionalTriesMax bounds how many optional writes suggest looks at for one purpose. An outage
// leaves thousands of them behind for good.
const optionalTriesMax = 256

// suggest works backwards from the goal to a legal move that brings it nearer, or returns no move.
// It leaves in s.trouble the keys that it had to deal with.
func (s *searcher) suggest() move {
	s.visit++
	s.trouble = s.trouble[:0]
	goal := s.byReturn[s.goal]
	if !s.ops[goal].required {
		return move{skip, goal}
	}
	return s.pursue(goal)
}

// pursue returns a move towards doing an operation.
func (s *searcher) pursue(id int32) move {
	o := &s.ops[id]
	if s.done[id] || s.opVisits[id] == s.visit || o.lo > s.horizon() {
		return move{}
	}
	s.opVisits[id] = s.visit
	if o.either {
		for _, optional := range []bool{false, true} {
			for ci := o.first; ci < o.end; ci++ {
				if m := s.satisfy(&s.cells[ci], optional); m.kind != noMove {
					return m
				}
			}
		}
		return move{}
	}
	if c := s.unmet(o); c != nil {
		return s.satisfy(c, true)
	}
	return s.clearWayFor(move{apply, id})
}

// clearWayFor returns a legal move, or a move towards something that should come before it.
func (s *searcher) clearWayFor(m move) move {
	if c := s.obstacle(m); c != nil {
		s.trouble = append(s.trouble, c.key)
		return s.pursue(c.op)
	}
	if len(s.keys) == 1 {
		return m
	}
	// An operation on several keys that wants this key as it is may get no second chance.
	before := m
	for _, k := range s.touched(make([]int32, 0, 8), m) {
		s.eachRequired(s.slots[k].value, func(c *cell) bool {
			if o := &s.ops[c.op]; o.end-o.first > 1 && !o.either && !o.writes {
				if first := s.pursue(c.op); first.kind != noMove {
					before = first
				}
			}
			return before == m
		})
		if before != m {
			break
		}
	}
	return before
}

// satisfy returns a move towards a value that c accepts. Optional writes are the last resort,
// since each can be used only once.
func (s *searcher) satisfy(c *cell, optional bool) move {
	s.trouble = append(s.trouble, c.key)
	k, now := &s.keys[c.key], s.slots[c.key].value
	if now == k.unchosen() || now == k.someNumber() && c.test == is && s.values[c.want].numeric {
		return move{choose, s.likelyStart(c)}
	}
	if consumer := s.values[now].consumer; consumer != none && !s.done[s.cells[consumer].op] && s.values[now].writers == 0 {
		return s.pursue(s.cells[consumer].op)
	}
	if c.test == is && s.values[c.want].writers == 1 {
		if writer := s.cells[s.values[c.want].writer].op; !s.done[writer] {
			return s.pursue(writer)
		}
	}

	usable := func(w *cell) bool { return s.ops[w.op].writes && w.op != c.op && s.accepts(w, now) }
	direct := func(w *cell) bool { return usable(w) && s.accepts(c, s.result(w)) }
	// A write that accepts any value is no step on the way: it could as well come later.
	onTheWay := func(w *cell) bool { return usable(w) && (w.test != anything || w.effect != put) }

	m := s.pursueRequired(c.key, direct)
	if m.kind == noMove && s.canExpire(c.key) && s.keyVisits[c.key] != s.visit {
		s.keyVisits[c.key] = s.visit
		m = s.clearWayFor(move{expire, c.key})
	}
	if m.kind == noMove {
		m = s.pursueRequired(c.key, onTheWay)
	}
	if m.kind == noMove && optional {
		m = s.pursueOptional(c.key, direct)
	}
	if m.kind == noMove && optional {
		m = s.pursueOptional(c.key, onTheWay)
	}
	return m
}

// pursueRequired tries the required writes on key k that suit, earliest deadline first.
func (s *searcher) pursueRequired(k int32, suits func(*cell) bool) move {
	writes := make([]int32, 0, 16)
	for _, list := range s.listsAt(k) {
		s.eachRequired(list, func(w *cell) bool {
			if suits(w) {
				writes = append(writes, w.op)
			}
			return true
		})
	}
	slices.SortFunc(writes, func(a, b int32) int { return cmp.Compare(s.ops[a].hi, s.ops[b].hi) })
	for _, id := range writes {
		if m := s.pursue(id); m.kind != noMove {
			return m
		}
	}
	return move{}
}

func (s *searcher) pursueOptional(k int32, suits func(*cell) bool) (m move) {
	for _, list := range s.listsAt(k) {
		tries := 0
		s.eachOptional(list, func(w *cell) bool {
			if m.kind == noMove && suits(w) {
				m = s.pursue(w.op)
			}
			tries++
			return m.kind == noMove && tries < optionalTriesMax
		})
	}
	return m
}

// likelyStart guesses what c's key started with.
func (s *searcher) likelyStart(c *cell) int32 {
	k := &s.keys[c.key]
	switch {
	case s.slots[c.key].value == k.someNumber():
		return c.want
	case k.start != none:
		return k.start
	case len(k.counts) > 0:
		return k.counts[0]
	case c.test == is || c.test == isZero:
		return c.want
	}
	return k.junk()
}
