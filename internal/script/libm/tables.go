package libm

import "math"

// The tables have so many entries for each unit. They are computed with long series, which takes a fifth of a millisecond.
const (
	stepBits     = 7
	stepsPerUnit = 1 << stepBits
)

// powersOfTwo has those for the exponents from 0 to 1.
var powersOfTwo = func() (table [stepsPerUnit]wide) {
	for i := range table {
		root := expm1(ln2.times(wide{hi: float64(i) / (2 * stepsPerUnit)})).plus(one)
		table[i] = root.times(root)
	}
	return table
}()

// logarithms has, for the numbers that nearOne gives, about the inverse of each, and the logarithm of exactly the inverse of that.
var logarithms = func() (table [stepsPerUnit * 10 / 7]struct {
	inverse float64
	log     wide
}) {
	for i := stepsPerUnit * 7 / 10; i < len(table); i++ {
		inverse := stepsPerUnit / float64(i)
		guess := math.Log(inverse) // One step of Newton's method improves on it.
		step := expm1(wide{hi: -guess}).times(wide{hi: inverse}).plus(wide{hi: inverse - 1})
		table[i].inverse, table[i].log = inverse, step.plus(wide{hi: guess}).negated()
	}
	return table
}()

// sinesAndCosines has those of the angles from 0 to π/4.
var sinesAndCosines = func() (table [stepsPerUnit*4/5 + 1]struct{ sin, cos wide }) {
	for i := range table {
		angle := wide{hi: float64(i) / stepsPerUnit}
		square, sin, cos := angle.times(angle).negated(), one, one
		for n := 24.0; n > 0; n -= 2 {
			sin = sin.times(square).over(n * (n + 1)).plus(one)
			cos = cos.times(square).over(n * (n - 1)).plus(one)
		}
		table[i].sin, table[i].cos = sin.times(angle), cos
	}
	return table
}()

// expm1 sums the Taylor series of exp(x)-1, with enough terms for an x within ±0.37.
func expm1(x wide) (sum wide) {
	for n := 20.0; n > 0; n-- {
		sum = sum.plus(one).times(x).over(n)
	}
	return sum
}
