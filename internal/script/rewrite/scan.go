package rewrite

import (
	"errors"
	"fmt"
	"strings"
)

// Lunar compiles a chain of and, or, elseif or break in quadratic time, so a script may have only so many.
const jumpsMax = 2000

// A token's text is its source, except that the text of every string is `"`.
type token struct {
	text       string
	start, end int
}

// scan splits Lua into tokens, and ends them with an empty one.
func scan(src string) ([]token, error) {
	var tokens []token
	jumps := 0
	for at := 0; at < len(src); {
		n, text := next(src[at:])
		if strings.HasPrefix(text, Guard) {
			return nil, errors.New("names that begin with " + Guard + " are reserved")
		}
		switch text {
		case "":
		case "::": // Lunar has goto, which could make a loop with no poll.
			return nil, errors.New("labels are not Lua 5.1")
		case "and", "or", "elseif", "break":
			if jumps++; jumps > jumpsMax {
				return nil, fmt.Errorf("a script may have at most %d of 'and', 'or', 'elseif' and 'break'", jumpsMax)
			}
			fallthrough
		default:
			tokens = append(tokens, token{text, at, at + n})
		}
		at += n
	}
	return append(tokens, token{"", len(src), len(src)}), nil
}

// raiseBrackets turns [[...]] into [=[...]=] or its like if it has "[[" inside, which Redis allows and Lunar does not.
func raiseBrackets(src string) string {
	var out strings.Builder
	for len(src) > 0 {
		n, _ := next(src)
		dashes, rest, opens := strings.Cut(src[:n], "[[")
		inside, closes := strings.CutSuffix(rest, "]]")
		if opens && closes && (dashes == "" || dashes == "--") && strings.Contains(inside, "[[") {
			level := strings.Repeat("=", 1+strings.Count(inside, "="))
			out.WriteString(dashes + "[" + level + "[" + inside + "]" + level + "]")
		} else {
			out.WriteString(src[:n])
		}
		src = src[n:]
	}
	return out.String()
}

// next measures the first token of s. Spaces and comments have no text.
func next(s string) (n int, text string) {
	switch c := s[0]; {
	case c <= ' ':
		return 1, ""
	case strings.HasPrefix(s, "--"):
		if n = longBracket(s[2:]); n > 0 {
			return 2 + n, ""
		}
		return span(s, 0, func(c byte) bool { return c != '\n' && c != '\r' }), ""
	case c == '"' || c == '\'':
		for n = 1; n < len(s) && s[n] != c; n++ {
			if s[n] == '\\' {
				n++
			}
		}
		return min(n+1, len(s)), `"`
	case c == '[':
		if n = longBracket(s); n > 0 {
			return n, `"`
		}
	case startsNumber(s):
		n = span(s, 0, func(c byte) bool { return isDigit(c) || c == '.' })
		if n+1 < len(s) && s[n]|0x20 == 'e' && (s[n+1] == '+' || s[n+1] == '-') {
			n += 2
		}
		fallthrough
	case isWord(c):
		n = span(s, n, isWord)
		return n, s[:n]
	}
	for _, op := range []string{"...", "..", "==", "~=", "<=", ">=", "::"} {
		if strings.HasPrefix(s, op) {
			return len(op), op
		}
	}
	return 1, s[:1]
}

// longBracket measures the [[...]] or [=[...]=] that starts s, if one does.
func longBracket(s string) int {
	n := span(s, 1, func(c byte) bool { return c == '=' })
	if n >= len(s) || s[0] != '[' || s[n] != '[' {
		return 0
	}
	closing := "]" + s[1:n] + "]"
	_, rest, _ := strings.Cut(s, closing)
	return len(s) - len(rest)
}

func span(s string, n int, in func(byte) bool) int {
	for n < len(s) && in(s[n]) {
		n++
	}
	return n
}

func startsNumber(s string) bool {
	s = strings.TrimPrefix(s, ".")
	return s != "" && isDigit(s[0])
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isWord(c byte) bool { return c == '_' || isDigit(c) || 'a' <= c|0x20 && c|0x20 <= 'z' }
