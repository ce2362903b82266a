package syntax

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// An Error says why a source is not a program.
type Error struct {
	Line int
	Why  string
}

func (e *Error) Error() string { return fmt.Sprintf("%d: %s", e.Line, e.Why) }

// These are the kinds of token whose text varies. The kind of any other is its text.
const (
	name   = "<name>"
	number = "<number>"
	text   = "<string>"
	end    = "<eof>"
)

var keywords = strings.Fields("and break do else elseif end false for function if in local nil not or repeat return then true until while")

type token struct {
	kind   string
	value  string // A name, a numeral, or what a string holds.
	source string
}

// A scanner is at one token of a source. A copy of it can look ahead.
type scanner struct {
	token
	rest           string
	line, lastLine int // On which this token ends, and the one before it.
}

func (s *scanner) fail(format string, args ...any) {
	panic(&Error{s.line, fmt.Sprintf(format, args...) + fmt.Sprintf(" near '%.80s'", s.source)})
}

func (s *scanner) advance() {
	s.lastLine, s.source = s.line, end
	s.skipSpace()
	start := s.rest
	if s.kind, s.value = s.scan(); s.kind != end {
		s.source = start[:len(start)-len(s.rest)]
	}
}

func (s *scanner) take(n int) (taken string) {
	taken, s.rest = s.rest[:n], s.rest[n:]
	return taken
}

// span returns the place of the first byte, from the nth on, that is not of a class.
func (s *scanner) span(n int, class func(byte) bool) int {
	for n < len(s.rest) && class(s.rest[n]) {
		n++
	}
	return n
}

func (s *scanner) at(prefix string) bool { return strings.HasPrefix(s.rest, prefix) }

func (s *scanner) skipSpace() {
	for s.rest != "" {
		switch {
		case s.newline():
		case strings.IndexByte(" \t\v\f", s.rest[0]) >= 0:
			s.take(1)
		case s.at("--"):
			s.take(2)
			if _, isLong := s.longBracket("comment"); !isLong {
				s.take(s.span(0, func(c byte) bool { return c != '\n' && c != '\r' }))
			}
		default:
			return
		}
	}
}

// newline takes the end of a line, if one is next.
func (s *scanner) newline() bool {
	switch {
	case s.at("\r\n"), s.at("\n\r"):
		s.take(2)
	case s.at("\n"), s.at("\r"):
		s.take(1)
	default:
		return false
	}
	s.line++
	return true
}

func (s *scanner) scan() (kind, value string) {
	if s.rest == "" {
		return end, ""
	}
	switch c := s.rest[0]; {
	case isDigit(c) || c == '.' && s.span(1, isDigit) > 1:
		n := s.span(0, func(c byte) bool { return isDigit(c) || c == '.' })
		if n+1 < len(s.rest) && s.rest[n]|0x20 == 'e' && (s.rest[n+1] == '+' || s.rest[n+1] == '-') {
			n += 2
		}
		return number, s.take(s.span(n, inWord))
	case inWord(c):
		word := s.take(s.span(0, inWord))
		if slices.Contains(keywords, word) {
			return word, ""
		}
		return name, word
	case c == '"' || c == '\'':
		return text, s.quoted(s.take(1))
	case s.at("..."):
		return s.take(3), ""
	case slices.ContainsFunc([]string{"..", "==", "~=", "<=", ">="}, s.at):
		return s.take(2), ""
	case s.at("::"):
		panic(&Error{s.line, "labels are not Lua 5.1"})
	}
	if value, isLong := s.longBracket("string"); isLong {
		return text, value
	}
	return s.take(1), ""
}

// longBracket takes a [[…]] or a [=[…]=], if one is next.
func (s *scanner) longBracket(what string) (string, bool) {
	n := s.span(1, func(c byte) bool { return c == '=' })
	if !s.at("[") || n >= len(s.rest) || s.rest[n] != '[' {
		return "", false
	}
	closing := strings.ReplaceAll(s.take(n+1), "[", "]")
	var value []byte
	for s.newline(); !s.at(closing); {
		switch {
		case s.rest == "":
			s.fail("unfinished long %s", what)
		case s.newline():
			value = append(value, '\n')
		default:
			value = append(value, s.take(1)...)
		}
	}
	s.take(len(closing))
	return string(value), true
}

func (s *scanner) quoted(quote string) string {
	var value []byte
	for !s.at(quote) {
		if s.rest == "" || s.rest == `\` || s.at("\n") || s.at("\r") {
			s.fail("unfinished string")
		}
		c := s.take(1)[0]
		if c == '\\' {
			c = s.escaped()
		}
		value = append(value, c)
	}
	s.take(1)
	return string(value)
}

func (s *scanner) escaped() byte {
	if s.newline() {
		return '\n'
	}
	code, digits := 0, 0
	for ; digits < 3 && s.rest != "" && isDigit(s.rest[0]); digits++ {
		code = 10*code + int(s.take(1)[0]-'0')
	}
	if code > 255 {
		s.fail("escape sequence too large")
	} else if digits > 0 {
		return byte(code)
	}
	c := s.take(1)[0]
	if i := strings.IndexByte("abfnrtv", c); i >= 0 {
		return "\a\b\f\n\r\t\v"[i]
	}
	return c
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func inWord(c byte) bool { return c == '_' || isDigit(c) || 'a' <= c|0x20 && c|0x20 <= 'z' }

// ParseNumber reads what C's strtod does, which includes infinities and hexadecimal fractions.
func ParseNumber(s string) (float64, bool) {
	if strings.ContainsAny(s[:min(len(s), len("-0x"))], "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(s, "_")
}
