// Package libm computes powers, logarithms and angles as exactly as the C library that Redis uses.
//
// Those of package math can be wrong in the last few bits, which shows once a script rounds the result.
// These work with twice the precision, and round once. Package math still answers the special cases.
package libm

import "math"

var ln2 = wide{math.Ln2, 2.3190468138462996e-17}

func isPositiveAndFinite(x float64) bool { return 0 < x && x <= math.MaxFloat64 }

// Exp returns e to the power of x.
func Exp(x float64) float64 { return exp(wide{hi: x}) }

// Log returns the natural logarithm.
func Log(x float64) float64 {
	if !isPositiveAndFinite(x) {
		return math.Log(x)
	}
	return log(x).hi
}

// Log10 returns the decimal logarithm. It rounds at the same steps as glibc does.
func Log10(x float64) float64 {
	if !isPositiveAndFinite(x) {
		return math.Log10(x)
	}
	const ofTwo, ofTwoRoughly = math.Ln2 / math.Ln10, 0x1.34413509f6p-2
	fraction, twos := math.Frexp(x)
	if twos > 0 {
		fraction, twos = 2*fraction, twos-1
	}
	n := float64(twos)
	return float64(n*(ofTwo-ofTwoRoughly)) + float64(math.Log10E*Log(fraction)) + n*ofTwoRoughly
}

// Pow returns x to the power of y.
func Pow(x, y float64) float64 {
	rough, base := math.Pow(x, y), math.Abs(x)
	switch size := math.Abs(rough); {
	case !isPositiveAndFinite(size) || base == 1 || y == 0:
		return rough
	case y == math.Trunc(y) && 0 < y && y <= 64 && 1e-280 < size && size < 1e280:
		// Such a power can lie exactly between two numbers, and only exact products then round it rightly.
		power := wide{hi: x}
		for range int(y) - 1 {
			power = power.times(wide{hi: x})
		}
		return power.hi
	}
	return math.Copysign(exp(log(base).times(wide{hi: y})), rough)
}

func exp(x wide) float64 {
	if !(math.Abs(x.hi) < 750) { // The result is out of range, or not a number.
		return math.Exp(x.hi)
	}
	scaled, twos := expInParts(x)
	return math.Ldexp(scaled.hi, twos)
}

// expInParts returns exp(x) as a number near 1, and a power of two.
func expInParts(x wide) (scaled wide, twos int) {
	n := math.Round(x.hi / math.Ln2)
	return expm1(x.plus(ln2.times(wide{hi: -n}))).plus(one), int(n)
}

// expm1 sums the Taylor series of exp(x)-1, with enough terms for an x within ±0.35.
func expm1(x wide) (sum wide) {
	for n := 20.0; n > 0; n-- {
		sum = sum.plus(one).times(x).over(n)
	}
	return sum
}

// log improves on package math by one step of Newton's method.
func log(x float64) wide {
	fraction, twos := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, twos = 2*fraction, twos-1
	}
	guess := math.Log(fraction)
	step := expm1(wide{hi: -guess}).times(wide{hi: fraction}).plus(wide{hi: fraction - 1})
	return step.plus(wide{hi: guess}).plus(ln2.times(wide{hi: float64(twos)}))
}

// A wide is a number with about 106 bits: the nearest float64, and the remainder.
type wide struct{ hi, lo float64 }

var one = wide{hi: 1}

func exactSum(a, b float64) wide {
	sum := a + b
	ofB := sum - a
	return wide{sum, (a - (sum - ofB)) + (b - ofB)}
}

func (a wide) negated() wide { return wide{-a.hi, -a.lo} }

func (a wide) plus(b wide) wide {
	sum := exactSum(a.hi, b.hi)
	return exactSum(sum.hi, sum.lo+a.lo+b.lo)
}

func (a wide) times(b wide) wide {
	product := float64(a.hi * b.hi) // The conversion keeps the compiler from fusing this with a sum.
	return exactSum(product, math.FMA(a.hi, b.hi, -product)+a.hi*b.lo+a.lo*b.hi)
}

func (a wide) over(b float64) wide {
	quotient := a.hi / b
	return exactSum(quotient, (math.FMA(-quotient, b, a.hi)+a.lo)/b)
}
