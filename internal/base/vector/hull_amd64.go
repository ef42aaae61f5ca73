//go:build !purego

package vector

// squeeze moves the lanes of a mask to the front, of four float64s and of four int32s.
type squeeze struct {
	wide   [8]int32
	narrow [4]int32
	_      [4]int32
}

var squeezes = func() (all [16]squeeze) {
	for mask := range all {
		s, n := &all[mask], 0
		for lane := range int32(4) {
			if mask>>lane&1 != 0 {
				s.wide[2*n], s.wide[2*n+1], s.narrow[n], n = 2*lane, 2*lane+1, lane, n+1
			}
		}
	}
	return all
}()

// peel256 is peel512 for a multiple of four.
func peel256(to, from *Path, n int, margin float64) int {
	return squeezing256(to, from, n, margin, &squeezes)
}

// peel512 tests the n points after the first, and returns how many stay.
//
//go:noescape
func peel512(to, from *Path, n int, margin float64) int

//go:noescape
func squeezing256(to, from *Path, n int, margin float64, table *[16]squeeze) int
