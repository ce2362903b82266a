package search

import (
	"context"
	"slices"
)

// An outage leaves many unanswered writes whose values nobody sees. A search that has taken a wrong turn can spend them in
// countless ways before it gets back there. So a frugal run takes none, but for one near each place where an earlier run has stuck.

const (
	frugalRunsMax = 32
	frugalShare   = 16 // Each has this part of the effort.
)

// runFrugally reports whether it has found an order. It cannot prove that there is none.
func (s *searcher) runFrugally(ctx context.Context, start position) bool {
	defer func(limits Limits) { s.limits, s.frugal = limits, false }(s.limits)
	s.limits.Effort, s.frugal = s.limits.Effort/frugalShare, true
	for len(s.stuckAt) < frugalRunsMax && ctx.Err() == nil {
		if s.rewind(start); s.run(ctx) == Ordered {
			return true
		}
		s.stuckAt = append(s.stuckAt, s.byReturn[s.furthest])
	}
	return false
}

// unseen reports whether an optional write leaves no value that some required operation has yet to find.
func (s *searcher) unseen(id int32) bool {
	return !slices.ContainsFunc(s.cellsOf(&s.ops[id]), func(c cell) bool { return c.effect == put && s.values[c.put].needs > 0 })
}

// spent returns how many unseen writes the path has.
func (s *searcher) spent() int32 {
	if s.used == none {
		return 0
	}
	return s.uses[s.used].spent
}

func (s *searcher) affords(id int32) bool {
	if !s.frugal || s.ops[id].required || !s.unseen(id) {
		return true
	}
	allowed, near := int32(0), false
	for _, goal := range s.stuckAt {
		if o := &s.ops[goal]; o.lo <= s.horizon() {
			allowed, near = allowed+1, near || s.horizon() <= o.hi
		}
	}
	return near && s.spent() < allowed
}
