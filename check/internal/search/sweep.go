package search

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
)

// A sweep goes through time with every state at once. Where few values repeat on one key, there are
// few states, and going depth first only squanders the unanswered writes: see prices.go.
type sweep struct {
	*Problem
	events []sweepEvent
	kinds  []writeKind
	accept func(c *cell, v int32) bool

	// What is open, by slot.
	opened                   [64]int32
	reads, writes, optionals uint64
	passes                   []uint64 // by value: the slots that accept it
	supply                   []uint16 // by kind: how many have been called

	strict  bool // no kind can be used more often than it has been called
	budget  int
	next    []sweepState
	rivals  map[rivalry][]int32 // indexes in next
	crowded bool                // there were too many states
	current int32               // the event
}

const (
	sweptValuesMax = 32
	sweptStatesMax = 1 << 12 // at one time; about 20 clients have more
)

// A sweepEvent opens or closes an operation, or adds to the supply of a kind.
type sweepEvent struct {
	at     int64
	op     int32
	closes bool
	slot   int8  // or none
	kind   int32 // or none
}

// A writeKind is the unanswered writes that do the same, in order of call.
type writeKind struct {
	*cell
	ops   []int32
	price int
}

type sweepState struct {
	value int32
	dead  bool
	done  uint64
	cost  int
	used  []uint16 // by kind; never changed in place
	trail *trail
}

type rivalry struct {
	value  int32
	writes uint64
}

// A trail is the moves that led to a state, the last first. Reads are left out.
type trail struct {
	move
	kind, event int32
	before      *trail
}

// newSweep returns nil if the problem does not suit one.
func newSweep(s *state) *sweep {
	if len(s.keys) != 1 || len(s.values) > sweptValuesMax || s.keys[0].leased || len(s.operands) > 0 {
		return nil
	}
	w := &sweep{Problem: s.Problem, accept: s.accepts, rivals: map[rivalry][]int32{}}
	for i := range s.ops {
		o, id := &s.ops[i], int32(i)
		switch {
		case !o.required && !o.writes:
		case o.hi == forever:
			w.events = append(w.events, sweepEvent{at: o.lo, op: id, slot: none, kind: w.kindOf(&s.cells[o.first])})
		default:
			w.events = append(w.events, sweepEvent{at: o.lo, op: id, kind: none}, sweepEvent{at: o.hi, op: id, kind: none, closes: true})
		}
	}
	slices.SortStableFunc(w.events, func(a, b sweepEvent) int {
		if a.at != b.at || a.closes == b.closes {
			return cmp.Compare(a.at, b.at)
		}
		return map[bool]int{true: 1, false: -1}[a.closes]
	})
	var taken uint64
	slots := make([]int8, len(s.ops))
	for i := range w.events {
		switch e := &w.events[i]; {
		case e.kind != none:
			w.kinds[e.kind].ops = append(w.kinds[e.kind].ops, e.op)
		case e.closes:
			e.slot, taken = slots[e.op], taken&^(1<<slots[e.op])
		case ^taken == 0:
			return nil
		default:
			e.slot = int8(bits.TrailingZeros64(^taken))
			slots[e.op], taken = e.slot, taken|1<<e.slot
		}
	}
	return w
}

func (w *sweep) kindOf(c *cell) int32 {
	i := slices.IndexFunc(w.kinds, func(k writeKind) bool { return k.test == c.test && k.want == c.want && k.put == c.put })
	if i < 0 {
		i, w.kinds = len(w.kinds), append(w.kinds, writeKind{cell: c})
	}
	return int32(i)
}

// run returns the cheapest of the last states, and whether that was at the end. It returns nil if
// the context ends, or there are too many.
func (w *sweep) run(ctx context.Context, strict bool) (_ *sweepState, finished bool) {
	w.strict, w.budget, w.reads, w.writes, w.optionals = strict, 0, 0, 0, 0
	w.passes, w.supply = make([]uint64, len(w.values)), make([]uint16, len(w.kinds))
	states := []sweepState{{value: w.keys[0].absent, used: make([]uint16, len(w.kinds))}}
	for _, v := range w.keys[0].starts {
		if w.keys[0].initial.Any {
			states = append(states, sweepState{value: v, used: states[0].used, trail: &trail{move: move{choose, v}, kind: none}})
		}
	}
	if len(states) > 1 {
		states = states[1:]
	}
	cheapest := func() *sweepState {
		return new(slices.MinFunc(states, func(a, b sweepState) int { return a.cost - b.cost }))
	}
	for i, e := range w.events {
		w.current = int32(i)
		switch {
		case ctx.Err() != nil:
			return nil, false
		case e.kind != none:
			w.supply[e.kind] = min(w.supply[e.kind], 1<<16-2) + 1
			w.budget += w.kinds[e.kind].price
		case !e.closes:
			w.open(e, states)
		default:
			after := w.close(e, states)
			if w.crowded {
				return nil, false
			} else if len(after) == 0 {
				return cheapest(), false
			}
			states = append(states[:0], after...)
		}
	}
	return cheapest(), true
}

func (w *sweep) open(e sweepEvent, states []sweepState) {
	o, bit := &w.ops[e.op], uint64(1)<<e.slot
	w.opened[e.slot] = e.op
	switch {
	case !o.writes:
		w.reads |= bit
	case o.required:
		w.writes |= bit
	default:
		w.optionals |= bit
	}
	for v := range w.passes {
		if w.passes[v] &^= bit; w.accept(&w.cells[o.first], int32(v)) {
			w.passes[v] |= bit
		}
	}
	for i := range states {
		states[i].done |= w.passes[states[i].value] & w.reads
	}
}

// close returns the states in which an operation is done. Nothing is done before it has to be.
func (w *sweep) close(e sweepEvent, states []sweepState) []sweepState {
	bit := uint64(1) << e.slot
	w.next = w.next[:0]
	clear(w.rivals)
	for _, st := range states {
		w.add(st, nil, bit)
	}
	for i := 0; i < len(w.next); i++ {
		if w.crowded = len(w.next) > sweptStatesMax; w.crowded {
			return nil
		}
		if st := w.next[i]; !st.dead && st.done&bit == 0 {
			w.expand(st, bit)
		}
	}

	optional, least, dearest := w.optionals&bit != 0, w.budget, 0
	w.reads, w.writes, w.optionals = w.reads&^bit, w.writes&^bit, w.optionals&^bit
	reached := w.next
	w.next = reached[len(reached):]
	clear(w.rivals)
	for _, st := range reached {
		if optional && st.done&bit == 0 {
			st.trail, st.done = &trail{move{skip, e.op}, none, w.current, st.trail}, st.done|bit
		}
		if !st.dead && st.done&bit != 0 {
			st.done, least = st.done&^bit, min(least, st.cost)
			w.add(st, nil, 0)
		}
	}
	for _, k := range w.kinds {
		dearest = max(dearest, k.price)
	}
	// To be further behind than a write there and a write back is all but never worth it.
	after := slices.DeleteFunc(w.next, func(st sweepState) bool { return st.dead || st.cost > least+2*dearest })
	w.next = reached
	return after
}

func (w *sweep) expand(st sweepState, goal uint64) {
	step := func(c *cell) sweepState {
		next := st
		if c.effect == put {
			next.value = c.put
		}
		next.done |= w.passes[next.value] & w.reads
		return next
	}
	for open := (w.writes | w.optionals) & w.passes[st.value] &^ st.done; open != 0; open &= open - 1 {
		slot := bits.TrailingZeros64(open)
		next := step(&w.cells[w.ops[w.opened[slot]].first])
		next.done |= 1 << slot
		w.add(next, &trail{move: move{apply, w.opened[slot]}, kind: none}, goal)
	}
	for i, k := range w.kinds {
		exhausted := w.supply[i] == 0 || w.strict && st.used[i] >= w.supply[i]
		if exhausted || k.put == st.value || st.cost+k.price > w.budget || !w.accept(k.cell, st.value) {
			continue
		}
		next := step(k.cell)
		next.cost += k.price
		w.add(next, &trail{move: move{apply, k.ops[min(int(st.used[i]), len(k.ops)-1)]}, kind: int32(i)}, goal)
	}
}

// add keeps a state, reached by step if that is not nil, unless another has done as much for no more.
func (w *sweep) add(st sweepState, step *trail, goal uint64) {
	covers := func(a, b *sweepState) bool {
		return a.cost <= b.cost && b.done&^a.done&w.reads == 0 && a.done&^b.done&w.optionals == 0
	}
	key := rivalry{st.value, st.done & (w.writes | goal&w.optionals)}
	rivals := w.rivals[key]
	for _, i := range rivals {
		if !w.next[i].dead && covers(&w.next[i], &st) {
			return
		}
	}
	for _, i := range rivals {
		w.next[i].dead = w.next[i].dead || covers(&st, &w.next[i])
	}
	if step != nil {
		st.trail = &trail{step.move, step.kind, w.current, st.trail}
		if step.kind != none {
			st.used = slices.Clone(st.used)
			st.used[step.kind]++
		}
	}
	w.rivals[key], w.next = append(rivals, int32(len(w.next))), append(w.next, st)
}
