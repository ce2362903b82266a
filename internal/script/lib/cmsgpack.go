package lib

import (
	"errors"

	lua "github.com/mmcdole/lunar"
	"github.com/tinylib/msgp/msgp"

	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// A messagePack holds the bytes that cmsgpack.lua is writing or reading.
type messagePack struct {
	bytes []byte // What has been written.

	rest   []byte // What is still to be read. It shares the memory of a Lua string, so it must not be changed.
	length int    // The length of that whole string.
}

func (m *messagePack) begin(f lua.Frame) lua.Outcome {
	m.bytes = m.bytes[:0]
	return f.Return()
}

// put writes any value but a table, for which it returns true. What MessagePack has no type for becomes nil.
func (m *messagePack) put(f lua.Frame) lua.Outcome {
	switch f.Kind(0) {
	case lua.TableKind:
		return f.ReturnBool(true)
	case lua.StringKind:
		s, _ := f.String(0)
		return m.grow(f, msgp.AppendString(m.bytes, s))
	case lua.NumberKind:
		n, _ := f.Number(0)
		return m.grow(f, appendShortest(m.bytes, n))
	case lua.BoolKind:
		truth, _ := f.Bool(0)
		return m.grow(f, msgp.AppendBool(m.bytes, truth))
	}
	return m.grow(f, msgp.AppendNil(m.bytes))
}

func appendShortest(b []byte, n float64) []byte {
	switch whole := sandbox.Truncate(n); {
	case float64(whole) != n:
		return msgp.AppendFloat(b, n)
	case whole < 0:
		return msgp.AppendInt64(b, whole)
	default:
		return msgp.AppendUint64(b, uint64(whole))
	}
}

func (m *messagePack) putArray(f lua.Frame) lua.Outcome {
	n, _ := f.Number(0)
	return m.grow(f, msgp.AppendArrayHeader(m.bytes, uint32(n)))
}

func (m *messagePack) putMap(f lua.Frame) lua.Outcome {
	n, _ := f.Number(0)
	return m.grow(f, msgp.AppendMapHeader(m.bytes, uint32(n)))
}

func (m *messagePack) grow(f lua.Frame, bytes []byte) lua.Outcome {
	sandbox.CheckLength(f, len(bytes))
	m.bytes = bytes
	return f.Return()
}

func (m *messagePack) finish(f lua.Frame) lua.Outcome { return f.ReturnString(string(m.bytes)) }

// open takes the input, the most values to read, the offset to begin at, and the name of the calling
// function. It returns that most, or nil if the caller wants all of the values and no offset.
func (m *messagePack) open(f lua.Frame) lua.Outcome {
	function, _ := f.String(3)
	input, limit, offset := sandbox.String(f, function, 0), sandbox.Int(f, function, 1, 0), sandbox.Int(f, function, 2, 0)
	if offset < 0 || limit < 0 {
		sandbox.Fail(f, "Invalid request to unpack with offset of %d and limit of %d.", offset, len(input))
	} else if offset > len(input) {
		sandbox.Fail(f, "Start offset %d greater than input length %d.", offset, len(input))
	}
	if m.rest, m.length = msgp.UnsafeBytes(input[offset:]), len(input); limit == 0 && offset == 0 {
		return f.ReturnNil()
	}
	return f.ReturnNumber(float64(limit))
}

// offset returns how much has been read, or -1 if that is everything.
func (m *messagePack) offset(f lua.Frame) lua.Outcome {
	if len(m.rest) == 0 {
		return f.ReturnNumber(-1)
	}
	return f.ReturnNumber(float64(m.length - len(m.rest)))
}

// take returns the next value. For an array or a map it returns the length, and then whether it is a map.
func (m *messagePack) take(f lua.Frame) lua.Outcome {
	if len(m.rest) == 0 {
		failToRead(f, msgp.ErrShortBytes)
	}
	switch msgp.NextType(m.rest) {
	case msgp.StrType:
		return f.ReturnString(read(f, m, msgp.ReadStringBytes))
	case msgp.IntType:
		return f.ReturnNumber(float64(read(f, m, msgp.ReadInt64Bytes)))
	case msgp.UintType:
		return f.ReturnNumber(float64(read(f, m, msgp.ReadUint64Bytes)))
	case msgp.Float32Type, msgp.Float64Type:
		return f.ReturnNumber(read(f, m, msgp.ReadFloat64Bytes))
	case msgp.BoolType:
		return f.ReturnBool(read(f, m, msgp.ReadBoolBytes))
	case msgp.ArrayType:
		return f.ReturnValues(lua.Number(float64(read(f, m, msgp.ReadArrayHeaderBytes))), lua.Bool(false))
	case msgp.MapType:
		return f.ReturnValues(lua.Number(float64(read(f, m, msgp.ReadMapHeaderBytes))), lua.Bool(true))
	case msgp.NilType:
		m.rest = m.rest[1:]
	default:
		failToRead(f, errors.ErrUnsupported)
	}
	return f.ReturnNil()
}

func read[T any](f lua.Frame, m *messagePack, parse func([]byte) (T, []byte, error)) T {
	v, rest, err := parse(m.rest)
	if err != nil {
		failToRead(f, err)
	}
	m.rest = rest
	return v
}

func failToRead(f lua.Frame, err error) {
	if errors.Is(err, msgp.ErrShortBytes) {
		sandbox.Fail(f, "Missing bytes in input.")
	}
	sandbox.Fail(f, "Bad data format in input.")
}
