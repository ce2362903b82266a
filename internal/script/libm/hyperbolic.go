package libm

import "math"

// glibc does not round these once. It takes them from the usual identities in exp(x) and exp(x)-1, and rounds at each step. So do we.

// oneSided is an x beyond which exp(-x) is lost beside exp(x).
const oneSided = 22

// Sinh returns the hyperbolic sine.
func Sinh(x float64) float64 {
	size := math.Abs(x)
	if !(size < oneSided) {
		return math.Copysign(halfExp(size), x)
	}
	t := expLessOne(size)
	if size < 1 {
		return math.Copysign((2*t-t*t/(t+1))/2, x)
	}
	return math.Copysign((t+t/(t+1))/2, x)
}

// Cosh returns the hyperbolic cosine.
func Cosh(x float64) float64 {
	size := math.Abs(x)
	if !(size < oneSided) {
		return halfExp(size)
	}
	if size < math.Ln2/2 {
		t := expLessOne(size)
		return 1 + t*t/(2*(1+t))
	}
	t := Exp(size)
	return t/2 + 0.5/t
}

// Tanh returns the hyperbolic tangent.
func Tanh(x float64) float64 {
	size := math.Abs(x)
	if !(size < oneSided) {
		return math.Tanh(x)
	}
	if size < 1 {
		t := expLessOne(-2 * size)
		return math.Copysign(t/(t+2), x)
	}
	return math.Copysign(1-2/(expLessOne(2*size)+2), x)
}

// halfExp may be finite where exp(x) is not.
func halfExp(x float64) float64 {
	if whole := Exp(x); !math.IsInf(whole, 1) {
		return whole / 2
	}
	root := Exp(x / 2)
	return root / 2 * root
}

func expLessOne(x float64) float64 {
	if math.Abs(x) < math.Ln2/2 {
		return expm1(wide{hi: x}).hi
	}
	scaled, twos := expInParts(wide{hi: x})
	return scaled.times(wide{hi: math.Ldexp(1, twos)}).plus(one.negated()).hi
}
