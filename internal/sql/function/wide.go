package function

import "math"

// wide is a double-double: the sum of two floats, of which high is that sum rounded.
//
// PostgreSQL takes powers, logarithms and angles from the C library, which nearly always rounds them correctly.
// Package math is often one digit off, so they are computed here with about 100 bits, and then rounded.
type wide struct{ high, low float64 }

var (
	wideLn2  = wide{0.6931471805599453, 2.3190468138462996e-17}
	wideLn10 = wide{2.302585092994046, -2.1707562233822494e-16}
	halfPi   = [3]float64{1.5707963267948966, 6.123233995736766e-17, -1.4973849048591698e-33}
)

// largestAngle is as far as halfPi has the digits to reduce an angle.
const largestAngle = 1e12

// sumOf adds without error, unless the sum overflows.
func sumOf(x, y float64) wide {
	sum := x + y
	partOfY := sum - x
	return wide{sum, (x - (sum - partOfY)) + (y - partOfY)}
}

func productOf(x, y float64) wide {
	product := float64(x * y)
	return wide{product, math.FMA(x, y, -product)}
}

func (x wide) negated() wide { return wide{-x.high, -x.low} }

func (x wide) plus(y wide) wide {
	high, low := sumOf(x.high, y.high), sumOf(x.low, y.low)
	high = sumOf(high.high, high.low+low.high)
	return sumOf(high.high, high.low+low.low)
}

func (x wide) times(y wide) wide {
	p := productOf(x.high, y.high)
	return sumOf(p.high, math.FMA(x.high, y.low, math.FMA(x.low, y.high, p.low)))
}

func (x wide) over(y wide) wide {
	q := x.high / y.high
	return sumOf(q, x.plus(y.times(wide{-q, 0})).high/y.high)
}

func (x wide) root() wide {
	r := math.Sqrt(x.high)
	if r == 0 {
		return wide{}
	}
	return sumOf(r, x.plus(productOf(r, -r)).high/(2*r))
}

// expMinusOne returns e^x - 1, for an x of less than about 1/2.
func expMinusOne(x wide) wide {
	const halvings = 5
	x = wide{x.high / (1 << halvings), x.low / (1 << halvings)}
	sum := wide{1, 0}
	for n := 11.0; n > 1; n-- {
		sum = sum.times(x).over(wide{n, 0}).plus(wide{1, 0})
	}
	sum = sum.times(x)
	for range halvings {
		sum = sum.times(sum.plus(wide{2, 0}))
	}
	return sum
}

func exponential(x wide) float64 {
	if !(math.Abs(x.high) < 800) {
		return math.Exp(x.high)
	}
	twos := math.Round(x.high / math.Ln2)
	return math.Ldexp(expMinusOne(x.plus(wideLn2.times(wide{-twos, 0}))).plus(wide{1, 0}).high, int(twos))
}

// naturalLogarithm takes a positive and finite number. It improves a guess by one step of Newton's method.
func naturalLogarithm(x float64) wide {
	fraction, twos := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, twos = 2*fraction, twos-1
	}
	guess := math.Log(fraction)
	step := expMinusOne(wide{-guess, 0}).times(wide{fraction, 0}).plus(wide{fraction - 1, 0})
	return step.plus(wide{guess, 0}).plus(wideLn2.times(wide{float64(twos), 0}))
}

// power takes a positive x, and finite numbers.
func power(x, y float64) float64 {
	if y == math.Floor(y) && y >= 0 && y <= 8 && x > 1e-30 && x < 1e30 {
		product := wide{1, 0}
		for range int(y) {
			product = product.times(wide{x, 0})
		}
		return product.high
	}
	logarithm := naturalLogarithm(x)
	if rough := logarithm.high * y; math.Abs(rough) > 800 {
		return math.Exp(rough)
	}
	return exponential(logarithm.times(wide{y, 0}))
}

func sineAndCosine(angle float64) (sin, cos wide) {
	quarters := math.Round(angle / halfPi[0])
	x := wide{angle, 0}
	for _, part := range halfPi {
		x = x.plus(productOf(-quarters, part))
	}
	square, one := x.times(x).negated(), wide{1, 0}
	sin = one
	for n := 22.0; n > 0; n -= 2 {
		sin = sin.times(square).over(wide{n * (n + 1), 0}).plus(one)
	}
	sin = sin.times(x)
	cos = one.plus(sin.times(sin).negated()).root()
	for range int64(quarters) & 3 {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// arctangent is atan2. It turns the point back by a guess, and adds the angle that is left.
func arctangent(y, x wide) float64 {
	guess := math.Atan2(y.high, x.high)
	if !(math.Abs(guess) > 1e-100) || !isFinite(x.high) || !isFinite(y.high) {
		return guess
	}
	_, twos := math.Frexp(max(math.Abs(x.high), math.Abs(y.high)))
	x, y = wide{math.Ldexp(x.high, -twos), math.Ldexp(x.low, -twos)}, wide{math.Ldexp(y.high, -twos), math.Ldexp(y.low, -twos)}
	sin, cos := sineAndCosine(guess)
	return guess + y.times(cos).plus(x.times(sin).negated()).high/x.times(cos).plus(y.times(sin)).high
}
