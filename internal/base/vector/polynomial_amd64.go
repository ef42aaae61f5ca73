//go:build !purego

package vector

func polynomialAsm(dst *float64, offsets *int32, first, n int, terms []float64) {
	if tier == AVX512 && n%(2*PolynomialStep) == 0 {
		polynomial512(dst, offsets, &abscissas[first], n, &terms[0], len(terms))
	} else {
		polynomial256(dst, offsets, &abscissas[first], n, &terms[0], len(terms))
	}
}

//go:noescape
func polynomial256(dst *float64, offsets *int32, u *float64, n int, terms *float64, count int)

//go:noescape
func polynomial512(dst *float64, offsets *int32, u *float64, n int, terms *float64, count int)
