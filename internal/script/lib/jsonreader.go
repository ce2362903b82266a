package lib

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// A jsonReader splits the text that cjson.decode is reading into tokens.
type jsonReader struct {
	text      string
	start, at int    // Where the last token began, and where it ended.
	found     string // What an error calls that token.

	invalidAllowed bool
}

var punctuationNames = [256]string{
	'{': "T_OBJ_BEGIN", '}': "T_OBJ_END", '[': "T_ARR_BEGIN", ']': "T_ARR_END", ':': "T_COLON", ',': "T_COMMA",
}

// open takes the text, and the setting decode_invalid_numbers.
func (r *jsonReader) open(f lua.Frame) lua.Outcome {
	*r = jsonReader{text: sandbox.String(f, "decode", 0)}
	r.invalidAllowed, _ = f.Bool(1)
	if len(r.text) >= 2 && (r.text[0] == 0 || r.text[1] == 0) {
		sandbox.Fail(f, "JSON parser does not support UTF-16 or UTF-32")
	}
	r.text, _, _ = strings.Cut(r.text, "\x00")
	return f.Return()
}

// expected raises the error for a token that is out of place.
func (r *jsonReader) expected(f lua.Frame) lua.Outcome {
	wanted, _ := f.String(0)
	sandbox.Fail(f, "Expected %s but found %s at character %d", wanted, r.found, r.start+1)
	return f.Return()
}

// tooDeep raises the error for a bracket at the given depth.
func (r *jsonReader) tooDeep(f lua.Frame) lua.Outcome {
	depth, _ := f.Integer(0)
	sandbox.Fail(f, "Found too many nested data structures (%d) at character %d", depth, r.at)
	return f.Return()
}

// token returns a punctuation mark, "null", "end", "invalid", or "value" and the value.
func (r *jsonReader) token(f lua.Frame) lua.Outcome {
	for r.at < len(r.text) && r.text[r.at] <= ' ' && strings.IndexByte(" \t\n\r", r.text[r.at]) >= 0 {
		r.at++
	}
	r.start = r.at
	var value lua.Value
	switch rest := r.text[r.at:]; {
	case rest == "":
		r.found = "T_END"
		return f.ReturnString("end")
	case punctuationNames[rest[0]] != "":
		r.found, r.at = punctuationNames[rest[0]], r.at+1
		return f.ReturnString(rest[:1])
	case rest[0] == '"':
		value, r.found = r.readString(f.State())
	case strings.HasPrefix(rest, "null"):
		r.found, r.at = "T_NULL", r.at+len("null")
		return f.ReturnString("null")
	case strings.HasPrefix(rest, "true"):
		value, r.found, r.at = lua.Bool(true), "T_BOOLEAN", r.at+len("true")
	case strings.HasPrefix(rest, "false"):
		value, r.found, r.at = lua.Bool(false), "T_BOOLEAN", r.at+len("false")
	default:
		value, r.found = r.readNumber(rest)
	}
	if !value.Valid() {
		return f.ReturnString("invalid")
	}
	return f.ReturnValues(valueToken, value)
}

var valueToken = lua.String("value")

// readNumber also reads what C takes for a number and JSON does not, unless the script has forbidden that.
func (r *jsonReader) readNumber(rest string) (_ lua.Value, found string) {
	numeral := rest[:len(rest)-len(strings.TrimLeftFunc(rest, inNumeral))]
	n, ok := sandbox.ParseNumber(numeral)
	switch {
	case ok && (r.invalidAllowed || strictNumeral(numeral)):
		r.at += len(numeral)
		return lua.Number(n), "T_NUMBER"
	case rest[0] == '-' || isDigit(rest[0]) || rest[0] == '+' && r.invalidAllowed:
		return lua.Value{}, "invalid number"
	}
	return lua.Value{}, "invalid token"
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
func (r *jsonReader) readString(state *lua.State) (_ lua.Value, found string) {
	s := make([]byte, 0, 64)
	for r.at++; r.at < len(r.text); {
		switch rest := r.text[r.at:]; {
		case rest[0] == '"':
			r.at++
			return state.String(string(s)), "T_STRING"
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
	return lua.Value{}, what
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
