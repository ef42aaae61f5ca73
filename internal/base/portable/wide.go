// Package portable has the elementary functions with the same bits on every processor. Those of package math use assembly
// and fused multiply-adds where they can, so a cluster of mixed machines would disagree in the last digit.
//
// Each is a short series, summed in about 100 bits and rounded once. Only the operations that IEEE 754 defines are used.
package portable

// wide is the number hi + lo, where hi is the float64 nearest to it.
type wide struct{ hi, lo float64 }

func of(x float64) wide { return wide{x, 0} }

// sum returns a + b exactly.
func sum(a, b float64) wide {
	s := a + b
	taken := s - a
	return wide{s, (a - (s - taken)) + (b - taken)}
}

// halves splits x into two numbers of 26 bits, whose products are exact.
func halves(x float64) (high, low float64) {
	scaled := float64(x * (1<<27 + 1))
	high = scaled - (scaled - x)
	return high, x - high
}

func (x wide) add(y wide) wide {
	s := sum(x.hi, y.hi)
	return sum(s.hi, s.lo+(x.lo+y.lo))
}

func (x wide) neg() wide { return wide{-x.hi, -x.lo} }

// mul needs factors below 2^995.
func (x wide) mul(y wide) wide {
	a, b := halves(x.hi)
	c, d := halves(y.hi)
	p := float64(x.hi * y.hi)
	lost := float64(a*c) - p + float64(a*d) + float64(b*c) + float64(b*d)
	return sum(p, lost+(float64(x.hi*y.lo)+float64(x.lo*y.hi)))
}

func (x wide) div(y wide) wide {
	q := x.hi / y.hi
	return sum(q, x.add(y.mul(of(-q))).hi/y.hi)
}

// polynomial returns the sum of c[k] * x^k. The first few terms are added in full, and the small rest as float64.
func polynomial(x wide, c []wide) wide {
	const inFull = 5
	rest := 0.0
	for k := len(c) - 1; k >= inFull; k-- {
		rest = float64(rest*x.hi) + c[k].hi
	}
	total := of(rest)
	for k := inFull - 1; k >= 0; k-- {
		total = total.mul(x).add(c[k])
	}
	return total
}

// reciprocals returns the coefficients 1/d(0), 1/d(1) and so on.
func reciprocals(n int, d func(k int) float64) (c []wide) {
	for k := range n {
		c = append(c, of(1).div(of(d(k))))
	}
	return c
}

func factorial(n int) float64 {
	f := 1.0
	for k := 2; k <= n; k++ {
		f *= float64(k)
	}
	return f
}
