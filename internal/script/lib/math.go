package lib

import (
	"math"

	"github.com/harrowgate/tappet/internal/script/libm"
	"github.com/harrowgate/tappet/internal/script/lua"
)

const radiansPerDegree = math.Pi / 180

var mathConstants = Fields{"pi": lua.Number(math.Pi), "huge": lua.Number(math.Inf(1))}

var mathFunctions = Functions{
	"abs":   func(c lua.Call) lua.Value { return lua.Number(math.Abs(c.Number(0))) },
	"ceil":  func(c lua.Call) lua.Value { return lua.Number(math.Ceil(c.Number(0))) },
	"floor": func(c lua.Call) lua.Value { return lua.Number(math.Floor(c.Number(0))) },
	"sqrt":  func(c lua.Call) lua.Value { return lua.Number(math.Sqrt(c.Number(0))) },
	"deg":   func(c lua.Call) lua.Value { return lua.Number(c.Number(0) / radiansPerDegree) },
	"rad":   func(c lua.Call) lua.Value { return lua.Number(c.Number(0) * radiansPerDegree) },
	"ldexp": func(c lua.Call) lua.Value { return lua.Number(math.Ldexp(c.Number(0), c.Int(1))) },

	"frexp": frexp, "modf": modf, "fmod": fmod, "mod": fmod, "max": maximum, "min": minimum, "random": random, "randomseed": randomSeed,

	"exp": slow(libm.Exp), "log": slow(libm.Log), "log10": slow(libm.Log10), "pow": slowOfTwo(libm.Pow),
	"sin": slow(libm.Sin), "cos": slow(libm.Cos), "tan": slow(libm.Tan),
	"asin": slow(libm.Asin), "acos": slow(libm.Acos), "atan": slow(libm.Atan), "atan2": slowOfTwo(libm.Atan2),
	"sinh": slow(libm.Sinh), "cosh": slow(libm.Cosh), "tanh": slow(libm.Tanh),
}

func slow(compute func(float64) float64) lua.Native {
	return func(c lua.Call) lua.Value {
		c.Spend(lua.SlowFuel)
		return lua.Number(compute(c.Number(0)))
	}
}

func slowOfTwo(compute func(x, y float64) float64) lua.Native {
	return func(c lua.Call) lua.Value {
		c.Spend(lua.SlowFuel)
		return lua.Number(compute(c.Number(0), c.Number(1)))
	}
}

func frexp(c lua.Call) lua.Value {
	fraction, exponent := math.Frexp(c.Number(0))
	return c.Return(lua.Number(fraction), lua.Int(exponent))
}

func modf(c lua.Call) lua.Value {
	whole, fraction := math.Modf(c.Number(0))
	if math.IsInf(whole, 0) {
		fraction = math.Copysign(0, whole)
	}
	return c.Return(lua.Number(whole), lua.Number(fraction))
}

// fmod uses integers where it can, since Go's Mod takes a step for each bit of the quotient.
func fmod(c lua.Call) lua.Value {
	x, y := c.Number(0), c.Number(1)
	if isWhole(x) && isWhole(y) && y != 0 {
		return lua.Number(math.Copysign(float64(int64(x)%int64(y)), x))
	}
	c.Spend(lua.SlowFuel)
	return lua.Number(math.Mod(x, y))
}

// isWhole is only for numbers that an int64 can hold.
func isWhole(n float64) bool { return math.Abs(n) < 1<<63 && n == float64(int64(n)) }

func maximum(c lua.Call) lua.Value {
	best := c.Number(0)
	for i := 1; i < len(c.Args); i++ {
		if n := c.Number(i); n > best {
			best = n
		}
	}
	return lua.Number(best)
}

func minimum(c lua.Call) lua.Value {
	best := c.Number(0)
	for i := 1; i < len(c.Args); i++ {
		if n := c.Number(i); n < best {
			best = n
		}
	}
	return lua.Number(best)
}

// A generator is POSIX's rand48, so that a script which sets the seed draws what it would in Redis.
type generator struct {
	seeded bool
	state  uint64
}

func (g *generator) fraction() float64 {
	g.state = (g.state*0x5DEECE66D + 0xB) % (1 << 48)
	return float64(g.state>>17%math.MaxInt32) / math.MaxInt32
}

func randomSeed(c lua.Call) lua.Value {
	stateOf(c).random = generator{true, uint64(c.Int(0))<<16 | 0x330E}
	return c.Return()
}

func random(c lua.Call) lua.Value {
	g := &stateOf(c).random
	if !g.seeded {
		*g = generator{true, c.Host.(Host).Seed()}
	}
	fraction, last, low := g.fraction(), len(c.Args)-1, 1.0
	switch {
	case last < 0:
		return lua.Number(fraction)
	case last == 1:
		low = math.Trunc(c.Number(0))
	case last > 1:
		c.Fail("wrong number of arguments")
	}
	high := math.Trunc(c.Number(last))
	if !(low <= high) {
		c.FailArgument(last, "interval is empty")
	}
	return lua.Number(low + math.Floor(fraction*(high-low+1)))
}
