package check

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/check/internal/explain"
	"github.com/harrowgate/tappet/history"
)

// report fills in the counterexample.
func (c *checker) report(ctx context.Context, in input, r *refutation, faults []history.Fault, result *Result) {
	result.Minimal, result.initial, result.untimed = r.minimal, c.Initial, in.untimed()
	result.counted = r.prices != nil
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
	shown := core[max(len(core)-explain.CoreOpsMax, 0):]
	if len(shown) == len(core) {
		sources := r.sources(core)
		result.Sources, result.Around = quote(sources), quote(r.around(core, sources))
	}
	from, to := r.window(shown)
	result.Faults = faultsAbout(faults, from, to)

	if ctx.Err() != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), time.Second) // enough for most files
		defer cancel()
	}
	restore(ctx, in, result.Core, result.Sources, result.Around)
	c.spellDigests(result.Core, result.Sources, result.Around)

	story := result.story()
	result.Anomaly, result.Argument = story.Anomaly, story.Argument
	for i := range result.Core {
		result.Core[i].Guilty = &story.Lines[i] == story.Guilty
	}
}

func (r *refutation) matters(key string) bool { return r.keys == nil || r.keys[key] }

// sources returns, for each value that the core found and did not write itself, the latest write
// that could have put it there. For a list, those are the appends of the core's time, and the last before.
func (r *refutation) sources(core []int) []int {
	type fact struct {
		value  history.Value
		by     int64 // when it was found
		latest int   // write
	}
	facts := map[string][]*fact{}
	for _, i := range core {
		op := r.records.Op(i)
		for k, key := range op.Keys {
			if v, _ := explain.Found(op, k); v.Present && r.matters(key) {
				facts[key] = append(facts[key], &fact{v, op.Return, -1})
			}
		}
	}
	from, to := r.window(r.operations())
	var sources []int
	for i, s := range r.spans {
		if !s.writes {
			continue
		}
		op := r.records.Op(i)
		for k, key := range op.Keys {
			for _, f := range facts[key] {
				if !explain.Made(op, k, f.value) {
					continue
				}
				if op.Step(k).Kind == history.Append && s.from <= to && s.to >= from && len(sources) < explain.CoreOpsMax/4 {
					sources = append(sources, i)
				}
				// A write that came too late is still worth showing if there is no other.
				if f.latest < 0 || s.from <= f.by && (s.from > r.spans[f.latest].from || r.spans[f.latest].from > f.by) {
					f.latest = i
				}
			}
		}
	}
	for _, f := range slices.Concat(slices.Collect(maps.Values(facts))...) {
		sources = append(sources, f.latest)
	}
	slices.Sort(sources)
	return slices.DeleteFunc(slices.Compact(sources), func(i int) bool { return i < 0 || slices.Contains(core, i) })
}

// around returns a few more operations on the core's keys: the last before it, the writes during
// it, and the first after it that show what the keys went on to hold.
func (r *refutation) around(core, sources []int) []int {
	const beforeMax, duringMax, afterMax = 1, 3, 2
	from, to := r.window(core)
	var before, during, after []int
	for i, s := range r.spans {
		op, shows, touches := r.records.Op(i), false, false
		for k, key := range op.Keys {
			_, shown := explain.Found(op, k)
			touches, shows = touches || r.matters(key), shows || shown && r.matters(key)
		}
		switch {
		case !touches || slices.Contains(core, i) || slices.Contains(sources, i):
		case s.to < from:
			before = append(before, i)
		case s.from <= to && s.writes:
			during = append(during, i)
		case s.from > to && shows:
			after = append(after, i)
		}
	}
	nearest := func(ops []int, count int) []int {
		slices.SortStableFunc(ops, func(a, b int) int { return cmp.Compare(gap(r.spans[a].from, to), gap(r.spans[b].from, to)) })
		return ops[:min(len(ops), count)]
	}
	return slices.Concat(nearest(before, beforeMax), nearest(during, duringMax), nearest(after, afterMax))
}

// faultsAbout returns the faults in force at some time from one instant to another, or else the last
// before. Of several lines with the same start and name, the one that ends first counts.
func faultsAbout(faults []history.Fault, from, to int64) []history.Fault {
	const faultsMax = 4
	faults = slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return f.Start > to })
	slices.SortFunc(faults, func(a, b history.Fault) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.What, b.What), cmp.Compare(a.End, b.End))
	})
	faults = slices.CompactFunc(faults, func(a, b history.Fault) bool { return a.Start == b.Start && a.What == b.What })
	inForce := slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool { return f.End < from })
	if len(inForce) == 0 {
		return faults[max(len(faults)-1, 0):]
	}
	return inForce[max(len(inForce)-faultsMax, 0):]
}
