package check

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/harrowgate/tappet/check/internal/search"
)

// find takes for a core whatever has no order, and reports whether there is any such.
func (r *refutation) find(ctx context.Context, answer search.Answer, limits search.Limits) bool {
	switch {
	case r.findWindow(ctx, answer.Clue, limits):
		return true
	case answer.Clue.Prices != nil:
		r.takeSpending(ctx, answer.Clue, limits)
		return true
	case r.missing == nil && r.unread == nil: // it is the whole history that the answer is about
		r.takeAll(nil)
		return answer.Outcome == search.Impossible
	}
	return slices.ContainsFunc(keySets(answer.Clue.Keys), func(keys map[string]bool) bool {
		r.takeAll(keys)
		return r.solve(ctx, r.core, keys, limits) == search.Impossible
	})
}

// findWindow looks for a refutation among ever more operations around a clue. Proving that no
// order exists takes trying them all, which is in reach only for a short time and a few keys.
func (r *refutation) findWindow(ctx context.Context, clue search.Clue, limits search.Limits) bool {
	const windowOpsMax = 1 << 16
	type area struct {
		keys    map[string]bool
		nearest [][]int // for each of the clue's times
	}
	var areas []area
	for _, keys := range keySets(clue.Keys) {
		a := area{keys: keys}
		for _, t := range clue.Times {
			a.nearest = append(a.nearest, r.nearest(t, keys, windowOpsMax))
		}
		areas = append(areas, a)
	}
	for size := 4; size <= windowOpsMax && size < 4*len(r.spans) && ctx.Err() == nil; size *= 4 {
		for _, a := range areas {
			var windows [][]int
			for _, nearest := range a.nearest {
				windows = append(windows, nearest[:min(size, len(nearest))])
			}
			if len(windows) > 1 && size >= 256 {
				windows = append(windows, slices.Compact(slices.Sorted(slices.Values(slices.Concat(windows...)))))
			}
			for _, window := range windows {
				if r.solve(ctx, window, a.keys, limits) == search.Impossible {
					r.core, r.keys = window, a.keys
					return true
				}
			}
		}
	}
	return false
}

// keySets returns the sets of keys on which to look for a contradiction, smallest first.
func keySets(suspects []string) (sets []map[string]bool) {
	const singlesMax = 4
	for _, key := range suspects[:min(len(suspects), singlesMax)] {
		sets = append(sets, setOf(key))
	}
	if len(suspects) > 1 {
		sets = append(sets, setOf(suspects...))
	}
	return append(sets, nil)
}

func setOf(keys ...string) map[string]bool {
	set := map[string]bool{}
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// nearest returns the answered operations on keys that were called or returned closest to t.
func (r *refutation) nearest(t int64, keys map[string]bool, count int) []int {
	type candidate struct {
		distance float64
		op       int
	}
	candidates := make([]candidate, 0, len(r.spans))
	known := r.known(keys)
	for i, s := range r.spans {
		if s.answered && known(i) {
			candidates = append(candidates, candidate{min(gap(s.from, t), gap(s.to, t)), i})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.distance, b.distance) })
	var ops []int
	for _, c := range candidates {
		if len(ops) < count && (keys == nil || slices.ContainsFunc(r.records.Op(c.op).Keys, func(k string) bool { return keys[k] })) {
			ops = append(ops, c.op)
		}
	}
	return ops
}

func gap(a, b int64) float64 { return float64(uint64(max(a, b) - min(a, b))) }

// takeAll makes a core of all that can be in one on the given keys.
func (r *refutation) takeAll(keys map[string]bool) {
	r.core, r.keys = nil, keys
	known := r.known(keys)
	if known(initialState) {
		r.core = append(r.core, initialState)
	}
	for i, s := range r.spans {
		if s.answered && known(i) {
			r.core = append(r.core, i)
		}
	}
}

// takeSpending makes a core of the operations around each time at which an unanswered write was needed.
func (r *refutation) takeSpending(ctx context.Context, clue search.Clue, limits search.Limits) {
	keys := setOf(clue.Keys...)
	r.prices = clue.Prices
	r.takeAll(keys)
	all := slices.DeleteFunc(slices.Clone(r.core), func(i int) bool { return i != initialState && r.spans[i].from > clue.Times[0] })
	byReturn := slices.DeleteFunc(slices.Clone(all), func(i int) bool { return i == initialState })
	slices.SortFunc(byReturn, func(a, b int) int { return cmp.Compare(r.spans[a].to, r.spans[b].to) })
	for reach := 8; reach < len(all) && ctx.Err() == nil; reach *= 2 {
		r.core = nil
		for _, t := range append(clue.Spent, clue.Times[0]) {
			at := sort.Search(len(byReturn), func(i int) bool { return r.spans[byReturn[i]].to >= t })
			r.core = append(r.core, byReturn[max(at-reach, 0):min(at+reach, len(byReturn))]...)
		}
		r.core = slices.Compact(slices.Sorted(slices.Values(r.core)))
		if r.solve(ctx, r.core, keys, limits) == search.Impossible {
			return
		}
	}
	r.core = all
}
