package rewrite

import (
	"fmt"
	"slices"
	"strings"
)

// A target is on the left side of an assignment.
type target struct {
	first, suffix, end int // It spans tokens[first:end], and its key begins at suffix. A plain name has that at first.
}

func (t target) isName() bool { return t.suffix == t.first }

// assignment reads a statement that is either that or a call.
func (r *rewriter) assignment() {
	var targets []target
	for more := true; more; more = r.accept(",") {
		first, name := r.pos, r.peek()
		r.changesLists = r.changesLists || isList(name)
		_, suffix := r.suffixed(true)
		if r.pos == first+1 {
			r.names[name] = false
		}
		targets = append(targets, target{first, suffix, r.pos})
	}
	if !r.accept("=") {
		return
	}
	r.list()
	if r.mayReach("setmetatable") && slices.ContainsFunc(targets, r.mayBeMode) {
		r.checkStores(targets)
	}
}

func (r *rewriter) mayBeMode(t target) bool {
	return r.textAt(t.suffix) == "[" || !t.isName() && r.textAt(t.end-1) == "__mode"
}

// checkStores spells out the assignment that has just been read, so that a __mode can be checked before it is stored.
// It takes the steps that Lua does: it works out the targets and then the values, and stores from the last to the first.
func (r *rewriter) checkStores(targets []target) {
	tables, keys, values := make([]string, len(targets)), make([]string, len(targets)), make([]string, len(targets))
	for i, t := range targets {
		values[i] = fmt.Sprint(Guard, "v", i)
		table, key := fmt.Sprint(Guard, "t", i), fmt.Sprint(Guard, "k", i)
		switch {
		case t.isName():
			r.copyFor(t, table, tables[:i], keys[:i])
		case r.textAt(t.suffix) == ".":
			tables[i], keys[i] = r.hold(t.first, t.suffix, table), `"`+r.textAt(t.end-1)+`"`
			r.erase(t.suffix, t.end)
		default:
			tables[i], keys[i] = r.hold(t.first, t.suffix, table), r.hold(t.suffix+1, t.end-1, key)
			r.erase(t.suffix, t.suffix+1)
			r.erase(t.end-1, t.end)
		}
		if i > 0 {
			r.erase(t.first-1, t.first) // ,
		}
	}
	r.replace(targets[len(targets)-1].end, " local "+strings.Join(values, ",")+"=")

	var stores strings.Builder
	for i, t := range slices.Backward(targets) {
		if r.mayBeMode(t) {
			fmt.Fprintf(&stores, ` if %s=="__mode"then %s.checkMode(%s)end`, keys[i], Helpers, values[i])
		}
		switch {
		case t.isName():
			fmt.Fprintf(&stores, " %s=%s", r.textAt(t.first), values[i])
		case strings.HasPrefix(tables[i], Guard):
			fmt.Fprintf(&stores, `;(%s or %s.cannotIndex(%s,"%s"))[%s]=%s`, tables[i], Helpers, tables[i], r.nameOfTable(t), keys[i], values[i])
		default:
			fmt.Fprintf(&stores, " %s[%s]=%s", tables[i], keys[i], values[i])
		}
	}
	r.surround(targets[0].first, " do ", stores.String()+" end ")
}

// nameOfTable returns what an error calls the table of a target, if anything.
func (r *rewriter) nameOfTable(t target) string {
	last, kind := r.textAt(t.suffix-1), "upvalue" // No global is nil or false.
	switch {
	case last == "]":
		last, kind = "?", "field"
	case r.textAt(t.suffix-2) == ".":
		kind = "field"
	case t.suffix > t.first+1:
		return ""
	case slices.Contains(r.locals, last):
		kind = "local"
	}
	return kind + " '" + last + "'"
}

// hold returns a name for the expression in tokens[first:end]. That is the temporary, unless the expression is a local.
func (r *rewriter) hold(first, end int, temporary string) string {
	if name, ok := r.localAt(first, end); ok {
		r.erase(first, end)
		return name
	}
	r.open(first, " local "+temporary+"=")
	return temporary
}

// copyFor takes a target that is a name. If earlier targets use that local, Lua copies it for them as it reaches this one.
func (r *rewriter) copyFor(t target, temporary string, earlier ...[]string) {
	name, text := r.textAt(t.first), " "
	for _, operands := range earlier {
		for i := range operands {
			if operands[i] == name {
				operands[i], text = temporary, " local "+temporary+"="+name
			}
		}
	}
	r.replace(t.first, text)
}

// mayReach reports whether the script could get at a global.
func (r *rewriter) mayReach(global string) bool {
	return slices.ContainsFunc([]string{global, "_G"}, func(name string) bool {
		_, used := r.names[name]
		return used
	})
}
