package lua

import (
	"math"
	"unsafe"
)

// A Value is any of Lua's, in two words. The zero value is nil. Use [Machine.RawEqual] to compare two, since equal strings may lie apart.
//
// This is the only file that knows how a value is packed.
type Value struct {
	p unsafe.Pointer // This is the object, the first byte of a string, or &numberMark.
	// bits is a number, or else a tag in the lowest byte, and a string's length above that.
	bits uint64
}

var numberMark byte

type tag uint8

const (
	tagNil tag = iota
	tagFalse
	tagTrue
	tagNumber
	tagString
	tagTable
	tagClosure
	tagNative
	tagCoroutine
	tagNull

	// No script ever gets the rest.
	tagCell   // It holds a variable that functions share, and that may change.
	tagInput  // It stands among the globals for one of the run's inputs.
	tagGone   // It is the key of an entry that a weak table has lost.
	tagPushed // See Pushed.
	tagYield  // See Yield.
	tagPairs  // It takes the place of the function in a loop over pairs.
	tagIPairs // It does so for ipairs.

	tagBits = 8
)

// A Type is one of Lua's.
type Type uint8

const (
	TypeNil Type = iota
	TypeBoolean
	TypeNumber
	TypeString
	TypeTable
	TypeFunction
	TypeThread
	TypeUserdata
)

var (
	typeNames = [...]string{"nil", "boolean", "number", "string", "table", "function", "thread", "userdata"}
	types     = [1 << tagBits]Type{
		tagFalse: TypeBoolean, tagTrue: TypeBoolean, tagNumber: TypeNumber, tagString: TypeString, tagTable: TypeTable,
		tagClosure: TypeFunction, tagNative: TypeFunction, tagCoroutine: TypeThread, tagNull: TypeUserdata,
	}
)

func (t Type) String() string { return typeNames[t] }

// These have no contents. Null is the only userdata, and stands for JSON's null.
var (
	Nil   = Value{}
	False = tagged(tagFalse)
	True  = tagged(tagTrue)
	Null  = tagged(tagNull)
)

func tagged(t tag) Value { return Value{bits: uint64(t)} }

// Bool returns True or False.
func Bool(b bool) Value {
	if b {
		return tagged(tagTrue)
	}
	return tagged(tagFalse)
}

// Number returns n as a value.
func Number(n float64) Value { return Value{unsafe.Pointer(&numberMark), math.Float64bits(n)} }

// Int returns n as a number.
func Int(n int) Value { return Number(float64(n)) }

// String returns a value that shares the bytes of s, and counts against no run's memory. It is for constants.
func String(s string) Value {
	return Value{unsafe.Pointer(unsafe.StringData(s)), uint64(len(s))<<tagBits | uint64(tagString)}
}

// Borrow is String for bytes that do not change while the value is in use.
func Borrow(b []byte) Value { return String(unsafe.String(unsafe.SliceData(b), len(b))) }

// Input returns what stands among the globals for the value that [Machine.SetInput] gives to each run.
func Input(i int) Value { return Value{bits: uint64(i)<<tagBits | uint64(tagInput)} }

// counter is a number that only the machine reads, as a whole number without converting it.
func counter(i int) Value { return Value{unsafe.Pointer(&numberMark), uint64(i)} }

func (t *Table) Value() Value      { return Value{unsafe.Pointer(t), uint64(tagTable)} }
func (co *Coroutine) Value() Value { return Value{unsafe.Pointer(co), uint64(tagCoroutine)} }
func (c *closure) value() Value    { return Value{unsafe.Pointer(c), uint64(tagClosure)} }
func (n *native) value() Value     { return Value{unsafe.Pointer(n), uint64(tagNative)} }
func (c *cell) value() Value       { return Value{unsafe.Pointer(c), uint64(tagCell)} }

func (v Value) tag() tag {
	if v.IsNumber() {
		return tagNumber
	}
	return tag(v.bits)
}

// is takes any tag but those of numbers, strings and inputs.
func (v Value) is(t tag) bool { return v.bits == uint64(t) && !v.IsNumber() }

func (v Value) Type() Type     { return types[v.tag()] }
func (v Value) IsNil() bool    { return v.p == nil && v.bits == 0 }
func (v Value) IsNumber() bool { return v.p == unsafe.Pointer(&numberMark) }
func (v Value) IsString() bool { return tag(v.bits) == tagString && !v.IsNumber() }

// IsTrue is false only for nil and false.
func (v Value) IsTrue() bool { return v.p != nil || v.bits > uint64(tagFalse) }

// IsNative reports whether the value is a function that is written in Go.
func (v Value) IsNative() bool { return v.is(tagNative) }

// Number is for a value that IsNumber.
func (v Value) Number() float64 { return math.Float64frombits(v.bits) }

// Text returns the contents of a string, or "" for any other value.
func (v Value) Text() string {
	if !v.IsString() {
		return ""
	}
	return unsafe.String((*byte)(v.p), v.length())
}

// Table returns nil for any other type.
func (v Value) Table() *Table {
	if !v.is(tagTable) {
		return nil
	}
	return v.table()
}

// Coroutine returns nil for any other type.
func (v Value) Coroutine() *Coroutine {
	if !v.is(tagCoroutine) {
		return nil
	}
	return (*Coroutine)(v.p)
}

// These do not check the tag.

// Detached returns a copy of a Lua function that later runs may call too. There is none if it has captured a variable.
func (v Value) Detached() (_ Value, ok bool) {
	if !v.is(tagClosure) || len(v.closure().captured) > 0 {
		return Nil, false
	}
	return (&closure{prototype: v.closure().prototype, shared: true}).value(), true
}

func (v Value) table() *Table     { return (*Table)(v.p) }
func (v Value) closure() *closure { return (*closure)(v.p) }
func (v Value) native() *native   { return (*native)(v.p) }
func (v Value) cell() *cell       { return (*cell)(v.p) }
func (v Value) count() int        { return int(v.bits) }
func (v Value) input() int        { return int(v.bits >> tagBits) }
func (v Value) length() int       { return int(v.bits >> tagBits) }

// textBytes is the length of a string, or 0 for any other value.
func (v Value) textBytes() int {
	if !v.IsString() {
		return 0
	}
	return v.length()
}

// differsPlainly reports whether a glance shows that v is not equal to w, which is a string that is not empty.
func (v Value) differsPlainly(w Value) bool {
	return v.bits != w.bits || *(*byte)(v.p) != *(*byte)(w.p)
}

func (v Value) equals(w Value) bool {
	switch {
	case v.IsNumber():
		return w.IsNumber() && v.Number() == w.Number()
	case v.bits != w.bits || w.IsNumber():
		return false
	}
	return v.p == w.p || tag(v.bits) == tagString && v.Text() == w.Text()
}
