// Package libm computes powers, logarithms and angles as exactly as the C library that Redis uses.
//
// Those of package math can be wrong in the last few bits, which shows once a script rounds the result.
// These work with twice the precision, and round once. Each looks up a nearby value in a table, and goes the rest of the way
// by a short series, of which only the first terms need that precision. Package math still answers the special cases.
package libm

import (
	"math"
	"math/bits"
)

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
	base, whole := math.Abs(x), y == math.Trunc(y)
	switch {
	case !isPositiveAndFinite(base) || !isPositiveAndFinite(math.Abs(y)) || base == 1 || x < 0 && !whole:
		return math.Pow(x, y)
	case y == 0.5:
		return math.Sqrt(x)
	case whole && 0 < y && y <= 64:
		// Such a power can lie exactly between two numbers, and only exact products then round it rightly.
		if power := wholePower(x, int(y)); 1e-280 < math.Abs(power) && math.Abs(power) < 1e280 {
			return power
		}
	}
	exponent := log(base)
	if rough := exponent.hi * y; math.Abs(rough) < exponentMax {
		exponent = exponent.times(wide{hi: y})
	} else {
		exponent = wide{hi: rough}
	}
	power := exp(exponent)
	if x < 0 && math.Mod(y, 2) != 0 {
		return -power
	}
	return power
}

func wholePower(x float64, n int) float64 {
	power := wide{hi: x}
	for bit := bits.Len(uint(n)) - 2; bit >= 0; bit-- {
		if power = power.times(power); n>>bit&1 != 0 {
			power = power.times(wide{hi: x})
		}
	}
	return power.hi
}

// exponentMax is beyond those whose powers of e are in range.
const exponentMax = 750

func exp(x wide) float64 {
	if !(math.Abs(x.hi) < exponentMax) { // The result is out of range, or not a number.
		return math.Exp(x.hi)
	}
	scaled, twos := expInParts(x)
	return math.Ldexp(scaled.hi, twos)
}

// expInParts returns exp(x) as a number from 1 to 2, and a power of two.
func expInParts(x wide) (scaled wide, twos int) {
	steps := math.RoundToEven(x.hi * (stepsPerUnit / math.Ln2))
	rest := x.plus(ln2.times(wide{hi: -steps / stepsPerUnit}))
	r := rest.hi
	tail := r * r * r * (1.0/6 + r*(1.0/24+r*(1.0/120+r*(1.0/720+r/5040))))
	near := powersOfTwo[int(steps)&(stepsPerUnit-1)]
	return near.plus(near.times(rest.plus(rest.halfSquare(tail)))), int(steps) >> stepBits
}

func log(x float64) wide {
	fraction, twos := nearOne(x)
	near := logarithms[int(fraction*stepsPerUnit+0.5)]
	product := float64(fraction * near.inverse)
	rest := exactSum(product-1, math.FMA(fraction, near.inverse, -product))
	r := rest.hi
	tail := r * r * r * (1.0/3 - r*(1.0/4-r*(1.0/5-r*(1.0/6-r*(1.0/7-r*(1.0/8-r/9))))))
	return rest.plus(rest.halfSquare(-tail).negated()).plus(near.log.plus(ln2.times(wide{hi: float64(twos)})))
}

// nearOne divides x by a power of two, so that it lies between the root of 2 and half of that.
func nearOne(x float64) (fraction float64, twos int) {
	if fraction, twos = math.Frexp(x); fraction < math.Sqrt2/2 {
		return 2 * fraction, twos - 1
	}
	return fraction, twos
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

// halfSquare returns half of a's square, plus a number that is much smaller.
func (a wide) halfSquare(small float64) wide {
	square := float64(a.hi * a.hi)
	return wide{square / 2, math.FMA(a.hi, a.hi, -square)/2 + a.hi*a.lo + small}
}

func (a wide) over(b float64) wide {
	quotient := a.hi / b
	return exactSum(quotient, (math.FMA(-quotient, b, a.hi)+a.lo)/b)
}
