package lib

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// Each of these bytes is written as a backslash and the letter at the same place.
// encoding/json is of no use here, because cjson passes on bytes that are not UTF-8.
const escapedBytes, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

type jsonWriter struct {
	s *lua.State
	*jsonSettings
}

func encodeJSON(s *lua.State, settings *jsonSettings, args lua.Args) lua.Value {
	return s.NewBytes(jsonWriter{s, settings}.append(make([]byte, 0, 128), args[0], 1))
}

func (w jsonWriter) append(text []byte, v lua.Value, depth int) []byte {
	w.s.CheckLength(len(text))
	switch w.s.Spend(itemFuel); v.Kind() {
	case lua.TableKind:
		return w.appendTable(text, v.Table(), depth)
	case lua.StringKind:
		return w.appendString(text, v.Text())
	case lua.NumberKind:
		return w.appendNumber(text, v.Float())
	case lua.BoolKind:
		return strconv.AppendBool(text, v.IsTrue())
	case lua.FunctionKind, lua.ThreadKind:
		w.s.Fail("Cannot serialise %s: type not supported", v.Kind())
	}
	return append(text, "null"...)
}

// countKeys also returns the highest, which is infinite unless all are positive whole numbers.
func countKeys(s *lua.State, t *lua.Table) (count int, highest float64) {
	for key := range s.Pairs(t) {
		if count++; key.Kind() == lua.NumberKind && key.Float() >= 1 && key.Float() == math.Trunc(key.Float()) {
			highest = max(highest, key.Float())
		} else {
			highest = math.Inf(1)
		}
	}
	return count, highest
}

// arrayLength returns 0 for a table that is to be written as an object.
func (w jsonWriter) arrayLength(t *lua.Table) int {
	count, highest := countKeys(w.s, t)
	length := int(min(highest, math.MaxInt32))
	switch {
	case math.IsInf(highest, 1):
	case w.sparseRatio == 0 || length <= max(count*w.sparseRatio, w.sparseSafe):
		return length
	case w.convertSparse == off:
		w.s.Fail("Cannot serialise table: excessively sparse array")
	}
	return 0
}

func (w jsonWriter) appendTable(text []byte, t *lua.Table, depth int) []byte {
	if w.s.CheckDepth(depth); depth > w.encodeDepthMax {
		w.s.Fail("Cannot serialise, excessive nesting (%d)", depth)
	}
	closing := byte('}')
	if length := w.arrayLength(t); length > 0 {
		text, closing = append(text, '['), ']'
		for i := range length {
			text = append(w.append(text, t.Get(lua.Int(i+1)), depth+1), ',')
		}
	} else {
		text = append(text, '{')
		for key, v := range w.s.Pairs(t) {
			text = append(w.append(append(w.appendKey(text, key), ':'), v, depth+1), ',')
		}
	}
	if text[len(text)-1] == ',' {
		text = text[:len(text)-1]
	}
	return append(text, closing)
}

func (w jsonWriter) appendKey(text []byte, key lua.Value) []byte {
	if !key.IsText() {
		w.s.Fail("Cannot serialise %s: table key must be a number or string", key.Kind())
	} else if key.Kind() == lua.NumberKind {
		return append(w.appendNumber(append(text, '"'), key.Float()), '"')
	}
	return w.appendString(text, key.Text())
}

func (w jsonWriter) appendNumber(text []byte, n float64) []byte {
	switch {
	case !math.IsNaN(n) && !math.IsInf(n, 0):
		return strconv.AppendFloat(text, n, 'g', w.precision, 64)
	case w.encodeInvalid == asNull:
		return append(text, "null"...)
	case w.encodeInvalid == off:
		w.s.Fail("Cannot serialise number: must not be NaN or Inf")
	case math.IsNaN(n):
		n = math.Abs(n)
	}
	return lua.AppendNumber(text, n)
}

func (w jsonWriter) appendString(text []byte, value string) []byte {
	text = append(text, '"')
	for _, c := range []byte(value) {
		if c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f {
			text = append(text, c)
		} else if i := strings.IndexByte(escapedBytes, c); i >= 0 {
			text = append(text, '\\', escapeLetters[i])
		} else {
			text = hex.AppendEncode(append(text, `\u00`...), []byte{c})
			w.s.CheckLength(len(text))
		}
	}
	return append(text, '"')
}
