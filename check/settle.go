package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/check/internal/explain"
	"github.com/harrowgate/tappet/check/internal/replay"
	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

const (
	whyMixed   = "a key is both incremented and appended to; give each kind of write its own keys"
	whyCut     = "the history stops with no word that it is complete, and what was in flight may explain its last answers" + howToEnd
	whyUnended = "the history stops with no word that it is complete; what it has is in order, but the rest was not checked" + howToEnd
	howToEnd   = `; if it is whole, end it with a "watermark" of 9223372036854775807`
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
	if g.gaveUp = whyRepeated(g.records); g.gaveUp != "" {
		return nil
	}
	problem := search.New(c.searchConfig(), g.ops, g.cells)
	for i := range g.records.Len() {
		problem.Add(i, g.records.Op(i), true)
	}
	answer := problem.Solve(ctx, limits)
	if answer.Outcome == search.OutOfEffort || answer.Outcome == search.OutOfMemory {
		if bySums, found := c.orderBySums(ctx, g.records, limits); found {
			answer = bySums
		}
	}
	if answer.Outcome == search.Ordered {
		start := c.recorded(c.Initial.Value) // which is absent if keys may start with anything
		initial := func(key string) replay.Key { return replay.Key{Value: cmp.Or(start, answer.Chosen[key])} }
		r := replay.New(g.records, initial, c.clock())
		err := r.Verify(ctx, answer.Order)
		if g.valid = err == nil; g.valid {
			c.noteDelay(r.LongestDelay(), g.records)
		} else if ctx.Err() == nil {
			g.gaveUp = "internal error: the replayer rejected the order that the search found: " + err.Error()
		}
		return nil
	}
	if answer.Outcome == search.Mixed {
		g.gaveUp = whyMixed
		return nil
	}

	r := c.newRefutation(g.records)
	switch err := c.refute(ctx, r, answer, limits); {
	case err == nil:
		return r
	case err != errNoCore:
		g.gaveUp = fmt.Sprintf("the search found no order for %s, but that is not confirmed: %v", r.lines(), err)
		return nil
	case answer.Outcome == search.OutOfMemory:
		g.gaveUp = "the search reached the memory limit"
	case answer.Outcome == search.Impossible && c.cut != nil:
		if r.takeAll(nil); r.solve(ctx, r.core, nil, limits) == search.Ordered {
			g.gaveUp = whyCut
		}
	}
	g.stuck = r.diagnose(answer.Clue)
	return nil
}

// delayWorthTelling is longer than the usual request that times out and then runs.
const delayWorthTelling = 5 * time.Second

// noteDelay keeps the longest of an order that has been verified.
func (c *checker) noteDelay(d replay.Delay, of *records) {
	if d.By < delayWorthTelling || c.UnknownWithin > 0 {
		return
	}
	op := of.Op(d.Op)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lateWrite == nil || d.By > c.lateWrite.After {
		c.lateWrite = &LateWrite{Key: strings.Clone(op.Keys[0]), Line: op.Line, After: d.By}
	}
}

func (r *refutation) lines() string {
	var lines []int
	for _, i := range r.operations() {
		lines = append(lines, r.records.Op(i).Line)
	}
	slices.Sort(lines)
	return "the operations on line " + explain.List(explain.Each(lines, strconv.Itoa))
}

// start returns what keys start with as a record holds it, or nil for anything.
func (c *checker) start() *history.Value {
	if c.Initial.Any {
		return nil
	}
	return new(c.recorded(c.Initial.Value))
}

func (c *checker) searchConfig() search.Config {
	start := search.Start{Value: c.recorded(c.Initial.Value), Any: c.Initial.Any}
	return search.Config{
		ClockError: int64(c.ClockError), ClockRateError: c.ClockRateError, UnknownWithin: int64(c.UnknownWithin),
		Start: func(string) search.Start { return start },
	}
}

func (o *Options) clock() replay.Clock {
	return replay.Clock{Error: o.ClockError, RateError: o.ClockRateError, UnknownWithin: o.UnknownWithin}
}
