package reply

import (
	"bytes"
	"math"
	"strconv"
)

// Float appends a Double.
func (v *Values) Float(x float64) {
	v.Add(Item{Kind: Double, Bytes: AppendFloat(make([]byte, 0, 32), x)})
}

// AppendFloat appends the fewest digits that read back as x. It uses an exponent where Redis does.
func AppendFloat(b []byte, x float64) []byte {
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
