package rewrite

import (
	"slices"
	"strings"
)

// A script reads its globals through a proxy that refuses writes, and redis.call is a function in Lua around one in Go.
// Together those are a third of a short script's time, so the rewriter goes round them where that cannot change the meaning.

// These are the names by which a rewritten script sends a command: redis.call(…) becomes (Call(…) or Reply()), since most replies need no table.
// If it is a statement by itself, it becomes "if Fails(…) then Reply() end". Lunar is quickest when a call has a fixed number of arguments and results.
const Call, Reply, Fails = Guard + "_call", Guard + "_reply", Guard + "_fails"

// A Script is one that has been rewritten.
type Script struct {
	Source string
	// ChangesLists is false if the script is sure to leave KEYS and ARGV as they are.
	ChangesLists bool
	names        map[string]bool // It is false for a name that is assigned to, in any scope.
}

// OnlyReads reports whether the script uses a name, but never assigns to it. If that is a global's, a local copy would do as well.
func (s Script) OnlyReads(name string) bool { return s.names[name] }

// noteNames also finds whether "redis" always means the global. It does if a dot always follows it, which a declaration cannot have.
func (r *rewriter) noteNames() {
	r.names, r.redisIsGlobal = map[string]bool{}, true
	for i, t := range r.tokens {
		r.names[t.text] = true
		if t.text == "redis" && r.tokens[i+1].text != "." {
			r.redisIsGlobal = false
		}
	}
}

// command reads a call of redis.call, if one comes next. That is a call of Go, and so a poll.
func (r *rewriter) command(beginsStatement bool) bool {
	if r.peek() != "redis" {
		return false
	}
	first, start := r.pos, r.tokens[r.pos:min(r.pos+4, len(r.tokens))]
	if !r.redisIsGlobal || !slices.EqualFunc(start, []string{"redis", ".", "call", "("}, func(t token, text string) bool { return t.text == text }) {
		return false
	}
	if r.skip(len(start)); r.peek() != ")" {
		r.list()
	}
	r.skip(1)
	r.since, r.calls = 0, r.calls+1
	switch {
	case strings.ContainsAny(r.source[start[0].start:r.tokens[r.pos-1].end], "\r\n"): // An error would name the last line, and not the first.
	case !beginsStatement:
		r.redirect(first, "(", Call, " or "+Reply+"())")
	case !slices.Contains([]string{".", ":", "[", "(", "{", `"`}, r.peek()):
		r.redirect(first, "if ", Fails, " then "+Reply+"() end ")
	}
	return true
}

// redirect has the call of redis.call that has just been read go to another function, and adds text around it.
func (r *rewriter) redirect(first int, before, function, after string) {
	for i, text := range []string{before, "", function} {
		r.replace(first+i, text)
	}
	r.edits = append(r.edits, edit{at: r.tokens[r.pos-1].end, text: after})
}
