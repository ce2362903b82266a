package main

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

// A state is the keys of one family, as the history format describes them.
type state struct {
	cells [3]cell
	clock int64 // the latest expiry that has happened: no later op can have returned before it
}

type cell struct {
	present bool
	value   string
	expiry  *op // the write whose ttl_ms it has, if any
}

func (c cell) text() *string {
	if !c.present {
		return nil
	}
	return &c.value
}

func seat(key string) int { return int(key[len(key)-1] - '0') }

func (o *op) end() int64 {
	if o.Outcome == "unknown" {
		return math.MaxInt64
	}
	return o.Return
}

// aged lists s, and every state that expiries can make of it by a time.
func (s state) aged(by int64) []state {
	states := []state{s}
	for _, c := range s.cells {
		if c.expiry == nil {
			continue
		}
		due := c.expiry.Call + c.expiry.TTL*int64(time.Millisecond)
		for _, next := range states {
			for i := range next.cells {
				if next.cells[i].expiry == c.expiry {
					next.cells[i], next.clock = cell{}, max(next.clock, due)
				}
			}
			if due <= by && !slices.Contains(states, next) {
				states = append(states, next)
			}
		}
	}
	return states
}

// apply runs an op, and says what a client would be told.
func (s state) apply(o *op) (next state, outcome string, saw []*string) {
	outcome = "ok"
	for _, key := range o.Keys {
		value := s.cells[seat(key)].text()
		if saw = append(saw, value); !o.allows(value) {
			outcome = "refused"
		}
	}
	if outcome == "refused" {
		return s, outcome, saw
	}
	var expiry *op
	if o.TTL > 0 {
		expiry = o
	}
	for i, key := range o.Keys {
		switch c := &s.cells[seat(key)]; {
		case o.Op == "set" && o.KeepTTL:
			c.present, c.value = true, o.Values[i]
		case o.Op == "set":
			*c = cell{true, o.Values[i], expiry}
		case o.Op == "del":
			*c = cell{}
		case o.Op == "expire" && c.present:
			c.expiry = expiry
		case o.Op == "incr":
			n, err := strconv.ParseInt(c.value, 10, 64)
			if c.present && err != nil {
				return s, "failed", nil
			}
			c.present, c.value = true, strconv.FormatInt(n+o.By, 10)
			saw[i] = new(c.value)
		}
	}
	return s, outcome, saw
}

func same(a, b *string) bool { return a == b || a != nil && b != nil && *a == *b }

var model = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{state{}} },
	Step: func(before, input, _ any) (after []any) {
		o := input.(*op)
		if before.(state).clock > o.end() {
			return nil
		}
		for _, s := range before.(state).aged(o.end()) {
			next, outcome, saw := s.apply(o)
			if o.optional {
				after = append(after, s)
			}
			if o.Outcome == "unknown" || outcome == o.Outcome && (o.Saw == nil || slices.EqualFunc(saw, o.Saw, same)) {
				after = append(after, next)
			}
		}
		return after
	},
}).ToModel()

// search asks Porcupine about one family. An unknown write may always come last, which is as good as never.
func search(ops []*op, limit time.Duration) porcupine.CheckResult {
	var history []porcupine.Operation
	for _, o := range ops {
		if o.Outcome != "failed" && (o.Op != "get" || o.Outcome == "ok" && !o.optional) {
			history = append(history, porcupine.Operation{Input: o, Call: o.Call, Return: o.end()})
		}
	}
	return porcupine.CheckOperationsTimeout(model, history, limit)
}

// staleRead looks for a read that no order can explain, on a register whose writes are unique and unconditional,
// however many overlap. It is Gibbons and Korach's test: a value must be current from the first return to the last
// call among its ops, and no other value's ops can all be forced inside that zone.
func staleRead(ops []*op) (value string, found bool) {
	type zone struct {
		value                 string
		write                 *op
		firstReturn, lastCall int64
	}
	zones := map[string]*zone{"": {write: &op{}}}
	for _, o := range ops {
		if o.Op == "set" && o.Outcome != "failed" {
			zones[o.Values[0]] = &zone{o.Values[0], o, o.end(), o.Call}
		}
	}
	for _, o := range ops {
		if o.Outcome != "ok" {
			continue
		}
		if value = ""; o.Saw[0] != nil {
			value = *o.Saw[0]
		}
		z := zones[value]
		if z == nil || o.Return < z.write.Call {
			return value, true
		}
		z.firstReturn = min(z.firstReturn, o.Return)
		z.lastCall = max(z.lastCall, o.Call)
	}
	var held []*zone
	for _, z := range zones {
		if z.firstReturn < z.lastCall {
			held = append(held, z)
		}
	}
	slices.SortFunc(held, func(a, b *zone) int { return int(a.firstReturn - b.firstReturn) })
	for _, z := range zones {
		i, _ := slices.BinarySearchFunc(held, z.lastCall, func(h *zone, t int64) int { return int(h.firstReturn - t) })
		for _, h := range held[max(0, i-2):i] {
			if h != z && z.firstReturn < h.lastCall {
				return h.value, true
			}
		}
	}
	return "", false
}
