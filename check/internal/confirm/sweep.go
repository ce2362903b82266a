package confirm

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
)

var errNoneLeft = errors.New("no state is left")

// A state is one way in which things could stand.
type state struct {
	cells []cell
	// counts says how often each open exact move has been made.
	counts []int32
	cost   int64
	trail  *trail
	beaten bool // by another that can do all that it can
	tried  bool // with all moves but the fresh ones
}

// A trail lists the loose writes that led to a state.
type trail struct {
	op     *op
	before *trail
	length int
}

func (t *trail) len() int {
	if t == nil {
		return 0
	}
	return t.length
}

type sweeper struct {
	*problem
	now    int64
	budget int64   // the price of all that has opened
	moves  []*move // that are open
	slots  []*move // the exact ones, by their index in state.counts; nil if free
	fresh  []*move // that the states have not tried since they opened

	states []*state
	alike  map[string][]*state // by cells and required moves
	name   []byte
}

// sweep returns the loose writes that led to some state which outlasts the core, or errNoneLeft.
func sweep(ctx context.Context, p *problem, memoryBytes int64) (loose []*op, err error) {
	s := &sweeper{problem: p, states: []*state{{cells: p.start}}}
	last := -1
	for i, e := range p.events {
		if e.closes && e.move.required {
			last = i
		}
	}
	for _, e := range p.events[:last+1] {
		s.now = e.at
		switch {
		case e.move == nil:
			s.fresh = append(s.fresh, nil)
		case !e.closes:
			s.open(e.move, e.op)
		case len(e.move.open) > 1:
			e.move.open = slices.DeleteFunc(e.move.open, func(o *op) bool { return o == e.op })
		default:
			if err := s.explore(ctx, memoryBytes); err != nil {
				return nil, err
			}
			if s.close(e.move); len(s.states) == 0 {
				return nil, errNoneLeft
			}
		}
	}
	shortest := slices.MinFunc(s.states, func(a, b *state) int { return a.trail.len() - b.trail.len() })
	for t := shortest.trail; t != nil; t = t.before {
		loose = append(loose, t.op)
	}
	return loose, nil
}

func (s *sweeper) open(m *move, o *op) {
	m.open = append(m.open, o)
	if m.price > 0 {
		s.budget += m.price
		for _, st := range s.states {
			st.tried = false // it can afford more
		}
		s.fresh = append(s.fresh, nil)
	}
	if len(m.open) > 1 {
		if !m.loose {
			s.fresh = append(s.fresh, m) // it can be made once more
		}
		return
	}
	s.moves, s.fresh = append(s.moves, m), append(s.fresh, m)
	if m.loose {
		return
	}
	if m.slot = slices.Index(s.slots, nil); m.slot < 0 {
		m.slot, s.slots = len(s.slots), append(s.slots, nil)
		for _, st := range s.states {
			st.counts = append(st.counts, 0)
		}
	}
	s.slots[m.slot] = m
}

func (s *sweeper) close(m *move) {
	m.open = nil
	s.moves = slices.DeleteFunc(s.moves, func(other *move) bool { return other == m })
	if m.loose {
		return
	}
	s.slots[m.slot] = nil
	s.states = slices.DeleteFunc(s.states, func(st *state) bool { return m.required && st.counts[m.slot] == 0 })
	for _, st := range s.states {
		st.counts[m.slot] = 0
	}
}

// explore adds every state that the open moves lead to.
func (s *sweeper) explore(ctx context.Context, memoryBytes int64) error {
	if len(s.fresh) == 0 {
		return nil
	}
	old := s.states
	s.states, s.alike = nil, make(map[string][]*state, len(old))
	for _, st := range old {
		s.add(st)
	}
	stateBytes := int64(200 + 40*len(s.keys) + 5*len(s.slots))
	for i := 0; i < len(s.states); i++ {
		if int64(len(s.states))*stateBytes > memoryBytes || ctx.Err() != nil {
			return ErrTooHard
		}
		st, moves := s.states[i], s.moves
		if st.beaten {
			continue
		}
		if st.tried {
			moves = s.fresh
		}
		st.tried = true
		for _, m := range moves {
			s.try(st, m)
		}
		s.expire(st)
	}
	s.states = slices.DeleteFunc(s.states, func(st *state) bool { return st.beaten })
	s.fresh = s.fresh[:0]
	return nil
}

func (s *sweeper) try(st *state, m *move) {
	if m == nil || st.cost+m.price > s.budget || !m.loose && int(st.counts[m.slot]) >= len(m.open) {
		return
	}
	cells := slices.Clone(st.cells)
	s.apply(m, cells, func() {
		next := &state{cells: slices.Clone(cells), counts: slices.Clone(st.counts), cost: st.cost + m.price, trail: st.trail}
		if m.loose {
			next.trail = &trail{m.open[len(m.open)-1], st.trail, st.trail.len() + 1}
		} else {
			next.counts[m.slot]++
		}
		s.add(next)
	})
}

func (s *sweeper) expire(st *state) {
	for k, c := range st.cells {
		if c.lease == noLease || c.lease != ripeLease && s.ripe[c.lease-1] > s.now {
			continue
		}
		next := &state{cells: slices.Clone(st.cells), counts: slices.Clone(st.counts), cost: st.cost, trail: st.trail}
		for other := range next.cells {
			if other == k || c.lease != ripeLease && !s.apart[c.lease-1] && next.cells[other].lease == c.lease {
				next.cells[other] = cell{}
			}
		}
		s.add(next)
	}
}

// add keeps st unless another state is the same but for having used up no more optional writes.
func (s *sweeper) add(st *state) {
	s.read(st)
	s.name = s.name[:0]
	for _, c := range st.cells {
		for _, n := range [...]int64{int64(c.kind), c.lo, c.hi, int64(c.lease)} {
			s.name = binary.AppendVarint(s.name, n)
		}
	}
	for slot, m := range s.slots {
		if m != nil && m.required {
			s.name = append(s.name, byte(st.counts[slot]))
		}
	}
	rivals := s.alike[string(s.name)]
	if slices.ContainsFunc(rivals, func(rival *state) bool { return thriftier(rival, st) }) {
		return
	}
	rivals = slices.DeleteFunc(rivals, func(rival *state) bool {
		rival.beaten = thriftier(st, rival)
		return rival.beaten
	})
	s.alike[string(s.name)], s.states = append(rivals, st), append(s.states, st)
}

func thriftier(a, b *state) bool {
	for slot, count := range a.counts {
		if count > b.counts[slot] {
			return false
		}
	}
	return a.cost <= b.cost
}

// read does every open read that is certainly right now. Putting one off gains nothing.
func (s *sweeper) read(st *state) {
	for slot, m := range s.slots {
		if m == nil || !m.reads || st.counts[slot] > 0 {
			continue
		}
		if !slices.ContainsFunc(m.steps, func(step step) bool { return !st.cells[step.key].single() }) {
			s.apply(m, st.cells, func() { st.counts[slot], st.tried = 1, false })
		}
	}
}
