package lib

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/syntax"
)

// A jsonReader is at one token of a text.
type jsonReader struct {
	s *lua.State
	*jsonSettings
	text      string
	start, at int       // Where the token begins, and where it ends.
	found     string    // What an error calls it.
	scalar    lua.Value // Its value, if it is one by itself.
}

var punctuationNames = [256]string{
	'{': "T_OBJ_BEGIN", '}': "T_OBJ_END", '[': "T_ARR_BEGIN", ']': "T_ARR_END", ':': "T_COLON", ',': "T_COMMA",
}

const endName = "T_END"

func decodeJSON(s *lua.State, settings *jsonSettings, args lua.Args) lua.Value {
	text := s.StringArg(args, 0)
	if len(text) >= 2 && (text[0] == 0 || text[1] == 0) {
		s.Fail("JSON parser does not support UTF-16 or UTF-32")
	}
	r := jsonReader{s: s, jsonSettings: settings, text: untilZero(text)}
	r.advance()
	v := r.value(1)
	r.insist(r.found == endName, "the end")
	return v
}

func (r *jsonReader) insist(isThere bool, wanted string) {
	if !isThere {
		r.s.Fail("Expected %s but found %s at character %d", wanted, r.found, r.start+1)
	}
}

func (r *jsonReader) accept(punctuation byte) bool {
	if r.found != punctuationNames[punctuation] {
		return false
	}
	r.advance()
	return true
}

func (r *jsonReader) value(depth int) lua.Value {
	if v := r.scalar; !v.IsNil() {
		r.advance()
		return v
	}
	bracketEnd, isArray := r.at, r.found == punctuationNames['[']
	r.insist(r.accept('[') || r.accept('{'), "value")
	if r.s.CheckDepth(depth); depth > r.decodeDepthMax {
		r.s.Fail("Found too many nested data structures (%d) at character %d", depth, bracketEnd)
	}
	if isArray {
		return r.array(depth).Value()
	}
	return r.object(depth).Value()
}

func (r *jsonReader) array(depth int) *lua.Table {
	if r.accept(']') {
		return r.s.NewTable(0, 0)
	}
	t := r.s.NewTable(4, 0)
	for more := true; more; more = r.accept(',') {
		r.s.Append(t, r.value(depth+1))
	}
	r.insist(r.accept(']'), "comma or array end")
	return t
}

func (r *jsonReader) object(depth int) *lua.Table {
	if r.accept('}') {
		return r.s.NewTable(0, 0)
	}
	t := r.s.NewTable(0, 4)
	for more := true; more; more = r.accept(',') {
		r.insist(r.scalar.Kind() == lua.StringKind, "object key string")
		key := r.value(depth + 1)
		r.insist(r.accept(':'), "colon")
		r.s.Set(t, key, r.value(depth+1))
	}
	r.insist(r.accept('}'), "comma or object end")
	return t
}

func (r *jsonReader) advance() {
	for r.at < len(r.text) && r.text[r.at] <= ' ' && strings.IndexByte(" \t\n\r", r.text[r.at]) >= 0 {
		r.at++
	}
	r.s.Spend(itemFuel)
	r.start, r.scalar = r.at, lua.Nil
	switch rest := r.text[r.at:]; {
	case rest == "":
		r.found = endName
	case punctuationNames[rest[0]] != "":
		r.found, r.at = punctuationNames[rest[0]], r.at+1
	case rest[0] == '"':
		r.scalar, r.found = r.readString()
	case strings.HasPrefix(rest, "null"):
		r.scalar, r.found, r.at = lua.Null, "T_NULL", r.at+len("null")
	case strings.HasPrefix(rest, "true"):
		r.scalar, r.found, r.at = lua.Bool(true), "T_BOOLEAN", r.at+len("true")
	case strings.HasPrefix(rest, "false"):
		r.scalar, r.found, r.at = lua.Bool(false), "T_BOOLEAN", r.at+len("false")
	default:
		r.scalar, r.found = r.readNumber(rest)
	}
}

// readNumber also reads what C takes for a number and JSON does not, unless the script has forbidden that.
func (r *jsonReader) readNumber(rest string) (_ lua.Value, found string) {
	numeral := rest[:len(rest)-len(strings.TrimLeftFunc(rest, inNumeral))]
	n, ok := syntax.ParseNumber(numeral)
	switch {
	case ok && (r.decodeInvalid == on || strictNumeral(numeral)):
		r.at += len(numeral)
		return lua.Number(n), "T_NUMBER"
	case rest[0] == '-' || isDigit(rest[0]) || rest[0] == '+' && r.decodeInvalid == on:
		return lua.Nil, "invalid number"
	}
	return lua.Nil, "invalid token"
}

func inNumeral(c rune) bool {
	return '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' || c == '+' || c == '-' || c == '.'
}

// strictNumeral is false for a plus sign, a word, hexadecimal and leading zeros.
func strictNumeral(s string) bool {
	s = strings.TrimPrefix(s, "-") + " "
	return isDigit(s[0]) && !(s[0] == '0' && (isDigit(s[1]) || s[1]|0x20 == 'x'))
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// readString leaves start at the fault, if there is one.
func (r *jsonReader) readString() (_ lua.Value, found string) {
	s := make([]byte, 0, 64)
	for r.at++; r.at < len(r.text); {
		switch rest := r.text[r.at:]; {
		case rest[0] == '"':
			r.at++
			return r.s.NewBytes(s), "T_STRING"
		case rest[0] != '\\':
			s, r.at = append(s, rest[0]), r.at+1
		case strings.HasPrefix(rest, `\u`):
			c, length := readCodePoint(rest)
			if length == 0 {
				return r.fault("invalid unicode escape code")
			}
			s, r.at = utf8.AppendRune(s, c), r.at+length
		case len(rest) > 1 && strings.Contains(escapeLetters, rest[1:2]):
			s, r.at = append(s, escapedBytes[strings.IndexByte(escapeLetters, rest[1])]), r.at+2
		default:
			return r.fault("invalid escape code")
		}
	}
	return r.fault("unexpected end of string")
}

func (r *jsonReader) fault(what string) (_ lua.Value, found string) {
	r.start = r.at
	return lua.Nil, what
}

// readCodePoint reads one \u escape, or two that are a surrogate pair. The length is 0 if s begins with neither.
func readCodePoint(s string) (c rune, length int) {
	const escapeBytes = len(`\u0000`)
	unit := func(s string) (rune, bool) {
		if len(s) < escapeBytes || !strings.HasPrefix(s, `\u`) {
			return 0, false
		}
		n, err := strconv.ParseUint(s[2:escapeBytes], 16, 16)
		return rune(n), err == nil
	}
	first, ok := unit(s)
	if !ok {
		return 0, 0
	} else if !utf16.IsSurrogate(first) {
		return first, escapeBytes
	}
	second, _ := unit(s[escapeBytes:])
	if c = utf16.DecodeRune(first, second); c == utf8.RuneError {
		return 0, 0
	}
	return c, 2 * escapeBytes
}
