package check

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// A refutation is a set of operations of one group that no order explains. See Result.Core for
// what is assumed of the others.
type refutation struct {
	core    []int           // operations, and perhaps initialState
	keys    map[string]bool // the only ones that it takes; nil for all
	minimal bool

	config   search.Config
	records  *records
	spans    []span
	writes   []int           // all that may matter to the core and its subsets
	sharp    bool            // some write is of a kind that cannot be blurred
	expiring map[string]bool // keys that are ever given an expiry

	// Of a stream, only a part is known. See confirm.Claim.
	missing map[string]int64
	unread  *int64
}

// initialState stands, in a core, for what keys hold before the history.
const initialState = -1

// A span is when an operation can take effect. It is open-ended if nobody heard the answer.
type span struct {
	from, to         int64
	answered, writes bool
}

func (c *checker) newRefutation(records *records) *refutation {
	r := &refutation{config: c.searchConfig(), records: records, spans: make([]span, records.Len()), expiring: map[string]bool{}}
	for i := range r.spans {
		op := records.Op(i)
		r.spans[i] = span{op.Call, c.deadline(op), op.Answered(), op.Writes()}
		if r.spans[i].writes {
			r.writes, r.sharp = append(r.writes, i), r.sharp || !blurs(op)
			for _, key := range op.Keys {
				if op.TTL > 0 {
					r.expiring[key] = true
				}
			}
		}
	}
	return r
}

// deadline returns the latest recorded time at which op can take effect.
func (o *Options) deadline(op *history.Op) int64 {
	switch {
	case op.Answered():
		return op.Return
	case o.UnknownWithin > 0:
		return later(op.Call, o.UnknownWithin)
	}
	return math.MaxInt64
}

// later and earlier stop at the ends of the range.
func later(t int64, d time.Duration) int64   { return min(t, math.MaxInt64-int64(d)) + int64(d) }
func earlier(t int64, d time.Duration) int64 { return max(t, math.MinInt64+int64(d)) - int64(d) }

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

// known returns a test for whether all writes of some keys are known for the time of an operation.
func (r *refutation) known(keys map[string]bool) func(i int) bool {
	var floor int64 = math.MinInt64
	whole := true
	for key, until := range r.missing {
		if keys == nil || keys[key] {
			floor, whole = max(floor, until), false
		}
	}
	slack := time.Duration(r.config.ClockError)
	return func(i int) bool {
		if i == initialState {
			return whole
		}
		s := r.spans[i]
		return (whole || earlier(s.from, slack) > floor) && (r.unread == nil || later(s.to, slack) < *r.unread)
	}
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

// window returns the time that a core covers, with room for the clock's error.
func (r *refutation) window(core []int) (from, to int64) {
	from, to = math.MaxInt64, math.MinInt64
	for _, i := range core {
		if i == initialState {
			from = math.MinInt64
		} else {
			from, to = min(from, r.spans[i].from), max(to, r.spans[i].to)
		}
	}
	slack := 2 * time.Duration(r.config.ClockError)
	return earlier(from, slack), later(to, slack)
}

// solve searches for an order of a core in which any other write of its time may take part.
func (r *refutation) solve(ctx context.Context, core []int, keys map[string]bool, limits search.Limits) search.Outcome {
	known := r.known(keys)
	if len(core) == 0 || slices.ContainsFunc(core, func(i int) bool { return !known(i) }) {
		return search.Ordered
	}
	core = slices.Sorted(slices.Values(core))
	config := r.config
	config.Only, config.Refuting = keys, true
	from, to := r.window(core)
	if core[0] == initialState {
		core = core[1:]
	} else {
		config.Start = func(key string) search.Start { return search.Start{Any: true, Expiring: r.expiring[key]} }
	}
	each := func(add func(int, *history.Op, search.Role)) {
		for _, i := range core {
			add(i, r.records.Op(i), search.Required)
		}
		for _, i := range r.writes {
			if s := r.spans[i]; s.from <= to && s.to >= from {
				if _, inCore := slices.BinarySearch(core, i); !inCore {
					add(i, r.records.Op(i), search.Optional)
				}
			}
		}
	}

	if !r.sharp {
		b := newBlur(search.New(config, len(core), len(core)))
		b.tested[r.config.Start("").Value.Text] = true
		for _, i := range core {
			b.note(r.records.Op(i))
		}
		if each(b.add); b.finish().Solve(ctx, limits).Outcome == search.Impossible {
			return search.Impossible
		}
	}
	problem := search.New(config, len(core), len(core))
	each(problem.Add)
	return problem.Solve(ctx, limits).Outcome
}
