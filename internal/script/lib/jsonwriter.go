package lib

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// Each of these bytes is written as a backslash and the letter at the same place.
// encoding/json is of no use here, because cjson passes on bytes that are not UTF-8.
const escapedBytes, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

// A jsonWriter holds the text that cjson.encode is writing. Its functions take the punctuation that comes first, and then a value.
type jsonWriter struct {
	text      []byte
	precision int
	// These say what becomes of infinities and NaN: whether they are written at all, and whether as null.
	invalidAllowed, invalidAsNull bool
}

// begin takes the settings encode_number_precision and encode_invalid_numbers.
func (w *jsonWriter) begin(f lua.Frame) lua.Outcome {
	precision, _ := f.Number(0)
	allowed, isBool := f.Bool(1)
	*w = jsonWriter{text: w.text[:0], precision: int(precision), invalidAllowed: allowed, invalidAsNull: !isBool}
	return f.Return()
}

func (w *jsonWriter) finish(f lua.Frame) lua.Outcome {
	sandbox.CheckLength(f, len(w.text))
	return f.ReturnString(string(w.text))
}

func (w *jsonWriter) punctuate(f lua.Frame) {
	sandbox.CheckLength(f, len(w.text))
	punctuation, _ := f.String(0)
	w.text = append(w.text, punctuation...)
}

func (w *jsonWriter) putText(f lua.Frame) lua.Outcome {
	w.punctuate(f)
	return f.Return()
}

// put writes any value but a table, for which it returns true.
func (w *jsonWriter) put(f lua.Frame) lua.Outcome {
	switch w.punctuate(f); f.Kind(1) {
	case lua.TableKind:
		return f.ReturnBool(true)
	case lua.StringKind:
		w.putString(f)
	case lua.NumberKind:
		w.putNumber(f)
	case lua.BoolKind:
		truth, _ := f.Bool(1)
		w.text = strconv.AppendBool(w.text, truth)
	case lua.NilKind, lua.UserDataKind: // The only userdata is cjson.null.
		w.text = append(w.text, "null"...)
	default:
		sandbox.Fail(f, "Cannot serialise %s: type not supported", f.Kind(1))
	}
	return f.Return()
}

func (w *jsonWriter) putKey(f lua.Frame) lua.Outcome {
	switch w.punctuate(f); f.Kind(1) {
	case lua.StringKind:
		w.putString(f)
	case lua.NumberKind:
		w.text = append(w.text, '"')
		w.putNumber(f)
		w.text = append(w.text, '"')
	default:
		sandbox.Fail(f, "Cannot serialise %s: table key must be a number or string", f.Kind(1))
	}
	return f.Return()
}

func (w *jsonWriter) putNumber(f lua.Frame) {
	switch n, _ := f.Number(1); {
	case !math.IsNaN(n) && !math.IsInf(n, 0):
		w.text = strconv.AppendFloat(w.text, n, 'g', w.precision, 64)
	case w.invalidAsNull:
		w.text = append(w.text, "null"...)
	case w.invalidAllowed:
		w.text = append(w.text, lua.Number(n).String()...)
	default:
		sandbox.Fail(f, "Cannot serialise number: must not be NaN or Inf")
	}
}

func (w *jsonWriter) putString(f lua.Frame) {
	s, _ := f.String(1)
	text := append(w.text, '"')
	for _, c := range []byte(s) {
		if c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f {
			text = append(text, c)
		} else if i := strings.IndexByte(escapedBytes, c); i >= 0 {
			text = append(text, '\\', escapeLetters[i])
		} else {
			text = hex.AppendEncode(append(text, `\u00`...), []byte{c})
			sandbox.CheckLength(f, len(text))
		}
	}
	w.text = append(text, '"')
}
