package check

import (
	"math"

	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// A blur builds a looser problem, in which all values that the core does not test for are one.
// The writes that deal only in those become a handful on each key, free to happen any number of
// times. Every real order survives that, but there are far fewer orders to rule out.
type blur struct {
	problem    *search.Problem
	tested     map[string]bool
	background []history.Op
	kinds      map[backgroundKind]int // index in background
}

type backgroundKind struct {
	key       string
	kind      history.Kind
	condition history.Condition
	expires   bool
}

const blurredValue = "longer than any value in a record"

// blurs leaves out increments and appends, which tell all values apart, and transactions.
func blurs(write *history.Op) bool {
	return write.Kind == history.Set || write.Kind == history.Del || write.Kind == history.Expire
}

func newBlur(problem *search.Problem) *blur {
	return &blur{problem: problem, tested: map[string]bool{}, kinds: map[backgroundKind]int{}}
}

// note must see all of the core before add sees anything.
func (b *blur) note(op *history.Op) {
	for i := range op.Keys {
		step := op.Step(i)
		if step.If.Compares() {
			b.tested[step.Expect] = true
		}
		if step.Saw.Present {
			b.tested[step.Saw.Text] = true
		}
	}
}

// add changes op.
func (b *blur) add(id int, op *history.Op, role search.Role) {
	involved := role == search.Required
	blur := func(text *string) {
		if b.tested[*text] {
			involved = true
		} else {
			*text = blurredValue
		}
	}
	if op.If == history.IfDiffers && !b.tested[op.Expect] {
		op.If = history.Always
	} else if op.If.Compares() {
		blur(&op.Expect)
	}
	for k := range op.Values {
		blur(&op.Values[k])
	}
	for k := range op.Saw {
		if op.Saw[k].Present {
			blur(&op.Saw[k].Text)
		}
	}
	if involved {
		b.problem.Add(id, op, role)
		return
	}
	for k, key := range op.Keys {
		kind := backgroundKind{key, op.Kind, op.If, op.TTL > 0 || op.KeepTTL}
		if len(op.Saw) > 0 && op.Saw[k].Present {
			kind.condition = history.IfEquals
		} else if len(op.Saw) > 0 {
			kind.condition = history.IfAbsent
		}
		b.addBackground(kind, op)
	}
}

// addBackground stretches the one write of its kind over op's interval.
func (b *blur) addBackground(kind backgroundKind, op *history.Op) {
	i, known := b.kinds[kind]
	if !known {
		i = len(b.background)
		b.kinds[kind] = i
		b.background = append(b.background, history.Op{
			Kind: kind.kind, Keys: []string{kind.key}, Values: []string{blurredValue}, If: kind.condition, Expect: blurredValue,
			Call: math.MaxInt64, Return: math.MinInt64, Outcome: history.OK,
		})
	}
	all := &b.background[i]
	all.Call, all.Return = min(all.Call, op.Call), max(all.Return, op.Return)
	if !op.Answered() {
		all.Outcome = history.Unknown
	}
	if kind.expires {
		all.TTL = 1
	}
}

func (b *blur) finish() *search.Problem {
	for i := range b.background {
		b.problem.Add(0, &b.background[i], search.Repeatable)
	}
	return b.problem
}
