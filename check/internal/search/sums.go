package search

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
)

// A Term is an addition to a counter whose result nobody saw, or a read of that counter.
type Term struct {
	From, To int64 // when it can take effect
	By       int64 // This is positive, or 0 for a read.
	Saw      int64
	Optional bool // It was never answered.
}

// OrderBySums looks for an order of a counter's terms. To find none proves nothing.
//
// The general search tells states apart by which additions they have taken, and there are too many of those. This one goes
// only by how many of each amount, and among equal amounts always takes the one that must end first.
func OrderBySums(ctx context.Context, start int64, terms []Term, limits Limits) (order []int, found bool) {
	s := summer{ctx: ctx, terms: terms, limits: limits, done: make([]bool, len(terms)), next: make([]int, len(terms)), failed: map[uint64]struct{}{}}
	ids := make([]int, len(terms))
	for i := range ids {
		ids[i] = i
	}
	slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(terms[a].From, terms[b].From) })
	lasts := map[int64]*int{}
	for _, id := range ids {
		t := terms[id]
		if s.next[id] = none; !t.Optional {
			s.byEnd = append(s.byEnd, id)
		}
		switch {
		case t.By == 0:
			s.reads = append(s.reads, id)
		case lasts[t.By] == nil:
			s.firsts = append(s.firsts, id)
		default:
			*lasts[t.By] = id
		}
		lasts[t.By] = &s.next[id]
	}
	slices.SortFunc(s.byEnd, func(a, b int) int { return cmp.Compare(terms[a].To, terms[b].To) })
	slices.SortStableFunc(s.reads, func(a, b int) int { return cmp.Compare(terms[a].Saw, terms[b].Saw) })
	found = s.goOn(start, 0, s.reads, s.byEnd)
	return s.order, found
}

type summer struct {
	ctx    context.Context
	terms  []Term
	limits Limits

	reads, byEnd []int // the reads by what they saw, and all that is required by when it ends
	firsts, next []int // For each amount, these link the additions that are left, in the order of their calls.
	done         []bool
	order        []int

	failed         map[uint64]struct{}
	furthest, work int // the longest order so far, and the dead ends since
}

var amountSeed = maphash.MakeSeed()

// goOn completes the order, or leaves it as it was. The state is a hash of the amounts that have made the sum.
func (s *summer) goOn(sum int64, state uint64, reads, due []int) bool {
	if _, failed := s.failed[state]; failed || s.work > s.limits.Effort || int64(len(s.failed))*bytesPerState > s.limits.MemoryBytes || s.ctx.Err() != nil {
		return false
	}
	before := len(s.order)
	if before > s.furthest {
		s.furthest, s.work = before, 0
	}
	for {
		for len(due) > 0 && s.done[due[0]] {
			due = due[1:]
		}
		if len(due) == 0 {
			return true
		}
		if len(reads) == 0 || s.terms[reads[0]].Saw != sum || s.terms[reads[0]].From > s.terms[due[0]].To {
			break
		}
		s.take(reads[0])
		reads = reads[1:]
	}
	room := forever - max(sum, 0)
	if len(reads) > 0 {
		room = s.terms[reads[0]].Saw - sum
	}
	for _, link := range s.candidates(room, s.terms[due[0]].To) {
		id := *link
		*link = s.next[id]
		s.take(id)
		if by := s.terms[id].By; s.goOn(sum+by, state+maphash.Comparable(amountSeed, by), reads, due) {
			return true
		}
		s.rewind(len(s.order) - 1)
		*link = id
	}
	s.rewind(before)
	s.failed[state] = struct{}{}
	s.work++
	return false
}

// candidates returns the link to the most urgent addition of each amount that fits, with the most urgent first.
func (s *summer) candidates(room, horizon int64) (links []*int) {
	for i := range s.firsts {
		var best *int
		for link := &s.firsts[i]; *link != none && s.terms[*link].From <= horizon && s.terms[*link].By <= room; link = &s.next[*link] {
			if best == nil || s.terms[*link].To < s.terms[*best].To {
				best = link
			}
		}
		if best != nil {
			links = append(links, best)
		}
	}
	slices.SortFunc(links, func(a, b *int) int { return cmp.Compare(s.terms[*a].To, s.terms[*b].To) })
	return links
}

func (s *summer) take(id int) { s.done[id], s.order = true, append(s.order, id) }

func (s *summer) rewind(length int) {
	for _, id := range s.order[length:] {
		s.done[id] = false
	}
	s.order = s.order[:length]
}
