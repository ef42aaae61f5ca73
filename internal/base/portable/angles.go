package portable

import (
	"math"
	"math/big"
	"sync"
)

var (
	rightAngle = wide{0x1.921fb54442d18p0, math.Pi/2 - 0x1.921fb54442d18p0}

	sinTerms = reciprocals(12, func(k int) float64 { return factorial(2*k + 1) }) // of sin(x)/x, in -x²
	cosTerms = reciprocals(12, func(k int) float64 { return factorial(2 * k) })
)

// longBits is enough of π to divide the largest float64 by.
const longBits = 1300

// longRightAngle is by Machin's formula, π/2 = 8 atan(1/5) - 2 atan(1/239).
var longRightAngle = sync.OnceValue(func() *big.Float {
	total := new(big.Int)
	for _, term := range [][2]int64{{8, 5}, {-2, 239}} {
		power := new(big.Int).Lsh(big.NewInt(term[0]), longBits)
		power.Quo(power, big.NewInt(term[1]))
		for k := int64(1); power.Sign() != 0; k += 2 {
			total.Add(total, new(big.Int).Quo(power, big.NewInt(k)))
			power.Quo(power, big.NewInt(-term[1]*term[1]))
		}
	}
	f := new(big.Float).SetInt(total)
	return f.SetMantExp(f, -longBits)
})

// reduce returns a finite x as the nearest number of right angles, modulo 4, and the rest.
func reduce(x float64) (turns int, rest wide) {
	if math.Abs(x) < 1<<20 {
		k := math.Round(x / rightAngle.hi)
		return int(k), of(x).add(of(rightAngle.hi).mul(of(-k))).add(of(rightAngle.lo).mul(of(-k)))
	}
	angles := new(big.Float).Quo(big.NewFloat(x), longRightAngle())
	k, _ := new(big.Float).Add(angles, big.NewFloat(math.Copysign(0.5, x))).Int(nil)
	angles.Sub(angles, new(big.Float).SetInt(k))
	rest.hi, _ = angles.Float64()
	rest.lo, _ = angles.Sub(angles, big.NewFloat(rest.hi)).Float64()
	return int(k.Mod(k, big.NewInt(4)).Int64()), rest.mul(rightAngle)
}

// sine returns that of x and so many more right angles.
func sine(x float64, more int) wide {
	if math.IsNaN(x - x) {
		return of(math.NaN())
	}
	turns, rest := reduce(x)
	turns += more
	terms, factor := sinTerms, rest
	if turns&1 != 0 {
		terms, factor = cosTerms, of(1)
	}
	if turns&2 != 0 {
		factor = factor.neg()
	}
	return polynomial(rest.mul(rest).neg(), terms).mul(factor)
}

// Sin returns the sine of x radians.
func Sin(x float64) float64 { return sine(x, 0).hi }

// Cos returns the cosine of x radians.
func Cos(x float64) float64 { return sine(x, 1).hi }

// Tan returns the tangent of x radians.
func Tan(x float64) float64 { return sine(x, 0).div(sine(x, 1)).hi }

func (x wide) sqrt() wide {
	root := math.Sqrt(x.hi)
	if root == 0 {
		return of(0)
	}
	return sum(root, x.add(of(root).mul(of(-root))).hi/(root+root))
}

// angle returns the direction of the point (x, y), which is at most 2 from the origin and not too near it.
func angle(y, x wide) wide {
	switch {
	case math.Signbit(y.hi):
		return angle(y.neg(), x).neg()
	case x.hi < 0:
		return rightAngle.add(rightAngle).add(angle(y, x.neg()).neg())
	case y.hi > x.hi:
		return rightAngle.add(angle(x, y).neg())
	}
	t := y.div(x)
	if t.hi < 0x1p-60 {
		return t
	}
	for range 2 { // each halves the angle
		t = t.div(of(1).add(of(1).add(t.mul(t)).sqrt()))
	}
	return polynomial(t.mul(t).neg(), oddTerms).mul(t).mul(of(4))
}

// Atan2 returns the direction of the point (x, y), in radians.
func Atan2(y, x float64) float64 {
	if !hasLog(math.Abs(x)) || !hasLog(math.Abs(y)) {
		return math.Atan2(y, x) // a constant or NaN
	}
	_, e := math.Frexp(max(math.Abs(x), math.Abs(y)))
	return angle(of(math.Ldexp(y, -e)), of(math.Ldexp(x, -e))).hi
}

// Atan returns the arctangent, in radians.
func Atan(x float64) float64 { return Atan2(x, 1) }

// side returns the other side of a right triangle whose hypotenuse is 1.
func side(x float64) wide { return sum(1, -x).mul(sum(1, x)).sqrt() }

// Asin returns the arcsine, in radians.
func Asin(x float64) float64 { return angle(of(x), side(x)).hi }

// Acos returns the arccosine, in radians.
func Acos(x float64) float64 {
	if !(math.Abs(x) <= 1) {
		return math.NaN()
	}
	return angle(side(x), of(x)).hi
}
