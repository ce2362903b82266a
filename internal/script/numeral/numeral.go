// Package numeral converts between numbers and text as Lua 5.1 does with C's library.
package numeral

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// Spaces are the bytes that may surround a numeral.
const Spaces = " \t\n\v\f\r"

// exactDigits is how many decimal digits a number always holds exactly.
const exactDigits = 15

// ParseShort reads the commonest numerals, which are whole and have few digits. It is quick whatever the text.
func ParseShort(s string) (float64, bool) {
	if s == "" || len(s) > exactDigits {
		return 0, false
	}
	n := 0
	for i := range len(s) {
		digit := s[i] - '0'
		if digit > 9 {
			return 0, false
		}
		n = 10*n + int(digit)
	}
	return float64(n), true
}

// Parse reads what C's strtod does, which includes infinities and hexadecimal fractions. The numeral must be the whole text.
// A short one can take 50 µs.
func Parse(s string) (float64, bool) {
	if n, ok := ParseShort(s); ok {
		return n, true
	}
	if s == "" || strings.IndexByte("0123456789+-.iInN", s[0]) < 0 || strings.Contains(s, "_") {
		return 0, false
	}
	if strings.ContainsAny(s, "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	if strings.EqualFold(s, "-nan") { // Lua prints this, and Go does not read it.
		return math.Copysign(math.NaN(), -1), true
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// Append adds a number as Lua spells it, with at most 14 digits.
func Append(b []byte, n float64) []byte {
	switch whole := int64(n); {
	case float64(whole) == n && -1e14 < whole && whole < 1e14 && (whole != 0 || !math.Signbit(n)):
		return strconv.AppendInt(b, whole, 10)
	case IsFinite(n):
		return strconv.AppendFloat(b, n, 'g', 14, 64)
	case math.Signbit(n):
		b = append(b, '-')
	}
	if math.IsNaN(n) {
		return append(b, "nan"...)
	}
	return append(b, "inf"...)
}

// IsFinite is false for the infinities and for NaN.
func IsFinite(n float64) bool { return math.Abs(n) <= math.MaxFloat64 }

// Truncate drops a number's fraction. What is out of range gives the lowest integer, as it does in Redis on amd64.
func Truncate(n float64) int64 {
	if math.Abs(n) < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}
