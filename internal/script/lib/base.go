package lib

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
)

var baseFunctions = Functions{
	"assert": assert, "error": raise, "pcall": pcall, "xpcall": xpcall,
	"getmetatable": getMetatable, "setmetatable": setMetatable, "rawequal": rawEqual, "rawget": rawGet, "rawset": rawSet,
	"select": selectArguments, "unpack": unpack, "tonumber": toNumber, "tostring": toString, "type": typeOf, "gcinfo": kilobytesInUse,
}

func assert(c lua.Call) lua.Value {
	if !c.Any(0).IsTrue() {
		c.Fail("%s", optionalString(c, 1, "assertion failed!"))
	}
	return c.Return(c.Args...)
}

func optionalString(c lua.Call, i int, fallback string) string {
	if c.Arg(i).IsNil() {
		return fallback
	}
	return c.String(i)
}

func raise(c lua.Call) lua.Value {
	c.Raise(withPosition(c, c.Arg(0), c.OptionalInt(1, 1)))
	return lua.Nil
}

// withPosition puts that of a call before an error that is text.
func withPosition(c lua.Call, failure lua.Value, level int) lua.Value {
	if !failure.IsText() || level <= 0 {
		return failure
	}
	return c.Finish(lua.AppendText(append(c.Buffer(), c.Where(level)...), failure))
}

// protect pushes true and a function's results, or else returns its error.
func protect(c lua.Call, fn lua.Value, args []lua.Value) (failure lua.Value, failed bool) {
	f, failed := c.Try(func() {
		c.Push(lua.True)
		c.ApplyAndPush(fn, args...)
	})
	return f.Value, failed
}

// In Redis, pcall gives the text of a command's error, and not the table that carries it.
func pcall(c lua.Call) lua.Value {
	failure, failed := protect(c, c.Any(0), c.Args[1:])
	if !failed {
		return lua.Pushed
	} else if text := failure.Table().Field("err"); text.IsText() {
		failure = text
	}
	return c.Return(lua.False, failure)
}

// xpcall runs its handler once the stack is unwound. With no debug library, a script cannot tell.
func xpcall(c lua.Call) lua.Value {
	handler := c.Any(1)
	failure, failed := protect(c, c.Args[0], nil)
	if !failed {
		return lua.Pushed
	}
	if _, failed := c.Try(func() { failure = c.Apply(handler, failure) }); failed {
		failure = lua.String("error in error handling")
	}
	return c.Return(lua.False, failure)
}

func getMetatable(c lua.Call) lua.Value {
	meta := c.Metatable(c.Any(0))
	if meta == nil {
		return lua.Nil
	} else if shown := meta.Field("__metatable"); !shown.IsNil() {
		return shown
	}
	return meta.Value()
}

func setMetatable(c lua.Call) lua.Value {
	t, meta := c.Table(0), c.Arg(1).Table()
	if len(c.Args) < 2 || meta == nil && !c.Args[1].IsNil() {
		c.FailArgument(1, "nil or table expected")
	} else if !t.Metatable().Field("__metatable").IsNil() {
		c.Fail("cannot change a protected metatable")
	}
	c.SetMetatable(t, meta)
	return t.Value()
}

func rawEqual(c lua.Call) lua.Value { return lua.Bool(c.RawEqual(c.Any(0), c.Any(1))) }
func rawGet(c lua.Call) lua.Value   { return c.Stored(c.Table(0), c.Any(1)) }

func rawSet(c lua.Call) lua.Value {
	c.RawSet(c.Table(0), c.Any(1), c.Any(2))
	return c.Args[0]
}

func selectArguments(c lua.Call) lua.Value {
	if strings.HasPrefix(c.Arg(0).Text(), "#") {
		return lua.Int(len(c.Args) - 1)
	}
	from := c.Int(0)
	if from < 0 {
		from += len(c.Args)
	}
	if from < 1 {
		c.FailArgument(0, "index out of range")
	}
	return c.Return(c.Args[min(from, len(c.Args)):]...)
}

func unpack(c lua.Call) lua.Value {
	t := c.Table(0)
	first, last := c.OptionalInt(1, 1), c.OptionalInt(2, t.Len())
	if last-first >= lua.PushedMax {
		c.Fail("too many results to unpack")
	}
	for i := first; i <= last; i++ {
		c.Push(t.At(i))
	}
	c.Spend(max(0, last-first))
	return lua.Pushed
}

func toNumber(c lua.Call) lua.Value {
	if base := c.OptionalInt(1, 10); base != 10 {
		return toNumberIn(c, c.String(0), base)
	} else if n, ok := c.ToNumber(c.Any(0)); ok {
		return lua.Number(n)
	}
	return lua.Nil
}

// toNumberIn reads what C's strtoul does.
func toNumberIn(c lua.Call, text string, base int) lua.Value {
	if base < 2 || base > 36 {
		c.FailArgument(1, "base out of range")
	}
	c.Spend(len(text))
	text, _, _ = strings.Cut(text, "\x00")
	digits, negative := strings.CutPrefix(strings.Trim(text, numeral.Spaces), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	isForeign := func(c rune) bool { return digitValue(c) >= base }
	if digits == "" || strings.ContainsFunc(digits, isForeign) {
		return lua.Nil
	}
	n, tooLarge := strconv.ParseUint(digits, base, 64)
	if negative && tooLarge == nil {
		n = -n
	}
	return lua.Number(float64(n))
}

// digitValue is beyond every base for what is neither a digit nor a letter.
func digitValue(c rune) int {
	switch lower := c | 0x20; {
	case '0' <= c && c <= '9':
		return int(c - '0')
	case 'a' <= lower && lower <= 'z':
		return int(lower-'a') + 10
	}
	return 36
}

func toString(c lua.Call) lua.Value {
	if t := c.Any(0).Table(); t != nil {
		if handler := t.Metatable().Field("__tostring"); !handler.IsNil() {
			return c.Apply(handler, t.Value())
		}
	}
	return Show(c.Machine, c.Args[0])
}

// Show is tostring, ignoring metatables.
func Show(m *lua.Machine, v lua.Value) lua.Value {
	if s, ok := m.ToString(v); ok {
		return s
	}
	switch v.Type() {
	case lua.TypeNil:
		return lua.String("nil")
	case lua.TypeBoolean:
		return lua.String(strconv.FormatBool(v.IsTrue()))
	case lua.TypeUserdata:
		return lua.String("userdata: (nil)")
	}
	m.Spend(lua.SlowFuel / 8)
	return m.Finish(fmt.Appendf(m.Buffer(), "%s: 0x%08x", v.Type(), m.Name(v)))
}

func typeOf(c lua.Call) lua.Value { return lua.String(c.Any(0).Type().String()) }

func kilobytesInUse(c lua.Call) lua.Value { return lua.Int(c.HeapBytes() >> 10) }
