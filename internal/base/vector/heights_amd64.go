//go:build !purego

package vector

//go:noescape
func aboutFarthestAsm(x, y *float64, n int, slope, level float64) uint64

//go:noescape
func recordsAsm(dst *int32, x, y *float64, n int, slope, margin float64) int

//go:noescape
func recordsBackAsm(dst *int32, x, y *float64, n int, slope, margin float64) int
