package lib

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var bitNatives = lua.Natives{
	"tobit":   unary(func(x uint32) uint32 { return x }),
	"bnot":    unary(func(x uint32) uint32 { return ^x }),
	"bswap":   unary(bits.ReverseBytes32),
	"band":    fold(func(x, y uint32) uint32 { return x & y }),
	"bor":     fold(func(x, y uint32) uint32 { return x | y }),
	"bxor":    fold(func(x, y uint32) uint32 { return x ^ y }),
	"lshift":  shift(func(x uint32, n int) uint32 { return x << n }),
	"rshift":  shift(func(x uint32, n int) uint32 { return x >> n }),
	"arshift": shift(func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
	"rol":     shift(bits.RotateLeft32),
	"ror":     shift(func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
	"tohex":   toHex,
}

// word rounds argument i to an integer, modulo 2^32. The addition leaves that in the low bits of the mantissa.
func word(s *lua.State, args lua.Args, i int) uint32 {
	return uint32(math.Float64bits(s.NumberArg(args, i) + (1<<52 + 1<<51)))
}

func returnWord(s *lua.State, x uint32) []lua.Value { return s.Return(lua.Number(float64(int32(x)))) }

func unary(op func(uint32) uint32) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value { return returnWord(s, op(word(s, args, 0))) }
}

func fold(op func(x, y uint32) uint32) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value {
		x := word(s, args, 0)
		for i := len(args) - 1; i > 0; i-- {
			x = op(x, word(s, args, i))
		}
		return returnWord(s, x)
	}
}

func shift(op func(x uint32, n int) uint32) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value {
		return returnWord(s, op(word(s, args, 0), int(word(s, args, 1)%32)))
	}
}

// toHex gives the last so many digits, in capitals if the number of them is negative.
func toHex(s *lua.State, args lua.Args) []lua.Value {
	x, format, digits := word(s, args, 0), "%08x", int64(8)
	if len(args) > 1 {
		digits = int64(int32(word(s, args, 1)))
	}
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	return s.Return(s.NewString(fmt.Sprintf(format, x)[8-min(digits, 8):]))
}
