package check

import (
	"context"
	"fmt"

	"github.com/harrowgate/tappet/check/internal/replay"
	"github.com/harrowgate/tappet/check/internal/search"
)

// settle marks a group as valid, or returns the proof that it is not, or neither.
func (c *checker) settle(ctx context.Context, g *group, limits search.Limits) *refutation {
	defer func() {
		if bug := recover(); bug != nil {
			g.gaveUp = fmt.Sprint("internal error: ", bug)
		}
	}()
	if g.records.Len() != g.ops {
		panic("operations went missing")
	}
	problem := search.New(c.searchConfig(), g.ops, g.cells)
	for i := range g.records.Len() {
		problem.Add(i, g.records.Op(i), search.Required)
	}
	answer := problem.Solve(ctx, limits)
	if answer.Outcome == search.Ordered {
		if err := replay.Verify(g.records, answer.Order, c.ClockError, c.ClockRateError); err != nil {
			g.gaveUp = "internal error: the replayer rejected the order that the search found: " + err.Error()
		} else {
			g.valid = true
		}
		return nil
	}

	r := newRefutation(c.searchConfig(), g.records)
	limits.Effort = max(limits.Effort/8, firstEffort) // there are many windows to try
	if r.findWindow(ctx, answer.Clue, limits) {
		return r
	}
	if answer.Outcome == search.Impossible {
		r.takeAll()
		return r
	}
	if answer.Outcome == search.OutOfMemory {
		g.gaveUp = "the search reached the memory limit"
	}
	return nil
}

func (c *checker) searchConfig() search.Config {
	return search.Config{ClockError: int64(c.ClockError), ClockRateError: c.ClockRateError}
}
