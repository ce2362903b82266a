package rewrite

import "slices"

// A field is the target of an assignment whose key could be the __mode of a metatable.
type field struct {
	first, suffix int // The tokens at which it begins, and at which its key does.
	// local is set if the table is a local of the function. Lua reads that only as it stores the value, by when it may hold another table.
	local string
}

// targets reads what may turn out to be the left side of an assignment.
func (r *rewriter) targets() {
	others := len(r.fields)
	for more := true; more; more = r.accept(",") {
		first, name := r.pos, r.peek()
		r.changesLists = r.changesLists || isList(name)
		switch _, suffix := r.suffixed(true); {
		case r.pos == first+1:
			r.names[name] = false
			for i := others; i < len(r.fields); i++ {
				if r.fields[i].local == name { // For t[k], t = v, u Lua makes a copy of t.
					r.fields[i].local = ""
				}
			}
		case r.tokens[suffix].text == "[" || r.tokens[r.pos-1].text == "__mode":
			r.fields = append(r.fields, field{first, suffix, r.localIn(r.tokens[first:suffix])})
		}
	}
}

// declare reads the name of a new local.
func (r *rewriter) declare() {
	r.locals = append(r.locals, r.peek())
	r.skip(1)
}

// localIn returns the name of a local if an expression is nothing else, whatever its parentheses.
func (r *rewriter) localIn(expression []token) string {
	for len(expression) > 2 && expression[0].text == "(" && expression[len(expression)-1].text == ")" {
		expression = expression[1 : len(expression)-1]
	}
	if len(expression) == 1 && slices.Contains(r.locals, expression[0].text) {
		return expression[0].text
	}
	return ""
}

// checkFields follows the reading of the whole script. It turns each field t[k] into into(t)[k], which checks the value first.
// If t may change meanwhile, a function stores the value, and so reads t as late as Lua does.
func (r *rewriter) checkFields() {
	const key, value = Guard + "_k", Guard + "_v"
	if !r.mayReach("setmetatable") {
		return
	}
	for _, f := range r.fields {
		before, after := ".into(", ")"
		if f.local != "" && !r.names[f.local] {
			before, after = ".through(function("+key+","+value+") ", "["+key+"]="+value+" end)"
		}
		r.open(f.first, " "+Helpers+before)
		r.replace(f.suffix, after+r.tokens[f.suffix].text)
	}
}

// mayReach reports whether the script could get at a global.
func (r *rewriter) mayReach(global string) bool {
	return slices.ContainsFunc([]string{global, "_G"}, func(name string) bool {
		_, used := r.names[name]
		return used
	})
}
