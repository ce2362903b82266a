package lib

import (
	"errors"

	"github.com/tinylib/msgp/msgp"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var messagePackFields = lua.Fields{"_NAME": lua.Constant("cmsgpack"), "_VERSION": lua.Constant("lua-cmsgpack 0.4.0")}

var messagePackNatives = lua.Natives{
	"pack":   pack,
	"unpack": func(s *lua.State, args lua.Args) []lua.Value { return unpackSome(s, s.StringArg(args, 0), 0, 0) },
	"unpack_one": func(s *lua.State, args lua.Args) []lua.Value {
		return unpackSome(s, s.StringArg(args, 0), 1, intArg(s, args, 1, 0))
	},
	"unpack_limit": func(s *lua.State, args lua.Args) []lua.Value {
		return unpackSome(s, s.StringArg(args, 0), intArg(s, args, 1, 0), intArg(s, args, 2, 0))
	},
}

func pack(s *lua.State, args lua.Args) []lua.Value {
	if len(args) == 0 {
		s.FailArgument(-1, "MessagePack pack needs input.")
	}
	var b []byte
	for _, v := range args {
		b = appendPacked(s, b, v, 0)
	}
	return s.Return(s.NewBytes(b))
}

// appendPacked writes nil for what MessagePack has no type for.
func appendPacked(s *lua.State, b []byte, v lua.Value, depth int) []byte {
	const depthMax = 16 // A table that lies deeper is written as nil, which also ends a cycle.
	s.CheckLength(len(b))
	switch s.Spend(itemFuel); {
	case v.Kind() == lua.StringKind:
		return msgp.AppendString(b, v.Text())
	case v.Kind() == lua.NumberKind:
		return appendShortest(b, v.Float())
	case v.Kind() == lua.BoolKind:
		return msgp.AppendBool(b, v.IsTrue())
	case v.Kind() != lua.TableKind || depth == depthMax:
		return msgp.AppendNil(b)
	}
	if count, highest := countKeys(s, v.Table()); float64(count) == highest {
		b = msgp.AppendArrayHeader(b, uint32(count))
		for _, item := range v.Table().List() {
			b = appendPacked(s, b, item, depth+1)
		}
	} else {
		b = msgp.AppendMapHeader(b, uint32(count))
		for key, value := range s.Pairs(v.Table()) {
			b = appendPacked(s, appendPacked(s, b, key, depth+1), value, depth+1)
		}
	}
	return b
}

func appendShortest(b []byte, n float64) []byte {
	switch whole := lua.Truncate(n); {
	case float64(whole) != n:
		return msgp.AppendFloat(b, n)
	case whole < 0:
		return msgp.AppendInt64(b, whole)
	default:
		return msgp.AppendUint64(b, uint64(whole))
	}
}

// unpackSome reads all the values if it has neither a limit nor an offset. Otherwise they follow the offset for the next call, which is -1 at the end.
func unpackSome(s *lua.State, input string, limit, offset int) []lua.Value {
	if offset < 0 || limit < 0 {
		s.Fail("Invalid request to unpack with offset of %d and limit of %d.", offset, len(input))
	} else if offset > len(input) {
		s.Fail("Start offset %d greater than input length %d.", offset, len(input))
	}
	u, wantsAll := unpacker{s, msgp.UnsafeBytes(input[offset:])}, limit == 0 && offset == 0
	results := s.Return(lua.Int(-1))
	for len(u.rest) > 0 && (wantsAll || len(results) <= limit) {
		results = appendResult(s, results, u.value(1))
	}
	if wantsAll {
		return results[1:]
	} else if len(u.rest) > 0 {
		results[0] = lua.Int(len(input) - len(u.rest))
	}
	return results
}

type unpacker struct {
	s    *lua.State
	rest []byte // It shares the memory of a Lua string, so it must not be changed.
}

func (u *unpacker) value(depth int) lua.Value {
	if u.s.CheckDepth(depth); len(u.rest) == 0 {
		u.fail(msgp.ErrShortBytes)
	}
	switch u.s.Spend(itemFuel); msgp.NextType(u.rest) {
	case msgp.StrType:
		return u.s.NewBytes(read(u, msgp.ReadStringZC))
	case msgp.IntType:
		return lua.Number(float64(read(u, msgp.ReadInt64Bytes)))
	case msgp.UintType:
		return lua.Number(float64(read(u, msgp.ReadUint64Bytes)))
	case msgp.Float32Type, msgp.Float64Type:
		return lua.Number(read(u, msgp.ReadFloat64Bytes))
	case msgp.BoolType:
		return lua.Bool(read(u, msgp.ReadBoolBytes))
	case msgp.ArrayType:
		t := u.s.NewTable(0, 0)
		for range read(u, msgp.ReadArrayHeaderBytes) {
			u.s.Append(t, u.value(depth+1))
		}
		return t.Value()
	case msgp.MapType:
		t := u.s.NewTable(0, 0)
		for range read(u, msgp.ReadMapHeaderBytes) {
			u.s.Set(t, u.value(depth+1), u.value(depth+1))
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
		u.s.Fail("Missing bytes in input.")
	}
	u.s.Fail("Bad data format in input.")
}
