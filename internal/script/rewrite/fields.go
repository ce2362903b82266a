package rewrite

import "slices"

// A field is the target of an assignment whose key could be the __mode of a metatable.
type field struct {
	first, suffix, last int // The tokens at which it begins, at which its key does, and at which it ends.
	// These name the table and the key if they are locals of the function. Lua reads those only as it stores the value.
	table, key string
	copied     bool // A later target is the table's local, so Lua reads that as it reaches that target.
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
			if !slices.Contains(r.locals, name) {
				r.setByClosure[name] = true
			}
			for i := others; i < len(r.fields); i++ {
				if r.fields[i].table == name {
					r.fields[i].copied = true
				}
			}
		case r.tokens[suffix].text == "[" || r.tokens[r.pos-1].text == "__mode":
			r.fields = append(r.fields, field{first, suffix, r.pos - 1, r.localIn(r.tokens[first:suffix]), r.localIn(r.tokens[suffix+1 : r.pos-1]), false})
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

// checkFields follows the reading of the whole script. It turns each field t[k] into into(t,k)[key()], which checks a __mode before it is stored.
// That reads t and k before the value. If a call could change them meanwhile, it takes a slower form, which reads them when Lua does.
func (r *rewriter) checkFields() {
	const key, value = Guard + "_k", Guard + "_v"
	if !r.mayReach("setmetatable") {
		return
	}
	for _, f := range r.fields {
		switch suffix := r.tokens[f.suffix].text; {
		case r.setByClosure[f.table] && f.copied && f.key == "" && suffix == "[":
			r.open(f.first, " "+Helpers+".into((function("+key+") return ")
			r.replace(f.suffix, ","+key+" end)(")
			r.replace(f.last, "))["+Helpers+".key()]")
		case r.setByClosure[f.table] && !f.copied:
			r.open(f.first, " "+Helpers+".through(function("+key+","+value+") ")
			r.replace(f.suffix, "["+key+"]="+value+" end)"+suffix)
		case r.setByClosure[f.key] || suffix != "[":
			r.open(f.first, " "+Helpers+".standIn(")
			r.replace(f.suffix, ")"+suffix)
		default:
			r.open(f.first, " "+Helpers+".into(")
			r.replace(f.suffix, ",")
			r.replace(f.last, ")["+Helpers+".key()]")
		}
	}
}

// mayReach reports whether the script could get at a global.
func (r *rewriter) mayReach(global string) bool {
	return slices.ContainsFunc([]string{global, "_G"}, func(name string) bool {
		_, used := r.names[name]
		return used
	})
}
