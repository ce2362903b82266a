package lua

import "github.com/harrowgate/tappet/internal/script/syntax"

func (c *compiler) block(b syntax.Block) {
	first := c.next()
	c.statements(b)
	c.release(first)
}

// statements leaves the registers of their variables reserved.
func (c *compiler) statements(b syntax.Block) {
	for _, s := range b {
		switch s := s.(type) {
		case *syntax.Declaration:
			c.declaration(s)
		case *syntax.LocalFunction:
			c.localFunction(s)
		default:
			first := c.next()
			c.statement(s)
			c.release(first)
		}
	}
}

func (c *compiler) declaration(s *syntax.Declaration) {
	if c.line = s.Line; len(s.Variables) != len(s.Values) {
		c.bindAll(s.Variables, c.pushExactly(s.Values, len(s.Variables)))
		return
	}
	for i, v := range s.Variables {
		if !c.bindConstant(v, s.Values[i]) {
			c.bind(v, c.push(s.Values[i]))
		}
	}
}

func (c *compiler) localFunction(s *syntax.LocalFunction) {
	switch v := s.Variable; {
	case c.bindConstant(v, s.Function):
	case inCell(v):
		c.bind(v, c.pushConstant(Nil))
		function := c.push(s.Function)
		c.store(target{variable: v}, function, s.Function.Line)
		c.release(function)
	default:
		c.bind(v, c.next())
		c.push(s.Function)
	}
}

// statement is for one that declares no variable.
func (c *compiler) statement(s syntax.Statement) {
	switch s := s.(type) {
	case syntax.Block:
		c.block(s)
	case *syntax.Call:
		c.call(s, 0)
	case *syntax.Assignment:
		c.assignment(s)
	case *syntax.If:
		c.ifStatement(s)
	case *syntax.Return:
		c.returnStatement(s.Values)
	case *syntax.Break:
		c.breaks.add(c.emit(instruction{op: opJump}))
	default:
		c.loop(s)
	}
}

func (c *compiler) ifStatement(s *syntax.If) {
	var done jumps
	for i, b := range s.Branches {
		var skipped jumps
		c.branch(b.Condition, false, &skipped)
		if c.block(b.Body); i < len(s.Branches)-1 || len(s.Else) > 0 {
			done.add(c.emit(instruction{op: opJump}))
		}
		c.land(skipped...)
	}
	c.block(s.Else)
	c.land(done...)
}

func (c *compiler) returnStatement(values []syntax.Expression) {
	if len(values) == 1 && !isOpen(values[0]) {
		c.emit(instruction{op: opReturn, a: c.operand(values[0]), b: 1})
		return
	}
	in := instruction{op: opReturn, a: c.next(), b: c.pushAll(values)}
	if len(values) == 1 && c.code[len(c.code)-1].op == opCall {
		c.code[len(c.code)-1].op = opTailCall
	}
	c.emit(in)
}

func (c *compiler) loop(s syntax.Statement) {
	outer, once, start := c.breaks, c.once, int32(len(c.code))
	c.breaks, c.once = new(jumps), false
	switch s := s.(type) {
	case *syntax.While:
		c.branch(s.Condition, false, c.breaks)
		c.block(s.Body)
		c.emit(instruction{op: opLoop, x: start})
	case *syntax.Repeat:
		c.statements(s.Body)
		c.branch(s.Condition, true, c.breaks)
		c.emit(instruction{op: opLoop, x: start})
	case *syntax.NumericFor:
		c.numericFor(s)
	case *syntax.GenericFor:
		c.genericFor(s)
	}
	c.land(*c.breaks...)
	c.breaks, c.once = outer, once
}

func (c *compiler) numericFor(s *syntax.NumericFor) {
	state := c.push(s.Start)
	c.push(s.Limit)
	c.push(s.Step)
	begin := c.emitAt(s.Line, instruction{op: opBeginCount, a: state})
	c.bind(s.Variable, c.reserve(1))
	c.block(s.Body)
	c.land(begin)
	c.emit(instruction{op: opCount, a: state, x: int32(begin + 1)})
}

func (c *compiler) genericFor(s *syntax.GenericFor) {
	const stateValues, pairValues = 3, 2
	state := c.pushExactly(s.Values, stateValues)
	begin := c.emit(instruction{op: opBeginEach, a: state})
	variables := max(len(s.Variables), pairValues)
	if variables > pairValues { // The machine sets only two from a table, so it must call the iterator.
		c.code[begin].op = opJump
	}
	c.bindAll(s.Variables, c.reserve(variables))
	c.block(s.Body)
	c.land(begin)
	c.emitAt(s.Line, instruction{op: opEach, a: state, c: uint8(variables), x: int32(begin + 1)})
}
