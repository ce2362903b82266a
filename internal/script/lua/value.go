// Package lua runs Lua 5.1 within bounds on time and memory, and with nothing left over from one run for the next.
//
// A [Program] is instructions for a machine with registers. A [State] runs one at a time. All that runs share is
// frozen, so goroutines may share programs and libraries, and no script can change either.
//
// Errors, and the stop at a limit, are panics that end in [State.Run]. So a [Native] needs no checks after its calls.
// It must only call [State.Step] or [State.Spend] in any loop that may be long, and make its values by the State's methods, which count them.
package lua

import (
	"math"
	"strconv"
	"strings"
	"unsafe"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

// A Value is any of Lua's. The zero value is nil. Compare two with Equals.
type Value struct {
	// For a number, pointer is numberMark and bits are those of the float. Otherwise the top byte of bits is the Kind, and the rest is a string's length or a boolean's truth.
	pointer unsafe.Pointer
	bits    uint64
}

// A Kind is one of Lua's types.
type Kind uint8

const (
	NilKind Kind = iota
	BoolKind
	NumberKind
	StringKind
	TableKind
	FunctionKind
	ThreadKind
	UserDataKind
	cellKind // A register holds a variable that is captured in one of these. Scripts never see it.
)

const kindShift = 56

var kindNames = [...]string{"nil", "boolean", "number", "string", "table", "function", "thread", "userdata"}

func (k Kind) String() string { return kindNames[k] }

var numberMark byte

// Null is the only userdata. It stands for JSON's null.
var Null = reference(UserDataKind, nil)

// Nil is Lua's nil.
var Nil Value

func reference(k Kind, to unsafe.Pointer) Value { return Value{to, uint64(k) << kindShift} }

func Number(n float64) Value { return Value{unsafe.Pointer(&numberMark), math.Float64bits(n)} }
func Int(n int) Value        { return Number(float64(n)) }

func Bool(b bool) Value {
	v := reference(BoolKind, nil)
	if b {
		v.bits++
	}
	return v
}

// Constant returns a string that no run pays for. It is for short ones that the program already holds.
func Constant(s string) Value {
	return Value{unsafe.Pointer(unsafe.StringData(s)), uint64(StringKind)<<kindShift | uint64(len(s))}
}

// stringIn returns a string that shares the bytes, which must not change until the run has ended.
func stringIn(b []byte) Value {
	if len(b) == 0 {
		return Constant("")
	}
	return Constant(unsafe.String(&b[0], len(b)))
}

func (t *Table) Value() Value    { return reference(TableKind, unsafe.Pointer(t)) }
func (f *function) value() Value { return reference(FunctionKind, unsafe.Pointer(f)) }
func (t *thread) value() Value   { return reference(ThreadKind, unsafe.Pointer(t)) }
func (c *cell) value() Value     { return reference(cellKind, unsafe.Pointer(c)) }

func (v Value) Kind() Kind {
	if v.isNumber() {
		return NumberKind
	}
	return Kind(v.bits >> kindShift)
}

func (v Value) isNumber() bool { return v.pointer == unsafe.Pointer(&numberMark) }
func (v Value) IsNil() bool    { return v == Value{} }

// IsTrue is false for nil and false.
func (v Value) IsTrue() bool { return v.pointer != nil || v.bits > uint64(BoolKind)<<kindShift }

// Float returns a number's value. For any other kind it means nothing.
func (v Value) Float() float64 { return math.Float64frombits(v.bits) }

// Text returns a string's bytes, or "" for any other kind. They are valid only until the State's next run.
func (v Value) Text() string {
	if v.Kind() != StringKind {
		return ""
	}
	return unsafe.String((*byte)(v.pointer), uint32(v.bits))
}

// as returns nil for a value of any other kind, so no mistake elsewhere can confuse two types.
func (v Value) as(k Kind) unsafe.Pointer {
	if v.bits != uint64(k)<<kindShift || v.isNumber() {
		return nil
	}
	return v.pointer
}

// Table returns nil for any other kind.
func (v Value) Table() *Table       { return (*Table)(v.as(TableKind)) }
func (v Value) function() *function { return (*function)(v.as(FunctionKind)) }
func (v Value) thread() *thread     { return (*thread)(v.as(ThreadKind)) }
func (v Value) cell() *cell         { return (*cell)(v.as(cellKind)) }

// Equals asks no metatable.
func (v Value) Equals(w Value) bool {
	if v.isNumber() {
		return w.isNumber() && v.Float() == w.Float()
	}
	return v.bits == w.bits && v.sameContents(w)
}

// sameContents is for two values with the same bits.
func (v Value) sameContents(w Value) bool {
	return v.pointer == w.pointer || v.Kind() == StringKind && !w.isNumber() && v.Text() == w.Text()
}

// ToNumber converts a number, or a string that spells one.
func (v Value) ToNumber() (float64, bool) {
	if v.Kind() == StringKind {
		return syntax.ParseNumber(strings.Trim(v.Text(), Spaces))
	}
	return v.Float(), v.isNumber()
}

// Spaces are the bytes that C takes for white space.
const Spaces = " \t\n\v\f\r"

// AppendNumber spells a number as Lua does, with 14 digits.
func AppendNumber(b []byte, n float64) []byte {
	if math.Signbit(n) {
		b, n = append(b, '-'), -n
	}
	switch {
	case n < 1e14 && n == math.Trunc(n):
		return strconv.AppendInt(b, int64(n), 10)
	case math.IsNaN(n):
		return append(b, "nan"...)
	case math.IsInf(n, 0):
		return append(b, "inf"...)
	}
	return strconv.AppendFloat(b, n, 'g', 14, 64)
}

// IsText reports whether the value is a string, or a number, which may stand for one.
func (v Value) IsText() bool { return v.isNumber() || v.Kind() == StringKind }

// AppendTo appends a string or a number.
func (v Value) AppendTo(b []byte) []byte {
	if v.isNumber() {
		return AppendNumber(b, v.Float())
	}
	return append(b, v.Text()...)
}

// Truncate drops a number's fraction. What is out of range gives the lowest integer, as it does in Redis on amd64.
func Truncate(n float64) int64 {
	if math.Abs(n) < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}
