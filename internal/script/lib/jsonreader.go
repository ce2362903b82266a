package lib

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// A token is what cjson calls it in an error. Any other than these describes a fault.
type token string

const (
	objectBegin token = "T_OBJ_BEGIN"
	objectEnd   token = "T_OBJ_END"
	arrayBegin  token = "T_ARR_BEGIN"
	arrayEnd    token = "T_ARR_END"
	colon       token = "T_COLON"
	comma       token = "T_COMMA"
	endOfText   token = "T_END"

	// These have a value.
	stringToken  token = "T_STRING"
	numberToken  token = "T_NUMBER"
	booleanToken token = "T_BOOLEAN"
	nullToken    token = "T_NULL"
)

var punctuation = [256]token{'{': objectBegin, '}': objectEnd, '[': arrayBegin, ']': arrayEnd, ':': colon, ',': comma}

// A jsonReader is one call of cjson.decode.
type jsonReader struct {
	lua.Call
	*jsonSettings
	text      string
	start, at int // The last token began here, and ended here.
	found     token
	scalar    lua.Value // This is its value, if it has one.
}

func decodeJSON(c lua.Call, settings *jsonSettings) lua.Value {
	checkOneArgument(c)
	r := jsonReader{Call: c, jsonSettings: settings, text: c.String(0)}
	if len(r.text) >= 2 && (r.text[0] == 0 || r.text[1] == 0) {
		c.Fail("JSON parser does not support UTF-16 or UTF-32")
	}
	c.Spend(len(r.text) / 4)
	r.text, _, _ = strings.Cut(r.text, "\x00")
	r.next()
	v := r.value(1)
	r.next()
	r.expect(endOfText, "the end")
	return v
}

func (r *jsonReader) expect(wanted token, name string) {
	if r.found != wanted {
		r.Fail("Expected %s but found %s at character %d", name, r.found, r.start+1)
	}
}

// value reads the one that begins with the last token.
func (r *jsonReader) value(depth int) lua.Value {
	if !r.scalar.IsNil() {
		return r.scalar
	} else if r.found != objectBegin {
		r.expect(arrayBegin, "value")
	}
	if checkDepth(r.Call, depth); float64(depth) > r.decodeDepthMax.Number() {
		r.Fail("Found too many nested data structures (%d) at character %d", depth, r.at)
	}
	t := r.NewTable(0, 0)
	if r.found == arrayBegin {
		r.fillArray(t, depth+1)
	} else {
		r.fillObject(t, depth+1)
	}
	return t.Value()
}

func (r *jsonReader) fillArray(t *lua.Table, depth int) {
	for i, more := 1, r.next() != arrayEnd; more; i, more = i+1, r.goesOn(arrayEnd, "comma or array end") {
		r.SetAt(t, i, r.value(depth))
	}
}

func (r *jsonReader) fillObject(t *lua.Table, depth int) {
	for more := r.next() != objectEnd; more; more = r.goesOn(objectEnd, "comma or object end") {
		r.expect(stringToken, "object key string")
		key := r.scalar
		r.next()
		r.expect(colon, "colon")
		r.next()
		r.RawSet(t, key, r.value(depth))
	}
}

// goesOn reads the end of an array or an object, or else a comma and the token after it.
func (r *jsonReader) goesOn(end token, wanted string) bool {
	if r.next() == end {
		return false
	}
	r.expect(comma, wanted)
	r.next()
	return true
}

func (r *jsonReader) next() token {
	for r.at < len(r.text) && r.text[r.at] <= ' ' && strings.IndexByte(" \t\n\r", r.text[r.at]) >= 0 {
		r.at++
	}
	r.start, r.scalar = r.at, lua.Nil
	r.Spend(8)
	switch rest := r.text[r.at:]; {
	case rest == "":
		r.found = endOfText
	case punctuation[rest[0]] != "":
		r.found, r.at = punctuation[rest[0]], r.at+1
	case rest[0] == '"':
		r.found = r.readString()
	case strings.HasPrefix(rest, "null"):
		r.found, r.scalar, r.at = nullToken, lua.Null, r.at+len("null")
	case strings.HasPrefix(rest, "true"):
		r.found, r.scalar, r.at = booleanToken, lua.True, r.at+len("true")
	case strings.HasPrefix(rest, "false"):
		r.found, r.scalar, r.at = booleanToken, lua.False, r.at+len("false")
	default:
		r.found = r.readNumber(rest)
	}
	return r.found
}

// readNumber also reads what C takes for a number and JSON does not, unless the script has forbidden that.
func (r *jsonReader) readNumber(rest string) token {
	end, lenient := 0, r.decodeInvalid.IsTrue()
	for end < len(rest) && (isAlphanumeric(rest[end]) || rest[end] == '+' || rest[end] == '-' || rest[end] == '.') {
		end++
	}
	n, ok := r.ToNumber(lua.String(rest[:end]))
	switch {
	case ok && (lenient || isStrictNumeral(rest[:end])):
		r.scalar, r.at = lua.Number(n), r.at+end
		return numberToken
	case rest[0] == '-' || isDigit(rest[0]) || rest[0] == '+' && lenient:
		return "invalid number"
	}
	return "invalid token"
}

// isStrictNumeral is false for a plus sign, a word, hexadecimal and leading zeros.
func isStrictNumeral(s string) bool {
	s = strings.TrimPrefix(s, "-") + " "
	return isDigit(s[0]) && !(s[0] == '0' && (isDigit(s[1]) || s[1]|0x20 == 'x'))
}

// readString leaves start at the fault, if there is one.
func (r *jsonReader) readString() token {
	s := r.Buffer()
	for r.at++; ; {
		end := r.at
		for end < len(r.text) && r.text[end] != '"' && r.text[end] != '\\' {
			end++
		}
		s, r.at = append(s, r.text[r.at:end]...), end
		switch rest := r.text[r.at:]; {
		case rest == "":
			return r.fault("unexpected end of string")
		case rest[0] == '"':
			r.scalar, r.at = r.Finish(s), r.at+1
			return stringToken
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
}

func (r *jsonReader) fault(what token) token {
	r.start = r.at
	return what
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
