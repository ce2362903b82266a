package check_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A shape is a workload on a few keys, and the store that answers it. A request takes half a
// millisecond on average each way.
type shape struct {
	seed         uint64
	ops, clients int
	unknown      float64
	blind        bool        // an increment returns nothing
	first        *history.Op // is done before all else
	draw         func(r *rand.Rand, serial int) history.Op

	fault fault
	share float64 // of the operations that the fault could strike
}

type fault string

const (
	staleRead    fault = "a read is answered from an old copy"
	lostWrite    fault = "a write is acknowledged, and dropped"
	appliedTwice fault = "a write is applied twice"
	tornWrite    fault = "a write reaches its first key only"
	earlyExpiry  fault = "a key lasts three quarters of its time"
	garbage      fault = "a read gets what nobody wrote"
)

var oneKey = []string{"a"}

// fiveValues is Jepsen's usual test: equal shares of read, write and compare-and-set, on 0 to 4.
func fiveValues() shape {
	return shape{draw: func(r *rand.Rand, _ int) history.Op {
		op := history.Op{Kind: history.Set, Keys: oneKey, Values: []string{strconv.Itoa(r.IntN(5))}}
		switch r.IntN(3) {
		case 0:
			op.Kind, op.Values = history.Get, nil
		case 1:
			op.If, op.Expect = history.IfEquals, strconv.Itoa(r.IntN(5))
		}
		return op
	}}
}

// readsAnd reads one key, or else makes a write to it.
func readsAnd(reads float64, write func(r *rand.Rand, serial int) history.Op) shape {
	return shape{draw: func(r *rand.Rand, serial int) history.Op {
		op := history.Op{Kind: history.Get}
		if r.Float64() >= reads {
			op = write(r, serial)
		}
		op.Keys = oneKey
		return op
	}}
}

// count adds one of some steps.
func count(reads float64, steps ...int64) shape {
	return readsAnd(reads, func(r *rand.Rand, _ int) history.Op { return history.Op{Kind: history.Incr, By: oneOf(r, steps...)} })
}

// list is spelled as Jepsen's lists are, so that one element may begin with another.
func list(reads float64) shape {
	return readsAnd(reads, func(_ *rand.Rand, serial int) history.Op {
		return history.Op{Kind: history.Append, Values: []string{" " + strconv.Itoa(serial)}}
	})
}

func holds(reads float64, ttl time.Duration) shape {
	return readsAnd(reads, func(_ *rand.Rand, serial int) history.Op {
		return history.Op{Kind: history.Set, If: history.IfAbsent, TTL: ttl, Values: []string{"v" + strconv.Itoa(serial)}}
	})
}

// A severalKeys is MGET, MSET of unique values and DEL, each on up to width keys.
type severalKeys struct {
	keys, width    int
	reads, deletes float64 // the latter of the writes
	readAll        bool
}

func (s severalKeys) shape() shape {
	return shape{draw: func(r *rand.Rand, serial int) history.Op {
		op, width := history.Op{Kind: history.Get}, 1+r.IntN(s.width)
		if r.Float64() >= s.reads {
			op.Kind = history.Del
		} else if s.readAll {
			width = s.keys
		}
		for _, key := range r.Perm(s.keys)[:min(width, s.keys)] {
			op.Keys = append(op.Keys, string(rune('a'+key)))
		}
		if op.Kind == history.Del && r.Float64() >= s.deletes {
			op.Kind, op.Values = history.Set, slices.Repeat([]string{"v" + strconv.Itoa(serial)}, len(op.Keys))
		}
		return op
	}}
}

// history returns the operations in order of call.
func (s shape) history() []history.Op {
	r := rand.New(rand.NewPCG(s.seed, 2))
	leg := func() int64 { return 1 + int64(r.ExpFloat64()*500_000) }
	type arrival struct {
		at int64
		op *history.Op
	}
	ops, free := make([]history.Op, s.ops), make([]int64, s.clients)
	var arrivals []arrival
	for i := range ops {
		op, client := &ops[i], slices.Index(free, slices.Min(free))
		if i == 0 && s.first != nil {
			*op = *s.first
			op.Line, op.Outcome, arrivals = 1, history.OK, append(arrivals, arrival{0, op})
			continue
		}
		*op = s.draw(r, i)
		op.Line, op.Client, op.Call, op.Outcome = i+1, client, free[client]+1, history.OK
		at := op.Call + leg()
		op.Return = at + leg()
		free[client] = op.Return
		if r.Float64() < s.unknown {
			op.Outcome, op.Return, at = history.Unknown, 0, at+r.Int64N(3_000_000)
		}
		if op.Answered() || r.IntN(2) == 0 {
			arrivals = append(arrivals, arrival{at, op})
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })

	copies := []contents{{}} // one after each write
	for i, a := range arrivals {
		var struck fault
		// Not at first: a fault is hard to prove only once there are unanswered writes to excuse it.
		if (a.op.Kind == history.Get) == (s.fault == staleRead || s.fault == garbage) && r.Float64() < s.share && i > len(arrivals)/2 {
			struck = s.fault
		}
		now := copies[len(copies)-1]
		if struck == staleRead {
			now = copies[max(len(copies)-1-2*s.clients, 0)]
		}
		if next := now.answer(a.op, a.at, struck); next != nil && struck != lostWrite {
			copies = append(copies, next)
		}
		if s.blind && a.op.Kind == history.Incr {
			a.op.Saw = nil
		}
	}
	return ops
}

// contents is what a store holds.
type contents map[string]struct {
	history.Value
	until int64
}

// answer fills in op's reply, and returns the contents that it leaves, or nil if it writes nothing.
func (c contents) answer(op *history.Op, at int64, struck fault) (next contents) {
	for i, key := range op.Keys {
		v := c[key]
		if v.until != 0 && v.until <= at {
			v.Value = history.Value{}
		}
		if op.If == history.IfEquals && v.Value != history.Some(op.Expect) || op.If == history.IfAbsent && v.Present {
			if op.Answered() {
				op.Outcome = history.Refused
			}
			return nil
		}
		for range map[bool]int{false: 1, true: 2}[struck == appliedTwice] {
			switch n, _ := strconv.ParseInt(v.Text, 10, 64); op.Kind {
			case history.Set:
				v.Value = history.Some(op.Values[i])
			case history.Del:
				v.Value = history.Value{}
			case history.Incr:
				v.Value = history.Some(strconv.FormatInt(n+op.By, 10))
			case history.Append:
				v.Value = history.Some(v.Text + op.Values[i])
			}
		}
		if v.until = at + int64(op.TTL); struck == earlyExpiry {
			v.until -= int64(op.TTL / 4)
		}
		if op.TTL == 0 {
			v.until = 0
		}
		if struck == garbage && i == 0 {
			v.Value = history.Some("garbage")
		}
		if op.Answered() && (op.Kind == history.Get || op.Kind == history.Incr) {
			op.Saw = append(op.Saw, v.Value)
		}
		if op.Kind != history.Get && i == 0 {
			next = maps.Clone(c)
		}
		if op.Kind != history.Get && (i == 0 || struck != tornWrite) {
			next[key] = v
		}
	}
	return next
}
