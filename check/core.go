package check

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/check/internal/confirm"
	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// shrinkTimeMax applies when the check has no time limit of its own.
const shrinkTimeMax = time.Minute

// prove shrinks a refutation, and returns nil if a search that shares nothing with the first agrees.
func (c *checker) prove(ctx context.Context, r *refutation) error {
	budget := shrinkTimeMax
	if deadline, timed := ctx.Deadline(); timed {
		budget = time.Until(deadline) / 2
	}
	shrinking, cancel := context.WithTimeout(ctx, budget)
	defer cancel()
	r.minimal = c.shrink(shrinking, r)

	// What was found just before the end is worth one more second.
	confirming, cancel := context.WithTimeout(context.WithoutCancel(ctx), budget+time.Second)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, cancel) })()
	claim := confirm.Claim{
		Core: r.operations(), Keys: r.keys, FromStart: slices.Contains(r.core, initialState),
		ClockError: c.ClockError, ClockRateError: c.ClockRateError,
	}
	if !c.Initial.Any {
		claim.Initial = new(c.recorded(c.Initial.Value))
	}
	return confirm.Verify(confirming, r.records, claim, min(c.MemoryBytesMax/4, 256<<20))
}

func (r *refutation) operations() []int {
	return slices.DeleteFunc(slices.Clone(r.core), func(i int) bool { return i == initialState })
}

// explain fills in the counterexample.
func (c *checker) explain(ctx context.Context, in input, r *refutation, result *Result) {
	result.Minimal, result.initial = r.minimal, c.Initial
	result.CoreKeys = slices.Sorted(maps.Keys(r.keys))
	result.NeedsInitial = slices.Contains(r.core, initialState)
	core := r.operations()

	quote := func(ops []int) (quotes []Quote) {
		slices.SortFunc(ops, func(a, b int) int { return cmp.Or(cmp.Compare(r.spans[a].from, r.spans[b].from), a-b) })
		for _, i := range ops {
			op := r.records.Op(i).Clone()
			quotes = append(quotes, Quote{op, in.name(r.records.part), r.records.part})
		}
		return quotes
	}
	result.Core = quote(core)
	if len(core) <= shownOpsMax {
		result.Sources = quote(r.sources(core))
	}
	if ctx.Err() != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), time.Second) // enough for most files
		defer cancel()
	}
	result.untimed = in.untimed()
	restore(ctx, in, result.Core, result.Sources)
}

// shrink takes out of the core all that it can, and reports whether every operation that is left
// was shown to be needed.
//
// An operation is not deleted but weakened: a write that leaves the core may still have happened.
// Deleting it would leave its readers unexplained, a contradiction that was never in the history.
func (c *checker) shrink(ctx context.Context, r *refutation) (minimal bool) {
	defer func() { _ = recover() }() // a bug here costs minimality, and the core so far is still right
	limits := search.Limits{Effort: firstEffort, MemoryBytes: c.MemoryBytesMax / 4}
	shrinkOps := func(keys map[string]bool) (sure bool) {
		sure = true
		// Reads go first, since a write explains more to a person than a read of its value.
		for _, worth := range []int{worthLeast, worthRead, worthWrite} {
			others := slices.DeleteFunc(slices.Clone(r.core), func(i int) bool { return r.worth(i) == worth })
			these := slices.DeleteFunc(slices.Clone(r.core), func(i int) bool { return r.worth(i) != worth })
			_, needed := minimize(ctx, these, func(kept []int) search.Outcome {
				core := slices.Concat(others, kept)
				outcome := r.solve(ctx, core, keys, limits)
				if outcome == search.Impossible {
					r.core, r.keys = core, keys
					r.dropDistantWrites()
				}
				return outcome
			})
			sure = sure && needed
		}
		return sure
	}
	shrinkKeys := func() {
		keys := r.keys
		if keys == nil {
			keys = map[string]bool{}
			for _, i := range r.core {
				if i != initialState {
					maps.Copy(keys, setOf(r.records.Op(i).Keys...))
				}
			}
			if r.solve(ctx, r.core, keys, limits) != search.Impossible {
				return
			}
		}
		needed, _ := minimize(ctx, slices.Sorted(maps.Keys(keys)), func(keys []string) search.Outcome {
			return r.solve(ctx, r.core, setOf(keys...), limits)
		})
		r.keys = setOf(needed...)
	}

	r.dropDistantWrites()
	shrinkKeys()
	for limits.Effort <= effortMax && ctx.Err() == nil {
		if !shrinkOps(r.keys) {
			limits.Effort *= effortGrowth
			continue
		}
		// What happens to other keys can rule out more orders, and so let more operations go.
		ops, keys := len(r.core), r.keys
		limits.Effort = firstEffort
		shrinkOps(nil)
		if shrinkKeys(); len(r.core) == ops && len(r.keys) == len(keys) {
			return ctx.Err() == nil
		}
	}
	return false
}

const (
	worthLeast = iota
	worthRead
	worthWrite
)

func (r *refutation) worth(i int) int {
	switch {
	case i == initialState:
		return worthLeast
	case r.spans[i].writes:
		return worthWrite
	}
	return worthRead
}

func (r *refutation) dropDistantWrites() {
	from, to := r.window(r.core)
	r.writes = slices.DeleteFunc(r.writes, func(i int) bool { return r.spans[i].from > to || r.spans[i].to < from })
}

// minimize removes halves, then quarters, and at last single items, so long as the rest is still
// impossible. It reports whether each item that is left was shown to be needed.
func minimize[T any](ctx context.Context, items []T, solve func([]T) search.Outcome) (_ []T, sure bool) {
	sure = true
	for size := (len(items) + 1) / 2; size > 0; size = (min(size, len(items)) + 1) / 2 {
		sure = true
		for at := 0; at < len(items); {
			if ctx.Err() != nil {
				return items, false
			}
			rest := slices.Concat(items[:at], items[min(at+size, len(items)):])
			if outcome := solve(rest); outcome == search.Impossible {
				items = rest
			} else {
				at, sure = at+size, sure && outcome == search.Ordered
			}
		}
		if size == 1 {
			break
		}
	}
	return items, sure
}

// sources returns, for each value that the core found or expected and did not write itself, the
// latest write that could have put it there.
func (r *refutation) sources(core []int) []int {
	type fact struct{ key, value string }
	wanted := map[fact]int64{} // by when
	for _, i := range core {
		op := r.records.Op(i)
		for k, key := range op.Keys {
			if v := found(op, k); v.Present && (r.keys == nil || r.keys[key]) {
				wanted[fact{key, v.Text}] = op.Return
			}
		}
	}
	latest := map[fact]int{}
	for i, s := range r.spans {
		if !s.writes {
			continue
		}
		op := r.records.Op(i)
		for k, key := range op.Keys {
			f := fact{key, wrote(op, k).Text}
			by, isWanted := wanted[f]
			if !isWanted || !wrote(op, k).Present {
				continue
			}
			// A write that came too late is still worth showing if there is no other.
			if best, any := latest[f]; !any || s.from <= by && (s.from > r.spans[best].from || r.spans[best].from > by) {
				latest[f] = i
			}
		}
	}
	sources := slices.Compact(slices.Sorted(maps.Values(latest)))
	return slices.DeleteFunc(sources, func(i int) bool { return slices.Contains(core, i) })
}

// found returns the value that op must have found in its k-th key, if that is one that is present.
func found(op *history.Op, k int) history.Value {
	switch step := op.Step(k); {
	case step.Shown && step.Kind == history.Incr && op.Outcome == history.OK:
		n, _ := strconv.ParseInt(step.Saw.Text, 10, 64)
		return history.Some(strconv.FormatInt(n-step.By, 10))
	case step.Shown:
		return step.Saw
	case step.If == history.IfEquals && op.Outcome == history.OK:
		return history.Some(step.Expect)
	}
	return history.Value{}
}

// wrote returns what op put in its k-th key, if that is known.
func wrote(op *history.Op, k int) history.Value {
	switch step := op.Step(k); {
	case op.Outcome == history.Refused:
	case step.Kind == history.Set:
		return history.Some(step.Value)
	case step.Kind == history.Incr:
		return step.Saw
	}
	return history.Value{}
}

// restore replaces operations decoded from records, which lack their client and their long values,
// with the originals.
func restore(ctx context.Context, in input, lists ...[]Quote) {
	type place struct {
		part, line int
		call       int64
	}
	quotes := map[place]*Quote{}
	for _, list := range lists {
		for i := range list {
			quotes[place{list[i].part, list[i].Line, list[i].Call}] = &list[i]
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	left := len(quotes)
	_ = forEachChunk(ctx, in, new(atomic.Int64), func(c chunk) error {
		needed := len(quotes) > shownOpsMax
		for at := range quotes {
			if needed = needed || at.part == c.part && c.mayHold(at.line); needed {
				break
			}
		}
		if !needed {
			return nil
		}
		for op, err := range c.ops {
			if err != nil {
				return err
			}
			if q := quotes[place{c.part, op.Line, op.Call}]; q != nil {
				mu.Lock()
				q.Op = op.Clone()
				if left--; left == 0 {
					stop()
				}
				mu.Unlock()
			}
		}
		return nil
	})
}
