package check_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// risingHistory is of counts that rise by several amounts, in a store that may lose an increment or read an old number.
// In some, one operation in a few does what no count that only rises would see.
func risingHistory(seed uint64) (ops []history.Op, initial check.Initial) {
	r := rand.New(rand.NewPCG(seed, 79))
	chance := func(p float64) bool { return r.Float64() < p }
	keys := oneOf(r, []string{"a"}, []string{"a"}, []string{"a", "b"})
	steps := oneOf(r, []int64{1, 2}, []int64{1, 2, 3, 4}, []int64{2, 3, 7})
	unknown, conditional, odd, faulty, width := oneOf(r, 0, 0.2, 0.5), oneOf(r, 0, 0, 0.4), oneOf(r, 0, 0.15), oneOf(r, 0.1, 0.3), 1+r.IntN(12)
	var w world
	if chance(0.5) {
		initial.Value = history.Some(oneOf(r, "-7", "-2", "0", "3"))
		w = filledWith(initial.Value)
	}
	if chance(0.1) {
		initial = check.Initial{Any: true}
	}
	past := []world{w}
	for line := range 3 + r.IntN(9) {
		now, first := int64(2*line), r.IntN(len(keys))
		op := history.Op{Line: line + 1, Keys: keys[first : first+1+r.IntN(len(keys)-first)], Call: now - int64(r.IntN(width)), Return: now + int64(r.IntN(width))}
		switch {
		case line == 0 && chance(2*odd):
			op.Kind, op.TTL = history.Expire, time.Duration(1+r.IntN(12))
		case chance(odd):
			if op.Kind = oneOf(r, history.Set, history.Del, history.Incr); op.Kind == history.Incr {
				op.By = -r.Int64N(4)
				op.ByZero = op.By == 0
			} else if op.Kind == history.Set {
				op.Keys, op.Values = op.Keys[:1], []string{strconv.Itoa(r.IntN(8))}
			}
		case chance(0.3):
			op.Kind = history.Get
		default:
			op.Kind, op.By = history.Incr, oneOf(r, steps...)
		}
		if op.Kind != history.Get && chance(conditional) {
			if op.If = history.Condition(1 + r.IntN(4)); op.If.Compares() {
				op.Expect = oneOf(r, w, oneOf(r, past...)).values[first].Text
			}
		}
		if len(ops) > 0 && ops[0].TTL > 0 && ops[0].Call+int64(ops[0].TTL) <= now && chance(0.4) {
			w, _ = w.next(event{lease: 1})
		}
		seen := w
		if chance(faulty) {
			seen = oneOf(r, past...)
		}
		after, op := seen.run(op)
		if chance(unknown) {
			op = unanswered(op, history.Unknown)
			op.Return = op.Call
		} else if op.Kind != history.Get && chance(0.15) {
			op.Saw = nil
		}
		if op.Kind != history.Get && (op.Answered() || chance(0.5)) && !chance(faulty) {
			w, past = after, append(past, after)
		}
		ops = append(ops, op)
	}
	return ops, initial
}

func TestAgreesWithPorcupineOnCountsThatRise(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5000, func(seed uint64) (bool, error) {
		ops, initial := risingHistory(seed)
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

// No start is 4 below what the last increment found, so only the decrement could explain that.
func TestACountAtTheEndOfItsRangeIsDecided(t *testing.T) {
	low := func(above int64) []history.Value {
		return []history.Value{history.Some(strconv.FormatInt(math.MinInt64+above, 10))}
	}
	ops := []history.Op{
		{Kind: history.Incr, By: 4, Call: 0, Return: 5},
		{Kind: history.Incr, By: -1, Call: 6},
		{Kind: history.Incr, By: 3, Call: 6, Return: 15, Saw: low(6)},
	}
	for i := range ops {
		ops[i].Line, ops[i].Keys, ops[i].Outcome = i+1, []string{"a"}, history.OK
	}
	ops[1].Outcome, ops[1].Return = history.Unknown, 6
	if result, err := check.Ops(t.Context(), ops, check.Options{Initial: check.Initial{Any: true}}); result.Verdict != check.Valid {
		t.Fatal(err, result)
	}
}
