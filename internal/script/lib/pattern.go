package lib

import (
	"errors"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

const (
	// patternBytesMax bounds the depth of a matcher's recursion, and the work of one of its steps.
	patternBytesMax = 4 << 10
	capturesMax     = 32

	// A capture's end is one of these if it has none.
	unfinished, positional = -1, -2
	// noMatch is in place of the end of a match.
	noMatch = -1
)

var errPattern = errors.New("ERR the script used a pattern that is too large, as the limit is 4 KiB, and changed nothing")

func patternArgument(c lua.Call, i int) string {
	pattern := c.String(i)
	if len(pattern) > patternBytesMax {
		c.Stop(errPattern)
	}
	return pattern
}

// A matcher tries one of Lua's patterns on a text, by backtracking. It finds a fault in the pattern only when it gets there, as C's does.
// In its methods, at is a place in the text, and p is one in the pattern.
type matcher struct {
	*lua.Machine
	text, pattern string
	count         int
	captures      [capturesMax]struct{ start, end int32 }
}

func (m *matcher) init(c lua.Call, text, pattern string) {
	m.Machine, m.text = c.Machine, text
	m.pattern, _, _ = strings.Cut(pattern, "\x00") // In C it ends there.
}

// anchor removes the pattern's "^", and reports whether it had one.
func (m *matcher) anchor() (anchored bool) {
	m.pattern, anchored = strings.CutPrefix(m.pattern, "^")
	return anchored
}

// search returns the first match that begins at the given place, or after it unless the pattern is anchored.
func (m *matcher) search(at int, anchored bool) (start, end int) {
	for ; at <= len(m.text); at++ {
		m.count = 0
		if end := m.match(at, 0); end != noMatch || anchored {
			return at, end
		}
	}
	return at, noMatch
}

// peek returns 0 at the end of the pattern.
func (m *matcher) peek(p int) byte {
	if p < len(m.pattern) {
		return m.pattern[p]
	}
	return 0
}

// match returns where the rest of the pattern ends, if it matches from the given place.
func (m *matcher) match(at, p int) int {
	for at != noMatch && p < len(m.pattern) {
		m.Spend(2)
		switch c, next := m.pattern[p], m.peek(p+1); {
		case c == '(' && next == ')':
			return m.open(at, p+2, positional)
		case c == '(':
			return m.open(at, p+1, unfinished)
		case c == ')':
			return m.close(at, p+1)
		case c == '$' && next == 0:
			if p++; at != len(m.text) {
				return noMatch
			}
			continue
		case c != '%':
		case next == 'b':
			at, p = m.balanced(at, p+2), p+4
			continue
		case next == 'f':
			at, p = m.frontier(at, p+2)
			continue
		case isDigit(next):
			at, p = m.again(at, int(next)-'1'), p+2
			continue
		}

		class := m.class(p)
		switch p += len(class); m.peek(p) {
		case '*':
			return m.longest(at, at, class, p+1)
		case '+':
			return m.longest(at, at+1, class, p+1)
		case '-':
			return m.shortest(at, class, p+1)
		case '?':
			if p++; m.has(at, class) {
				if end := m.match(at+1, p); end != noMatch {
					return end
				}
			}
		default:
			if !m.has(at, class) {
				return noMatch
			}
			at++
		}
	}
	return at
}

// class returns the part of the pattern that stands for one byte.
func (m *matcher) class(p int) string {
	switch m.pattern[p] {
	case '%':
		if p+1 == len(m.pattern) {
			m.Fail("malformed pattern (ends with '%%')")
		}
		return m.pattern[p : p+2]
	case '[':
		return m.set(p)
	}
	return m.pattern[p : p+1]
}

// set is class for one in brackets. Its first member may be a closing one.
func (m *matcher) set(p int) string {
	end := p + 1
	if m.peek(end) == '^' {
		end++
	}
	for first := true; first || m.peek(end) != ']'; first = false {
		if end >= len(m.pattern) {
			m.Fail("malformed pattern (missing ']')")
		} else if m.pattern[end] == '%' {
			end++
		}
		end++
	}
	m.Spend(end - p)
	return m.pattern[p : end+1]
}

// has reports whether the text has a byte of the class at a place.
func (m *matcher) has(at int, class string) bool {
	return at < len(m.text) && inClass(m.text[at], class)
}

// longest repeats a class as often as it can, and then less often, but it must get as far as least.
func (m *matcher) longest(at, least int, class string, p int) int {
	if class == "." {
		at = len(m.text)
	}
	for ; m.has(at, class); at++ {
		m.Spend(len(class))
	}
	for ; at >= least; at-- {
		if end := m.match(at, p); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) shortest(at int, class string, p int) int {
	for ; ; at++ {
		if end := m.match(at, p); end != noMatch || !m.has(at, class) {
			return end
		}
		m.Spend(len(class))
	}
}

func (m *matcher) open(at, p int, kind int32) int {
	if m.count == capturesMax {
		m.Fail("too many captures")
	}
	m.captures[m.count].start, m.captures[m.count].end = int32(at), kind
	m.count++
	end := m.match(at, p)
	if end == noMatch {
		m.count--
	}
	return end
}

func (m *matcher) close(at, p int) int {
	i := m.count - 1
	for i >= 0 && m.captures[i].end != unfinished {
		i--
	}
	if i < 0 {
		m.Fail("invalid pattern capture")
	}
	m.captures[i].end = int32(at)
	end := m.match(at, p)
	if end == noMatch {
		m.captures[i].end = unfinished
	}
	return end
}

// balanced is for %b.
func (m *matcher) balanced(at, p int) int {
	if p+2 > len(m.pattern) {
		m.Fail("unbalanced pattern")
	}
	opening, closing := m.pattern[p], m.pattern[p+1]
	if at == len(m.text) || m.text[at] != opening {
		return noMatch
	}
	for depth := 1; depth > 0; m.Spend(1) {
		if at++; at == len(m.text) {
			return noMatch
		} else if m.text[at] == closing {
			depth--
		} else if m.text[at] == opening {
			depth++
		}
	}
	return at + 1
}

// frontier is for %f. It takes the text to have a zero at each end.
func (m *matcher) frontier(at, p int) (end, next int) {
	if m.peek(p) != '[' {
		m.Fail("missing '[' after '%%f' in pattern")
	}
	var before, after byte
	if at > 0 {
		before = m.text[at-1]
	}
	if at < len(m.text) {
		after = m.text[at]
	}
	set := m.set(p)
	if inClass(before, set) || !inClass(after, set) {
		at = noMatch
	}
	return at, p + len(set)
}

// again matches what an earlier capture has.
func (m *matcher) again(at, i int) int {
	if i < 0 || i >= m.count || m.captures[i].end == unfinished {
		m.Fail("invalid capture index")
	}
	c := m.captures[i]
	if m.SpendOnBytes(int(max(0, c.end-c.start))); c.end == positional || !strings.HasPrefix(m.text[at:], m.text[c.start:c.end]) {
		return noMatch
	}
	return at + int(c.end-c.start)
}

// capture returns one of a match, as a part of the text that has yet to be copied. A pattern with none captures the whole match.
func (m *matcher) capture(i, start, end int) lua.Value {
	if i >= max(m.count, 1) {
		m.Fail("invalid capture index")
	} else if m.count > 0 {
		start, end = int(m.captures[i].start), int(m.captures[i].end)
	}
	switch end {
	case unfinished:
		m.Fail("unfinished capture")
	case positional:
		return lua.Int(start + 1)
	}
	return lua.String(m.text[start:end])
}

// copyOf returns a capture for the script.
func (m *matcher) copyOf(i, start, end int) lua.Value {
	v := m.capture(i, start, end)
	if v.IsString() {
		return m.NewString(v.Text())
	}
	return v
}

// pushCaptures pushes at least so many.
func (m *matcher) pushCaptures(least, start, end int) lua.Value {
	for i := range max(m.count, least) {
		m.Push(m.copyOf(i, start, end))
	}
	return lua.Pushed
}
