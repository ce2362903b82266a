package rewrite

// list, expr, operand and suffixed report whether they read just one call.
func (r *rewriter) list() (call bool) {
	for call = r.expr(0); r.accept(","); call = false {
		r.expr(0)
	}
	return call
}

const (
	andLevel     = 2
	concatLevel  = 4
	productLevel = 6
)

var levels = map[string]int{
	"or": 1, "and": andLevel,
	"<": 3, ">": 3, "<=": 3, ">=": 3, "==": 3, "~=": 3,
	"..": concatLevel,
	"+":  5, "-": 5,
	"*": productLevel, "/": productLevel, "%": productLevel,
}

// expr reads an expression whose operators are all above the given level.
func (r *rewriter) expr(above int) (call bool) {
	first := r.pos
	for call = r.operand(above); levels[r.peek()] > above; call = false {
		switch level := levels[r.peek()]; {
		case level == concatLevel:
			r.concat(first)
		case level <= andLevel:
			r.skip(1)
			r.maybe(func() { r.expr(level) })
		default:
			r.skip(1)
			r.expr(level)
			if level > concatLevel {
				r.since += mathCost
			}
		}
	}
	return call
}

// concat nests groups to the right, which is the order that Lua joins in.
func (r *rewriter) concat(first int) {
	groups := []int{first}
	for n := 1; r.accept(".."); n++ {
		start := r.pos
		r.expr(concatLevel)
		if n%(concatGroup-1) == 0 && r.peek() == ".." {
			groups = append(groups, start)
		}
	}
	for _, start := range groups {
		r.wrap(start)
	}
}

func isUnary(text string) bool { return text == "not" || text == "-" || text == "#" }

func (r *rewriter) operand(above int) (call bool) {
	start := r.pos
	for isUnary(r.peek()) {
		r.skip(1)
	}
	first := r.pos
	call = r.primary() && r.peek() != "^"
	r.endOperand(start, first, above)
	return call
}

// endOperand follows a primary that began at first, after the unary operators from start.
func (r *rewriter) endOperand(start, first, above int) {
	if r.peek() == "^" {
		r.power(first)
	}
	if r.since >= operandGap && !r.mayBeReadLater(start, above) {
		r.wrap(first)
	}
}

func (r *rewriter) primary() (call bool) {
	switch t := r.peek(); {
	case t == "function":
		r.function()
	case t == "{":
		r.table()
	case t == `"`, t == "...", t == "nil", t == "true", t == "false", startsNumber(t):
		r.skip(1)
	default:
		call, _ = r.suffixed(false)
	}
	return call
}

// suffixed also returns the token at which the last suffix begins, or the first token if there is none.
func (r *rewriter) suffixed(beginsStatement bool) (call bool, suffix int) {
	suffix = r.pos
	if call = r.command(beginsStatement); !call {
		if r.accept("(") {
			r.expr(0)
		}
		r.skip(1) // a name, or ")"
	}
	for {
		t, at := r.peek(), r.pos
		switch t {
		case ".", ":":
			r.skip(2)
		case "[", "(":
			if r.skip(1); r.peek() != ")" {
				r.list()
			}
			r.skip(1)
		case "{":
			r.table()
		case `"`:
			r.skip(1)
		default:
			return call, suffix
		}
		suffix = at
		if call = t == "(" || t == "{" || t == `"`; call {
			r.calls++
		}
	}
}

func (r *rewriter) table() {
	for r.skip(1); !r.accept("}"); {
		if r.accept("[") {
			r.expr(0)
			r.skip(2) // ] =
		} else if r.tokens[r.pos+1].text == "=" {
			r.skip(2)
		}
		r.expr(0)
		_ = r.accept(",") || r.accept(";")
	}
}
