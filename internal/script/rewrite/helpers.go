package rewrite

import "fmt"

// Helpers is the name of a table with the functions that take the place of those operations which Lunar gets wrong.
const Helpers = Guard + "_helpers"

// power reads the exponent of an operand, and turns a^b into power(a,b), since Lunar's own powers are less exact than Redis's.
// If a is a local, it becomes raise(b,a), which reads that last.
// A chain becomes one call, as in powers(3,a,b,c), because nested calls would take twice as many of Lua's registers.
func (r *rewriter) power(first int) {
	if base, ok := r.localAt(first, r.pos); ok {
		r.skip(1)
		r.erase(first, r.pos)
		r.operand(productLevel)
		r.surround(first, " "+Helpers+".raise(", ","+base+")")
	} else if n := r.exponents(); n == 1 {
		r.surround(first, " "+Helpers+".power(", ")")
	} else {
		r.surround(first, fmt.Sprintf(" %s.powers(%d,", Helpers, 1+n), ")")
	}
}

// exponents reads the rest of a chain of powers as a list, and returns its length.
func (r *rewriter) exponents() (n int) {
	for {
		r.replace(r.pos, ",")
		r.skip(1)
		n++
		if isUnary(r.peek()) {
			r.operand(productLevel)
			return n
		}
		first := r.pos
		r.primary()
		if _, isLocal := r.localAt(first, r.pos); isLocal || r.peek() != "^" {
			r.endOperand(first, first, productLevel)
			return n
		}
	}
}

// bounds reads those of a numeric for, any of which may be a string such as "inf".
func (r *rewriter) bounds() {
	for more := true; more; more = r.accept(",") {
		first := r.pos
		r.expr(0)
		if text := r.tokens[first].text; r.pos == first+1 && startsNumber(text) || r.pos == first+2 && text == "#" {
			continue
		}
		r.surround(first, " "+Helpers+".number(", ")")
	}
}
