package lib

import (
	"math"
	"math/rand/v2"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var mathFields = lua.Fields{"pi": lua.Number(math.Pi), "huge": lua.Number(math.Inf(1))}

var mathNatives = lua.Natives{
	"abs": ofOne(math.Abs), "ceil": ofOne(math.Ceil), "floor": ofOne(math.Floor), "sqrt": ofOne(math.Sqrt),
	"exp": ofOne(math.Exp), "log": ofOne(math.Log), "log10": ofOne(log10),
	"sin": ofOne(math.Sin), "cos": ofOne(math.Cos), "tan": ofOne(math.Tan),
	"asin": ofOne(math.Asin), "acos": ofOne(math.Acos), "atan": ofOne(math.Atan),
	"sinh": ofOne(math.Sinh), "cosh": ofOne(math.Cosh), "tanh": ofOne(math.Tanh),
	"atan2": ofTwo(math.Atan2), "pow": ofTwo(math.Pow), "fmod": ofTwo(math.Mod), "mod": ofTwo(math.Mod),
	"random": random, "randomseed": seedRandom,

	"deg": ofOne(func(x float64) float64 { return x / (math.Pi / 180) }),
	"rad": ofOne(func(x float64) float64 { return x * (math.Pi / 180) }),
	"min": best(func(x, y float64) bool { return x < y }),
	"max": best(func(x, y float64) bool { return x > y }),
	"modf": func(s *lua.State, args lua.Args) []lua.Value {
		whole, fraction := math.Modf(s.NumberArg(args, 0))
		if math.IsInf(whole, 0) {
			fraction = math.Copysign(0, whole)
		}
		return s.Return(lua.Number(whole), lua.Number(fraction))
	},
	"frexp": func(s *lua.State, args lua.Args) []lua.Value {
		fraction, exponent := math.Frexp(s.NumberArg(args, 0))
		return s.Return(lua.Number(fraction), lua.Int(exponent))
	},
	"ldexp": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(lua.Number(math.Ldexp(s.NumberArg(args, 0), int(int32(s.IntArg(args, 1))))))
	},
}

// log10 is exact for the powers of ten, as C's is. Scripts count digits by it.
func log10(x float64) float64 {
	if whole := math.Round(math.Log10(x)); math.Pow10(int(whole)) == x {
		return whole
	}
	return math.Log10(x)
}

func ofOne(f func(float64) float64) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value { return s.Return(lua.Number(f(s.NumberArg(args, 0)))) }
}

func ofTwo(f func(x, y float64) float64) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(lua.Number(f(s.NumberArg(args, 0), s.NumberArg(args, 1))))
	}
}

func best(beats func(x, y float64) bool) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value {
		winner := s.NumberArg(args, 0)
		for i := 1; i < len(args); i++ {
			if n := s.NumberArg(args, i); beats(n, winner) {
				winner = n
			}
		}
		return s.Return(lua.Number(winner))
	}
}

// A generator is POSIX's rand48, so that a script which sets the seed draws what it would in Redis.
type generator uint64

func generatorOf(s *lua.State) *generator {
	return lua.Local(s, func() generator { return generator(rand.Uint64()) })
}

func seedRandom(s *lua.State, args lua.Args) []lua.Value {
	*generatorOf(s) = generator(s.IntArg(args, 0))<<16 | 0x330E
	return nil
}

func random(s *lua.State, args lua.Args) []lua.Value {
	g := generatorOf(s)
	*g = (*g*0x5DEECE66D + 0xB) % (1 << 48)
	fraction := float64(*g>>17%math.MaxInt32) / math.MaxInt32
	last, low := len(args)-1, 1.0
	switch {
	case last < 0:
		return s.Return(lua.Number(fraction))
	case last == 1:
		low = math.Trunc(s.NumberArg(args, 0))
	case last > 1:
		s.Fail("wrong number of arguments")
	}
	high := math.Trunc(s.NumberArg(args, last))
	if !(low <= high) {
		s.FailArgument(last, "interval is empty")
	}
	return s.Return(lua.Number(low + math.Floor(fraction*(high-low+1))))
}
