package search

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
)

// alternatives returns moves such that, if the order can be finished at all, it can be finished
// starting with one of them or with tried.
//
// They are a stubborn set. A key is open if the goal waits for it, if an operation that could come
// next on an open key waits for it, or if such an operation could come now and touches it. In any
// order, whatever first touches an open key can be moved to the front, so other keys can wait.
func (s *searcher) alternatives(tried move) []move {
	s.walk.begin()
	var moves []move
	var open []int32
	openKey := func(k int32) {
		if s.walk.firstAtKey(k) {
			open = append(open, k)
		}
	}
	offer := func(m move) {
		for _, k := range s.touched(make([]int32, 0, 8), m) {
			openKey(k)
		}
		if m != tried && s.obstacle(m) == nil {
			moves = append(moves, m)
		}
	}
	consider := func(c *cell) bool {
		s.work++
		o := &s.ops[c.op]
		if o.either || !s.accepts(c, s.slots[c.key].value) || !s.affords(c.op) || !s.walk.firstAtOp(c.op) {
			return true
		}
		if unmet := s.unmet(o); unmet != nil {
			openKey(unmet.key)
		} else {
			offer(move{apply, c.op})
		}
		return true
	}
	firstMates := map[int32]int32{} // by key, so that a wide lease is gone through once
	firstMate := func(k int32) int32 {
		if _, known := firstMates[k]; !known {
			mates := s.leaseMates(make([]int32, 0, 8), k)
			for _, mate := range mates {
				firstMates[mate] = mates[0]
			}
		}
		return firstMates[k]
	}

	goal := &s.ops[s.byReturn[s.goal]]
	if unmet := s.unmet(goal); unmet != nil && !goal.either {
		openKey(unmet.key)
	} else {
		for _, c := range s.cellsOf(goal) {
			openKey(c.key)
		}
	}
	for i := 0; i < len(open); i++ {
		k := open[i]
		if s.slots[k].value == s.keys[k].unchosen() {
			for _, v := range s.keys[k].starts {
				offer(move{choose, v})
			}
			s.work += len(s.keys[k].starts)
		}
		if s.canExpire(k) && firstMate(k) == k {
			offer(move{expire, k})
		} else if s.canExpire(k) {
			openKey(firstMate(k))
		}
		for _, list := range s.listsAt(k) {
			s.eachRequired(list, consider)
			if !s.hasty {
				s.eachOptional(list, consider)
			}
		}
	}
	return s.withoutTwins(moves, tried)
}

// withoutTwins keeps, of writes that nothing can tell apart any more, the one that is least use
// later, and sorts required writes to the front.
func (s *searcher) withoutTwins(moves []move, tried move) []move {
	rank := func(m move) (optional int, deadline int64) {
		switch {
		case m.kind != apply:
			return 1, 0
		case s.ops[m.id].required:
			return 0, s.ops[m.id].hi
		}
		return 2, s.ops[m.id].hi
	}
	slices.SortStableFunc(moves, func(a, b move) int {
		aOptional, aDeadline := rank(a)
		bOptional, bDeadline := rank(b)
		return cmp.Or(cmp.Compare(aOptional, bOptional), cmp.Compare(aDeadline, bDeadline))
	})
	var likeness []byte
	earliest := map[string]int64{}
	var triedLikeness string
	if tried.kind == apply {
		triedLikeness = string(s.appendLikeness(nil, &s.ops[tried.id]))
	}
	return slices.DeleteFunc(moves, func(m move) bool {
		if m.kind != apply {
			return false
		}
		o := &s.ops[m.id]
		likeness = s.appendLikeness(likeness[:0], o)
		if string(likeness) == triedLikeness && s.ops[tried.id].hi <= o.hi && (s.ops[tried.id].required || !o.required) {
			return true
		}
		if deadline, seen := earliest[string(likeness)]; seen && deadline <= o.hi {
			return true
		}
		earliest[string(likeness)] = o.hi
		return false
	})
}

// appendLikeness describes what o does from now on.
func (s *searcher) appendLikeness(b []byte, o *op) []byte {
	b = strconv.AppendBool(b, o.apart)
	for ci := o.first; ci < o.end; ci++ {
		c := &s.cells[ci]
		b = append(b, byte(c.test), byte(c.effect), byte(c.lease))
		if c.lease == grantLease {
			b = binary.AppendVarint(b, max(o.ripe, s.horizon()))
		}
		if c.effect >= add {
			b = binary.AppendVarint(b, int64(c.put))
		}
		for _, n := range [...]int32{c.key, c.want, s.result(c)} {
			b = binary.LittleEndian.AppendUint32(b, uint32(n))
		}
	}
	return b
}

// touched appends the keys that m reads or changes.
func (s *state) touched(keys []int32, m move) []int32 {
	switch m.kind {
	case expire:
		return s.leaseMates(keys, m.id)
	case choose:
		return append(keys, s.values[m.id].key)
	}
	for _, c := range s.cellsOf(&s.ops[m.id]) {
		keys = append(keys, c.key)
	}
	return keys
}
