package lib

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var bitFunctions = Functions{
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
func word(c lua.Call, i int) uint32 {
	return uint32(math.Float64bits(c.Number(i) + (1<<52 + 1<<51)))
}

func signed(x uint32) lua.Value { return lua.Number(float64(int32(x))) }

func unary(op func(uint32) uint32) lua.Native {
	return func(c lua.Call) lua.Value { return signed(op(word(c, 0))) }
}

func fold(op func(x, y uint32) uint32) lua.Native {
	return func(c lua.Call) lua.Value {
		x := word(c, 0)
		for i := len(c.Args) - 1; i > 0; i-- {
			x = op(x, word(c, i))
		}
		return signed(x)
	}
}

func shift(op func(x uint32, n int) uint32) lua.Native {
	return func(c lua.Call) lua.Value { return signed(op(word(c, 0), int(word(c, 1)%32))) }
}

// toHex gives the last so many digits, in capitals if the number of them is negative.
func toHex(c lua.Call) lua.Value {
	x, format, digits := word(c, 0), "%08x", int64(8)
	if len(c.Args) > 1 {
		digits = int64(int32(word(c, 1)))
	}
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	c.Spend(32)
	return c.NewString(fmt.Sprintf(format, x)[8-min(digits, 8):])
}
