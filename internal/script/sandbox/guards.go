package sandbox

import (
	"errors"
	"math"
	"strings"

	lua "github.com/mmcdole/lunar"
)

const (
	// A function that builds a string may run if its result is estimated at no more than this. Estimates
	// are high, so the exact check is made on the result.
	estimateBytesMax = 8 * StringBytesMax
	// One step of a search can read the whole pattern, and Lunar polls only after many steps.
	patternBytesMax = 4 << 10
	// No list in the heap has more elements than this, but a table with holes can claim to.
	shiftMax = HeapBytesMax / 16
	// Lunar's collector reads a metatable's whole __mode once for each of its tables, and nothing can interrupt it.
	modeBytesMax = 16
	// One call of Lunar's string.format may have so many values. It can take 50 µs to read or to print one.
	formattedMax = 32
)

var (
	errMode    = errors.New("ERR the script set a __mode that is too large, as the limit is 16 bytes, and changed nothing")
	errPattern = errors.New("ERR the script used a pattern that is too large, as the limit is 4 KiB, and changed nothing")
	errShift   = errors.New("ERR the script shifted a table that is too large, and changed nothing")
)

// These serve guards.lua. They leave arguments of the wrong type for Lunar to refuse.
func (s *Sandbox) guardNatives() Natives {
	return Natives{
		"guard": guard, "checkRep": checkRep, "checkFormat": checkFormat, "char": char,
		"checkEstimate": checkEstimate, "checkPattern": s.checkPattern, "checkShift": checkShift, "measure": measure,
	}
}

// guard is the function that rewritten scripts call.
func guard(f lua.Frame) lua.Outcome {
	if f.ArgumentCount() == 0 {
		return f.Return()
	}
	s, _ := f.String(0)
	CheckLength(f, len(s))
	return f.ReturnArguments()
}

// stopIf ends the run, or else returns the call's arguments.
func stopIf(f lua.Frame, exceeded bool, err error) lua.Outcome {
	if exceeded {
		Stop(f, err)
	}
	return f.ReturnArguments()
}

func checkRep(f lua.Frame) lua.Outcome {
	s, _ := f.CoerceString(0)
	n, _ := f.CoerceNumber(1)
	if bytes := float64(len(s)) * math.Trunc(n); bytes > 0 {
		CheckLength(f, int(min(bytes, StringBytesMax+1)))
	}
	return f.ReturnArguments()
}

func checkEstimate(f lua.Frame) lua.Outcome {
	bytes, _ := f.Number(0)
	return stopIf(f, bytes > estimateBytesMax, ErrString)
}

// checkPattern takes the arguments of a search that is about to begin or go on: the text, the pattern and any others.
func (s *Sandbox) checkPattern(f lua.Frame) lua.Outcome {
	text, _ := f.CoerceString(0)
	pattern, _ := f.String(1)
	if len(pattern) > patternBytesMax {
		Stop(f, errPattern)
	}
	if !isBriefSearch(len(text), pattern) {
		s.watch.beginSearch()
	}
	return f.ReturnArguments()
}

// isBriefSearch goes by the worst case, in which the pattern is tried at each byte of the text, with every length for each repetition.
func isBriefSearch(textBytes int, pattern string) bool {
	const stepsMax = 1 << 19 // That is a few milliseconds.
	steps := (textBytes + 1) * len(pattern)
	for i := 0; i < len(pattern) && steps <= stepsMax; i++ {
		switch c := pattern[i]; {
		case c == '*' || c == '+' || c == '-' || c == 'b' && i > 0 && pattern[i-1] == '%':
			steps *= textBytes + 1
		case c == '?':
			steps *= 2
		}
	}
	return steps <= stepsMax
}

// checkShift takes a table's length, and the position from which its elements are to move.
func checkShift(f lua.Frame) lua.Outcome {
	length, _ := f.Number(0)
	at, ok := f.CoerceNumber(1)
	return stopIf(f, ok && !(length-at <= shiftMax && at <= math.MaxInt32), errShift)
}

func checkMode(f lua.Frame) lua.Outcome {
	mode, _ := f.String(0)
	return stopIf(f, len(mode) > modeBytesMax, errMode)
}

// checkNumerals is for a function that parses any number of strings as numbers.
func checkNumerals(f lua.Frame) {
	bytes := 0
	for i := range f.ArgumentCount() {
		s, _ := f.String(i)
		bytes += len(s)
	}
	if bytes > StringBytesMax {
		Stop(f, ErrString)
	}
}

// char is string.char. Lunar's would parse any number of slow numerals without a poll.
func char(f lua.Frame) lua.Outcome {
	checkNumerals(f)
	text := make([]byte, f.ArgumentCount())
	CheckLength(f, len(text))
	for i := range text {
		code := Truncate(Number(f, "char", i))
		if text[i] = byte(code); int64(text[i]) != code {
			FailArgument(f, "char", i, "invalid value")
		}
	}
	return f.ReturnString(string(text))
}

// checkFormat returns whether Lunar can take all the values at once. It cannot if they are many, or if one may be an infinity.
func checkFormat(f lua.Frame) lua.Outcome {
	const padding, longestNumber = 99, 410 // That is "%99.99f" of -1e308.
	format, _ := f.CoerceString(0)
	bytes, growth, atOnce := len(format), 1, f.ArgumentCount() <= formattedMax
	if strings.Contains(format, "q") {
		growth = len(`\000`)
	}
	for i := 1; i < f.ArgumentCount(); i++ {
		s, _ := f.String(i)
		bytes += max(growth*len(s)+padding, longestNumber)
		word := strings.TrimLeft(s[:min(len(s), padding)], " +-")
		word = word[:min(len(word), len("inf"))]
		atOnce = atOnce && !strings.EqualFold(word, "inf") && !strings.EqualFold(word, "nan")
	}
	if bytes > estimateBytesMax {
		Stop(f, ErrString)
	}
	return f.ReturnBool(atOnce || f.Kind(0) != lua.StringKind)
}

// measure takes a length so far, a separator and some elements, and returns an estimate of the length with those joined on.
// It returns nil at an element that cannot be joined.
func measure(f lua.Frame) lua.Outcome {
	const longestNumber = len("-1.2345678901234e+308")
	soFar, _ := f.Number(0)
	separator, _ := f.CoerceString(1)
	bytes := int(soFar)
	for i := 2; i < f.ArgumentCount(); i++ {
		if s, ok := f.String(i); ok {
			bytes += len(s) + len(separator)
		} else if f.Kind(i) == lua.NumberKind {
			bytes += longestNumber + len(separator)
		} else {
			return f.ReturnNil()
		}
		if bytes > estimateBytesMax {
			Stop(f, ErrString)
		}
	}
	return f.ReturnNumber(float64(bytes))
}
