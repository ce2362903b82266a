package check

import (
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
	prices  map[int]int // if it counts unanswered writes: see search.Clue

	config   search.Config
	records  *records
	spans    []span
	writes   []int           // all that may matter to the core and its subsets
	expiring map[string]bool // keys that are ever given an expiry; of a stream, it has an entry for each key of the window

	// Of a stream, or of a file whose recorder died, only a part is known. See confirm.Claim.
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
	r := &refutation{config: c.searchConfig(), records: records, spans: make([]span, records.Len()), expiring: map[string]bool{}, unread: c.cut}
	for i := range r.spans {
		op := records.Op(i)
		r.spans[i] = span{answered: op.Answered(), writes: op.Writes()}
		if r.spans[i].from, r.spans[i].to = c.span(op); op.Writes() {
			r.writes = append(r.writes, i)
			for _, key := range op.Keys {
				if op.TTL > 0 {
					r.expiring[key] = true
				}
			}
		}
	}
	return r
}

// span returns when op can take effect, with room for the clock's error.
func (o *Options) span(op *history.Op) (from, to int64) {
	if to = op.Return; !op.Answered() && o.UnknownWithin > 0 {
		to = later(op.Call, o.UnknownWithin)
	} else if !op.Answered() {
		to = math.MaxInt64
	}
	return earlier(op.Call, o.ClockError), later(to, o.ClockError)
}

// later and earlier stop at the ends of the range.
func later(t int64, d time.Duration) int64   { return min(t, math.MaxInt64-int64(d)) + int64(d) }
func earlier(t int64, d time.Duration) int64 { return max(t, math.MinInt64+int64(d)) - int64(d) }

// known returns a test for whether all writes of some keys are known for the time of an operation.
func (r *refutation) known(keys map[string]bool) func(i int) bool {
	var floor int64 = math.MinInt64
	whole := true
	for key, until := range r.missing {
		if keys == nil || keys[key] {
			floor, whole = max(floor, until), false
		}
	}
	return func(i int) bool {
		if i == initialState {
			return whole
		}
		s := r.spans[i]
		return (whole || s.from > floor) && (r.unread == nil || s.to < *r.unread)
	}
}

// window returns the time that a core covers.
func (r *refutation) window(core []int) (from, to int64) {
	from, to = math.MaxInt64, math.MinInt64
	for _, i := range core {
		if i == initialState {
			from = math.MinInt64
		} else {
			from, to = min(from, r.spans[i].from), max(to, r.spans[i].to)
		}
	}
	return from, to
}

// solve searches for an order of a core in which any other write of its time may take part.
func (r *refutation) solve(ctx context.Context, core []int, keys map[string]bool, limits search.Limits) search.Outcome {
	known := r.known(keys)
	if len(core) == 0 || slices.ContainsFunc(core, func(i int) bool { return !known(i) }) {
		return search.Ordered
	}
	core = slices.Sorted(slices.Values(core))
	config := r.config
	config.Only, config.Refuting, config.Prices = keys, true, r.prices
	from, to := r.window(core)
	if core[0] == initialState {
		core = core[1:]
	} else {
		config.Start = func(key string) search.Start { return search.Start{Any: true, Expiring: r.expiring[key]} }
	}
	problem := search.New(config, len(core), len(core))
	for _, i := range core {
		problem.Add(i, r.records.Op(i), true)
	}
	for _, i := range r.writes {
		if _, inCore := slices.BinarySearch(core, i); !inCore && r.spans[i].from <= to && r.spans[i].to >= from {
			problem.Add(i, r.records.Op(i), false)
		}
	}
	return problem.Solve(ctx, limits).Outcome
}
