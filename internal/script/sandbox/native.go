package sandbox

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"
)

// Stop ends the run with an error that the script cannot catch. It does not return.
func Stop(f lua.Frame, err error) {
	watchdogOf(f).stop(err)
	f.ThrowError(err)
}

// Poll ends the run if its time is up. It is for a native whose own loop may be long.
func Poll(f lua.Frame) {
	watchdogOf(f).poll()
	if err := f.Context().Err(); err != nil {
		f.ThrowError(err)
	}
}

type watchdogKey struct{}

func watchdogOf(f lua.Frame) *watchdog { return f.Context().Value(watchdogKey{}).(*watchdog) }

// CheckLength ends the run if a string of so many bytes is too large.
func CheckLength(f lua.Frame, bytes int) {
	if bytes > StringBytesMax {
		Stop(f, ErrString)
	} else if bytes > longStringBytes {
		watchdogOf(f).noteLongString()
	}
}

// Fail raises an ordinary error at the script's present line. It does not return.
func Fail(f lua.Frame, format string, args ...any) {
	f.ThrowString(where(f) + fmt.Sprintf(format, args...))
}

// FailArgument is Fail for argument i of a function, counted from 0.
func FailArgument(f lua.Frame, function string, i int, why string) {
	Fail(f, "bad argument #%d to '%s' (%s)", i+1, function, why)
}

// where returns the script's innermost position, such as "user_script:3: ", or nothing if it is buried too deep.
func where(f lua.Frame) string {
	const levelsMax = 2100 // cjson takes two for each of its 1,000.
	for level := range levelsMax {
		if position := f.Where(level); strings.HasPrefix(position, programName) {
			return position
		}
	}
	return ""
}

// Number returns argument i of a function, which must be a number or spell one.
func Number(f lua.Frame, function string, i int) float64 {
	n, ok := toNumber(f, i)
	if !ok {
		failType(f, function, i, lua.NumberKind)
	}
	return n
}

func toNumber(f lua.Frame, i int) (float64, bool) {
	s, isString := f.String(i)
	if !isString {
		return f.Number(i)
	}
	Poll(f) // The caller may have thousands of slow numerals to parse.
	if n, ok := f.CoerceNumber(i); ok {
		return n, true
	}
	return ParseNumber(strings.Trim(s, " \t\n\v\f\r"))
}

// Int is like Number, but drops the fraction and keeps to 32 bits. An absent argument gives the fallback.
func Int(f lua.Frame, function string, i, fallback int) int {
	if f.IsMissingOrNil(i) {
		return fallback
	}
	return int(int32(Truncate(Number(f, function, i))))
}

// Truncate drops a number's fraction. What is out of range gives the lowest integer, as it does in Redis on amd64.
func Truncate(n float64) int64 {
	if math.Abs(n) < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

// String returns argument i of a function, which must be a string or a number.
func String(f lua.Frame, function string, i int) string {
	s, ok := f.CoerceString(i)
	if !ok {
		failType(f, function, i, lua.StringKind)
	}
	return s
}

func failType(f lua.Frame, function string, i int, want lua.Kind) {
	FailArgument(f, function, i, fmt.Sprintf("%s expected, got %s", want, kindOf(f, i)))
}

func kindOf(f lua.Frame, i int) string {
	if i >= f.ArgumentCount() {
		return "no value"
	}
	return f.Kind(i).String()
}

// ParseNumber reads what C's strtod does, which includes infinities and hexadecimal fractions.
func ParseNumber(s string) (float64, bool) {
	if strings.ContainsAny(s, "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(s, "_")
}
