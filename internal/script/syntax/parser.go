package syntax

import (
	"fmt"
	"slices"
)

// These are Lua's own limits.
const (
	levelsMax    = 200
	variablesMax = 200
	capturesMax  = 60
)

// A parser panics with an *Error.
type parser struct {
	lexer
	level   int
	scope   *scope
	visible map[string][]*Variable // The last of each name hides the others.
}

// A scope is a function that is being parsed.
type scope struct {
	*Function
	outer     *scope
	variables []*Variable // These are in force.
	loops     int
}

// Parse returns a script as a variadic function. Its error is an *Error.
func Parse(source string) (main *Function, err error) {
	defer Catch(&err)
	main = &Function{Variadic: true}
	p := parser{lexer: lexer{source: source, line: 1}, scope: &scope{Function: main}, visible: map[string][]*Variable{}}
	p.next()
	main.Body = p.statements()
	p.expect(endToken)
	return main, nil
}

// Catch is to be deferred. It turns a panic with an *Error into that error.
func Catch(err *error) {
	switch fault := recover().(type) {
	case nil:
	case *Error:
		*err = fault
	default:
		panic(fault)
	}
}

// accept moves past a token if it is of the given kind.
func (p *parser) accept(kind string) bool {
	if p.kind != kind {
		return false
	}
	p.next()
	return true
}

func (p *parser) expect(kind string) {
	if !p.accept(kind) {
		p.fail("'" + kind + "' expected")
	}
}

// expectClosing is for the token that ends what another began on the given line.
func (p *parser) expectClosing(kind, opening string, line int) {
	if p.kind != kind && line != p.line {
		p.fail(fmt.Sprintf("'%s' expected (to close '%s' at line %d)", kind, opening, line))
	}
	p.expect(kind)
}

func (p *parser) name() string {
	name := p.text
	p.expect(nameToken)
	return name
}

// descend counts a level of nesting, which ascend ends.
func (p *parser) descend() {
	if p.level++; p.level >= levelsMax {
		panic(&Error{p.line, "chunk has too many syntax levels"})
	}
}

func (p *parser) ascend() { p.level-- }

func (p *parser) failLimit(f *Function, limit int, what string) {
	who := "main function"
	if f.Line != 0 {
		who = fmt.Sprint("function at line ", f.Line)
	}
	panic(&Error{p.line, fmt.Sprintf("%s has more than %d %s", who, limit, what)})
}

// newVariable returns one that is not yet in force.
func (p *parser) newVariable(name string) *Variable {
	return &Variable{Name: name, Owner: p.scope.Function}
}

// declare puts variables in force.
func (p *parser) declare(variables ...*Variable) {
	if p.scope.variables = append(p.scope.variables, variables...); len(p.scope.variables) > variablesMax {
		p.failLimit(p.scope.Function, variablesMax, "local variables")
	}
	for _, v := range variables {
		p.visible[v.Name] = append(p.visible[v.Name], v)
	}
}

// forget ends all but so many of the function's variables.
func (p *parser) forget(kept int) {
	for _, v := range p.scope.variables[kept:] {
		named := p.visible[v.Name]
		p.visible[v.Name] = named[:len(named)-1]
	}
	p.scope.variables = p.scope.variables[:kept]
}

// variable parses a name, and finds what it stands for.
func (p *parser) variable() Expression {
	name := p.name()
	named := p.visible[name]
	if len(named) == 0 {
		return &Global{name, p.lastLine}
	}
	v := named[len(named)-1]
	v.Used = true
	for s := p.scope; s.Function != v.Owner && !slices.Contains(s.Captures, v); s = s.outer {
		if s.Captures, v.Captured = append(s.Captures, v), true; len(s.Captures) > capturesMax {
			p.failLimit(s.Function, capturesMax, "upvalues")
		}
	}
	return &Local{v}
}

// function parses what follows a function's name. A method has the parameter self before those that are written.
func (p *parser) function(line int, isMethod bool) *Function {
	f := &Function{Line: line}
	p.scope = &scope{Function: f, outer: p.scope}
	if isMethod {
		f.Parameters = append(f.Parameters, p.newVariable("self"))
	}
	p.expect("(")
	for more := p.kind != ")"; more; more = !f.Variadic && p.accept(",") {
		switch {
		case p.accept("..."):
			f.Variadic, f.Arg = true, p.newVariable("arg")
		case p.kind == nameToken:
			f.Parameters = append(f.Parameters, p.newVariable(p.name()))
		default:
			p.fail("<name> or '...' expected")
		}
	}
	if p.declare(f.Parameters...); f.Variadic {
		p.declare(f.Arg)
	}
	p.expect(")")
	f.Body = p.statements()
	p.expectClosing("end", "function", line)
	p.forget(0)
	p.scope = p.scope.outer
	return f
}
