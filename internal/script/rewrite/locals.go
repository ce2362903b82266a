package rewrite

import "slices"

// Lua reads a function's own local only as it carries out the operation that uses it. So in k+f() and in t[k]=f(), it sees
// what f has made of k. The rewriter must not pass such a local to a function any earlier, and follows scopes to know them.

// localAt returns the name of a local if tokens[first:end] are nothing else, whatever its parentheses.
func (r *rewriter) localAt(first, end int) (name string, ok bool) {
	for r.textAt(first) == "(" && r.textAt(end-1) == ")" {
		first, end = first+1, end-1
	}
	name = r.textAt(first)
	return name, end == first+1 && name != "..." && slices.Contains(r.locals, name)
}

// mayBeReadLater reports whether the operand that has just been read is a local whose operation may have to wait for other code.
// It belongs to an expression whose operators are all above the given level.
func (r *rewriter) mayBeReadLater(first, above int) bool {
	if _, ok := r.localAt(first, r.pos); !ok {
		return false
	}
	next, after := r.peek(), r.textAt(r.pos+1)
	return levels[next] > above || next == ")" || next == "]" && (after == "=" || after == ",")
}

// newNames reads those of new locals. They come into scope only after the values that follow.
func (r *rewriter) newNames() (names []string) {
	for more := true; more; more = r.accept(",") {
		names = append(names, r.peek())
		r.skip(1)
	}
	return names
}
