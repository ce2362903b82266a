package rewrite

func isList(name string) bool { return name == "KEYS" || name == "ARGV" }

// passesListsOn reports whether KEYS or ARGV may get anywhere that could change it. It does not if the script
// only indexes it, takes its length, unpacks it, or loops over it with ipairs.
func (r *rewriter) passesListsOn() bool {
	unpacks, loops := r.onlyCalls("unpack"), r.onlyCalls("ipairs")
	for i, t := range r.tokens {
		isArgument := r.textAt(i-1) == "("
		switch {
		case t.text == "_G":
			return true
		case !isList(t.text), r.textAt(i+1) == "[", r.textAt(i-1) == "#" && r.textAt(i+1) != "^":
		case isArgument && unpacks && r.textAt(i-2) == "unpack" && (r.textAt(i+1) == ")" || r.textAt(i+1) == ","):
		case isArgument && loops && r.textAt(i-3) == "in" && r.textAt(i-2) == "ipairs" && r.textAt(i+2) == "do":
		default:
			return true
		}
	}
	return false
}

// onlyCalls reports whether each use of a name is a call of the global.
func (r *rewriter) onlyCalls(name string) bool {
	for i, t := range r.tokens {
		if before := r.textAt(i - 1); t.text == name && (r.textAt(i+1) != "(" || before == "function" || before == "." || before == ":") {
			return false
		}
	}
	return true
}

func (r *rewriter) textAt(i int) string {
	if i < 0 || i >= len(r.tokens) {
		return ""
	}
	return r.tokens[i].text
}
