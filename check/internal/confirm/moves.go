package confirm

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/history"
)

// A move is one or more operations that do the same.
type move struct {
	steps    []step
	required bool
	loose    bool
	refused  bool // some condition is false, and nothing changes
	reads    bool // it changes nothing
	price    int64
	lease    int32 // that it grants: one of those below, or 1 + an index in problem.ripe

	open []*op // those that have been called, less some that have returned
	slot int   // in state.counts
}

const (
	noLease   = 0
	ripeLease = -1 // each key may vanish by itself, at any time
)

// A step is a history.Step with sets for its values.
type step struct {
	key                int
	kind               history.Kind
	condition          history.Condition
	put, expect, saw   value
	by                 int64
	suffix             string
	shown, keepsExpiry bool
}

// An event opens a move for one operation, closes it, or lets a lease end.
type event struct {
	at     int64
	closes bool
	move   *move // nil for a lease
	op     *op
}

type problem struct {
	keys   []*key
	start  []cell
	ripe   []int64 // when each lease may end
	apart  []bool  // whether its keys vanish one by one
	events []event // in order
}

// compile takes only the keys of exact operations. Leaving a key out drops its conditions, which
// can only make more orders.
func compile(ops []*op, expiring map[string]bool, claim Claim) *problem {
	p := &problem{}
	numbered := map[string]int{}
	for _, o := range ops {
		for _, name := range o.Keys {
			if _, known := numbered[name]; !known && o.exact && claim.matters(name) {
				numbered[name] = len(p.keys)
				p.keys = append(p.keys, &key{names: map[string]int64{}})
			}
		}
	}
	p.nameValues(ops, numbered, claim.Initial)
	p.start = make([]cell, len(p.keys))
	for name, k := range numbered {
		p.start[k].value = value{kind: anything}
		if claim.FromStart && claim.Initial != nil {
			p.start[k].value = p.keys[k].valueOf(*claim.Initial)
		} else if !claim.FromStart && expiring[name] {
			p.start[k].lease = ripeLease
		}
	}
	p.schedule(ops, numbered, claim.ClockRateError)
	return p
}

func (p *problem) nameValues(ops []*op, numbered map[string]int, initial *history.Value) {
	eachStep := func(visit func(*op, *key, history.Step)) {
		for _, o := range ops {
			for i, name := range o.Keys {
				if k, taken := numbered[name]; taken {
					visit(o, p.keys[k], o.Step(i))
				}
			}
		}
	}
	eachStep(func(o *op, k *key, s history.Step) {
		k.counted = k.counted || s.Kind == history.Incr && o.Writes()
		if s.Kind == history.Append {
			k.suffixes = append(k.suffixes, s.Value)
		}
	})
	eachStep(func(o *op, k *key, s history.Step) {
		if !o.exact {
			return
		}
		if s.Kind == history.Set {
			k.name(s.Value)
		}
		if s.If.Compares() {
			k.name(s.Expect)
		}
		if s.Saw.Present {
			k.name(s.Saw.Text)
		}
	})
	for _, k := range p.keys {
		if initial != nil && initial.Present {
			k.name(initial.Text)
		}
	}
}

// schedule makes one move of loose writes that are alike, and one of open-ended writes that are the
// same in all but their calls. If one of the latter is exact, all are.
func (p *problem) schedule(ops []*op, numbered map[string]int, clockRateError float64) {
	twinsOf := func(o *op) string {
		if o.to != forever || o.required || o.TTL > 0 {
			return ""
		}
		return fmt.Sprintf("%q %v %d", o.Keys, o.KeepTTL, o.price) + spellSteps(&o.Op)
	}
	exactTwins := map[string]bool{}
	for _, o := range ops {
		if o.exact {
			exactTwins[twinsOf(o)] = true
		}
	}
	shared := map[string]*move{}
	for _, o := range ops {
		likeness := twinsOf(o)
		m := p.newMove(o, numbered)
		if m == nil {
			continue
		}
		m.loose = !o.exact && (likeness == "" || !exactTwins[likeness])
		if o.TTL > 0 && m.loose {
			m.lease = ripeLease
		} else if o.TTL > 0 && !m.reads {
			ripe := sum(o.from, int64(o.TTL)-int64(float64(o.TTL)*clockRateError))
			p.ripe, p.events = append(p.ripe, ripe), append(p.events, event{at: ripe})
			p.apart, m.lease = append(p.apart, o.Apart), int32(len(p.ripe))
		}
		if m.loose {
			likeness = fmt.Sprintf("%d %d %#v", m.lease, m.price, m.steps)
		}
		if likeness != "" {
			m = cmp.Or(shared[likeness], m)
			shared[likeness] = m
		}
		p.events = append(p.events, event{at: o.from, move: m, op: o})
		if o.to != forever || o.required {
			p.events = append(p.events, event{at: o.to, closes: true, move: m, op: o})
		}
	}
	// Equal times overlap, so all that opens at one time does so before anything closes.
	slices.SortStableFunc(p.events, func(a, b event) int { return cmp.Or(cmp.Compare(a.at, b.at), bit(a.closes)-bit(b.closes)) })
}

func spellSteps(o *history.Op) string {
	var text []byte
	for i := range o.Keys {
		text = fmt.Appendf(text, "%#v", o.Step(i))
	}
	return string(text)
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// newMove returns nil if o says nothing of the keys that are taken.
func (p *problem) newMove(o *op, numbered map[string]int) *move {
	m := &move{required: o.required, price: o.price, refused: o.Outcome == history.Refused}
	m.reads = !o.Writes()
	for i, name := range o.Keys {
		s := o.Step(i)
		n, taken := numbered[name]
		if !taken {
			// The condition that was false may be this one.
			m.refused = m.refused && s.If == history.Always
			continue
		}
		k := p.keys[n]
		next := step{key: n, kind: s.Kind, condition: s.If, by: s.By, shown: s.Shown, saw: k.valueOf(s.Saw), keepsExpiry: o.KeepTTL}
		if s.Kind == history.Set {
			next.put = k.valueOf(history.Some(s.Value))
		}
		if s.Kind == history.Append {
			next.suffix = s.Value
		}
		if s.If.Compares() {
			next.expect = k.valueOf(history.Some(s.Expect))
		}
		if m.reads {
			next.kind = history.Get
		}
		m.steps = append(m.steps, next)
	}
	if o.Outcome == history.Refused && !m.refused {
		for i := range m.steps {
			m.steps[i].condition = history.Always
		}
	}
	if len(m.steps) == 0 {
		return nil
	}
	return m
}
