package check_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

var (
	historyCount = flag.Uint64("histories", 0, "how many random histories each test takes (default: some thousands)")
	firstSeed    = flag.Uint64("seed", 0, "the seed of the first of them")
)

// randomHistory runs a few operations against a correct store, and then usually garbles some.
// Each seed draws its own mix of features, so that rare combinations get whole histories.
func randomHistory(seed uint64) (ops []history.Op, initial check.Initial) {
	r := rand.New(rand.NewPCG(seed, 0))
	chance := func(p float64) bool { return r.Float64() < p }
	pick := func(ps ...float64) float64 { return oneOf(r, ps...) }
	kinds := [][]history.Kind{
		{history.Get, history.Set},
		{history.Get, history.Set, history.Set, history.Del},
		{history.Get, history.Set, history.Set, history.Del, history.Expire},
		{history.Get, history.Incr},
		{history.Get, history.Set, history.Del, history.Incr, history.Expire},
		{history.Get, history.Append, history.Append},
		{history.Get, history.Set, history.Del, history.Append, history.Expire},
	}[r.IntN(7)]
	transactions := pick(0, 0, 0.5, 1)
	keys := []string{"a", "b", "c"}[:int(pick(1, 1, 2, 2, 3))]
	conditional, seats, expiring, shows := pick(0, 0.5, 1), chance(0.5), pick(0, 0, 0.3, 0.8), pick(0, 0.5, 1)
	unknown, repeats, unevenSteps, width := pick(0, 0.1, 0.3), pick(0, 0, 0.3, 1), chance(0.3), 1+r.IntN(8)

	var w world
	var now int64
	texts := []string{"0", "1", "x"}
	switch r.IntN(8) {
	case 0:
		initial.Value = history.Some(oneOf(r, texts...))
		w = filledWith(initial.Value)
	case 1:
		initial.Any = true
		for k := range w.values {
			w.values[k] = oneOf(r, history.Value{}, history.Some("1"), history.Some("7"), history.Some("x"), history.Some("y"))
		}
	}
	anyText := func() string { return texts[max(len(texts)-1-r.IntN(4), 0)] }
	// draw returns a request of one kind.
	draw := func(line int, kind history.Kind, keys []string) history.Op {
		op := history.Op{Kind: kind, Keys: keys}
		if kind != history.Get && chance(conditional) {
			op.If = history.Condition(1 + r.IntN(4))
			if seats {
				op.If = []history.Condition{history.IfAbsent, history.IfEquals}[r.IntN(2)]
			}
			if op.If >= history.IfEquals {
				op.Expect = cmp.Or(w.values[keyIndex(keys[0])].Text, anyText())
				if chance(0.3) {
					op.Expect = anyText()
				}
			}
		}
		switch kind {
		case history.Set:
			texts = append(texts, "v"+strconv.Itoa(line))
			for range keys {
				op.Values = append(op.Values, texts[len(texts)-1])
				if chance(repeats) {
					op.Values[len(op.Values)-1] = cmp.Or(op.Expect, texts[r.IntN(3)])
				}
			}
		case history.Append:
			for range keys {
				op.Values = append(op.Values, "+"+strconv.Itoa(line)+".")
				if chance(repeats) {
					op.Values[len(op.Values)-1] = oneOf(r, "x", "x", "xx", "")
				}
			}
		case history.Incr:
			if op.By = 1; unevenSteps {
				op.By = int64(pick(-1, 0, 1, 2, 2, 3))
				op.ByZero = op.By == 0
			}
		}
		return op
	}
	drawTransaction := func(line int) history.Op {
		op := history.Op{Kind: history.Txn}
		for range 1 + r.IntN(4) {
			one := draw(line, oneOf(r, kinds...), []string{oneOf(r, keys...)})
			more := op.Clone()
			more.Keys, more.Steps, more.Outcome = append(more.Keys, one.Keys[0]), append(more.Steps, one.Step(0)), history.Unknown
			if more.Validate() == nil {
				op = more
			}
		}
		return op
	}
	for line := range 2 + r.IntN(11) {
		now += int64(r.IntN(3))
		if lease := w.leases[r.IntN(len(keys))]; lease != 0 && ops[lease/leasesPerLine-1].Call+int64(ops[lease/leasesPerLine-1].TTL) <= now && chance(0.6) {
			w, _ = w.next(event{lease: lease})
		}
		var op history.Op
		if chance(transactions) {
			op = drawTransaction(line)
		}
		var repeatsKey bool
		if op.Keys == nil {
			var named []string
			for named == nil || len(keys) > 1 && len(named) < 3 && chance(0.4) {
				named = append(named, oneOf(r, keys...))
			}
			kind, distinct := oneOf(r, kinds...), slices.Compact(slices.Sorted(slices.Values(named)))
			if kind == history.Incr || kind == history.Append {
				named = distinct
			}
			op, repeatsKey = draw(line, kind, named), len(distinct) < len(named)
		}
		op.Line, op.Call, op.Return = line+1, now-int64(r.IntN(width)), now+int64(r.IntN(width))
		op.KeepTTL = op.Kind == history.Set && expiring > 0 && chance(0.2)
		if (op.Kind == history.Set && !op.KeepTTL || op.Kind == history.Expire) && chance(expiring) {
			op.TTL = time.Duration(1 + r.IntN(8))
			op.Apart = (seed+uint64(line))%3 == 0
		}

		after, op := w.run(op)
		for i, key := range op.Keys {
			kind := op.Step(i).Kind
			if kind == history.Incr || kind == history.Append {
				texts = append(texts, after.values[keyIndex(key)].Text)
			}
			if op.Kind == history.Txn && kind != history.Get && !chance(shows) {
				op.Steps[i].Saw, op.Steps[i].Shown = history.Value{}, false
			}
		}
		if op.Kind != history.Get && (repeatsKey || !chance(shows) && (op.Kind != history.Incr || chance(0.2))) {
			op.Saw = nil
		}
		if chance(unknown) {
			op = unanswered(op, history.Unknown)
			op.Return = op.Call
		}
		if op.Outcome != history.Unknown || chance(0.5) {
			w = after
		}
		ops = append(ops, op)
	}

	wrongValue := func() history.Value {
		return oneOf(r, history.Value{}, history.Some(oneOf(r, texts...)), history.Some(oneOf(r, texts...)))
	}
	for range r.IntN(4) {
		switch op := &ops[r.IntN(len(ops))]; {
		case !op.Answered():
		case chance(0.3):
			op.Call += int64(r.IntN(11) - 5)
			op.Return = op.Call + int64(r.IntN(2))
		case len(op.Saw) > 0 && chance(0.8):
			op.Saw[r.IntN(len(op.Saw))] = wrongValue()
		case op.Kind == history.Txn && op.Outcome == history.OK && chance(0.7):
			step := &op.Steps[r.IntN(len(op.Steps))]
			step.Saw, step.Shown = wrongValue(), true
		case op.Conditional() && (op.Kind != history.Txn || op.Outcome == history.OK):
			*op = unanswered(*op, history.OK+history.Refused-op.Outcome)
		case op.TTL > 0:
			op.TTL += 5
		default:
			*op = unanswered(*op, history.Failed)
		}
	}
	return ops, initial
}

// eachSeed runs a test on all cores. The test reports whether its history was invalid.
func eachSeed(t *testing.T, count uint64, test func(seed uint64) (invalid bool, err error)) {
	count = cmp.Or(*historyCount, count)
	var next, invalid, failures atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && failures.Load() < 10; i = next.Add(1) - 1 {
				bad, err := test(*firstSeed + i)
				if err != nil {
					failures.Add(1)
					t.Errorf("-seed %d: %v", *firstSeed+i, err)
				}
				if bad {
					invalid.Add(1)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d histories, %d of them invalid", count, invalid.Load())
	if share := float64(invalid.Load()) / float64(count); count >= 1000 && !t.Failed() && (share < 0.2 || share > 0.8) {
		t.Error("too few of one verdict to show much")
	}
}

func TestAgreesWithPorcupine(t *testing.T) {
	t.Parallel()
	eachSeed(t, 70_000, func(seed uint64) (bool, error) {
		ops, initial := randomHistory(seed)
		result, err := check.Ops(t.Context(), ops, check.Options{Initial: initial})
		if err == nil {
			err = judge(ops, initial, result)
		}
		if err != nil {
			err = fmt.Errorf("%w\n%+v\n%s\n%s", err, initial, dump(ops), result)
		}
		return result.Verdict == check.Invalid, err
	})
}

// judge returns an error unless the verdict is Porcupine's, and a core is invalid and minimal.
func judge(ops []history.Op, initial check.Initial, result check.Result) error {
	want := check.Invalid
	if hasOrder(ops, initial) {
		want = check.Valid
	}
	if result.Verdict != want {
		return fmt.Errorf("Porcupine says %s", want)
	} else if want == check.Valid {
		return nil
	}
	var lines []int
	for _, q := range result.Core {
		lines = append(lines, q.Line)
	}
	var needed *check.Initial
	if result.NeedsInitial {
		needed = &initial
	}
	switch {
	case coreHasOrder(ops, lines, needed):
		return fmt.Errorf("the core %v has an order", lines)
	case !result.Minimal:
		return fmt.Errorf("the core %v was not shrunk to the end", lines)
	case needed != nil && !coreHasOrder(ops, lines, nil):
		return fmt.Errorf("the core %v does not need the initial state", lines)
	}
	for i, line := range lines {
		if len(lines) > 1 && !coreHasOrder(ops, slices.Concat(lines[:i], lines[i+1:]), needed) {
			return fmt.Errorf("the core %v does not need line %d", lines, line)
		}
	}
	return nil
}

func dump(ops []history.Op) string {
	var b strings.Builder
	for _, op := range ops {
		line, _ := op.MarshalJSON()
		fmt.Fprintf(&b, "%2d %s %s\n", op.Line, line, op.TTL)
	}
	return b.String()
}
