//go:build !purego

package vector

func coarsenAsm(dst *float32, columns *Coarse, n int) (largest float32) {
	if tier == AVX512 {
		return coarsen512(dst, columns, n)
	}
	return coarsen256(dst, columns, n)
}

func skimAsm(s *Skim, picks *int32, n int, keep float32) (done int) {
	if tier == AVX512 {
		return skim512(s, picks, n, keep)
	}
	return skim256(s, picks, n, keep)
}

func cornersAsm(dst *int32, y *float32, edges *int, n, base int) {
	if tier == AVX512 {
		corners512(dst, y, edges, n, base)
		return
	}
	corners256(dst, y, edges, n, base)
}

//go:noescape
func coarsen512(dst *float32, columns *Coarse, n int) (largest float32)

//go:noescape
func skim512(s *Skim, picks *int32, n int, keep float32) (done int)

//go:noescape
func corners512(dst *int32, y *float32, edges *int, n, base int)

//go:noescape
func coarsen256(dst *float32, columns *Coarse, n int) (largest float32)

//go:noescape
func skim256(s *Skim, picks *int32, n int, keep float32) (done int)

//go:noescape
func corners256(dst *int32, y *float32, edges *int, n, base int)

//go:noescape
func singleExtremesAsm(singles *int32, n int) (low, high int)

// sumFieldsAsm returns the sum modulo 2^32, and that of the fields' high halves.
//
//go:noescape
func sumFieldsAsm(fields *int32, n int) (wrapped, high int32)

//go:noescape
func sumSinglesAsm(singles *int32, n int) (sum float64, largest float32)
