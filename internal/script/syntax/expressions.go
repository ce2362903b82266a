package syntax

// levels says how tightly each binary operator binds.
var levels = map[string]int{
	"or": 1, "and": 2,
	"<": 3, ">": 3, "<=": 3, ">=": 3, "==": 3, "~=": 3,
	"..": 4, "+": 5, "-": 5, "*": 6, "/": 6, "%": 6, "^": 8,
}

const unaryLevel = 7

// A cutter cuts an expression that grows to the right into a Chain.
type cutter struct {
	length int
	chain  *Chain
}

// left takes the expression so far, and returns the left operand of the next operator.
func (c *cutter) left(soFar Expr) Expr {
	const partLength = 16
	if c.length++; c.length%partLength != 0 {
		return soFar
	}
	var parts []Expr
	if c.chain != nil {
		parts, c.chain.Parts = c.chain.Parts, nil
	}
	c.chain = &Chain{append(parts, soFar)}
	return c.chain
}

func (p *parser) exprs() (list []Expr) {
	for more := true; more; more = p.accept(",") {
		list = append(list, p.expr(0))
	}
	return list
}

// expr reads an expression whose operators are all above the given level.
func (p *parser) expr(above int) (e Expr) {
	p.descend()
	if operator := p.kind; p.accept("not") || p.accept("-") || p.accept("#") {
		operand := p.expr(unaryLevel)
		e = &Unary{operator, operand, p.lastLine}
	} else {
		e = p.operand()
	}
	for c := (cutter{}); levels[p.kind] > above; {
		operator, level := p.kind, levels[p.kind]
		if p.advance(); operator == ".." || operator == "^" { // These group to the right.
			level--
		}
		right := p.expr(level)
		e = &Binary{operator, c.left(e), right, p.lastLine}
	}
	p.nesting--
	return e
}

func (p *parser) operand() Expr {
	switch {
	case p.kind == number:
		n, ok := ParseNumber(p.value)
		if !ok {
			p.fail("malformed number")
		}
		p.advance()
		return Number(n)
	case p.kind == text:
		return String(p.expect(text))
	case p.kind == "..." && !p.function.HasDots:
		p.fail("cannot use '...' outside a vararg function")
	case p.accept("..."):
		p.usesDots = true
		return Dots{}
	case p.accept("nil"):
		return Nil{}
	case p.accept("true"):
		return Bool(true)
	case p.accept("false"):
		return Bool(false)
	case p.accept("function"):
		return p.functionBody()
	case p.accept("{"):
		return p.table()
	}
	e, _ := p.suffixed()
	return e
}

func (p *parser) variable() Expr {
	word := p.expect(name)
	v := p.visible[word]
	if v == nil {
		return &Global{word, p.lastLine}
	}
	v.Captured = v.Captured || v.Owner != p.function
	return v
}

// IsMultiple reports whether an expression at the end of a list can give any number of values.
func IsMultiple(e Expr) bool {
	_, isCall := e.(*Call)
	return isCall || e == Dots{}
}

func (p *parser) suffixed() (e Expr, assignable bool) {
	switch {
	case p.kind == name:
		e, assignable = p.variable(), true
	case p.accept("("):
		if e = p.expr(0); IsMultiple(e) {
			e = &First{e}
		}
		p.expect(")")
	default:
		p.fail("unexpected symbol")
	}
	for c := (cutter{}); ; {
		switch line := p.line; {
		case p.accept("."):
			e, assignable = &Index{c.left(e), String(p.expect(name)), line}, true
		case p.accept("["):
			e, assignable = &Index{c.left(e), p.expr(0), line}, true
			p.expect("]")
		case p.accept(":"):
			e, assignable = p.call(c.left(e), p.expect(name)), false
		case p.kind == "(" || p.kind == "{" || p.kind == text:
			e, assignable = p.call(c.left(e), ""), false
		default:
			return e, assignable
		}
	}
}

func (p *parser) call(function Expr, method string) *Call {
	call := &Call{Function: function, Method: method, Line: p.line}
	switch {
	case p.kind == "{" || p.kind == text:
		call.Args = []Expr{p.operand()}
	case p.kind != "(":
		p.fail("function arguments expected")
	case p.line != p.lastLine:
		p.fail("ambiguous syntax (function call x new statement)")
	default:
		if p.advance(); p.kind != ")" {
			call.Args = p.exprs()
		}
		p.expect(")")
	}
	return call
}

func (p *parser) table() *Table {
	t := new(Table)
	for more := true; more && p.kind != "}"; more = p.accept(",") || p.accept(";") {
		f := Field{Line: p.line}
		if p.accept("[") {
			f.Key = p.expr(0)
			p.expect("]")
		} else if p.kind == name && p.kindOfNext() == "=" {
			f.Key = String(p.expect(name))
		}
		if f.Key != nil {
			p.expect("=")
		}
		f.Value = p.expr(0)
		t.Fields = append(t.Fields, f)
	}
	p.expect("}")
	return t
}

func (p *parser) kindOfNext() string {
	ahead := p.scanner
	ahead.advance()
	return ahead.kind
}
