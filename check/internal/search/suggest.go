package search

import (
	"cmp"
	"slices"
	"sort"
)

// optionalTriesMax bounds how many optional writes suggest looks at for one purpose. An outage
// leaves thousands of them behind for good.
const optionalTriesMax = 256

// sumEffortMax bounds how often it looks at one of those, to find some that add up.
const sumEffortMax = 64 * optionalTriesMax

// deadlockEffortMax is after how many cells it stops looking for the deadlocks of one move, which only saves backtracking.
const deadlockEffortMax = 1 << 20

// suggest works backwards from the goal to a legal move that brings it nearer, or returns no move.
// It leaves in s.trouble the keys that it had to deal with.
func (s *searcher) suggest() move {
	s.walk.begin()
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
	if s.done[id] || o.lo > s.horizon() || !s.affords(id) || !s.walk.firstAtOp(id) {
		return move{}
	}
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
	if m.kind == apply && len(s.keys) > 1 {
		o, effort := &s.ops[m.id], deadlockEffortMax
		for ci := o.first; ci < o.end && effort > 0; ci++ {
			if first := s.deadlock(&s.cells[ci], &effort); first != none {
				s.trouble = append(s.trouble, s.cells[ci].key)
				return s.pursue(first)
			}
		}
	}
	return m
}

// deadlock returns an operation that does not fit the tenure which c begins, and yet has to come
// before one of that tenure's readers because of what they find in other keys; or none.
func (s *searcher) deadlock(c *cell, effort *int) int32 {
	const laterOpsMax = 64 // how far to look past the horizon
	if c.effect != put || !c.changes() || s.values[c.put].writers != 1 {
		return none
	}
	s.inner.begin()
	s.inner.firstAtOp(c.op)
	s.queue = s.queue[:0]
	need := func(id int32) {
		if !s.done[id] && s.inner.firstAtOp(id) {
			s.queue = append(s.queue, id)
		}
	}
	needReaders := func(v int32) {
		for ci := s.waiting.first(v); s.waiting.isItem(ci); ci = s.waiting.links[ci].next {
			if o := &s.ops[s.cells[ci].op]; o.lo > s.horizon() && len(s.queue) > laterOpsMax {
				return
			} else if o.end-o.first > 1 && !o.either {
				need(s.cells[ci].op)
			}
		}
	}
	needReaders(c.put)
	for i := 0; i < len(s.queue); i++ {
		o := &s.ops[s.queue[i]]
		*effort -= int(o.end - o.first)
		for ci := o.first; ci < o.end; ci++ {
			other := &s.cells[ci]
			now := s.slots[other.key].value
			switch {
			case other.key == c.key && other.pins() && !s.fits(other, s.values[c.put].tenure):
				return other.op
			case !other.changes() && (other.test != is || other.want == now):
				continue
			case other.test == is && s.values[other.want].writers == 1:
				need(s.cells[s.values[other.want].writer].op)
			}
			if other.key != c.key && s.values[now].writers == 0 && s.inner.firstAtKey(other.key) {
				needReaders(now)
			}
		}
	}
	return none
}

// satisfy returns a move towards a value that c accepts. Optional writes are the last resort,
// since each can be used only once.
func (s *searcher) satisfy(c *cell, optional bool) move {
	s.trouble = append(s.trouble, c.key)
	k, now := &s.keys[c.key], s.slots[c.key].value
	if now == k.unchosen() {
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
	if m.kind == noMove && s.canExpire(c.key) && s.walk.firstAtKey(c.key) {
		m = s.clearWayFor(move{expire, c.key})
	}
	if m.kind == noMove {
		m = s.pursueRequired(c.key, onTheWay)
	}
	if m.kind == noMove && optional {
		m = s.pursueCount(c.key, usable)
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

// pursueCount is for a key that only rises. It goes to the next number that must be found by unanswered
// increments that add up to just that, the largest first: small ones can later stand in for a large one.
func (s *searcher) pursueCount(k int32, usable func(*cell) bool) move {
	counts, now := s.keys[k].counts, s.values[s.slots[k].value].number
	next := sort.Search(len(counts), func(i int) bool { return counts[i] > now })
	if next == len(counts) {
		return move{}
	}
	gap, tries := counts[next]-now, 0
	var steps []step
	s.eachOptional(s.keys[k].unchosen(), func(w *cell) bool {
		if tries++; w.effect != add || !usable(w) || s.operands[w.put].by > gap {
			return tries < optionalTriesMax
		}
		steps = append(steps, step{s.operands[w.put].by, w.op})
		return tries < optionalTriesMax && s.operands[w.put].by < gap
	})
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(b.by, a.by) })
	effort := sumEffortMax
	if first := firstOfSum(steps, gap, &effort); first != none {
		return s.pursue(first)
	}
	return move{}
}

// A step is an unanswered increment.
type step struct {
	by int64
	op int32
}

// firstOfSum returns the first of some steps that add up to sum; or none, also if its effort runs out.
func firstOfSum(steps []step, sum int64, effort *int) int32 {
	for i, s := range steps {
		if *effort--; *effort < 0 {
			break
		}
		tried := i > 0 && steps[i-1].by == s.by
		if s.by == sum || s.by < sum && !tried && firstOfSum(steps[i+1:], sum-s.by, effort) != none {
			return s.op
		}
	}
	return none
}

// likelyStart guesses what c's key started with.
func (s *searcher) likelyStart(c *cell) int32 {
	k := &s.keys[c.key]
	switch {
	case k.start != none:
		return k.start
	case c.test == is || c.test == isOrAbsent:
		return c.want
	}
	return k.junk()
}
