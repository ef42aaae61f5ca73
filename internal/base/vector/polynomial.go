package vector

import "math"

const (
	// PolynomialLen is how many values a polynomial gives.
	PolynomialLen = 256
	// PolynomialStep is how many of them the vector loops make at a time.
	PolynomialStep = 32
)

// abscissas has where a polynomial is taken for each value. They go from -1 in steps of 1/128.
var abscissas = func() (u [PolynomialLen]float64) {
	for i := range u {
		u[i] = float64(i)/(PolynomialLen/2) - 1
	}
	return u
}()

// Abscissa returns where a polynomial is taken for value i.
func Abscissa(i int) float64 { return abscissas[i] }

// Polynomial sets dst to the values of a polynomial from the first on, each with an offset added to its bits. It has one
// or more terms, highest first, and goes by Horner's rule with fused multiply-adds. No result may be a NaN, as the bits
// of those differ between processors. If there are PolynomialLen, the offsets may be the Tail of dst.
func Polynomial(dst []float64, offsets []int32, first int, terms []float64) {
	u, offsets, done := abscissas[first:][:len(dst)], offsets[:len(dst)], 0
	if tier != Portable && len(dst) >= PolynomialStep {
		done = len(dst) &^ (PolynomialStep - 1)
		polynomialAsm(&dst[0], &offsets[0], first, done, terms)
	}
	for i := done; i < len(dst); i++ {
		x := terms[0]
		for _, term := range terms[1:] {
			x = math.FMA(x, u[i], term)
		}
		dst[i] = math.Float64frombits(math.Float64bits(x) + uint64(offsets[i]))
	}
}
