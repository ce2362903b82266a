package syntax

const unaryPriority = 8

// priorities returns how tightly a binary operator holds each of its operands, or zeros for any other token.
func priorities(operator string) (left, right int) {
	switch operator {
	case "or":
		return 1, 1
	case "and":
		return 2, 2
	case "<", ">", "<=", ">=", "~=", "==":
		return 3, 3
	case "..":
		return 5, 4
	case "+", "-":
		return 6, 6
	case "*", "/", "%":
		return 7, 7
	case "^":
		return 10, 9
	}
	return 0, 0
}

func (p *parser) expressions() (list []Expression) {
	for more := true; more; more = p.accept(",") {
		list = append(list, p.expression())
	}
	return list
}

func (p *parser) expression() Expression { return p.tighterThan(0) }

// tighterThan parses an expression up to the first operator whose priority is no higher than the given one.
func (p *parser) tighterThan(priority int) Expression {
	p.descend()
	e := p.unary()
	for left, right := priorities(p.kind); left > priority; left, right = priorities(p.kind) {
		operator := p.kind
		p.next()
		operand := p.tighterThan(right)
		e = &Binary{operator, e, operand, p.lastLine}
	}
	p.ascend()
	return e
}

func (p *parser) unary() Expression {
	operator := p.kind
	if !p.accept("-") && !p.accept("#") && !p.accept("not") {
		return p.simple()
	}
	operand := p.tighterThan(unaryPriority)
	if literal, ok := operand.(*Literal); ok && operator == "-" {
		if n, ok := literal.Value.(float64); ok {
			return &Literal{-n}
		}
	}
	return &Unary{operator, operand, p.lastLine}
}

func (p *parser) simple() Expression {
	switch value := p.value; {
	case p.accept(numberToken), p.accept(stringToken), p.accept("nil"):
		return &Literal{value}
	case p.accept("true"):
		return &Literal{true}
	case p.accept("false"):
		return &Literal{false}
	case p.kind == "...":
		if !p.scope.Variadic {
			p.fail("cannot use '...' outside a vararg function")
		}
		p.next()
		p.scope.UsesDots = true
		return &Dots{}
	case p.kind == "{":
		return p.table()
	case p.accept("function"):
		return p.function(p.line, false)
	}
	return p.suffixed()
}

// suffixed parses a name or parentheses, with any indexes and calls that follow.
func (p *parser) suffixed() Expression {
	for e := p.prefix(); ; {
		switch p.kind {
		case ".":
			e = p.field(e)
		case "[":
			key := p.key()
			e = &Index{e, key, p.lastLine}
		case ":":
			p.next()
			e = p.call(e, p.name())
		case "(", "{", stringToken:
			e = p.call(e, "")
		default:
			return e
		}
	}
}

func (p *parser) prefix() Expression {
	line := p.line
	if p.kind == nameToken {
		return p.variable()
	} else if !p.accept("(") {
		p.fail("unexpected symbol")
	}
	inner := p.expression()
	p.expectClosing(")", "(", line)
	return &Parentheses{inner}
}

// field parses a dot or a colon, and the name after it.
func (p *parser) field(object Expression) *Index {
	p.next()
	name := p.name()
	return &Index{object, &Literal{name}, p.lastLine}
}

// key parses an expression in square brackets.
func (p *parser) key() Expression {
	p.next()
	key := p.expression()
	p.expect("]")
	return key
}

func (p *parser) call(callee Expression, method string) *Call {
	c := &Call{Callee: callee, Method: method, Line: p.line}
	switch p.kind {
	case "{", stringToken:
		c.Arguments = []Expression{p.simple()}
	case "(":
		if p.line != p.lastLine {
			p.fail("ambiguous syntax (function call x new statement)")
		}
		if p.next(); p.kind != ")" {
			c.Arguments = p.expressions()
		}
		p.expectClosing(")", "(", c.Line)
	default:
		p.fail("function arguments expected")
	}
	return c
}

func (p *parser) table() *Table {
	t, line := &Table{}, p.line
	p.next()
	for more := true; more && p.kind != "}"; more = p.accept(",") || p.accept(";") {
		var key Expression
		if p.kind == "[" {
			key = p.key()
		} else if p.kind == nameToken && p.following() == "=" {
			key = &Literal{p.name()}
		}
		if key != nil {
			p.expect("=")
		}
		value := p.expression()
		t.Fields = append(t.Fields, Field{key, value, p.lastLine})
	}
	p.expectClosing("}", "{", line)
	return t
}

// following returns the kind of the token after this one.
func (p *parser) following() string {
	ahead := p.lexer
	ahead.next()
	return ahead.kind
}
