//go:build !purego

package vector

// scatter is the inverse of a layout. Fields of 8 bits or more share a byte only with a neighbour, so the bytes of
// the even fields and those of the odd ones can each be moved in one step. Narrower fields are extracted by narrow.
type scatter struct {
	from   [2][64]byte
	filled [2]uint64
	shift  [8]uint64
	narrow uint64
}

var scatters = func() (all [65]scatter) {
	for width := 1; width < len(all); width++ {
		s := &all[width]
		if width < 8 {
			s.narrow = (1<<width - 1) * 0x0101010101010101
		}
		for k := range 8 {
			first, last := k*width/8, ((k+1)*width-1)/8
			s.shift[k] = uint64(k * width % 8)
			for at := first; at <= last; at++ {
				s.from[k%2][at] = byte(8*k + at - first)
				s.filled[k%2] |= 1 << at
			}
		}
	}
	return all
}()

func packAsm(dst []byte, x []int64, f *Fields) uint64 {
	return packBMI(&dst[0], &x[0], len(x)-1, f)
}

// decimalsAsm and singlesAsm take four values or more, and may stop early.
func decimalsAsm(dst []int64, v []float64, power float64, limit int64, narrow bool) int {
	return decimals256(&dst[0], &v[0], len(v)&^3, power, float64(limit), narrow)
}

func singlesAsm(dst []int64, v []float64) int {
	return singles256(&dst[0], &v[0], len(v)&^3)
}

func spreadsAsm(x []int64) (low, high, lowStep, highStep int64) {
	return spreads256(&x[0], len(x)-1)
}

//go:noescape
func packBMI(dst *byte, x *int64, n int, f *Fields) (greatest uint64)

//go:noescape
func decimals256(dst *int64, v *float64, n int, power, limit float64, narrow bool) (done int)

//go:noescape
func singles256(dst *int64, v *float64, n int) (done int)

//go:noescape
func spreads256(x *int64, n int) (low, high, lowStep, highStep int64)

func packGroupAsm(dst []byte, fields []int32, width uint) {
	_, _ = dst[width+Overwrite-1], fields[GroupLen-1]
	packGroup512(&dst[0], &fields[0], width, &scatters[width])
}

//go:noescape
func packGroup512(dst *byte, fields *int32, width uint, s *scatter)

//go:noescape
func quotientsAsm(m *Multiples, dst, x *int64, n int) (low, high, lowSloped, highSloped int64)

//go:noescape
func groupSpreadsAsm(offsets, steps *Spread, x *int64, groups int, slope, last int64, cut uint)
