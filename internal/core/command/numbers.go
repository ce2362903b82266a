package command

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"

	"github.com/harrowgate/tappet/internal/wire"
)

const errNotFloat Failure = "ERR value is not a valid float"

// floatBytesMax is the length of the longest number that Redis reads.
const floatBytesMax = 5<<10 - 1

func overflows(n, amount int64) bool { return n+amount < n != (amount < 0) }

// parseFloat reads a decimal number as C does. One that is too large or too small is well formed, but not in range.
func (c *Call) parseFloat(text []byte) (x float64, wellFormed, inRange bool) {
	if n, ok := wire.ParseInt(text); ok { // Most scores are whole numbers.
		return float64(n), true, true
	}
	if len(text) > floatBytesMax || bytes.ContainsAny(text, "_xX") || !c.spend(parsingSteps(text), 0) {
		return 0, false, false
	}
	x, err := strconv.ParseFloat(string(text), 64)
	if errors.Is(err, strconv.ErrSyntax) || math.IsNaN(x) {
		return 0, false, false
	}
	return x, true, err == nil && (x != 0 || !hasDigitsAboveZero(text))
}

// parsingSteps allows for the numerals that strconv may have to read by long arithmetic, whose cost
// grows with their digits and their exponent. It takes 25 µs to read 5e-324.
func parsingSteps(text []byte) int {
	const exactDigits, exactExponent, exponentMax = 19, 22, 330
	digits, exponent := len(text), 0
	if at := bytes.IndexAny(text, "eE"); at >= 0 {
		n, _ := strconv.ParseInt(string(text[at+1:]), 10, 16)
		digits, exponent = at, int(max(n, -n))
	}
	zeros := len(text) - len(bytes.TrimLeft(text, "+-0."))
	if digits-min(zeros, exactExponent) <= exactDigits+len("-.") && exponent <= exactExponent {
		return 0
	}
	return len(text) + min(digits+exponent, exponentMax)*(2+digits/256)
}

func hasDigitsAboveZero(number []byte) bool {
	rest := bytes.TrimLeft(number, "+-0.")
	return len(rest) > 0 && '1' <= rest[0] && rest[0] <= '9'
}

// float parses a score or a weight, which may be infinite.
func (c *Call) float(arg []byte, err Failure) float64 {
	x, _, inRange := c.parseFloat(arg)
	c.require(inRange, err)
	return x
}

// INCRBYFLOAT and HINCRBYFLOAT compute as Redis does on x86, with its long double, and print 17 decimals.
// That is why 0.1 and 0.2 make 0.3.
const (
	decimalBits        = 64
	decimalExponentMax = 16384
	decimalPlaces      = 17
)

// decimal parses an operand of those two commands.
func (c *Call) decimal(text []byte, err Failure) *big.Float {
	if _, wellFormed, _ := c.parseFloat(text); wellFormed {
		text = bytes.TrimSuffix(bytes.ToLower(text), []byte("inity")) // Package big knows only "inf".
		x, _, parseErr := big.ParseFloat(string(text), 10, decimalBits, big.ToNearestEven)
		if parseErr == nil && magnitude(x) <= decimalExponentMax {
			c.spend(changeSteps+len(text)+lookupSteps*magnitude(x), 0) // Extreme numbers are slow to print.
			return x
		}
	}
	c.fail(err)
	return new(big.Float)
}

// magnitude returns how many binary places lie between the point and the first bit of x.
func magnitude(x *big.Float) int { return max(x.MantExp(nil), -x.MantExp(nil)) }

// addDecimals returns the sum as text. It overwrites a.
func (c *Call) addDecimals(a, b *big.Float) []byte {
	if a.IsInf() || b.IsInf() || a.Add(a, b).MantExp(nil) > decimalExponentMax {
		c.fail(Failure("ERR increment would produce NaN or Infinity"))
		return nil
	}
	text := bytes.TrimSuffix(bytes.TrimRight(a.Append(nil, 'f', decimalPlaces), "0"), []byte("."))
	return orZero(text, string(text) != "-0")
}

// orZero returns the text of a number, or else that of zero.
func orZero(text []byte, present bool) []byte {
	if !present {
		return []byte("0")
	}
	return text
}
