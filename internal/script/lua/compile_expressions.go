package lua

import (
	"math"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

// into computes an expression's first value. The register is either the first free one, or a variable's, which only the last instruction writes.
func (c *compiler) into(to uint8, e syntax.Expression) {
	if k, ok := c.constant(e); ok {
		c.emit(instruction{op: opConstant, a: to, k: k})
		return
	}
	first := c.next()
	switch e := bare(e).(type) {
	case *syntax.Local:
		c.variable(to, e.Variable)
	case *syntax.Global:
		c.global(to, e)
	case *syntax.Index:
		c.index(to, e)
	case *syntax.Dots:
		c.emit(instruction{op: opDots, a: first, c: 1})
		c.move(to, first)
	case *syntax.Call:
		c.call(e, 1)
		c.move(to, first)
	case *syntax.Table:
		c.table(e)
		c.move(to, first)
	case *syntax.Function:
		c.emit(instruction{op: opNewClosure, a: to, k: (&closure{prototype: c.inner(e)}).value()})
	case *syntax.Unary:
		c.emitAt(e.Line, instruction{op: unaryOpcodes[e.Operator], a: to, b: c.operand(e.Operand)}, c.originOf(e.Operand))
	case *syntax.Binary:
		c.binary(to, e)
	}
	c.release(first)
}

var (
	unaryOpcodes      = map[string]opcode{"-": opNegate, "#": opLength, "not": opNot}
	arithmeticOpcodes = map[string]opcode{"+": opAdd, "-": opSubtract, "*": opMultiply, "/": opDivide, "%": opModulo, "^": opPower}
)

func (c *compiler) move(to, from uint8) {
	if to != from {
		c.emit(instruction{op: opMove, a: to, b: from})
	}
}

// push computes an expression's first value in a new register.
func (c *compiler) push(e syntax.Expression) uint8 {
	c.into(c.next(), e)
	return c.reserve(1)
}

func (c *compiler) pushConstant(k Value) uint8 {
	to := c.reserve(1)
	c.emit(instruction{op: opConstant, a: to, k: k})
	return to
}

// ownVariable returns the variable that an expression names, if that has a register in this function.
func (c *compiler) ownVariable(e syntax.Expression) *syntax.Variable {
	if local, ok := bare(e).(*syntax.Local); ok && local.Owner == c.tree && !c.bindings[local.Variable].isConstant {
		return local.Variable
	}
	return nil
}

// operand returns a register that has an expression's value.
func (c *compiler) operand(e syntax.Expression) uint8 {
	if v := c.ownVariable(e); v != nil && !inCell(v) {
		return c.bindings[v].register
	}
	return c.push(e)
}

// operands is for two of one instruction. In C, that reads a function's own variable only as it runs, and so sees what the other operand has done to it.
func (c *compiler) operands(left, right syntax.Expression) (l, r uint8) {
	if c.ownVariable(left) != nil {
		r = c.operand(right)
		return c.operand(left), r
	}
	l = c.operand(left)
	return l, c.operand(right)
}

// holder returns a register that has a variable's value, or its cell. It uses the spare one for a variable of an outer function.
func (c *compiler) holder(v *syntax.Variable, spare uint8) uint8 {
	if v.Owner == c.tree {
		return c.bindings[v].register
	}
	c.emit(instruction{op: opCaptured, a: spare, b: c.capture(v)})
	return spare
}

func (c *compiler) variable(to uint8, v *syntax.Variable) {
	if from := c.holder(v, to); inCell(v) {
		c.emit(instruction{op: opLoadCell, a: to, b: from})
	} else {
		c.move(to, from)
	}
}

// global is for one that is not a constant. Unless it is an input, looking for it in _G raises the error.
func (c *compiler) global(to uint8, e *syntax.Global) {
	if v := c.env.globals.Field(e.Name); v.tag() == tagInput {
		c.emit(instruction{op: opInput, a: to, x: int32(v.input())})
	} else {
		c.index(to, asField(e))
	}
}

func asField(e *syntax.Global) *syntax.Index {
	return &syntax.Index{Object: &syntax.Global{Name: "_G"}, Key: &syntax.Literal{Value: e.Name}, Line: e.Line}
}

func (c *compiler) index(to uint8, e *syntax.Index) {
	in := instruction{op: opGet, a: to}
	switch key, _ := c.constant(e.Key); {
	case isName(key):
		in.op, in.b, in.k, in.x = opGetField, c.operand(e.Object), key, int32(hash(key))
	case key.IsNumber() && 1 <= key.Number() && key.Number() <= math.MaxInt32 && key == Int(int(key.Number())):
		in.op, in.b, in.k, in.x = opGetAt, c.operand(e.Object), key, int32(key.Number())-1
	default:
		in.b, in.c = c.operands(e.Object, e.Key)
	}
	c.emitAt(e.Line, in, c.originOf(e.Object))
}

func (c *compiler) binary(to uint8, e *syntax.Binary) {
	switch op, isArithmetic := arithmeticOpcodes[e.Operator]; {
	case isArithmetic:
		c.arithmetic(instruction{op: op, a: to}, e)
	case e.Operator == "..":
		c.concat(to, e)
	case e.Operator == "and" || e.Operator == "or":
		first := c.next()
		c.into(first, e.Left)
		settled := c.emit(instruction{op: opTest, a: bit(e.Operator == "or"), b: first})
		c.into(first, e.Right)
		c.land(settled)
		c.move(to, first)
	default:
		holds := c.compare(e, true)
		c.emit(instruction{op: opConstant, a: to, k: False})
		end := c.emit(instruction{op: opJump})
		c.land(holds)
		c.emit(instruction{op: opConstant, a: to, k: True})
		c.land(end)
	}
}

func (c *compiler) arithmetic(in instruction, e *syntax.Binary) {
	if k, _ := c.constant(e.Right); k.IsNumber() {
		in.op, in.b, in.k = in.op-opAdd+opAddK, c.operand(e.Left), k
	} else {
		in.b, in.c = c.operands(e.Left, e.Right)
	}
	c.emitAt(e.Line, in, c.originOf(e.Left), c.originOf(e.Right))
}

// concat joins a whole chain with one instruction.
func (c *compiler) concat(to uint8, e *syntax.Binary) {
	in := instruction{op: opConcat, a: to, b: c.next()}
	var origins []origin
	for rest := syntax.Expression(e); rest != nil; {
		part := rest
		if link, ok := bare(rest).(*syntax.Binary); ok && link.Operator == ".." {
			part, rest = link.Left, link.Right
		} else {
			rest = nil
		}
		in.c, origins = c.push(part), append(origins, c.originOf(part))
	}
	c.emitAt(e.Line, in, origins...)
}

// isOpen reports whether an expression may have any number of values.
func isOpen(e syntax.Expression) bool {
	switch e.(type) {
	case *syntax.Call, *syntax.Dots:
		return true
	}
	return false
}

// spread leaves so many values of an open expression from the first free register on. It does not reserve them.
func (c *compiler) spread(e syntax.Expression, wanted uint8) {
	if call, ok := e.(*syntax.Call); ok {
		c.call(call, wanted)
	} else {
		c.emit(instruction{op: opDots, a: c.next(), c: wanted})
	}
}

// pushAll pushes all the values of a list, and returns their number, which may be open.
func (c *compiler) pushAll(list []syntax.Expression) uint8 {
	for i, e := range list {
		if i == len(list)-1 && isOpen(e) {
			c.spread(e, open)
			return open
		}
		c.push(e)
	}
	return uint8(len(list))
}

// pushExactly pushes a list's values, cut or padded to the wanted number, and returns the first register.
func (c *compiler) pushExactly(list []syntax.Expression, wanted int) uint8 {
	first := c.reserve(wanted)
	c.release(first)
	for i, e := range list {
		if lacking := wanted - i; i == len(list)-1 && isOpen(e) && lacking > 0 {
			c.spread(e, uint8(lacking))
			c.reserve(lacking)
		} else {
			c.push(e)
		}
	}
	for c.free < int(first)+wanted {
		c.pushConstant(Nil)
	}
	c.release(first + uint8(wanted))
	return first
}

// call leaves so many results from the first free register on. It does not reserve them.
func (c *compiler) call(e *syntax.Call, wanted uint8) {
	in, callee := instruction{op: opCall, a: c.next(), c: wanted}, c.originOf(e.Callee)
	if e.Method != "" {
		name := c.text(e.Method)
		method := instruction{op: opMethod, a: in.a, b: c.operand(e.Callee), x: int32(c.env.strings.find(name)), k: name}
		c.emitAt(e.Line, method, callee)
		c.release(in.a)
		c.reserve(2)
		callee = origin{methodOrigin, e.Method}
	} else if k, _ := c.constant(e.Callee); k.IsNative() {
		in.op, in.k = opCallNative, k
		c.reserve(1)
	} else {
		c.push(e.Callee)
	}
	if in.b = c.pushAll(e.Arguments); in.b != open {
		in.b = uint8(c.free) - in.a - 1
	}
	c.emitAt(e.Line, in, callee)
	c.release(in.a)
}

// table builds one in the first free register.
func (c *compiler) table(e *syntax.Table) {
	const batchMax = 50
	t := c.reserve(1)
	made := c.emit(instruction{op: opNewTable, a: t})
	stored, pending, others := 0, 0, 0
	flush := func(count uint8) {
		c.emit(instruction{op: opSetList, a: t, b: count, x: int32(stored)})
		c.release(t + 1)
		stored, pending = stored+pending, 0
	}
	for i, field := range e.Fields {
		if pending == batchMax {
			flush(batchMax)
		}
		switch {
		case field.Key != nil:
			first := c.next()
			c.store(target{object: held{register: t}, key: c.holdKey(field.Key)}, c.operand(field.Value), field.Line)
			c.release(first)
			others++
		case i == len(e.Fields)-1 && isOpen(field.Value):
			c.spread(field.Value, open)
			flush(open)
		default:
			c.push(field.Value)
			pending++
		}
	}
	if pending > 0 {
		flush(uint8(pending))
	}
	c.code[made].x, c.code[made].b = int32(stored), uint8(min(others, math.MaxUint8))
}
