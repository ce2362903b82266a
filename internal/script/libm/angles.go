package libm

import (
	"math"
	"math/big"
	"sync"
)

// Sin returns the sine.
func Sin(x float64) float64 {
	if !isPositiveAndFinite(math.Abs(x)) {
		return math.Sin(x)
	}
	sin, _ := sinCos(x)
	return sin.hi
}

// Cos returns the cosine.
func Cos(x float64) float64 {
	if !isPositiveAndFinite(math.Abs(x)) {
		return math.Cos(x)
	}
	_, cos := sinCos(x)
	return cos.hi
}

// Tan returns the tangent.
func Tan(x float64) float64 {
	if !isPositiveAndFinite(math.Abs(x)) {
		return math.Tan(x)
	}
	sin, cos := sinCos(x)
	quotient := sin.over(cos.hi)
	return quotient.plus(wide{hi: -quotient.hi * (cos.lo / cos.hi)}).hi
}

// Asin returns the angle that has the sine x.
func Asin(x float64) float64 { return angle(wide{hi: x}, otherSide(x)) }

// Acos returns the angle that has the cosine x.
func Acos(x float64) float64 { return angle(otherSide(x), wide{hi: x}) }

// Atan returns the angle that has the tangent x.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 {
	if !isPositiveAndFinite(math.Abs(x)) || !isPositiveAndFinite(math.Abs(y)) {
		return math.Atan2(y, x)
	}
	_, twos := math.Frexp(max(math.Abs(x), math.Abs(y)))
	if x > 0 && math.Abs(y/x) < 1e-100 { // The remainders could be too small to hold.
		return y / x
	}
	return angle(wide{hi: math.Ldexp(y, -twos)}, wide{hi: math.Ldexp(x, -twos)})
}

// otherSide returns the root of 1-x².
func otherSide(x float64) wide {
	square := exactSum(1, x).times(exactSum(1, -x))
	root := math.Sqrt(square.hi)
	if !(root > 0) {
		return wide{hi: root}
	}
	return exactSum(root, (math.FMA(-root, root, square.hi)+square.lo)/(2*root))
}

// angle improves on package math: it turns the point back by the guess, and adds the angle that is left.
func angle(y, x wide) float64 {
	guess := math.Copysign(math.Atan2(y.hi, x.hi), y.hi)
	if !isPositiveAndFinite(math.Abs(guess)) {
		return guess
	}
	sin, cos := sinCos(guess)
	return guess + y.times(cos).plus(x.times(sin).negated()).hi/(x.hi*cos.hi+y.hi*sin.hi)
}

func sinCos(x float64) (sin, cos wide) {
	turned, quarters := reduce(x)
	steps := math.RoundToEven(turned.hi * stepsPerUnit)
	near := sinesAndCosines[int(math.Abs(steps))]
	if steps < 0 {
		near.sin = near.sin.negated()
	}
	rest := exactSum(turned.hi-steps/stepsPerUnit, turned.lo)
	square := rest.hi * rest.hi
	sinOfRest := exactSum(rest.hi, rest.lo-rest.hi*square*(1.0/6-square*(1.0/120-square/5040)))
	cosOfRest := one.plus(rest.halfSquare(-square * square * (1.0/24 - square*(1.0/720-square/40320))).negated())
	sin = near.sin.times(cosOfRest).plus(near.cos.times(sinOfRest))
	cos = near.cos.times(cosOfRest).plus(near.sin.times(sinOfRest).negated())
	for range quarters {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// reduce divides an angle into quarters of a turn, from 0 to 3, and a rest within ±π/4.
func reduce(x float64) (rest wide, quarters int) {
	if math.Abs(x) <= math.Pi/4 {
		return wide{hi: x}, 0
	} else if math.Abs(x) < 1<<30 { // Three parts of π/2 are then enough.
		n := math.RoundToEven(x * (2 / math.Pi))
		most := wide{hi: halfPi.hi}.times(wide{hi: n})
		return exactSum(x-most.hi, -most.lo).plus(wide{halfPi.lo, halfPiThirdPart}.times(wide{hi: -n})), int(n) & 3
	}
	exact := new(big.Float).SetPrec(piBits).Mul(big.NewFloat(x), quartersPerRadian())
	whole, _ := new(big.Float).Add(exact, big.NewFloat(math.Copysign(0.5, x))).Int(nil)
	exact.Sub(exact, new(big.Float).SetInt(whole))
	rest.hi, _ = exact.Float64()
	rest.lo, _ = exact.Sub(exact, big.NewFloat(rest.hi)).Float64()
	return rest.times(halfPi), int(2*whole.Bit(1) + whole.Bit(0))
}

var halfPi = wide{math.Pi / 2, 6.123233995736766e-17}

const halfPiThirdPart = -1.4973849048591698e-33

// piBits leaves over 200 after the point, even for the largest number.
const piBits = 1280

// quartersPerRadian is 2/π, from the series π/2 = 1 + 1/3 (1 + 2/5 (1 + 3/7 (...))), which gains a bit with each term.
var quartersPerRadian = sync.OnceValue(func() *big.Float {
	sum, unit := new(big.Float).SetPrec(piBits), big.NewFloat(1)
	for n := float64(piBits); n > 0; n-- {
		sum.Mul(sum, big.NewFloat(n)).Quo(sum, big.NewFloat(2*n+1)).Add(sum, unit)
	}
	return sum.Quo(unit, sum)
})
