package sandbox

import (
	"math"

	lua "github.com/mmcdole/lunar"
)

// standardNatives replace the standard functions that keep state, or that differ from those in Redis.
func (s *Sandbox) standardNatives() Natives {
	return Natives{
		"random":     s.random.draw,
		"randomseed": s.random.seed,
		"checkMode":  checkMode,
		"clock":      func(f lua.Frame) lua.Outcome { return f.ReturnNumber((s.watch.clock() - s.watch.startedAt).Seconds()) },
		"where":      func(f lua.Frame) lua.Outcome { return f.ReturnString(where(f)) },
	}
}

// A generator is POSIX's rand48, so that a script which sets the seed draws what it would in Redis.
type generator uint64

func (g *generator) seed(f lua.Frame) lua.Outcome {
	*g = generator(Truncate(Number(f, "randomseed", 0)))<<16 | 0x330E
	return f.Return()
}

func (g *generator) draw(f lua.Frame) lua.Outcome {
	*g = (*g*0x5DEECE66D + 0xB) % (1 << 48)
	fraction := float64(*g>>17%math.MaxInt32) / math.MaxInt32
	last, low := f.ArgumentCount()-1, 1.0
	switch {
	case last < 0:
		return f.ReturnNumber(fraction)
	case last == 1:
		low = math.Trunc(Number(f, "random", 0))
	case last > 1:
		Fail(f, "wrong number of arguments")
	}
	high := math.Trunc(Number(f, "random", last))
	if !(low <= high) {
		FailArgument(f, "random", last, "interval is empty")
	}
	return f.ReturnNumber(low + math.Floor(fraction*(high-low+1)))
}
