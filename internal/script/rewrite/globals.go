package rewrite

import (
	"slices"
	"strings"
)

// A script reads its globals through a proxy that refuses writes, and redis.call is a function in Lua around one in Go.
// Together those are a third of a short script's time, so the rewriter goes round them where that cannot change the meaning.

// These are the names by which a rewritten script sends a command: redis.call(…) becomes Reply(Call(…)).
// If it is a statement by itself, Check takes the place of Reply, and need not build the value.
const Call, Reply, Check = Guard + "_call", Guard + "_reply", Guard + "_check"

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
	oneLine := !strings.ContainsAny(r.source[start[0].start:start[len(start)-1].end], "\r\n") // Lua refuses a "(" that begins a line.
	if !r.redisIsGlobal || !oneLine || !slices.EqualFunc(start, []string{"redis", ".", "call", "("}, func(t token, text string) bool { return t.text == text }) {
		return false
	}
	if r.skip(len(start)); r.peek() != ")" {
		r.list()
	}
	r.skip(1)
	outer := Reply
	if beginsStatement && !slices.Contains([]string{".", ":", "[", "(", "{", `"`}, r.peek()) {
		outer = Check
	}
	for i, text := range []string{outer, "(", Call} { // These take the places of the first three tokens.
		r.replace(first+i, text)
	}
	r.edits = append(r.edits, edit{at: r.tokens[r.pos-1].end, text: ")"})
	r.since, r.calls = 0, r.calls+1
	return true
}
