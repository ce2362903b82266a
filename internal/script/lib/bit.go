package lib

import (
	"fmt"
	"math"
	"math/bits"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/script/sandbox"
)

var bitNatives = sandbox.Natives{
	"tobit":   unary("tobit", func(x uint32) uint32 { return x }),
	"bnot":    unary("bnot", func(x uint32) uint32 { return ^x }),
	"bswap":   unary("bswap", bits.ReverseBytes32),
	"band":    fold("band", func(x, y uint32) uint32 { return x & y }),
	"bor":     fold("bor", func(x, y uint32) uint32 { return x | y }),
	"bxor":    fold("bxor", func(x, y uint32) uint32 { return x ^ y }),
	"lshift":  shift("lshift", func(x uint32, n int) uint32 { return x << n }),
	"rshift":  shift("rshift", func(x uint32, n int) uint32 { return x >> n }),
	"arshift": shift("arshift", func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
	"rol":     shift("rol", bits.RotateLeft32),
	"ror":     shift("ror", func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
	"tohex":   toHex,
}

// word rounds argument i to an integer, modulo 2^32. The addition leaves that in the low bits of the mantissa.
func word(f lua.Frame, function string, i int) uint32 {
	return uint32(math.Float64bits(sandbox.Number(f, function, i) + (1<<52 + 1<<51)))
}

func returnWord(f lua.Frame, x uint32) lua.Outcome { return f.ReturnNumber(float64(int32(x))) }

func unary(name string, op func(uint32) uint32) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome { return returnWord(f, op(word(f, name, 0))) }
}

func fold(name string, op func(x, y uint32) uint32) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome {
		x := word(f, name, 0)
		for i := f.ArgumentCount() - 1; i > 0; i-- {
			x = op(x, word(f, name, i))
		}
		return returnWord(f, x)
	}
}

func shift(name string, op func(x uint32, n int) uint32) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome { return returnWord(f, op(word(f, name, 0), int(word(f, name, 1)%32))) }
}

// toHex gives the last so many digits, in capitals if the number of them is negative.
func toHex(f lua.Frame) lua.Outcome {
	x, format, digits := word(f, "tohex", 0), "%08x", int64(8)
	if f.ArgumentCount() > 1 {
		digits = int64(int32(word(f, "tohex", 1)))
	}
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	return f.ReturnString(fmt.Sprintf(format, x)[8-min(digits, 8):])
}
