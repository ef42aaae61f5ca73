//go:build !purego

package vector

//go:noescape
func addAsm(dst, a, b *float64, n int)

//go:noescape
func subtractAsm(dst, a, b *float64, n int)

//go:noescape
func multiplyAsm(dst, a, b *float64, n int)

//go:noescape
func orderAsm(dst, a, b *float64, n int, results *[4]float64)

//go:noescape
func leadingAsm(values, truth *float64, n, mask int) int

//go:noescape
func alternatingAsm(a, b *int64, n int) int

//go:noescape
func interleaveAsm(dst, a, b *int64, n int)
