package lib

import (
	"errors"

	"github.com/tinylib/msgp/msgp"

	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
)

var packConstants = Fields{"_NAME": lua.String("cmsgpack"), "_VERSION": lua.String("lua-cmsgpack 0.4.0")}

var packFunctions = Functions{
	"pack":         pack,
	"unpack":       func(c lua.Call) lua.Value { return unpackSome(c, 0, 0) },
	"unpack_one":   func(c lua.Call) lua.Value { return unpackSome(c, 1, c.OptionalInt(1, 0)) },
	"unpack_limit": func(c lua.Call) lua.Value { return unpackSome(c, c.OptionalInt(1, 0), c.OptionalInt(2, 0)) },
}

// A table that lies deeper than packDepthMax is written as nil, which also ends a cycle.
const packDepthMax = 16

func pack(c lua.Call) lua.Value {
	if len(c.Args) == 0 {
		c.FailArgument(-1, "MessagePack pack needs input.")
	}
	out := c.Buffer()
	for _, v := range c.Args {
		out = appendPacked(c, out, v, 0)
	}
	return c.Finish(out)
}

// appendPacked writes what MessagePack has no type for as nil.
func appendPacked(c lua.Call, out []byte, v lua.Value, depth int) []byte {
	c.CheckLength(len(out))
	c.Spend(8)
	switch kind := v.Type(); {
	case kind == lua.TypeString:
		return msgp.AppendString(out, v.Text())
	case kind == lua.TypeNumber:
		return appendShortest(out, v.Number())
	case kind == lua.TypeBoolean:
		return msgp.AppendBool(out, v.IsTrue())
	case kind == lua.TypeTable && depth < packDepthMax:
		return appendTable(c, out, v.Table(), depth+1)
	}
	return msgp.AppendNil(out)
}

func appendShortest(b []byte, n float64) []byte {
	switch whole := numeral.Truncate(n); {
	case float64(whole) != n:
		return msgp.AppendFloat(b, n)
	case whole < 0:
		return msgp.AppendInt64(b, whole)
	default:
		return msgp.AppendUint64(b, uint64(whole))
	}
}

// appendTable writes an array if the keys are exactly 1 to n, and otherwise a map.
func appendTable(c lua.Call, out []byte, t *lua.Table, depth int) []byte {
	if count, highest, ok := positions(c, t); ok && float64(count) == highest {
		out = msgp.AppendArrayHeader(out, uint32(count))
		for i := range count {
			out = appendPacked(c, out, t.At(i+1), depth)
		}
		return out
	}
	var count uint32
	for range c.Items(t) {
		count++
	}
	out = msgp.AppendMapHeader(out, count)
	for key, v := range c.Items(t) {
		out = appendPacked(c, appendPacked(c, out, key, depth), v, depth)
	}
	return out
}

// unpackSome returns up to so many values from an offset, after the offset at which the next call should begin, which is -1 at the end.
// With neither a limit nor an offset, it returns just the values, and all of them.
func unpackSome(c lua.Call, limit, offset int) lua.Value {
	input := c.String(0)
	if offset < 0 || limit < 0 {
		c.Fail("Invalid request to unpack with offset of %d and limit of %d.", offset, len(input))
	} else if offset > len(input) {
		c.Fail("Start offset %d greater than input length %d.", offset, len(input))
	}
	u, whole := unpacker{c, msgp.UnsafeBytes(input[offset:])}, limit == 0 && offset == 0
	values := make([]lua.Value, 0, 4)
	for len(u.rest) > 0 && (whole || len(values) < limit) {
		if values = append(values, u.value(1)); len(values) > lua.PushedMax {
			c.Fail("stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)")
		}
	}
	if !whole && len(u.rest) == 0 {
		c.Push(lua.Int(-1))
	} else if !whole {
		c.Push(lua.Int(len(input) - len(u.rest)))
	}
	return c.Return(values...)
}

type unpacker struct {
	lua.Call
	rest []byte // It shares the memory of a Lua string, so it must not be changed.
}

func (u *unpacker) value(depth int) lua.Value {
	if checkDepth(u.Call, depth); len(u.rest) == 0 {
		u.fail(msgp.ErrShortBytes)
	}
	u.Spend(8)
	switch msgp.NextType(u.rest) {
	case msgp.StrType:
		return u.NewBytes(read(u, msgp.ReadStringZC))
	case msgp.IntType:
		return lua.Number(float64(read(u, msgp.ReadInt64Bytes)))
	case msgp.UintType:
		return lua.Number(float64(read(u, msgp.ReadUint64Bytes)))
	case msgp.Float32Type, msgp.Float64Type:
		return lua.Number(read(u, msgp.ReadFloat64Bytes))
	case msgp.BoolType:
		return lua.Bool(read(u, msgp.ReadBoolBytes))
	case msgp.ArrayType:
		t := u.NewTable(0, 0)
		for i := range int(read(u, msgp.ReadArrayHeaderBytes)) {
			u.SetAt(t, i+1, u.value(depth+1))
		}
		return t.Value()
	case msgp.MapType:
		t := u.NewTable(0, 0)
		for range read(u, msgp.ReadMapHeaderBytes) {
			u.RawSet(t, u.value(depth+1), u.value(depth+1))
		}
		return t.Value()
	case msgp.NilType:
		u.rest = u.rest[1:]
	default:
		u.fail(errors.ErrUnsupported)
	}
	return lua.Nil
}

func read[T any](u *unpacker, parse func([]byte) (T, []byte, error)) T {
	v, rest, err := parse(u.rest)
	if err != nil {
		u.fail(err)
	}
	u.rest = rest
	return v
}

func (u *unpacker) fail(err error) {
	if errors.Is(err, msgp.ErrShortBytes) {
		u.Fail("Missing bytes in input.")
	}
	u.Fail("Bad data format in input.")
}
