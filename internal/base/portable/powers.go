package portable

import "math"

// The second halves are worked out by the compiler, in its exact arithmetic.
var (
	ln2  = wide{0x1.62e42fefa39efp-1, math.Ln2 - 0x1.62e42fefa39efp-1}
	ln10 = log(10)

	expTerms = reciprocals(18, factorial)
	oddTerms = reciprocals(16, func(k int) float64 { return float64(2*k + 1) }) // of atanh(x)/x and atan(x)/x, in ±x²
)

// Exp returns e^x.
func Exp(x float64) float64 { return exp(of(x)) }

func exp(x wide) float64 {
	if !(math.Abs(x.hi) < 750) {
		return math.Exp(x.hi) // 0, infinite or NaN
	}
	k := math.Round(x.hi / ln2.hi)
	return math.Ldexp(polynomial(x.add(ln2.mul(of(-k))), expTerms).hi, int(k))
}

// log takes a positive, finite x.
func log(x float64) wide {
	m, e := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, e = m+m, e-1
	}
	s := of(m - 1).div(sum(m, 1))
	return polynomial(s.mul(s), oddTerms).mul(s.add(s)).add(ln2.mul(of(float64(e))))
}

func hasLog(x float64) bool { return x > 0 && x <= math.MaxFloat64 }

func logIn(x float64, unit wide) float64 {
	if !hasLog(x) {
		return math.Log(x) // infinite or NaN
	}
	return log(x).div(unit).hi
}

// Log returns the natural logarithm.
func Log(x float64) float64 { return logIn(x, of(1)) }

// Log2 returns the binary logarithm.
func Log2(x float64) float64 { return logIn(x, ln2) }

// Log10 returns the decimal logarithm.
func Log10(x float64) float64 { return logIn(x, ln10) }

// LogBase returns the logarithm to any base.
func LogBase(x, base float64) float64 {
	if !hasLog(x) || !hasLog(base) || base == 1 {
		return Log(x) / Log(base)
	}
	return logIn(x, log(base))
}

// Pow returns x^y, or NaN if either is.
func Pow(x, y float64) float64 {
	switch size := math.Abs(x); {
	case math.IsNaN(x) || math.IsNaN(y):
		return math.NaN()
	case y == 2:
		return x * x
	case !hasLog(size) || size == 1 || math.Abs(y) > 0x1p80 || x < 0 && y != math.Trunc(y):
		return math.Pow(x, y) // 0, ±1, infinite or NaN
	case x < 0 && math.Mod(y, 2) != 0:
		return -exp(log(size).mul(of(y)))
	default:
		return exp(log(size).mul(of(y)))
	}
}
