package lua

import (
	"fmt"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

const (
	registersMax = 1000
	capturesMax  = 60 // This is Lua's own limit.
)

// A Program is a compiled script. Goroutines may share it.
type Program struct {
	main          function
	longestString int
}

// Compile takes time in proportion to the source. Its error is a *syntax.Error.
func (e *Environment) Compile(source string) (_ *Program, err error) {
	tree, err := syntax.Parse(source)
	if err != nil {
		return nil, err
	}
	defer syntax.Catch(&err)
	p := new(Program)
	outermost := compiler{Environment: e, program: p, homes: map[*syntax.Variable]int{}, line: 1}
	p.main = function{code: outermost.compileFunction(tree), shared: true}
	return p, nil
}

// A compiler makes the code of one function. It gives out registers as a stack: first to variables, and above those to what an expression needs for a moment.
type compiler struct {
	*Environment
	program *Program
	homes   map[*syntax.Variable]int // These are their registers.
	outer   *compiler
	source  *syntax.Function

	*code
	free        int // This is the first register that is not in use.
	line        int
	captured    []*syntax.Variable // They match code.captures.
	constantsAt map[any]operand
	namesAt     map[string]uint16
	breaks      []int // These jumps leave the innermost loop.
}

func (c *compiler) compileFunction(f *syntax.Function) *code {
	inner := compiler{
		Environment: c.Environment, program: c.program, homes: c.homes, outer: c, source: f, line: c.line,
		code:        &code{parameters: len(f.Parameters), hasDots: f.HasDots, names: []string{""}},
		constantsAt: map[any]operand{}, namesAt: map[string]uint16{"": 0},
	}
	inner.reserve(len(f.Parameters))
	inner.declare(f.Parameters)
	inner.block(f.Body)
	inner.emit(opReturn, 0, 0, 0)
	return inner.code
}

func (c *compiler) limit(n, most int, what string) {
	if n > most {
		panic(&syntax.Error{Line: c.line, Why: fmt.Sprintf("a function needs more than %d %s", most, what)})
	}
}

// reserve takes so many registers, and returns the first.
func (c *compiler) reserve(n int) int {
	c.free += n
	c.registers = max(c.registers, c.free+1) // An expression may use the first free one before it takes it.
	c.limit(c.free, registersMax, "registers")
	return c.free - n
}

func (c *compiler) release(from int) { c.free = from }

// emit adds an instruction, and returns its place. Its errors may name the given operands.
func (c *compiler) emit(op opcode, a int, b, third operand, named ...syntax.Expr) int {
	at := site{line: int32(c.line)}
	for i, e := range named {
		name := c.nameOf(e)
		if _, known := c.namesAt[name]; !known && len(c.names) < math.MaxUint16 {
			c.namesAt[name], c.names = uint16(len(c.names)), append(c.names, name)
		}
		at.operands[i] = c.namesAt[name]
	}
	c.instructions, c.sites = append(c.instructions, instruction{op: op, a: int32(a), b: b, c: third}), append(c.sites, at)
	return len(c.instructions) - 1
}

// A method stands for the function of a call such as s:upper(), in errors.
type method string

func (c *compiler) nameOf(e syntax.Expr) string {
	switch e := e.(type) {
	case *syntax.Variable:
		if e.Owner != c.source {
			return "upvalue '" + e.Name + "'"
		}
		return "local '" + e.Name + "'"
	case *syntax.Global:
		return "global '" + e.Name + "'"
	case *syntax.Index:
		if key, ok := e.Key.(syntax.String); ok {
			return "field '" + string(key) + "'"
		}
		return "field '?'"
	case method:
		return "method '" + string(e) + "'"
	}
	return ""
}

func (c *compiler) jump() int { return c.emit(opJump, 0, 0, 0) }

// aim gives jumps their target.
func (c *compiler) aim(target int, jumps ...int) {
	for _, j := range jumps {
		c.instructions[j].a = int32(target)
	}
}

// land aims jumps at the next instruction.
func (c *compiler) land(jumps ...int) { c.aim(len(c.instructions), jumps...) }

// declare makes the last registers the homes of variables.
func (c *compiler) declare(variables []*syntax.Variable) {
	for i, v := range variables {
		if c.homes[v] = c.free - len(variables) + i; v.Captured {
			c.emit(opNewCell, c.homes[v], 0, 0)
		}
	}
}

// cellOf returns the number of the function's cell for a variable of an outer one.
func (c *compiler) cellOf(v *syntax.Variable) int {
	if i := slices.Index(c.captured, v); i >= 0 {
		return i
	}
	from := capture{inRegister: true, index: c.homes[v]}
	if v.Owner != c.outer.source {
		from = capture{index: c.outer.cellOf(v)}
	}
	c.captured, c.captures = append(c.captured, v), append(c.captures, from)
	c.limit(len(c.captured), capturesMax, "upvalues")
	return len(c.captured) - 1
}

func (c *compiler) block(b syntax.Block) {
	defer c.release(c.free)
	c.statements(b)
}

func (c *compiler) statements(b syntax.Block) {
	for _, s := range b {
		if local, ok := s.(*syntax.Local); ok {
			c.pushExactly(len(local.Variables), local.Values)
			c.declare(local.Variables)
		} else {
			c.statement(s)
		}
	}
}

func (c *compiler) statement(s syntax.Statement) {
	defer c.release(c.free)
	switch s := s.(type) {
	case syntax.Block:
		c.block(s)
	case *syntax.Call:
		c.call(s, 0)
	case *syntax.Assign:
		c.assign(s)
	case *syntax.If:
		c.conditional(s)
	case *syntax.Return:
		c.leave(s.Values)
	case syntax.Break:
		c.breaks = append(c.breaks, c.jump())
	default:
		outer := c.breaks
		c.breaks = nil
		c.loop(s)
		c.land(c.breaks...)
		c.breaks = outer
	}
}

func (c *compiler) conditional(s *syntax.If) {
	var done []int
	for i, block := range s.Blocks {
		var skips []int
		if i < len(s.Conditions) {
			skips = c.jumpIf(false, s.Conditions[i])
		}
		if c.block(block); i < len(s.Blocks)-1 {
			done = append(done, c.jump())
		}
		c.land(skips...)
	}
	c.land(done...)
}

func (c *compiler) loop(s syntax.Statement) {
	start := len(c.instructions)
	switch s := s.(type) {
	case *syntax.While:
		c.breaks = c.jumpIf(false, s.Condition)
		c.block(s.Body)
		c.aim(start, c.jump())
	case *syntax.Repeat:
		c.statements(s.Body)
		c.aim(start, c.jumpIf(false, s.Until)...)
	case *syntax.For:
		c.forLoop(s)
	}
}

// forLoop keeps its three values just below its variables, and has its test after its body.
func (c *compiler) forLoop(s *syntax.For) {
	values := operand(c.free)
	c.pushExactly(3, s.Values)
	c.line = s.Line
	entry := c.emit(opBeginCount, 0, values, 0)
	variables := c.reserve(len(s.Variables))
	c.declare(s.Variables)
	c.block(s.Body)
	c.land(entry)
	if c.line = s.Line; s.Numeric {
		c.emit(opCount, entry+1, values, 0)
		return
	}
	c.instructions[entry].op = opJump
	c.reserve(2) // These are for the iterator's arguments.
	c.emit(opIterate, variables, 2, operand(len(s.Variables)))
	c.emit(opContinue, entry+1, operand(variables), 0)
}

func (c *compiler) leave(values []syntax.Expr) {
	if len(values) == 1 && !syntax.IsMultiple(values[0]) {
		c.emit(opReturn, c.register(c.operand(values[0])), 1, 0)
		return
	}
	first := c.free
	count := c.pushAll(values)
	if len(values) == 1 && values[0] != (syntax.Dots{}) {
		c.instructions[len(c.instructions)-1].op = opTailCall
	}
	c.emit(opReturn, first, count, 0)
}

// assign works out all the tables and keys, then all the values, and then stores from right to left, as Lua does.
func (c *compiler) assign(s *syntax.Assign) {
	if len(s.Targets) == 1 && len(s.Values) == 1 {
		c.store(s.Targets[0], s.Values[0])
		return
	}
	c.limit(len(s.Targets), registersMax, "registers")
	for i, target := range s.Targets {
		if index, ok := target.(*syntax.Index); ok {
			for _, part := range []*syntax.Expr{&index.Table, &index.Key} {
				if !c.owns(*part) || slices.Contains(s.Targets[i:], *part) {
					*part = c.push(*part)
				}
			}
		}
	}
	first := c.free
	c.pushExactly(len(s.Targets), s.Values)
	for i, target := range slices.Backward(s.Targets) {
		c.store(target, operand(first+i))
	}
}

func (c *compiler) store(target, value syntax.Expr) {
	defer c.release(c.free)
	switch target := target.(type) {
	case *syntax.Global: // This can only fail, but not before it is reached.
		c.store(&syntax.Index{Table: c.constant(c.globals.Value()), Key: syntax.String(target.Name), Line: target.Line}, value)
	case *syntax.Index:
		o := c.operands(target.Table, target.Key, value)
		c.line = target.Line
		c.emit(opSet, c.register(o[0]), o[1], o[2], target.Table)
	case *syntax.Variable:
		switch {
		case target.Owner != c.source:
			c.emit(opStoreOwn, c.cellOf(target), c.operand(value), 0)
		case target.Captured:
			c.emit(opStore, c.homes[target], c.operand(value), 0)
		default:
			c.into(c.homes[target], value)
		}
	}
}
