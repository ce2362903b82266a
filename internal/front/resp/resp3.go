package resp

import (
	"bytes"
	"math"
	"strconv"
)

// These are the types that only RESP3 has. Each has a stand-in for RESP2, which is the one that Redis uses.

// AppendSet starts a set; its n members must follow.
func (v Version) AppendSet(b []byte, n int) []byte {
	if v == V3 {
		return appendNumber(b, '~', int64(n))
	}
	return AppendArray(b, n)
}

// AppendBool appends a boolean.
func (v Version) AppendBool(b []byte, truth bool) []byte {
	letter, number := "f", int64(0)
	if truth {
		letter, number = "t", 1
	}
	if v == V3 {
		return appendLine(b, '#', letter)
	}
	return AppendInt(b, number)
}

// AppendBigNumber appends an integer of any size.
func (v Version) AppendBigNumber(b []byte, digits string) []byte {
	if v == V3 {
		return appendLine(b, '(', digits)
	}
	return AppendBulk(b, digits)
}

// AppendVerbatim appends text with the name of its format, which is cut or padded to three letters.
func (v Version) AppendVerbatim(b []byte, format, text string) []byte {
	if v != V3 {
		return AppendBulk(b, text)
	}
	b = append(appendNumber(b, '=', int64(len(text)+4)), (format + "   ")[:3]...)
	return append(append(append(b, ':'), text...), '\r', '\n')
}

// AppendDouble appends a floating-point number.
func (v Version) AppendDouble(b []byte, x float64) []byte {
	text := SpellDouble(make([]byte, 0, 32), x)
	if v == V3 {
		return appendLine(b, ',', string(text))
	}
	return AppendBulk(b, text)
}

// SpellDouble appends the shortest digits that read back as x, with no framing. It uses an exponent where Redis does.
func SpellDouble(b []byte, x float64) []byte {
	switch {
	case x == math.Trunc(x) && math.Abs(x) <= 1<<62:
		return strconv.AppendInt(b, int64(x), 10)
	case math.IsNaN(x):
		return append(b, "nan"...)
	case math.IsInf(x, 1):
		return append(b, "inf"...)
	case math.IsInf(x, -1):
		return append(b, "-inf"...)
	}
	mantissa, power, _ := bytes.Cut(strconv.AppendFloat(make([]byte, 0, 32), x, 'e', -1, 64), []byte("e"))
	_, fraction, _ := bytes.Cut(mantissa, []byte("."))
	exponent, _ := strconv.Atoi(string(power))
	magnitude, decimals := max(exponent, -exponent), len(fraction)-exponent
	if -8 < decimals && decimals < 7 || magnitude < 4 {
		return strconv.AppendFloat(b, x, 'f', -1, 64)
	}
	return strconv.AppendInt(append(append(b, mantissa...), 'e', power[0]), int64(magnitude), 10)
}
