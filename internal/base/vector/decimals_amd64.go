//go:build !purego

package vector

//go:noescape
func fromDecimalsAsm(dst *float64, integers *int64, n int, divisor float64) int
