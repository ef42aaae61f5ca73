//go:build !purego

package vector

import "math"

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
	var greatest uint64
	done, from := 0, x[0]
	if f.Width <= widestPair/2 && f.odd <= math.MaxUint32 && len(x) > Lanes {
		done = (len(x) - 1) &^ (Lanes - 1)
		greatest = pack256(&dst[0], &x[0], done, f, &pairings[f.Width])
		if f.Stepwise {
			from = x[done]
		}
	}
	return max(greatest, packBMI(&dst[done/Lanes*f.Width], &x[done], len(x)-1-done, from, f))
}

// widestPair is how many bits fit in eight bytes, wherever in the first they begin.
const widestPair = 56

// pairing says where the four pairs of eight fields go: each is shifted left and stored at an offset. Its bits from
// spill on belong in the next one's first byte too. Fields that fit in one word together have only shifts.
type pairing struct{ shift, spill, offset [4]uint64 }

var pairings = func() (all [widestPair/2 + 1]pairing) {
	for width := range uint64(len(all)) {
		for k := range uint64(4) {
			p, bit := &all[width], 2*k*width
			if p.shift[k] = bit; width > 8 {
				p.shift[k], p.offset[k], p.spill[k] = bit%8, bit/8, (bit+2*width)/8*8-bit/8*8
			}
		}
	}
	return all
}()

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
func packBMI(dst *byte, x *int64, n int, from int64, f *Fields) (greatest uint64)

//go:noescape
func pack256(dst *byte, x *int64, n int, f *Fields, p *pairing) (greatest uint64)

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

// quotients256 takes a positive multiple of four numbers.
//
//go:noescape
func quotients256(m *Multiples, dst, x *int64, n int) (low, high, lowSloped, highSloped int64)

//go:noescape
func groupSpreads256(offsets, steps *Spread, x *int64, groups int, slope, last int64)
