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

// peel512 and peel256 test the n points after the first, and return how many stay. For the latter n is a multiple of four.
//
//go:noescape
func peel512(to, from *Path, n int, margin float64) int

//go:noescape
func peel256(to, from *Path, n int, margin float64) int
