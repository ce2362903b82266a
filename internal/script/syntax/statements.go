package syntax

import "fmt"

// These are the limits of Lua's own compiler.
const nestingMax, variablesMax = 200, 200

type parser struct {
	scanner
	nesting  int
	visible  map[string]*Variable
	declared []*Variable // These are in scope, oldest first.
	scope
}

// A scope is what the parser knows of the function that it is in.
type scope struct {
	function      *Function
	firstVariable int // This is where its own begin in parser.declared.
	loops         int
	usesDots      bool
}

// Parse returns a source as a function with dots, or an *Error.
func Parse(source string) (main *Function, err error) {
	defer Catch(&err)
	main = &Function{HasDots: true}
	p := &parser{scanner: scanner{rest: source, line: 1}, visible: map[string]*Variable{}, scope: scope{function: main}}
	p.advance()
	main.Body = p.block()
	p.expect(end)
	return main, nil
}

// Catch is deferred by a function below which an *Error is a panic.
func Catch(err *error) {
	switch fault := recover().(type) {
	case nil:
	case *Error:
		*err = fault
	default:
		panic(fault)
	}
}

func (p *parser) accept(kind string) bool {
	if p.kind != kind {
		return false
	}
	p.advance()
	return true
}

func (p *parser) expect(kind string) (value string) {
	if value = p.value; !p.accept(kind) {
		p.fail("'%s' expected", kind)
	}
	return value
}

func (p *parser) descend() {
	if p.nesting++; p.nesting > nestingMax {
		p.fail("too many levels of nesting")
	}
}

func (p *parser) declare(names ...string) (variables []*Variable) {
	for _, name := range names {
		v := &Variable{Name: name, Owner: p.function, shadows: p.visible[name]}
		p.visible[name], p.declared, variables = v, append(p.declared, v), append(variables, v)
	}
	if len(p.declared)-p.firstVariable > variablesMax {
		panic(&Error{p.line, fmt.Sprintf("a function has more than %d local variables", variablesMax)})
	}
	return variables
}

// forget ends the scope of all variables but the first so many.
func (p *parser) forget(kept int) {
	for len(p.declared) > kept {
		v := p.declared[len(p.declared)-1]
		p.visible[v.Name], p.declared = v.shadows, p.declared[:len(p.declared)-1]
	}
}

func (p *parser) block() Block {
	defer p.forget(len(p.declared))
	return p.statements()
}

func (p *parser) atBlockEnd() bool {
	return p.kind == end || p.kind == "end" || p.kind == "else" || p.kind == "elseif" || p.kind == "until"
}

// statements leaves the block's variables in scope.
func (p *parser) statements() (b Block) {
	p.descend()
	for last := false; !last && !p.atBlockEnd(); p.accept(";") {
		last = p.kind == "return" || p.kind == "break"
		b = p.appendStatement(b)
	}
	p.nesting--
	return b
}

func (p *parser) appendStatement(b Block) Block {
	switch line := p.line; {
	case p.accept("if"):
		return append(b, p.conditional())
	case p.accept("while"):
		return append(b, &While{Condition: p.expr(0), Body: p.loopBody()})
	case p.accept("for"):
		return append(b, p.forLoop(line))
	case p.accept("repeat"):
		defer p.forget(len(p.declared))
		p.loops++
		body := p.statements()
		p.loops--
		p.expect("until")
		return append(b, &Repeat{body, p.expr(0)})
	case p.accept("do"):
		b = append(b, p.block())
		p.expect("end")
		return b
	case p.accept("function"):
		return append(b, p.namedFunction(line))
	case p.accept("local"):
		return p.appendLocal(b)
	case p.accept("return"):
		if p.atBlockEnd() || p.kind == ";" {
			return append(b, &Return{})
		}
		return append(b, &Return{p.exprs()})
	case p.accept("break"):
		if p.loops == 0 {
			p.fail("no loop to break")
		}
		return append(b, Break{})
	}
	return append(b, p.callOrAssignment())
}

func (p *parser) conditional() *If {
	s := new(If)
	for more := true; more; more = p.accept("elseif") {
		s.Conditions = append(s.Conditions, p.expr(0))
		p.expect("then")
		s.Blocks = append(s.Blocks, p.block())
	}
	if p.accept("else") {
		s.Blocks = append(s.Blocks, p.block())
	}
	p.expect("end")
	return s
}

func (p *parser) loopBody() Block {
	p.expect("do")
	p.loops++
	body := p.block()
	p.loops--
	p.expect("end")
	return body
}

func (p *parser) names() (names []string) {
	for more := true; more; more = p.accept(",") {
		names = append(names, p.expect(name))
	}
	return names
}

func (p *parser) forLoop(line int) *For {
	defer p.forget(len(p.declared))
	s, names := &For{Line: line}, p.names()
	if s.Numeric = len(names) == 1 && p.accept("="); s.Numeric {
		first := p.expr(0)
		p.expect(",")
		if s.Values = []Expr{first, p.expr(0), Number(1)}; p.accept(",") {
			s.Values[2] = p.expr(0)
		}
	} else {
		p.expect("in")
		s.Values = p.exprs()
	}
	s.Variables = p.declare(names...)
	s.Body = p.loopBody()
	return s
}

func (p *parser) namedFunction(line int) *Assign {
	target, isMethod := p.variable(), false
	for !isMethod && (p.kind == "." || p.kind == ":") {
		isMethod = p.kind == ":"
		p.advance()
		target = &Index{target, String(p.expect(name)), line}
		p.descend()
		defer func() { p.nesting-- }()
	}
	if isMethod {
		return &Assign{[]Expr{target}, []Expr{p.functionBody("self")}}
	}
	return &Assign{[]Expr{target}, []Expr{p.functionBody()}}
}

func (p *parser) appendLocal(b Block) Block {
	if p.accept("function") {
		declared := p.declare(p.expect(name))
		return append(b, &Local{Variables: declared}, &Assign{[]Expr{declared[0]}, []Expr{p.functionBody()}})
	}
	s, names := new(Local), p.names()
	if p.accept("=") {
		s.Values = p.exprs()
	}
	s.Variables = p.declare(names...)
	return append(b, s)
}

func (p *parser) callOrAssignment() Statement {
	s := new(Assign)
	for more := true; more; more = p.accept(",") {
		e, assignable := p.suffixed()
		if call, ok := e.(*Call); ok && s.Targets == nil {
			return call
		} else if !assignable {
			p.fail("syntax error")
		}
		s.Targets = append(s.Targets, e)
	}
	p.expect("=")
	s.Values = p.exprs()
	return s
}

func (p *parser) functionBody(parameters ...string) *Function {
	f, outer := new(Function), p.scope
	p.scope = scope{function: f, firstVariable: len(p.declared)}
	p.expect("(")
	for more := p.kind != ")"; more; more = !f.HasDots && p.accept(",") {
		if f.HasDots = p.accept("..."); !f.HasDots {
			parameters = append(parameters, p.expect(name))
		}
	}
	p.expect(")")
	f.Parameters = p.declare(parameters...)
	var arg Local
	if f.HasDots {
		arg.Variables, f.Body = p.declare("arg"), Block{&arg}
	}
	f.Body = append(f.Body, p.block()...)
	if !p.usesDots {
		arg.Values = []Expr{PackedDots{}}
	}
	p.expect("end")
	p.forget(p.firstVariable)
	p.scope = outer
	return f
}
