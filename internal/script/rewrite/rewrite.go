// Package rewrite adds polls to the source of a Lua script, so that the script cannot run for long without one.
//
// Lunar checks its deadline and its heap limit around every call of a Go function, but not in recursion, in straight
// code or while a loop fills a table. A poll is therefore a call of a Go function, [Guard], which returns its arguments.
package rewrite

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
)

// Guard is the name by which a rewritten script polls. The result of every concatenation also passes through it.
const Guard = "__guard"

const (
	statementGap = 32 // After so many tokens without a poll, the next statement gets one.
	operandGap   = 48 // After so many, the next operand does, even within a statement.
	mathCost     = 2  // Arithmetic counts as extra tokens, because it may have to parse a long string.
	concatGroup  = 8  // So many operands may be joined before the length is checked.
)

// An edit adds text, or cuts so many bytes.
type edit struct {
	at, cut int
	text    string
	rank    int // Of the texts that are added at one place, the lowest comes first.
}

// A rewriter follows Lua's grammar just closely enough to know where a poll may go.
type rewriter struct {
	source string
	tokens []token
	pos    int
	since  int  // The number of tokens on the longest path from the last poll.
	calls  int  // The number of calls so far in this function.
	nested bool // Whether this function is inside the script's main one.
	edits  []edit

	locals []string // Those of this function that are in scope.

	names         map[string]bool // See Script.
	redisIsGlobal bool
	changesLists  bool // See Script.
}

// AddPolls returns src with polls, and with the same line numbers. The rewriter checks neither syntax nor depth, so
// it first calls validate, which must compile its argument. By then it has refused what would be too slow to compile.
func AddPolls(src string, validate func(src string) error) (Script, error) {
	src = raiseBrackets(src)
	tokens, err := scan(src)
	if err != nil {
		return Script{}, err
	}
	if err := validate(src); err != nil {
		return Script{}, err
	}
	r := rewriter{source: src, tokens: tokens}
	r.noteNames()
	r.changesLists = r.passesListsOn()
	r.block()
	if r.pos != len(tokens)-1 {
		return Script{}, errors.New("unsupported syntax")
	}
	slices.SortStableFunc(r.edits, func(a, b edit) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.cut, b.cut), cmp.Compare(a.rank, b.rank))
	})
	var out strings.Builder
	done := 0
	for _, in := range r.edits {
		out.WriteString(src[done:in.at])
		out.WriteString(in.text)
		done = in.at + in.cut
	}
	return Script{out.String() + src[done:], r.changesLists, r.names}, nil
}

func (r *rewriter) peek() string { return r.tokens[r.pos].text }

func (r *rewriter) skip(n int) { r.pos, r.since = r.pos+n, r.since+n }

func (r *rewriter) accept(text string) bool {
	if r.peek() != text {
		return false
	}
	r.skip(1)
	return true
}

// poll adds a polling statement before the next token.
func (r *rewriter) poll() {
	r.edits = append(r.edits, edit{at: r.tokens[r.pos].start, text: " " + Guard + "();"})
	r.since = 0
}

// wrap passes the tokens from first to the last one read through the guard.
func (r *rewriter) wrap(first int) {
	r.surround(first, " "+Guard+"(", ")")
	r.since = 0
}

// surround adds text around the tokens from first to the last one read, and around all that has been added to them.
func (r *rewriter) surround(first int, before, after string) {
	r.open(first, before)
	r.edits = append(r.edits, edit{at: r.tokens[r.pos-1].end, text: after})
}

// open adds text before a token, and before all that has been opened there.
func (r *rewriter) open(token int, text string) {
	r.edits = append(r.edits, edit{at: r.tokens[token].start, text: text, rank: math.MaxInt - len(r.edits)})
}

func (r *rewriter) replace(token int, text string) {
	t := r.tokens[token]
	r.edits = append(r.edits, edit{at: t.start, cut: t.end - t.start, text: text})
}

func (r *rewriter) erase(first, end int) {
	for token := first; token < end; token++ {
		r.replace(token, " ")
	}
}

// maybe reads code that might not run, so that its polls are not relied on.
func (r *rewriter) maybe(read func()) {
	before := r.since
	read()
	r.since = max(before, r.since)
}

func (r *rewriter) atBlockEnd() bool {
	switch r.peek() {
	case "", "end", "else", "elseif", "until":
		return true
	}
	return false
}

// block reports whether the block ends in a return statement.
func (r *rewriter) block() (returns bool) {
	outer := r.locals
	for !r.atBlockEnd() {
		// A leading "(" would otherwise call a guard that ends the line before.
		if r.since >= statementGap || r.peek() == "(" {
			r.poll()
		}
		returns = r.peek() == "return"
		r.statement()
		r.accept(";")
	}
	if r.accept("until") { // The condition is in the block's scope.
		r.expr(0)
	}
	r.locals = outer
	return returns
}

func (r *rewriter) statement() {
	switch r.peek() {
	case "if":
		for r.accept("if") || r.accept("elseif") {
			r.expr(0)
			r.skip(1) // then
			r.maybe(func() { r.block() })
		}
		if r.accept("else") {
			r.maybe(func() { r.block() })
		}
		r.skip(1) // end
	case "for":
		outer := r.locals
		r.skip(1)
		names := r.newNames()
		if r.accept("=") {
			r.bounds()
		} else {
			r.skip(1)
			r.list()
		}
		r.locals = append(r.locals, names...)
		r.loop()
		r.locals = outer
	case "while":
		r.skip(1)
		r.expr(0)
		r.loop()
	case "repeat":
		r.skip(1)
		r.poll()
		r.block()
	case "do":
		r.skip(1)
		r.block()
		r.skip(1) // end
	case "function":
		r.names[r.tokens[r.pos+1].text] = false
		r.function()
	case "local":
		if r.skip(1); r.peek() == "function" {
			r.locals = append(r.locals, r.textAt(r.pos+1))
			r.function()
			return
		}
		names := r.newNames()
		if r.accept("=") {
			r.list()
		}
		r.locals = append(r.locals, names...)
	case "return":
		r.ret()
	case "break":
		r.skip(1)
	default:
		r.assignment()
	}
}

func (r *rewriter) loop() {
	r.skip(1) // do
	r.maybe(func() { r.poll(); r.block() })
	r.skip(1) // end
}

// function polls on entry. One that makes calls also polls on the way out,
// or a deep stack could do any amount of work while it unwinds.
func (r *rewriter) function() {
	outer := r.locals
	for r.locals = nil; !r.accept("("); r.skip(1) {
		if r.peek() == ":" {
			r.locals = []string{"self"}
		}
	}
	if r.peek() != ")" {
		r.locals = append(r.locals, r.newNames()...)
	}
	r.skip(1) // )
	since, calls, nested := r.since, r.calls, r.nested
	r.calls, r.nested = 0, true
	r.poll()
	if returns := r.block(); !returns && r.calls > 0 {
		r.poll()
	}
	r.since, r.calls, r.nested, r.locals = since, calls, nested, outer
	r.skip(1) // end
}

// These are partly written in Lua. A tail call of one would drop the frame whose line an error has to name.
var libraries = []string{"redis", "server", "cjson", "cmsgpack", "string", "table"}

// ret keeps the tail calls that a script may rely on for deep recursion.
func (r *rewriter) ret() {
	if r.nested && r.calls > 0 && r.since > 0 {
		r.poll()
	}
	if r.skip(1); r.atBlockEnd() || r.peek() == ";" {
		return
	}
	first, calls := r.pos, r.calls
	tailCall := r.list() && r.nested && !slices.Contains(libraries, r.tokens[first].text)
	if !tailCall && r.calls > calls {
		r.wrap(first)
	}
}
