package lua

import (
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

// Compile takes time in proportion to the length of the source. The program must run in the same environment.
func Compile(source string, env *Environment) (*Program, error) {
	p, err := compile(source, env)
	if err != nil {
		return nil, fmt.Errorf("%s:%w", env.chunk, err)
	}
	return p, nil
}

func compile(source string, env *Environment) (_ *Program, err error) {
	main, err := syntax.Parse(source)
	if err != nil {
		return nil, err
	}
	defer syntax.Catch(&err)
	u := &unit{env: env, bindings: map[*syntax.Variable]binding{}, strings: map[string]Value{}}
	p := &Program{main: &closure{shared: true}}
	p.main.prototype = (&compiler{unit: u, tree: main, once: true, line: 1}).function()
	p.bytes = u.bytes
	return p, nil
}

// A unit is what the functions of one script share while they are compiled.
type unit struct {
	env      *Environment
	bindings map[*syntax.Variable]binding
	strings  map[string]Value
	bytes    int
}

// A binding says where a variable is. One that always has the same value in every run is nowhere, and costs nothing until it is used.
type binding struct {
	isConstant bool
	constant   Value
	register   uint8
}

// A compiler makes the code of one function. It panics with a *syntax.Error.
type compiler struct {
	*unit
	prototype
	tree     *syntax.Function
	captured []*syntax.Variable

	free   int    // The registers from here on are not in use.
	line   int    // This is for the instructions that have none of their own.
	once   bool   // The code at hand runs at most once in a run.
	breaks *jumps // These leave the innermost loop.
}

func (c *compiler) function() *prototype {
	f := c.tree
	c.parameters, c.variadic = len(f.Parameters), f.Variadic
	c.reserve(len(f.Parameters))
	c.bindAll(f.Parameters, 0)
	if f.Arg != nil && f.Arg.Used {
		if f.UsesDots {
			c.pushConstant(Nil)
		} else {
			c.emit(instruction{op: opArgTable, a: c.reserve(1)})
		}
		c.bind(f.Arg, uint8(c.free-1))
	}
	c.block(f.Body)
	c.emit(instruction{op: opReturn})

	p := c.prototype
	p.code, p.sites, p.origins = slices.Clone(p.code), slices.Clone(p.sites), slices.Clone(p.origins)
	c.bytes += prototypeBytes + closureBytes + cap(p.code)*instructionBytes + cap(p.origins)*originBytes
	return &p
}

// inner compiles a function that this one defines.
func (c *compiler) inner(f *syntax.Function) *prototype {
	inner := &compiler{unit: c.unit, tree: f, line: f.Line}
	for _, v := range f.Captures {
		switch b := c.bindings[v]; {
		case b.isConstant:
			continue
		case v.Owner == c.tree:
			inner.captures = append(inner.captures, source{at: b.register})
		default:
			inner.captures = append(inner.captures, source{captured: true, at: c.capture(v)})
		}
		inner.captured = append(inner.captured, v)
	}
	return inner.function()
}

// capture returns where among its captured values the function has a variable of an outer one.
func (c *compiler) capture(v *syntax.Variable) uint8 { return uint8(slices.Index(c.captured, v)) }

// inCell reports whether a variable is kept in a cell. Any other can be copied by the closures that use it.
func inCell(v *syntax.Variable) bool { return v.Captured && v.Assigned }

// bind gives a variable the register in which its first value is.
func (c *compiler) bind(v *syntax.Variable, register uint8) {
	if c.bindings[v] = (binding{register: register}); inCell(v) {
		c.emit(instruction{op: opNewCell, a: register})
	}
}

func (c *compiler) bindAll(variables []*syntax.Variable, first uint8) {
	for i, v := range variables {
		c.bind(v, first+uint8(i))
	}
}

// reserve returns the first of so many registers.
func (c *compiler) reserve(count int) uint8 {
	if c.free += count; c.free > registersMax {
		panic(&syntax.Error{Line: c.line, Text: "function or expression too complex"})
	}
	c.registers = max(c.registers, c.free)
	return uint8(c.free - count)
}

// release frees the registers from the given one on.
func (c *compiler) release(first uint8) { c.free = int(first) }

// next returns the first free register. An instruction may put its result there even if its operands use it meanwhile.
func (c *compiler) next() uint8 {
	first := c.reserve(1)
	c.release(first)
	return first
}

// emit adds an instruction, and returns its place.
func (c *compiler) emit(in instruction) int {
	c.code, c.sites = append(c.code, in), append(c.sites, site{int32(c.line), int32(len(c.origins))})
	return len(c.code) - 1
}

// emitAt is for an instruction that can fail. It takes the origins of the operands that the error may name.
func (c *compiler) emitAt(line int, in instruction, origins ...origin) int {
	c.line = line
	at := c.emit(in)
	c.origins = append(c.origins, origins...)
	return at
}

// jumps are the places of instructions whose target is not known yet.
type jumps []int

func (j *jumps) add(at int) { *j = append(*j, at) }

// land makes the next instruction their target.
func (c *compiler) land(places ...int) {
	for _, at := range places {
		c.code[at].x = int32(len(c.code))
	}
}

const methodOrigin = "method"

func (c *compiler) originOf(e syntax.Expression) origin {
	switch e := bare(e).(type) {
	case *syntax.Local:
		if e.Owner != c.tree {
			return origin{"upvalue", e.Name}
		}
		return origin{"local", e.Name}
	case *syntax.Global:
		return origin{"global", e.Name}
	case *syntax.Index:
		if key, ok := bare(e.Key).(*syntax.Literal); ok {
			if name, ok := key.Value.(string); ok {
				return origin{"field", name}
			}
		}
		return origin{"field", "?"}
	}
	return origin{}
}

// bare removes any parentheses.
func bare(e syntax.Expression) syntax.Expression {
	for {
		p, ok := e.(*syntax.Parentheses)
		if !ok {
			return e
		}
		e = p.Inner
	}
}
