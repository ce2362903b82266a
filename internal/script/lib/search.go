package lib

import (
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// start returns where a search begins, which is its native's third argument.
func (m *matcher) start(args lua.Args) int {
	return min(max(fromStart(m.text, m.s.IntArgOr(args, 2, 1))-1, 0), len(m.text))
}

func (m *matcher) search(from int, anchored bool) (start, end int) {
	for start = from; start <= len(m.text); start++ {
		if end = m.try(start); end != noMatch || anchored {
			return start, end
		}
	}
	return start, noMatch
}

func find(s *lua.State, args lua.Args) []lua.Value {
	m := newMatcher(s, args)
	start, end := m.start(args), noMatch
	if !args.At(3).IsTrue() && strings.ContainsAny(untilZero(m.pattern), "^$*+?.([%-") {
		start, end = m.search(start, m.unanchor())
	} else if i := strings.Index(m.text[start:], m.pattern); i >= 0 {
		start, end = start+i, start+i+len(m.pattern)
	}
	if end == noMatch {
		return s.Return(lua.Nil)
	}
	results := s.Return(lua.Int(start+1), lua.Int(end))
	if m.captured == 0 {
		return results
	}
	return m.appendCaptures(results, "")
}

func match(s *lua.State, args lua.Args) []lua.Value {
	m := newMatcher(s, args)
	start, end := m.search(m.start(args), m.unanchor())
	if end == noMatch {
		return s.Return(lua.Nil)
	}
	return m.appendCaptures(s.Return(), m.text[start:end])
}

func eachMatch(s *lua.State, args lua.Args) []lua.Value {
	first := newMatcher(s, args)
	text, pattern, from := first.text, untilZero(first.pattern), 0
	return s.Return(s.NewFunction("?", func(s *lua.State, _ lua.Args) []lua.Value {
		m := matcher{s: s, text: text, pattern: pattern}
		start, end := m.search(from, false)
		if from = max(end, start+1); end == noMatch {
			return nil
		}
		return m.appendCaptures(s.Return(), text[start:end])
	}, args[:2]...))
}

func substitute(s *lua.State, args lua.Args) []lua.Value {
	m, by := newMatcher(s, args), args.At(2)
	if by.IsText() {
		by = s.Describe(by)
	} else if by.Kind() != lua.FunctionKind && by.Kind() != lua.TableKind {
		s.FailArgument(2, "string/function/table expected")
	}
	most, anchored, out := intArg(s, args, 3, len(m.text)+1), m.unanchor(), s.NewBuilder()
	if anchored {
		most = min(most, 1)
	}
	count, copied := 0, 0
	for from := 0; count < most; count++ {
		start, end := m.search(from, anchored)
		if end == noMatch {
			break
		}
		out.Add(m.text[copied:start])
		m.replace(&out, m.text[start:end], by)
		from, copied = max(end, start+1), end
	}
	out.Add(m.text[copied:])
	return s.Return(out.Value(), lua.Int(count))
}

func (m *matcher) replace(out *lua.Builder, whole string, by lua.Value) {
	var v lua.Value
	switch by.Kind() {
	case lua.StringKind:
		m.expand(out, whole, by.Text())
		return
	case lua.TableKind:
		v = m.s.Index(by, m.capture(0, whole))
	default:
		v = m.s.Call(by, m.appendCaptures(m.s.Return(), whole)...).At(0)
	}
	switch m.s.Step(); {
	case !v.IsTrue():
		out.Add(whole)
	case v.IsText():
		out.Add(m.s.Describe(v).Text())
	default:
		m.s.Fail("invalid replacement value (a %s)", v.Kind())
	}
}

// expand adds a template, in which %0 is the whole match, and %1 to %9 are its captures.
func (m *matcher) expand(out *lua.Builder, whole, template string) {
	for ; ; m.s.Spend(itemFuel) {
		literal, rest, found := strings.Cut(template, "%")
		switch out.Add(literal); {
		case !found:
			return
		case rest == "":
			out.Add("\x00") // Lua 5.1 reads the end of the C string.
			return
		case rest[0] == '0':
			out.Add(whole)
		case isDigit(rest[0]):
			out.Add(m.s.Describe(m.capture(int(rest[0]-'1'), whole)).Text())
		default:
			out.Add(rest[:1])
		}
		template = rest[1:]
	}
}
