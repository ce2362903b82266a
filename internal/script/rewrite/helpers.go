package rewrite

// Helpers is the name of a table with the functions that take the place of those operations which Lunar gets wrong.
const Helpers = Guard + "_helpers"

// power reads the exponents of an operand, and turns a^b^c into power(a,b,c,nil). Lunar's own powers are less exact than Redis's.
// The nil keeps a call in the last place to one value.
func (r *rewriter) power(first int) {
	for r.peek() == "^" {
		r.replace(r.pos, ",")
		if r.skip(1); isUnary(r.peek()) {
			r.operand()
		} else {
			exponent := r.pos
			if r.primary(); r.since >= operandGap {
				r.wrap(exponent)
			}
		}
	}
	r.surround(first, " "+Helpers+".power(", ",nil)")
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
