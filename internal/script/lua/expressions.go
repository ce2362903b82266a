package lua

import (
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

// Here an expression may also be an operand, which has been compiled already.

var arithmeticOps = map[string]opcode{"+": opAdd, "-": opSubtract, "*": opMultiply, "/": opDivide, "%": opModulo, "^": opPower}

var comparisons = map[string]struct {
	op               opcode
	swapped, negated bool
}{
	"==": {op: opEqual}, "~=": {op: opEqual, negated: true},
	"<": {op: opLess}, ">": {op: opLess, swapped: true},
	"<=": {op: opLessOrEqual}, ">=": {op: opLessOrEqual, swapped: true},
}

func (c *compiler) constant(v Value) operand {
	var key any = v
	if v.Kind() == StringKind {
		key, c.program.longestString = v.Text(), max(c.program.longestString, len(v.Text()))
	}
	if _, known := c.constantsAt[key]; !known {
		c.limit(len(c.constants), math.MaxInt16, "constants")
		c.constantsAt[key], c.constants = ^operand(len(c.constants)), append(c.constants, v)
	}
	return c.constantsAt[key]
}

// known returns an expression's value, if that is the same in every run. Libraries are frozen, so redis.call is such a one.
func (c *compiler) known(e syntax.Expr) (v Value, ok bool) {
	switch e := e.(type) {
	case syntax.Nil:
		return Value{}, true
	case syntax.Bool:
		v = Bool(bool(e))
	case syntax.Number:
		v = Number(float64(e))
	case syntax.String:
		v = Constant(string(e))
	case *syntax.Global:
		v = c.globals.Field(e.Name)
	case *syntax.Index:
		library, isGlobal := e.Table.(*syntax.Global)
		if key, isName := e.Key.(syntax.String); isGlobal && isName {
			v = c.globals.Field(library.Name).Table().Field(string(key))
		}
	}
	return v, !v.IsNil()
}

// inPlace returns where an expression's value is, if it takes no instruction to get it.
func (c *compiler) inPlace(e syntax.Expr) (operand, bool) {
	if v, ok := c.known(e); ok {
		return c.constant(v), true
	} else if v, ok := e.(*syntax.Variable); ok && !v.Captured {
		return operand(c.homes[v]), true
	}
	o, ok := e.(operand)
	return o, ok
}

func (c *compiler) operand(e syntax.Expr) operand {
	if o, ok := c.inPlace(e); ok {
		return o
	}
	return c.push(e)
}

// operands reads the function's own variables last, as Lua does. That shows in n + f(), if f changes n.
func (c *compiler) operands(list ...syntax.Expr) (o [3]operand) {
	for _, late := range []bool{false, true} {
		for i, e := range list {
			if late == c.owns(e) {
				o[i] = c.operand(e)
			}
		}
	}
	return o
}

// owns reports whether an expression is one of the function's own variables.
func (c *compiler) owns(e syntax.Expr) bool {
	v, ok := e.(*syntax.Variable)
	return ok && v.Owner == c.source
}

func (c *compiler) register(o operand) int {
	if o < 0 {
		o = c.push(o)
	}
	return int(o)
}

// push puts one value into the first free register, and takes that.
func (c *compiler) push(e syntax.Expr) operand {
	c.into(c.free, e)
	return operand(c.reserve(1))
}

// pushAll returns the number of values, or all.
func (c *compiler) pushAll(list []syntax.Expr) operand {
	for i, e := range list {
		if i == len(list)-1 && syntax.IsMultiple(e) {
			c.multiple(e, all)
			return all
		}
		c.push(e)
	}
	return operand(len(list))
}

func (c *compiler) pushExactly(want int, list []syntax.Expr) {
	end := c.free + want
	for i, e := range list {
		if lacking := want - i; i == len(list)-1 && lacking > 1 && syntax.IsMultiple(e) {
			c.multiple(e, operand(lacking))
			c.reserve(lacking)
		} else {
			c.push(e)
		}
	}
	for c.free < end {
		c.push(syntax.Nil{})
	}
	c.release(end)
}

// multiple puts the values of a call or of the dots into the free registers, but does not take them.
func (c *compiler) multiple(e syntax.Expr, want operand) {
	if call, ok := e.(*syntax.Call); ok {
		c.call(call, want)
	} else {
		c.emit(opDots, c.free, 0, want)
	}
}

func (c *compiler) call(e *syntax.Call, want operand) {
	at, callee, self := c.free, e.Function, operand(0)
	defer c.release(at)
	if e.Method == "" {
		c.push(e.Function)
	} else {
		object := c.operand(e.Function)
		c.release(at)
		c.line, callee, self = e.Line, method(e.Method), 1
		c.emit(opMethod, c.reserve(2), object, c.constant(Constant(e.Method)), e.Function)
	}
	count := c.pushAll(e.Args)
	if c.line = e.Line; count != all {
		count += self
	}
	c.emit(opCall, at, count, want, callee)
}

// into puts one value into a register. If that is a variable's, the expression may use it, so only the last instruction writes it.
func (c *compiler) into(to int, e syntax.Expr) {
	scratch := c.free
	defer c.release(scratch)
	from, ok := c.inPlace(e)
	if !ok {
		if c.inOneStep(to, e) {
			return
		}
		c.inSteps(e)
		from = operand(scratch)
	}
	if from != operand(to) {
		c.emit(opMove, to, from, 0)
	}
}

// inOneStep compiles an expression if a single instruction makes its value.
func (c *compiler) inOneStep(to int, e syntax.Expr) bool {
	switch e := e.(type) {
	case *syntax.Variable:
		if e.Owner == c.source {
			c.emit(opLoad, to, operand(c.homes[e]), 0)
		} else {
			c.emit(opLoadOwn, to, operand(c.cellOf(e)), 0)
		}
	case *syntax.Global:
		c.line = e.Line
		c.emit(opGlobal, to, c.constant(Constant(e.Name)), 0)
	case *syntax.Index:
		c.apply(opGet, to, e.Line, e.Table, e.Key)
	case *syntax.Function:
		c.inner = append(c.inner, c.compileFunction(e))
		c.emit(opClosure, to, operand(len(c.inner)-1), 0)
	case syntax.PackedDots:
		c.emit(opPackDots, to, 0, 0)
	case *syntax.Unary:
		op, ok := map[string]opcode{"-": opNegate, "#": opLength}[e.Operator]
		if ok {
			c.apply(op, to, e.Line, e.Operand)
		}
		return ok
	case *syntax.Binary:
		op, ok := arithmeticOps[e.Operator]
		if ok {
			c.apply(op, to, e.Line, e.Left, e.Right)
		} else if ok = e.Operator == ".."; ok {
			c.concat(to, e)
		}
		return ok
	default:
		return false
	}
	return true
}

// apply emits an instruction with one or two operands.
func (c *compiler) apply(op opcode, a, line int, operands ...syntax.Expr) int {
	o := c.operands(operands...)
	c.line = line
	return c.emit(op, a, o[0], o[len(operands)-1], operands...)
}

func (c *compiler) concat(to int, e *syntax.Binary) {
	first := c.push(e.Left)
	for {
		next, ok := e.Right.(*syntax.Binary)
		if !ok || next.Operator != ".." {
			break
		}
		e = next
		c.push(e.Left)
	}
	last := c.push(e.Right)
	c.line = e.Line
	c.emit(opConcat, to, first, last, e.Left, e.Right)
}

// inSteps builds a value in the first free register.
func (c *compiler) inSteps(e syntax.Expr) {
	to := c.free
	switch e := e.(type) {
	case *syntax.Call, syntax.Dots:
		c.multiple(e, 1)
		return
	case *syntax.First:
		c.multiple(e.Of, 1)
		return
	case *syntax.Table:
		c.table(e)
		return
	case *syntax.Chain:
		for _, part := range e.Parts {
			c.into(to, part)
		}
		return
	case *syntax.Binary:
		if e.Operator == "and" || e.Operator == "or" {
			c.into(to, e.Left)
			decided := c.jumpIf(e.Operator == "or", operand(to))
			c.into(to, e.Right)
			c.land(decided...)
			return
		}
	}
	isTrue := c.jumpIf(true, e) // It is a comparison, or a not.
	c.into(to, syntax.Bool(false))
	done := c.jump()
	c.land(isTrue...)
	c.into(to, syntax.Bool(true))
	c.land(done)
}

// jumpIf returns the jumps that are taken if an expression has the given truth.
func (c *compiler) jumpIf(truth bool, e syntax.Expr) (jumps []int) {
	defer c.release(c.free)
	if not, ok := e.(*syntax.Unary); ok && not.Operator == "not" {
		return c.jumpIf(!truth, not.Operand)
	}
	binary, isBinary := e.(*syntax.Binary)
	if isBinary && (binary.Operator == "and" || binary.Operator == "or") {
		decisive := binary.Operator == "or"
		decided := c.jumpIf(decisive, binary.Left)
		if jumps = c.jumpIf(truth, binary.Right); truth == decisive {
			return append(decided, jumps...)
		}
		c.land(decided...)
		return jumps
	}
	var at int
	if isBinary && comparisons[binary.Operator].op != 0 {
		how := comparisons[binary.Operator]
		at, truth = c.apply(how.op, 0, binary.Line, binary.Left, binary.Right), truth != how.negated
		if in := &c.instructions[at]; how.swapped {
			in.b, in.c = in.c, in.b
		}
	} else {
		at = c.emit(opTest, 0, c.operand(e), 0)
	}
	c.instructions[at].when = truth
	return []int{at}
}

func (c *compiler) table(e *syntax.Table) {
	const pendingMax = 50 // So many items wait in registers before they are stored.
	table, stored, pending := c.reserve(1), 0, 0
	items := len(slices.DeleteFunc(slices.Clone(e.Fields), func(f syntax.Field) bool { return f.Key != nil }))
	c.emit(opNewTable, table, operand(min(items, math.MaxInt16)), operand(min(len(e.Fields)-items, math.MaxInt16)))
	flush := func(count int) {
		c.emit(opSetItems, stored, operand(table), operand(count))
		c.release(table + 1)
		stored, pending = stored+pending, 0
	}
	for i, f := range e.Fields {
		switch {
		case f.Key != nil:
			c.store(&syntax.Index{Table: operand(table), Key: f.Key, Line: f.Line}, f.Value)
		case i == len(e.Fields)-1 && syntax.IsMultiple(f.Value):
			c.multiple(f.Value, all)
			flush(all)
		default:
			c.push(f.Value)
			if pending++; pending == pendingMax {
				flush(pending)
			}
		}
	}
	if pending > 0 {
		flush(pending)
	}
}
