package check

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/check/internal/confirm"
	"github.com/harrowgate/tappet/check/internal/search"
)

var errNoCore = errors.New("no core was found")

// countedShrinkTime is short, since a count cannot show that an operation is needed.
const countedShrinkTime = time.Second

// refute looks for a core where a search got stuck, and proves it.
func (c *checker) refute(ctx context.Context, r *refutation, answer search.Answer, limits search.Limits) error {
	limits.Effort = max(limits.Effort/8, firstEffort) // there are many windows to try
	if !r.find(ctx, answer, limits) {
		return errNoCore
	}
	return c.prove(ctx, r)
}

// prove shrinks a core. It returns nil if a search that shares nothing with the first agrees.
func (c *checker) prove(ctx context.Context, r *refutation) error {
	deadline, timed := ctx.Deadline()
	if !timed {
		deadline = time.Now().Add(patience)
	}
	budget := time.Until(deadline) / 2
	if r.prices != nil {
		budget = min(budget, countedShrinkTime)
	}
	shrinking, cancel := context.WithTimeout(ctx, budget)
	defer cancel()
	r.minimal = c.shrink(shrinking, r)

	// What was found just before the end is worth one more second.
	confirming, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(time.Second))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, cancel) })()
	claim := confirm.Claim{
		Core: r.operations(), Keys: r.keys, Initial: c.start(), FromStart: slices.Contains(r.core, initialState),
		ClockError: c.ClockError, ClockRateError: c.ClockRateError, UnknownWithin: c.UnknownWithin,
		Prices: r.prices, Missing: r.missing, Unread: r.unread,
	}
	if r.missing != nil {
		claim.Expiring = r.expiring
	}
	return confirm.Verify(confirming, r.records, claim, min(c.MemoryBytesMax/4, 256<<20))
}

func (r *refutation) operations() []int {
	return slices.DeleteFunc(slices.Clone(r.core), func(i int) bool { return i == initialState })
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
		// Writes go last, since one explains more to a person than a read of its value.
		for _, goes := range []func(int) bool{
			func(i int) bool { return i == initialState },
			func(i int) bool { return i != initialState && !r.spans[i].writes },
			func(i int) bool { return i != initialState && r.spans[i].writes },
		} {
			others := slices.DeleteFunc(slices.Clone(r.core), goes)
			these := slices.DeleteFunc(slices.Clone(r.core), func(i int) bool { return !goes(i) })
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
			if r.prices != nil {
				return false
			}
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
