package lib

import (
	"errors"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

const (
	// patternBytesMax bounds the depth of a match's recursion, and the work of a plain search.
	patternBytesMax = 4 << 10
	capturesMax     = 32
	noMatch         = -1
)

var errPattern = errors.New("ERR the script used a pattern that is too large, as the limit is 4 KiB, and changed nothing")

// A matcher tries one of Lua's patterns on a text, by backtracking.
type matcher struct {
	s             *lua.State
	text, pattern string
	captures      [capturesMax]capture
	captured      int
}

// A capture is a part of the text, unless its end is one of the two values below.
type capture struct{ start, end int32 }

const stillOpen, onlyPosition = -1, -2

// newMatcher takes the text and the pattern from a native's first two arguments.
func newMatcher(s *lua.State, args lua.Args) matcher {
	m := matcher{s: s, text: s.StringArg(args, 0), pattern: s.StringArg(args, 1)}
	if len(m.pattern) > patternBytesMax {
		s.Stop(errPattern)
	}
	return m
}

// unanchor removes a leading ^, and reports whether there was one.
func (m *matcher) unanchor() (anchored bool) {
	m.pattern, anchored = strings.CutPrefix(untilZero(m.pattern), "^")
	return anchored
}

// try returns the end of a match that starts at the given place, or noMatch.
func (m *matcher) try(at int) (end int) {
	m.captured = 0
	return m.match(at, m.pattern)
}

func (m *matcher) match(at int, pattern string) (end int) {
	for pattern != "" && at != noMatch {
		m.s.Spend(16)
		switch {
		case pattern[0] == '(':
			return m.openCapture(at, pattern[1:])
		case pattern[0] == ')':
			return m.closeCapture(at, pattern[1:])
		case pattern == "$":
			if at < len(m.text) {
				return noMatch
			}
			return at
		case strings.HasPrefix(pattern, "%b"):
			at, pattern = m.balanced(at, pattern[2:])
		case strings.HasPrefix(pattern, "%f"):
			at, pattern = m.frontier(at, pattern[2:])
		case pattern[0] == '%' && len(pattern) > 1 && isDigit(pattern[1]):
			at, pattern = m.repeatOfCapture(at, int(pattern[1])-'1'), pattern[2:]
		default:
			class, rest := m.cutClass(pattern)
			if rest != "" && strings.IndexByte("*+-?", rest[0]) >= 0 {
				return m.repetition(at, class, rest[0], rest[1:])
			} else if !m.has(at, class) {
				return noMatch
			}
			at, pattern = at+1, rest
		}
	}
	return at
}

func (m *matcher) repetition(at int, class string, how byte, rest string) (end int) {
	if how == '-' {
		for end = m.match(at, rest); end == noMatch && m.has(at, class); at++ {
			end = m.match(at+1, rest)
		}
		return end
	}
	count := 0
	for m.has(at+count, class) && (how != '?' || count == 0) {
		count++
	}
	for end = noMatch; end == noMatch && (count > 0 || count == 0 && how != '+'); count-- {
		end = m.match(at+count, rest)
	}
	return end
}

func (m *matcher) openCapture(at int, pattern string) (end int) {
	if m.captured == capturesMax {
		m.s.Fail("too many captures")
	}
	pattern, isPosition := strings.CutPrefix(pattern, ")")
	if m.captures[m.captured] = (capture{int32(at), stillOpen}); isPosition {
		m.captures[m.captured].end = onlyPosition
	}
	m.captured++
	if end = m.match(at, pattern); end == noMatch {
		m.captured--
	}
	return end
}

func (m *matcher) closeCapture(at int, pattern string) (end int) {
	i := m.captured - 1
	for i >= 0 && m.captures[i].end != stillOpen {
		i--
	}
	if i < 0 {
		m.s.Fail("invalid pattern capture")
	}
	m.captures[i].end = int32(at)
	if end = m.match(at, pattern); end == noMatch {
		m.captures[i].end = stillOpen
	}
	return end
}

func (m *matcher) repeatOfCapture(at, i int) (end int) {
	if i < 0 || i >= m.captured || m.captures[i].end == stillOpen {
		m.s.Fail("invalid capture index")
	}
	if c := m.captures[i]; c.end != onlyPosition {
		if m.s.Spend(int(c.end - c.start)); strings.HasPrefix(m.text[at:], m.text[c.start:c.end]) {
			return at + int(c.end-c.start)
		}
	}
	return noMatch
}

func (m *matcher) balanced(at int, pattern string) (end int, rest string) {
	if len(pattern) < 2 {
		m.s.Fail("unbalanced pattern")
	}
	if !strings.HasPrefix(m.text[at:], pattern[:1]) {
		return noMatch, ""
	}
	for depth := 1; at+1 < len(m.text); m.s.Spend(2) {
		switch at++; m.text[at] {
		case pattern[1]:
			if depth--; depth == 0 {
				return at + 1, pattern[2:]
			}
		case pattern[0]:
			depth++
		}
	}
	return noMatch, ""
}

func (m *matcher) frontier(at int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		m.s.Fail("missing '[' after '%%f' in pattern")
	}
	var before, after byte
	if at > 0 {
		before = m.text[at-1]
	}
	if at < len(m.text) {
		after = m.text[at]
	}
	if set, rest := m.cutClass(pattern); !inSet(before, set) && inSet(after, set) {
		return at, rest
	}
	return noMatch, ""
}

// cutClass cuts off what matches one byte: a plain byte, a dot, a % and a byte, or a set in brackets.
func (m *matcher) cutClass(pattern string) (class, rest string) {
	switch {
	case pattern == "%":
		m.s.Fail("malformed pattern (ends with '%%')")
	case pattern[0] == '%':
		return pattern[:2], pattern[2:]
	case pattern[0] != '[':
		return pattern[:1], pattern[1:]
	}
	first := len(pattern) - len(strings.TrimPrefix(pattern[1:], "^")) // A ] in this place is a member.
	for i := first; i < len(pattern); i++ {
		if pattern[i] == '%' {
			i++
		} else if pattern[i] == ']' && i > first {
			m.s.Spend(4 * i)
			return pattern[:i+1], pattern[i+1:]
		}
	}
	m.s.Fail("malformed pattern (missing ']')")
	return "", ""
}

// has reports whether the text has a byte of the class at a place.
func (m *matcher) has(at int, class string) bool {
	switch m.s.Spend(4 * len(class)); {
	case at >= len(m.text):
		return false
	case len(class) == 1:
		return class == "." || class[0] == m.text[at]
	case class[0] == '%':
		return inNamedClass(m.text[at], class[1])
	}
	return inSet(m.text[at], class)
}

func inSet(c byte, set string) bool {
	members, negated := strings.CutPrefix(set[1:len(set)-1], "^")
	found := false
	for members != "" && !found {
		switch {
		case members[0] == '%' && len(members) > 1:
			found, members = inNamedClass(c, members[1]), members[2:]
		case len(members) > 2 && members[1] == '-':
			found, members = members[0] <= c && c <= members[2], members[3:]
		default:
			found, members = c == members[0], members[1:]
		}
	}
	return found != negated
}

// inNamedClass goes by C's default locale. A capital names the complement, and any other byte itself.
func inNamedClass(c, name byte) (in bool) {
	isLetter := c|0x20-'a' < 26
	switch name | 0x20 {
	case 'a':
		in = isLetter
	case 'c':
		in = c < ' ' || c == 0x7f
	case 'd':
		in = isDigit(c)
	case 'l':
		in = c-'a' < 26
	case 'p':
		in = ' ' < c && c < 0x7f && !isLetter && !isDigit(c)
	case 's':
		in = c == ' ' || '\t' <= c && c <= '\r'
	case 'u':
		in = c-'A' < 26
	case 'w':
		in = isLetter || isDigit(c)
	case 'x':
		in = isDigit(c) || c|0x20-'a' < 6
	case 'z':
		in = c == 0
	default:
		return c == name
	}
	return in == (name >= 'a')
}

// capture returns the ith, counted from 0. A pattern with none has the whole match as its first.
func (m *matcher) capture(i int, whole string) lua.Value {
	switch {
	case i == 0 && m.captured == 0:
		return m.s.NewString(whole)
	case i >= m.captured:
		m.s.Fail("invalid capture index")
	case m.captures[i].end == stillOpen:
		m.s.Fail("unfinished capture")
	case m.captures[i].end == onlyPosition:
		return lua.Int(int(m.captures[i].start) + 1)
	}
	return m.s.NewString(m.text[m.captures[i].start:m.captures[i].end])
}

func (m *matcher) appendCaptures(values []lua.Value, whole string) []lua.Value {
	for i := range max(m.captured, 1) {
		values = appendResult(m.s, values, m.capture(i, whole))
	}
	return values
}
