package lib

import (
	"errors"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var baseNatives = lua.Natives{
	"assert": assert, "error": raise, "pcall": pcall, "xpcall": xpcall,
	"getmetatable": getMetatable, "setmetatable": setMetatable,
	"select": selectArguments, "tonumber": toNumber, "tostring": toString, "unpack": unpack,
	"type": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(lua.Constant(s.AnyArg(args, 0).Kind().String()))
	},
	"pairs": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(nextPair, s.Arg(args, 0, lua.TableKind), lua.Nil)
	},
	"ipairs": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(nextItem, s.Arg(args, 0, lua.TableKind), lua.Int(0))
	},
	"rawequal": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(lua.Bool(s.AnyArg(args, 0).Equals(s.AnyArg(args, 1))))
	},
	"rawget": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(s.TableArg(args, 0).Get(s.AnyArg(args, 1)))
	},
	"rawset": func(s *lua.State, args lua.Args) []lua.Value {
		s.Set(s.TableArg(args, 0), s.AnyArg(args, 1), s.AnyArg(args, 2))
		return args[:1]
	},
}

var nextPair = lua.Native(func(s *lua.State, args lua.Args) []lua.Value {
	key, v := s.Next(s.TableArg(args, 0), args.At(1))
	if key.IsNil() {
		return s.Return(lua.Nil)
	}
	return s.Return(key, v)
}).Named("next")

var nextItem = lua.Native(func(s *lua.State, args lua.Args) []lua.Value {
	key := lua.Int(s.IntArg(args, 1) + 1)
	if v := s.TableArg(args, 0).Get(key); !v.IsNil() {
		return s.Return(key, v)
	}
	return nil
}).Named("?")

func assert(s *lua.State, args lua.Args) []lua.Value {
	switch {
	case s.AnyArg(args, 0).IsTrue():
	case args.At(1).IsNil():
		s.Fail("assertion failed!")
	default:
		s.Fail("%s", s.StringArg(args, 1))
	}
	return args
}

func raise(s *lua.State, args lua.Args) []lua.Value {
	v := args.At(0)
	if level := s.IntArgOr(args, 1, 1); v.IsText() && level > 0 {
		v = s.NewBytes(v.AppendTo([]byte(s.Where(level))))
	}
	s.Raise(v)
	return nil
}

// pcall gives the text of a command's error, and not the table that carries it, as in Redis.
func pcall(s *lua.State, args lua.Args) (results []lua.Value) {
	f := s.AnyArg(args, 0)
	err := s.Protect(func() { results = s.Call(f, args[1:]...) })
	if err == nil {
		return s.Succeed(results)
	}
	if text := err.Value.Table().Field("err"); text.Kind() == lua.StringKind {
		err.Value = text
	}
	return s.Return(lua.Bool(false), err.Value)
}

// xpcall calls its handler only once the stack has unwound. With no debug library, a script cannot tell.
func xpcall(s *lua.State, args lua.Args) (results []lua.Value) {
	handler := s.AnyArg(args, 1)
	err := s.Protect(func() { results = s.Call(args[0]) })
	if err == nil {
		return s.Succeed(results)
	}
	handled := lua.Constant("error in error handling")
	s.Protect(func() { handled = s.Call(handler, err.Value).At(0) })
	return s.Return(lua.Bool(false), handled)
}

func getMetatable(s *lua.State, args lua.Args) []lua.Value {
	meta := s.Metatable(s.AnyArg(args, 0))
	if cover := meta.Field("__metatable"); meta == nil || !cover.IsNil() {
		return s.Return(cover)
	}
	return s.Return(meta.Value())
}

func setMetatable(s *lua.State, args lua.Args) []lua.Value {
	t := s.TableArg(args, 0)
	if len(args) < 2 || !args[1].IsNil() && args[1].Table() == nil {
		s.FailArgument(1, "nil or table expected")
	}
	if !s.Metamethod(args[0], "__metatable").IsNil() {
		s.Fail("cannot change a protected metatable")
	}
	s.SetMetatable(t, args[1].Table())
	return args[:1]
}

func selectArguments(s *lua.State, args lua.Args) []lua.Value {
	if strings.HasPrefix(args.At(0).Text(), "#") {
		return s.Return(lua.Int(len(args) - 1))
	}
	first := s.IntArg(args, 0)
	if first < 0 {
		first += len(args)
	}
	if first < 1 {
		s.FailArgument(0, "index out of range")
	}
	return args[min(first, len(args)):]
}

func toNumber(s *lua.State, args lua.Args) []lua.Value {
	var n float64
	var ok bool
	switch base := s.IntArgOr(args, 1, 10); {
	case base == 10:
		n, ok = s.AnyArg(args, 0).ToNumber()
	case base < 2 || base > 36:
		s.FailArgument(1, "base out of range")
	default:
		n, ok = parseUnsigned(s.StringArg(args, 0), base)
	}
	if !ok {
		return s.Return(lua.Nil)
	}
	return s.Return(lua.Number(n))
}

// parseUnsigned reads what C's strtoul does.
func parseUnsigned(text string, base int) (float64, bool) {
	digits, negative := strings.CutPrefix(strings.Trim(text, lua.Spaces), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if negative && err == nil {
		n = -n
	}
	return float64(n), err == nil || errors.Is(err, strconv.ErrRange)
}

func toString(s *lua.State, args lua.Args) []lua.Value {
	if handler := s.Metamethod(s.AnyArg(args, 0), "__tostring"); !handler.IsNil() {
		return s.Return(s.Call(handler, args[0]).At(0))
	}
	return s.Return(s.Describe(args[0]))
}

func unpack(s *lua.State, args lua.Args) []lua.Value {
	t := s.TableArg(args, 0)
	first, last, results := intArg(s, args, 1, 1), intArg(s, args, 2, t.Len()), s.Return()
	if last-first >= lua.ValuesMax {
		s.Fail("too many results to unpack")
	}
	for i := first; i <= last; i++ {
		results = appendResult(s, results, t.Get(lua.Int(i)))
	}
	return results
}
