package rewrite

// Helpers is the name of a table with the functions that take the place of those operations which Lunar gets wrong.
const Helpers = Guard + "_helpers"

// power reads the exponent of an operand, and turns a^b into power(a,b), since Lunar's own powers are less exact than Redis's.
// If a is a local, it becomes raise(b,a), which reads that last.
func (r *rewriter) power(first int) {
	operator := r.pos
	r.skip(1)
	r.operand(productLevel)
	if base, ok := r.localAt(first, operator); ok {
		r.erase(first, operator+1)
		r.surround(first, " "+Helpers+".raise(", ","+base+")")
		return
	}
	r.replace(operator, ",")
	r.surround(first, " "+Helpers+".power(", ")")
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
