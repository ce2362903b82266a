package lua

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

// This is a trial of the other design, in which each node of the tree becomes a Go closure. It has the same values, tables and fuel.
// It covers only what the benchmark needs, and is the design's best case: it keeps no lines for errors, has one result for
// each function, and leaves its temporary values where the limit on memory cannot see them.

type (
	evaluator func(m *Machine, base int) Value
	predicate func(m *Machine, base int) bool
	// An action reports whether the function has returned, and with what.
	action func(m *Machine, base int) (Value, bool)
)

type closureFunction struct {
	body      action
	registers int
}

type closureCompiler struct {
	*closureFunction
	slots     map[*syntax.Variable]int
	functions map[*syntax.Variable]*closureFunction
}

func (c *closureCompiler) declare(v *syntax.Variable) int {
	c.slots[v] = c.registers
	c.registers++
	return c.slots[v]
}

func (c closureCompiler) function(f *syntax.Function, into *closureFunction) {
	c.closureFunction = into
	for _, v := range f.Parameters {
		c.declare(v)
	}
	into.body = c.block(f.Body)
}

func (c *closureCompiler) block(b syntax.Block) action {
	var actions []action
	for _, s := range b {
		if f, ok := s.(*syntax.LocalFunction); ok {
			c.functions[f.Variable] = new(closureFunction)
			c.function(f.Function, c.functions[f.Variable])
		} else {
			actions = append(actions, c.statement(s))
		}
	}
	if len(actions) == 1 {
		return actions[0]
	}
	return func(m *Machine, base int) (Value, bool) {
		for _, a := range actions {
			if v, returned := a(m, base); returned {
				return v, true
			}
		}
		return Nil, false
	}
}

func assignSlot(slot int, value evaluator) action {
	return func(m *Machine, base int) (Value, bool) {
		v := value(m, base)
		m.stack[base+slot] = v
		return Nil, false
	}
}

func (c *closureCompiler) statement(s syntax.Statement) action {
	switch s := s.(type) {
	case *syntax.Declaration:
		value := c.expression(s.Values[0])
		return assignSlot(c.declare(s.Variables[0]), value)
	case *syntax.Assignment:
		value := c.expression(s.Values[0])
		if local, ok := s.Targets[0].(*syntax.Local); ok {
			return assignSlot(c.slots[local.Variable], value)
		}
		index := s.Targets[0].(*syntax.Index)
		object, key := c.expression(index.Object), c.expression(index.Key)
		return func(m *Machine, base int) (Value, bool) {
			o, k, v := object(m, base), key(m, base), value(m, base)
			if t := o.Table(); t != nil && t.meta == nil {
				if i, ok := t.position(k); ok {
					t.store(i, v)
					return Nil, false
				}
			}
			m.setIndex(o, k, v)
			return Nil, false
		}
	case *syntax.If:
		holds, then, otherwise := c.condition(s.Branches[0].Condition), c.block(s.Branches[0].Body), c.block(s.Else)
		hasElse := len(s.Else) > 0
		return func(m *Machine, base int) (Value, bool) {
			if holds(m, base) {
				return then(m, base)
			} else if hasElse {
				return otherwise(m, base)
			}
			return Nil, false
		}
	case *syntax.NumericFor:
		start, limit, slot := c.expression(s.Start), c.expression(s.Limit), c.declare(s.Variable)
		body := c.block(s.Body)
		return func(m *Machine, base int) (Value, bool) {
			for n, last := start(m, base).Number(), limit(m, base).Number(); n <= last; n++ {
				m.Spend(4)
				m.stack[base+slot] = Number(n)
				if v, returned := body(m, base); returned {
					return v, true
				}
			}
			return Nil, false
		}
	}
	value := c.expression(s.(*syntax.Return).Values[0])
	return func(m *Machine, base int) (Value, bool) { return value(m, base), true }
}

func (c *closureCompiler) condition(e syntax.Expression) predicate {
	b := e.(*syntax.Binary)
	left, k := c.expression(b.Left), Number(b.Right.(*syntax.Literal).Value.(float64))
	if b.Operator == "==" {
		return func(m *Machine, base int) bool { return left(m, base).equals(k) }
	}
	return func(m *Machine, base int) bool {
		x := left(m, base)
		if x.IsNumber() {
			return x.Number() < k.Number()
		}
		return m.Less(x, k)
	}
}

func (c *closureCompiler) expression(e syntax.Expression) evaluator {
	switch e := bare(e).(type) {
	case *syntax.Literal:
		k := Number(e.Value.(float64))
		return func(*Machine, int) Value { return k }
	case *syntax.Local:
		slot := c.slots[e.Variable]
		return func(m *Machine, base int) Value { return m.stack[base+slot] }
	case *syntax.Table:
		return func(m *Machine, _ int) Value { return m.NewTable(0, 0).Value() }
	case *syntax.Index:
		object, key := c.expression(e.Object), c.expression(e.Key)
		return func(m *Machine, base int) Value {
			o, k := object(m, base), key(m, base)
			if t := o.Table(); t != nil && t.meta == nil {
				if i, ok := t.position(k); ok {
					return t.array[i]
				}
			}
			return m.Index(o, k)
		}
	case *syntax.Call:
		caller, callee, argument := c.closureFunction, c.functions[e.Callee.(*syntax.Local).Variable], c.expression(e.Arguments[0])
		return func(m *Machine, base int) Value {
			v, next := argument(m, base), base+caller.registers
			m.Spend(callFuel)
			m.reserve(next + callee.registers)
			m.stack[next] = v
			result, _ := callee.body(m, next)
			return result
		}
	}
	return c.arithmetic(bare(e).(*syntax.Binary))
}

// arithmetic reads a variable on the left of a sum or a difference without a call, and so too a constant on the right.
func (c *closureCompiler) arithmetic(e *syntax.Binary) evaluator {
	op, left, right := arithmeticOpcodes[e.Operator], c.expression(e.Left), c.expression(e.Right)
	local, isLocal := e.Left.(*syntax.Local)
	literal, isLiteral := e.Right.(*syntax.Literal)
	switch {
	case isLocal && isLiteral && op == opSubtract:
		slot, k := c.slots[local.Variable], literal.Value.(float64)
		return func(m *Machine, base int) Value {
			x := m.stack[base+slot]
			if x.IsNumber() {
				return Number(x.Number() - k)
			}
			return m.arithmetic(op, x, Number(k))
		}
	case isLocal && op == opAdd:
		slot := c.slots[local.Variable]
		return func(m *Machine, base int) Value {
			y := right(m, base)
			x := m.stack[base+slot]
			if x.IsNumber() && y.IsNumber() {
				return Number(x.Number() + y.Number())
			}
			return m.arithmetic(op, x, y)
		}
	}
	return func(m *Machine, base int) Value {
		x, y := left(m, base), right(m, base)
		switch {
		case !x.IsNumber() || !y.IsNumber():
		case op == opAdd:
			return Number(x.Number() + y.Number())
		case op == opMultiply:
			return Number(x.Number() * y.Number())
		case op == opModulo:
			return Number(m.compute(op, x.Number(), y.Number()))
		}
		return m.arithmetic(op, x, y)
	}
}

func BenchmarkClosuresAgainstRegisters(b *testing.B) {
	env, m := bareEnvironment(), NewMachine(nil)
	for _, w := range []struct {
		name, source string
		want         int
	}{
		{"loop", `local n = 0 for i = 1, 1000 do n = n + i end return n`, 500500},
		{"calls", `local function f(n) if n < 2 then return n end return f(n - 1) + f(n - 2) end return f(15)`, 610},
		{"tables", `local t = {} local n = 0 for i = 1, 300 do t[i] = i % 7 end
			for j = 1, 3 do for i = 1, 300 do if t[i] == 0 then n = n + j * i end end end return n`, 37926},
	} {
		program, _ := Compile(w.source, env)
		tree, _ := syntax.Parse(w.source)
		var main closureFunction
		closureCompiler{slots: map[*syntax.Variable]int{}, functions: map[*syntax.Variable]*closureFunction{}}.function(tree, &main)
		measure := func(design string, run func() Value) {
			b.Run(w.name+"/"+design, func(b *testing.B) {
				for b.Loop() {
					var result Value
					if _, err := m.Run(env, time.Minute, func() { result = run() }); err != nil || result != Int(w.want) {
						b.Fatal(err, result.Number())
					}
				}
			})
		}
		measure("registers", func() Value { return m.Apply(program.Main()) })
		measure("closures", func() Value {
			m.reserve(main.registers)
			result, _ := main.body(m, 0)
			return result
		})
	}
}
