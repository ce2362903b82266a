package sandbox

import (
	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/script/libm"
)

// These serve numbers.lua.
var numberNatives = Natives{
	"strtod": strtod, "numbers": firstNumbers, "tryPower": tryPower, "pow": pow,
	"exp": unary("exp", libm.Exp), "log": unary("log", libm.Log), "log10": unary("log10", libm.Log10),
	"sin": unary("sin", libm.Sin), "cos": unary("cos", libm.Cos), "tan": unary("tan", libm.Tan),
	"asin": unary("asin", libm.Asin), "acos": unary("acos", libm.Acos), "atan": unary("atan", libm.Atan), "atan2": atan2,
	"sinh": unary("sinh", libm.Sinh), "cosh": unary("cosh", libm.Cosh), "tanh": unary("tanh", libm.Tanh),
	"max": extreme("max", func(a, b float64) bool { return a > b }),
	"min": extreme("min", func(a, b float64) bool { return a < b }),
}

func strtod(f lua.Frame) lua.Outcome {
	if n, ok := toNumber(f, 0); ok {
		return f.ReturnNumber(n)
	}
	return f.ReturnNil()
}

// firstNumbers takes a function's name, how many numbers it needs, and its arguments. It returns those numbers.
func firstNumbers(f lua.Frame) lua.Outcome {
	const own = 2
	name, _ := f.String(0)
	count, _ := f.Number(1)
	numbers := make([]lua.Value, int(count))
	for i := range numbers {
		n, ok := toNumber(f, own+i)
		if !ok {
			FailArgument(f, name, i, "number expected, got "+kindOf(f, own+i))
		}
		numbers[i] = lua.Number(n)
	}
	return f.ReturnValues(numbers...)
}

// tryPower returns nothing unless both of its arguments are numbers.
func tryPower(f lua.Frame) lua.Outcome {
	x, hasBase := toNumber(f, 0)
	y, hasExponent := toNumber(f, 1)
	if !hasBase || !hasExponent {
		return f.Return()
	}
	return f.ReturnNumber(libm.Pow(x, y))
}

func pow(f lua.Frame) lua.Outcome {
	return f.ReturnNumber(libm.Pow(Number(f, "pow", 0), Number(f, "pow", 1)))
}

func atan2(f lua.Frame) lua.Outcome {
	return f.ReturnNumber(libm.Atan2(Number(f, "atan2", 0), Number(f, "atan2", 1)))
}

func unary(name string, compute func(float64) float64) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome { return f.ReturnNumber(compute(Number(f, name, 0))) }
}

// extreme makes math.max or math.min. Lunar's would parse any number of slow numerals without a poll.
func extreme(name string, beats func(a, b float64) bool) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome {
		checkNumerals(f)
		best := Number(f, name, 0)
		for i := 1; i < f.ArgumentCount(); i++ {
			if n := Number(f, name, i); beats(n, best) {
				best = n
			}
		}
		return f.ReturnNumber(best)
	}
}
