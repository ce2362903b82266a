package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/history"
)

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
			quotes = append(quotes, Quote{Op: op, File: in.name(r.records.part), part: r.records.part})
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
	c.spellDigests(result.Core, result.Sources)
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

// restore replaces operations decoded from records, which lack their long values,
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
				q.Op, q.restored = op.Clone(), true
				if left--; left == 0 {
					stop()
				}
				mu.Unlock()
			}
		}
		return nil
	})
}

// spellDigests deals with operations of a stream whose lines are gone. A digest becomes its value if
// another operation has that, and otherwise something that can be printed.
func (c *checker) spellDigests(lists ...[]Quote) {
	eachText := func(restored bool, visit func(*string)) {
		for _, list := range lists {
			for i := range list {
				if list[i].restored == restored {
					eachText(&list[i].Op, visit)
				}
			}
		}
	}
	values := map[string]string{}
	eachText(true, func(text *string) { values[encoder{}.recorded(history.Some(*text)).Text] = *text })
	eachText(false, func(text *string) {
		if len(*text) == verbatimBytesMax+1 && !c.verbatim {
			*text = cmp.Or(values[*text], fmt.Sprintf("%s…#%x", (*text)[:5], (*text)[5:9]))
		}
	})
}

func eachText(op *history.Op, visit func(*string)) {
	visit(&op.Expect)
	for i := range op.Values {
		visit(&op.Values[i])
	}
	for i := range op.Saw {
		visit(&op.Saw[i].Text)
	}
	for i := range op.Steps {
		visit(&op.Steps[i].Value)
		visit(&op.Steps[i].Expect)
		visit(&op.Steps[i].Saw.Text)
	}
}
