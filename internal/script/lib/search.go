package lib

import (
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// searchArguments reads those of find and match.
func searchArguments(c lua.Call) (text, pattern string, at int) {
	text, pattern = c.String(0), patternArgument(c, 1)
	return text, pattern, min(max(position(c, 2, 1, len(text))-1, 0), len(text))
}

func find(c lua.Call) lua.Value {
	text, pattern, at := searchArguments(c)
	if c.Arg(3).IsTrue() || isPlain(pattern) {
		if start := findPlain(c, text, pattern, at); start != noMatch {
			return c.Return(lua.Int(start+1), lua.Int(start+len(pattern)))
		}
		return lua.Nil
	}
	var m matcher
	m.init(c, text, pattern)
	start, end := m.search(at, m.anchor())
	if end == noMatch {
		return lua.Nil
	}
	c.PushAll(lua.Int(start+1), lua.Int(end))
	return m.pushCaptures(0, start, end)
}

// isPlain looks only as far as a zero, as C does.
func isPlain(pattern string) bool {
	for i := range len(pattern) {
		switch pattern[i] {
		case 0:
			return true
		case '^', '$', '*', '+', '?', '.', '(', '[', '%', '-':
			return false
		}
	}
	return true
}

// findPlain searches a piece at a time, since at worst it compares all that is wanted at each place.
func findPlain(c lua.Call, text, wanted string, at int) int {
	const pieceBytes = 16 << 10
	for ; at <= len(text); at += pieceBytes {
		piece := text[at:min(at+pieceBytes+len(wanted), len(text))]
		i := strings.Index(piece, wanted)
		if i >= 0 {
			c.SpendOnBytes((i + 1) * len(wanted))
			return at + i
		}
		c.SpendOnBytes(len(piece) * len(wanted))
	}
	return noMatch
}

func match(c lua.Call) lua.Value {
	text, pattern, at := searchArguments(c)
	var m matcher
	m.init(c, text, pattern)
	start, end := m.search(at, m.anchor())
	if end == noMatch {
		return lua.Nil
	}
	return m.pushCaptures(1, start, end)
}

func matchAll(c lua.Call) lua.Value {
	text, pattern, at := c.String(0), patternArgument(c, 1), 0
	return c.NewFunction(func(c lua.Call) lua.Value {
		var m matcher
		m.init(c, text, pattern)
		start, end := m.search(at, false)
		if end == noMatch {
			return c.Return()
		}
		at = max(end, start+1)
		return m.pushCaptures(1, start, end)
	}, lua.String(text), lua.String(pattern))
}

// A substitution is one call of gsub.
type substitution struct {
	matcher
	replacement lua.Value
	out         []byte
	heldBytes   int // So much of out has been counted against the run's memory.
}

func substitute(c lua.Call) lua.Value {
	var s substitution
	s.init(c, c.String(0), patternArgument(c, 1))
	most, anchored := c.OptionalInt(3, len(s.text)+1), s.anchor()
	s.replacement, _ = c.ToString(c.Arg(2))
	if kind := s.replacement.Type(); kind != lua.TypeString && kind != lua.TypeTable && kind != lua.TypeFunction {
		c.FailArgument(2, "string/function/table expected")
	} else if anchored {
		most = min(most, 1)
	}

	s.out = c.Buffer()
	count, copied := 0, 0
	for at := 0; count < most; count++ {
		start, end := s.search(at, anchored)
		if end == noMatch {
			break
		}
		s.out = append(s.out, s.text[copied:start]...)
		s.replace(start, end)
		c.CheckLength(len(s.out))
		copied, at = end, max(end, start+1)
	}
	return c.Return(c.Finish(append(s.out, s.text[copied:]...)), lua.Int(count))
}

func (s *substitution) replace(start, end int) {
	if s.replacement.IsString() {
		s.expand(start, end)
		return
	}
	switch v := s.ask(start, end); {
	case v.IsText():
		s.out = lua.AppendText(s.out, v)
	case v.IsTrue():
		s.Fail("invalid replacement value (a %s)", v.Type())
	default:
		s.out = append(s.out, s.text[start:end]...)
	}
	s.Spend(8)
}

// ask gets a match's replacement from a function or a table.
func (s *substitution) ask(start, end int) (v lua.Value) {
	s.Hold(s.out, cap(s.out)-s.heldBytes)
	s.heldBytes = cap(s.out)
	if s.replacement.Type() == lua.TypeTable {
		v = s.Index(s.replacement, s.copyOf(0, start, end))
	} else {
		captures := make([]lua.Value, 0, 4)
		for i := range max(s.count, 1) {
			captures = append(captures, s.copyOf(i, start, end))
		}
		v = s.Apply(s.replacement, captures...)
	}
	s.Pop()
	return v
}

// expand appends a replacement that is a string, in which a percent sign and a digit stand for a capture.
func (s *substitution) expand(start, end int) {
	template := s.replacement.Text()
	s.Spend(4 + len(template))
	for i := 0; i < len(template); i++ {
		if template[i] != '%' {
			s.out = append(s.out, template[i])
			continue
		}
		switch i++; {
		case i == len(template):
			s.out = append(s.out, 0) // C reads the zero that ends the string.
		case template[i] == '0':
			s.out = append(s.out, s.text[start:end]...)
		case isDigit(template[i]):
			s.out = lua.AppendText(s.out, s.capture(int(template[i]-'1'), start, end))
		default:
			s.out = append(s.out, template[i])
		}
		s.CheckLength(len(s.out))
	}
}
