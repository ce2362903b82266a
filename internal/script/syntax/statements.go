package syntax

func (p *parser) atEndOfBlock() bool {
	switch p.kind {
	case "else", "elseif", "end", "until", endToken:
		return true
	}
	return false
}

// statements leaves the variables that they declare in force.
func (p *parser) statements() (b Block) {
	p.descend()
	for last := false; !last && !p.atEndOfBlock(); p.accept(";") {
		last = p.kind == "return" || p.kind == "break"
		b = append(b, p.statement())
	}
	p.ascend()
	return b
}

// block begins with the given variables.
func (p *parser) block(variables ...*Variable) Block {
	outer := len(p.scope.variables)
	p.declare(variables...)
	b := p.statements()
	p.forget(outer)
	return b
}

func (p *parser) statement() Statement {
	switch line := p.line; {
	case p.accept("if"):
		return p.ifStatement(line)
	case p.accept("while"):
		condition := p.expression()
		return &While{condition, p.loopBody("while", line)}
	case p.accept("do"):
		b := p.block()
		p.expectClosing("end", "do", line)
		return b
	case p.accept("for"):
		return p.forStatement(line)
	case p.accept("repeat"):
		return p.repeatStatement(line)
	case p.accept("function"):
		return p.functionStatement(line)
	case p.accept("local"):
		return p.localStatement()
	case p.accept("return"):
		if p.atEndOfBlock() || p.kind == ";" {
			return &Return{}
		}
		return &Return{p.expressions()}
	case p.accept("break"):
		if p.scope.loops == 0 {
			p.fail("no loop to break")
		}
		return &Break{}
	}
	return p.callOrAssignment()
}

func (p *parser) ifStatement(line int) *If {
	s := &If{}
	for more := true; more; more = p.accept("elseif") {
		condition := p.expression()
		p.expect("then")
		s.Branches = append(s.Branches, Branch{condition, p.block()})
	}
	if p.accept("else") {
		s.Else = p.block()
	}
	p.expectClosing("end", "if", line)
	return s
}

// loopBody parses from "do" to "end".
func (p *parser) loopBody(opening string, line int, variables ...*Variable) Block {
	p.expect("do")
	p.scope.loops++
	b := p.block(variables...)
	p.scope.loops--
	p.expectClosing("end", opening, line)
	return b
}

func (p *parser) forStatement(line int) Statement {
	first := p.newVariable(p.name())
	if p.accept("=") {
		s := &NumericFor{Variable: first, Start: p.expression(), Step: &Literal{1.0}}
		p.expect(",")
		if s.Limit = p.expression(); p.accept(",") {
			s.Step = p.expression()
		}
		s.Line = p.line
		s.Body = p.loopBody("for", line, first)
		return s
	}
	if p.kind != "," && p.kind != "in" {
		p.fail("'=' or 'in' expected")
	}
	s := &GenericFor{Variables: p.moreVariables(first)}
	p.expect("in")
	s.Line = p.line
	s.Values = p.expressions()
	s.Body = p.loopBody("for", line, s.Variables...)
	return s
}

func (p *parser) moreVariables(first *Variable) []*Variable {
	variables := []*Variable{first}
	for p.accept(",") {
		variables = append(variables, p.newVariable(p.name()))
	}
	return variables
}

func (p *parser) repeatStatement(line int) *Repeat {
	outer := len(p.scope.variables)
	p.scope.loops++
	s := &Repeat{Body: p.statements()}
	p.scope.loops--
	p.expectClosing("until", "repeat", line)
	s.Condition = p.expression()
	p.forget(outer)
	return s
}

func (p *parser) functionStatement(line int) *Assignment {
	target, isMethod := p.variable(), false
	for !isMethod && (p.kind == "." || p.kind == ":") {
		isMethod = p.kind == ":"
		target = p.field(target)
	}
	p.noteTarget(target)
	return &Assignment{[]Expression{target}, []Expression{p.function(line, isMethod)}, line}
}

func (p *parser) localStatement() Statement {
	if p.accept("function") {
		v := p.newVariable(p.name())
		p.declare(v)
		return &LocalFunction{v, p.function(p.line, false)}
	}
	s := &Declaration{Variables: p.moreVariables(p.newVariable(p.name()))}
	if p.accept("=") {
		s.Values = p.expressions()
	}
	s.Line = p.lastLine
	p.declare(s.Variables...)
	return s
}

func (p *parser) callOrAssignment() Statement {
	target := p.suffixed()
	if call, ok := target.(*Call); ok {
		return call
	}
	s := &Assignment{}
	for ; ; target = p.suffixed() {
		p.noteTarget(target)
		if s.Targets = append(s.Targets, target); !p.accept(",") {
			break
		}
	}
	p.expect("=")
	s.Values = p.expressions()
	s.Line = p.lastLine
	return s
}

func (p *parser) noteTarget(target Expression) {
	switch target := target.(type) {
	case *Local:
		target.Assigned = true
	case *Global, *Index:
	default:
		p.fail("syntax error")
	}
}
