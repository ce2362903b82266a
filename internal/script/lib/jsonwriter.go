package lib

import (
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
)

// Each of these bytes is written as a backslash and the letter at the same place.
// encoding/json is of no use here, because cjson passes on bytes that are not UTF-8.
const escapedBytes, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

// A jsonWriter is one call of cjson.encode.
type jsonWriter struct {
	lua.Call
	*jsonSettings
	out []byte
}

func encodeJSON(c lua.Call, settings *jsonSettings) lua.Value {
	checkOneArgument(c)
	w := jsonWriter{c, settings, c.Buffer()}
	w.value(c.Args[0], 1)
	return c.Finish(w.out)
}

func (w *jsonWriter) value(v lua.Value, depth int) {
	switch v.Type() {
	case lua.TypeString:
		w.text(v.Text())
	case lua.TypeNumber:
		w.number(v.Number())
	case lua.TypeTable:
		w.table(v.Table(), depth)
	case lua.TypeBoolean:
		w.out = strconv.AppendBool(w.out, v.IsTrue())
	case lua.TypeNil, lua.TypeUserdata:
		w.out = append(w.out, "null"...)
	default:
		w.Fail("Cannot serialise %s: type not supported", v.Type())
	}
	w.CheckLength(len(w.out))
	w.Spend(8)
}

func (w *jsonWriter) table(t *lua.Table, depth int) {
	if checkDepth(w.Call, depth); float64(depth) > w.encodeDepthMax.Number() {
		w.Fail("Cannot serialise, excessive nesting (%d)", depth)
	}
	if length := w.arrayLength(t); length > 0 {
		for i, before := 1, byte('['); float64(i) <= length; i, before = i+1, ',' {
			w.out = append(w.out, before)
			w.value(t.At(i), depth+1)
		}
		w.out = append(w.out, ']')
		return
	}
	w.out = append(w.out, '{')
	start := len(w.out)
	for key, v := range w.Items(t) {
		if len(w.out) > start {
			w.out = append(w.out, ',')
		}
		w.key(key)
		w.value(v, depth+1)
	}
	w.out = append(w.out, '}')
}

// arrayLength returns that of a table that is to be written as an array, or 0 for an object.
func (w *jsonWriter) arrayLength(t *lua.Table) float64 {
	count, highest, ok := positions(w.Call, t)
	switch ratio := w.sparseRatio.Number(); {
	case !ok:
	case ratio == 0 || highest <= float64(count)*ratio || highest <= w.sparseSafe.Number():
		return highest
	case !w.sparseAsObject.IsTrue():
		w.Fail("Cannot serialise table: excessively sparse array")
	}
	return 0
}

// positions counts a table's keys and finds the highest, if all of them are whole numbers from 1 up.
func positions(c lua.Call, t *lua.Table) (count int, highest float64, ok bool) {
	if list, whole := t.List(); whole {
		return len(list), float64(len(list)), true
	}
	for key := range c.Items(t) {
		if !key.IsNumber() || key.Number() < 1 || !isWhole(key.Number()) {
			return 0, 0, false
		}
		count, highest = count+1, max(highest, key.Number())
	}
	return count, highest, true
}

func (w *jsonWriter) key(key lua.Value) {
	switch {
	case key.IsString():
		w.text(key.Text())
	case key.IsNumber():
		w.out = append(w.out, '"')
		w.number(key.Number())
		w.out = append(w.out, '"')
	default:
		w.Fail("Cannot serialise %s: table key must be a number or string", key.Type())
	}
	w.out = append(w.out, ':')
}

func (w *jsonWriter) number(n float64) {
	switch finite := numeral.IsFinite(n); {
	case finite && w.precision != jsonDefaults.precision:
		w.out = strconv.AppendFloat(w.out, n, 'g', int(w.precision.Number()), 64)
	case finite || w.encodeInvalid == lua.True:
		w.out = numeral.Append(w.out, n)
	case w.encodeInvalid.IsString():
		w.out = append(w.out, "null"...)
	default:
		w.Fail("Cannot serialise number: must not be NaN or Inf")
	}
}

func (w *jsonWriter) text(s string) {
	w.Spend(len(s) / 4)
	out, copied := append(w.out, '"'), 0
	for i := range len(s) {
		c := s[i]
		if c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f {
			continue
		}
		out, copied = append(out, s[copied:i]...), i+1
		if at := strings.IndexByte(escapedBytes, c); at >= 0 {
			out = append(out, '\\', escapeLetters[at])
		} else {
			out = hex.AppendEncode(append(out, `\u00`...), []byte{c})
		}
		w.CheckLength(len(out))
	}
	w.out = append(append(out, s[copied:]...), '"')
}
