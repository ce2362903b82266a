package synth

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/history"
)

// A Shape is a workload whose values do not give its order away. Times are as in a Workload.
type Shape struct {
	Seed         uint64
	Ops, Clients int
	Unknown      float64
	Stale        float64 // the share of reads that are answered from an older state; some other order may explain them
	draw         func(r *rand.Rand, serial int) history.Op
}

// FiveValues is Jepsen's usual test: equal shares of read, write and compare-and-set, on 0 to 4.
func FiveValues() Shape {
	return Shape{draw: func(r *rand.Rand, _ int) history.Op {
		op := history.Op{Kind: history.Set, Keys: []string{"a"}, Values: []string{strconv.Itoa(r.IntN(5))}}
		switch r.IntN(3) {
		case 0:
			op.Kind, op.Values = history.Get, nil
		case 1:
			op.If, op.Expect = history.IfEquals, strconv.Itoa(r.IntN(5))
		}
		return op
	}}
}

// Stock is a count that goes up and down by one. Seven operations in ten are reads.
func Stock() Shape {
	return Shape{draw: func(r *rand.Rand, _ int) history.Op {
		if r.IntN(10) < 7 {
			return history.Op{Kind: history.Get, Keys: []string{"a"}}
		}
		return history.Op{Kind: history.Incr, Keys: []string{"a"}, By: int64(2*r.IntN(2) - 1)}
	}}
}

// SeveralKeys is MGET, MSET of unique values and DEL, seven to two to one, each on up to four of eight keys.
func SeveralKeys() Shape {
	return Shape{draw: func(r *rand.Rand, serial int) (op history.Op) {
		for _, key := range r.Perm(8)[:1+r.IntN(4)] {
			op.Keys = append(op.Keys, string(rune('a'+key)))
		}
		switch dice := r.IntN(10); {
		case dice < 7:
			op.Kind = history.Get
		case dice < 9:
			op.Kind, op.Values = history.Set, slices.Repeat([]string{"v" + strconv.Itoa(serial)}, len(op.Keys))
		default:
			op.Kind = history.Del
		}
		return op
	}}
}

// History returns the operations in order of call.
func (s Shape) History() []history.Op {
	r := rand.New(rand.NewPCG(s.Seed, 2))
	leg := func() int64 { return 1 + int64(r.ExpFloat64()*500_000) }
	type arrival struct {
		at int64
		op *history.Op
	}
	ops, free := make([]history.Op, s.Ops), make([]int64, s.Clients)
	var arrivals []arrival
	for i := range ops {
		op, client := &ops[i], slices.Index(free, slices.Min(free))
		*op = s.draw(r, i)
		op.Line, op.Client, op.Call, op.Outcome = i+1, client, free[client]+1, history.OK
		at := op.Call + leg()
		op.Return = at + leg()
		free[client] = op.Return
		if r.Float64() < s.Unknown {
			op.Outcome, op.Return, at = history.Unknown, 0, at+r.Int64N(3_000_000)
		}
		if op.Answered() || r.IntN(2) == 0 {
			arrivals = append(arrivals, arrival{at, op})
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })

	pasts := map[string][]history.Value{}
	for i, a := range arrivals {
		lag := 0
		// Not at first: a fault is hard to prove only once there are unanswered writes to excuse it.
		if a.op.Kind == history.Get && r.Float64() < s.Stale && i > len(arrivals)/2 {
			lag = 2 * s.Clients
		}
		run(a.op, pasts, lag)
	}
	return ops
}

// run answers op from what its keys held lag writes ago.
func run(op *history.Op, pasts map[string][]history.Value, lag int) {
	for i, key := range op.Keys {
		var v history.Value
		if at := len(pasts[key]) - 1 - lag; at >= 0 {
			v = pasts[key][at]
		}
		switch {
		case op.If == history.IfEquals && v != history.Some(op.Expect):
			if op.Answered() {
				op.Outcome = history.Refused
			}
			return
		case op.Kind == history.Set:
			v = history.Some(op.Values[i])
		case op.Kind == history.Del:
			v = history.Value{}
		case op.Kind == history.Incr:
			n, _ := strconv.ParseInt(v.Text, 10, 64)
			v = history.Some(strconv.FormatInt(n+op.By, 10))
		}
		if op.Kind != history.Get {
			pasts[key] = append(pasts[key], v)
		}
		if op.Answered() && (op.Kind == history.Get || op.Kind == history.Incr) {
			op.Saw = append(op.Saw, v)
		}
	}
}
