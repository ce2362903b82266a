package rewrite

import "slices"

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

// checkField is for the target of an assignment that has just been read, and whose last suffix begins at the given token.
// If that could be the __mode of a metatable, t[k] becomes into(t)[k], which checks the value first.
func (r *rewriter) checkField(first, suffix int) {
	mayBeMode := r.tokens[suffix].text == "[" || r.tokens[r.pos-1].text == "__mode"
	if mayBeMode && r.mayReach("setmetatable") {
		r.surround(first, " "+Helpers+".into(", "")
		r.replace(suffix, ")"+r.tokens[suffix].text)
	}
}

// mayReach reports whether the script could get at a global.
func (r *rewriter) mayReach(global string) bool {
	return slices.ContainsFunc([]string{global, "_G"}, func(name string) bool {
		_, used := r.names[name]
		return used
	})
}
