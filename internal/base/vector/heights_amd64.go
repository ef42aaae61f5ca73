//go:build !purego

package vector

//go:noescape
func aboutFarthestAsm(x, y *float64, n int, slope, level float64) uint64

//go:noescape
func recordsAsm(dst *int32, x, y *float64, n int, slope, margin float64) int

//go:noescape
func recordsBackAsm(dst *int32, x, y *float64, n int, slope, margin float64) int

//go:noescape
func elapsedAsm(dst *float64, t *int64, n int, origin int64)

//go:noescape
func heightsAsm(x, y *float64, n int, slopeA, slopeB float64) (lowA, highA, lowB, highB float64)

//go:noescape
func tallyAsm(x, y *float64, n int, slope float64) (sumX, sumY, low, high float64)

//go:noescape
func shiftAsm(dst, v *float64, n int, scale, base float64) (sum, low, high float64)

//go:noescape
func missAsm(p *Parabola, x *float64, n int, each float64) float64
