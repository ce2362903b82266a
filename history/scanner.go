package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// scanner reads JSON tokens. After the first error it is at the end of the text, so loops stop.
type scanner struct {
	text string
	at   int
	err  error
}

func (s *scanner) fail(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf(format, args...)
	}
	s.at = len(s.text)
}

func (s *scanner) want(what string) {
	if s.at >= len(s.text) {
		s.fail("the line is cut off: expected %s", what)
	} else {
		s.fail("expected %s at column %d, but found %.16q", what, s.at+1, s.text[s.at:])
	}
}

// peek skips white space and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.text); s.at++ {
		if c := s.text[s.at]; c != ' ' && c != '\t' && c != '\r' && c != '\n' {
			return c
		}
	}
	return 0
}

func (s *scanner) accept(word string) bool {
	if s.peek() != word[0] || !strings.HasPrefix(s.text[s.at:], word) {
		return false
	}
	s.at += len(word)
	return true
}

func (s *scanner) expect(c byte) {
	if s.peek() != c {
		s.want(strconv.QuoteRune(rune(c)))
		return
	}
	s.at++
}

// open enters an object or array and reports whether it has a first element.
func (s *scanner) open(first, last byte) bool {
	if s.expect(first); s.peek() == last {
		s.at++
		return false
	}
	return s.err == nil
}

// next reports whether the object or array that ends with last has another element.
func (s *scanner) next(last byte) bool {
	if s.peek() == ',' {
		s.at++
		return true
	}
	s.expect(last)
	return false
}

func (s *scanner) integer() int64 {
	s.peek()
	end := s.at
	for end < len(s.text) && (s.text[end] == '-' || s.text[end]-'0' <= 9) {
		end++
	}
	n, err := strconv.ParseInt(s.text[s.at:end], 10, 64)
	if err != nil || end < len(s.text) && strings.IndexByte(".eE", s.text[end]) >= 0 {
		s.want("a 64-bit integer")
		return 0
	}
	s.at = end
	return n
}

func (s *scanner) oneOf(field string, names []string) int {
	word := s.string()
	i := slices.Index(names, word)
	if i < 1 {
		s.fail("%q is %q, but must be one of %s", field, word, strings.Join(names[1:], ", "))
	}
	return i
}

func (s *scanner) strings(texts []string) []string {
	for more := s.open('[', ']'); more; more = s.next(']') {
		texts = append(texts, s.string())
	}
	return texts
}

func (s *scanner) string() string {
	s.expect('"')
	rest := s.text[s.at:]
	if end := strings.IndexByte(rest, '"'); end >= 0 && strings.IndexByte(rest[:end], '\\') < 0 {
		s.at += end + 1
		return rest[:end]
	}
	var b []byte
	for s.at < len(s.text) {
		c := s.text[s.at]
		s.at++
		switch c {
		case '"':
			return string(b)
		case '\\':
			b = s.escape(b)
		default:
			b = append(b, c)
		}
	}
	s.want(`'"'`)
	return ""
}

// escape appends what the text after a backslash stands for.
func (s *scanner) escape(b []byte) []byte {
	if s.at < len(s.text) {
		if i := strings.IndexByte(`"\/bfnrt`, s.text[s.at]); i >= 0 {
			s.at++
			return append(b, "\"\\/\b\f\n\r\t"[i])
		}
	}
	r := s.codeUnit()
	switch {
	case r >= 0xdc80 && r <= 0xdcff:
		return append(b, byte(r))
	case utf16.IsSurrogate(r):
		s.expect('\\')
		if r = utf16.DecodeRune(r, s.codeUnit()); r == utf8.RuneError {
			s.want("a surrogate pair")
		}
	}
	return utf8.AppendRune(b, r)
}

func (s *scanner) codeUnit() rune {
	if rest := s.text[s.at:]; len(rest) >= 5 && rest[0] == 'u' {
		if n, err := strconv.ParseUint(rest[1:5], 16, 16); err == nil {
			s.at += 5
			return rune(n)
		}
	}
	s.want("an escape sequence")
	return 0
}

func (s *scanner) boolean() bool {
	yes := s.accept("true")
	if !yes && !s.accept("false") {
		s.want("true or false")
	}
	return yes
}

func (s *scanner) value() Value {
	if s.accept("null") {
		return Value{}
	}
	return Some(s.string())
}

func (s *scanner) end() {
	if s.peek(); s.at < len(s.text) {
		s.want("the end of the line")
	}
}

// skip passes over any value.
func (s *scanner) skip() {
	decoder := json.NewDecoder(strings.NewReader(s.text[s.at:]))
	if decoder.Decode(new(json.RawMessage)) != nil {
		s.want("a JSON value")
		return
	}
	s.at += int(decoder.InputOffset())
}
