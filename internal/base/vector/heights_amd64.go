//go:build !purego

package vector

// setBits lists the bits that are set in each number of four bits.
//
//nolint:unused // by assembly
var setBits = func() (all [16][4]int32) {
	for mask := range all {
		list := all[mask][:0]
		for bit := range int32(4) {
			if mask>>bit&1 != 0 {
				list = append(list, bit)
			}
		}
	}
	return all
}()

//go:noescape
func aboutFarthestAsm(x, y *float64, n int, slope, level float64) uint64

//go:noescape
func recordsAsm(dst *int32, x, y *float64, n int, slope, margin float64) int

//go:noescape
func recordsBackAsm(dst *int32, x, y *float64, n int, slope, margin float64) int
