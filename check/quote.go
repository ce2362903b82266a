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
func (c *checker) report(ctx context.Context, in *input, r *refutation, result *Result) {
	result.Minimal, result.initial, result.untimed = r.minimal, c.Initial, in.untimed
	result.CoreKeys = slices.Sorted(maps.Keys(r.keys))
	result.NeedsInitial = slices.Contains(r.core, initialState)
	core := r.operations()
	d := explain.Diagnose(explain.Evidence{
		History: r.records, Core: core, Minimal: r.minimal, Keys: result.CoreKeys, Initial: c.start(), Missing: r.missing, Expiring: r.expiring, Untimed: in.untimed,
		Span: c.span,
		Ripe: func(op *history.Op) int64 {
			return later(earlier(op.Call, c.ClockError), op.TTL-time.Duration(float64(op.TTL)*c.ClockRateError))
		},
	})

	marks := map[int]string{}
	var all []*Quote
	quote := func(role explain.Role, ops []int) []Quote {
		quotes := make([]Quote, len(ops))
		slices.SortFunc(ops, func(a, b int) int { return cmp.Or(cmp.Compare(r.spans[a].from, r.spans[b].from), a-b) })
		for at, i := range ops {
			op := r.records.Op(i).Clone()
			marks[i] = explain.Mark(role, at)
			quotes[at] = Quote{Op: op, Guilty: i == d.Guilty, File: in.names[r.records.part], part: r.records.part}
			all = append(all, &quotes[at])
		}
		return quotes
	}
	result.Core, result.Sources = quote(explain.Core, core), quote(explain.Source, d.Cited)
	from, to := r.window(core[max(len(core)-shownOpsMax, 0):])
	result.Around = quote(explain.Around, r.around(from, to, marks))

	if ctx.Err() != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), time.Second) // enough for most files
		defer cancel()
	}
	c.restore(ctx, in, all)
	full := c.spellDigests(all)
	result.Anomaly, result.Argument, result.Faults = d.Anomaly, d.Argument(marks, full), faultsAbout(in.faults, from, to)
	for _, a := range d.Arrows {
		result.Before = append(result.Before, [2]string{marks[a[0]], marks[a[1]]})
	}
}

// shownOpsMax is how much of the end of a long core counts as its time.
const shownOpsMax = 40

func (r *refutation) matters(key string) bool { return r.keys == nil || r.keys[key] }

// around returns a few more operations on the core's keys: the last before it, the writes during
// it, and the first after it that show what the keys went on to hold.
func (r *refutation) around(from, to int64, quoted map[int]string) []int {
	const beforeMax, duringMax, afterMax = 1, 3, 2
	var before, during, after []int
	for i, s := range r.spans {
		op, shows, touches := r.records.Op(i), false, false
		for k, key := range op.Keys {
			_, shown := explain.Found(op, k)
			touches, shows = touches || r.matters(key), shows || shown && r.matters(key)
		}
		switch {
		case !touches || quoted[i] != "":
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
