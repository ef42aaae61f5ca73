//go:build !purego

package vector

import (
	"math"

	"golang.org/x/sys/cpu"
)

func bestTier() Tier {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasFMA || !x.HasBMI2:
		return Portable
	case x.HasAVX512VBMI && x.HasAVX512DQ && x.HasAVX512BW && x.HasAVX512VL:
		return AVX512
	}
	return AVX2
}

// layout says where eight fields of one width lie in the bytes that they fill. Field k is the eight bytes
// gather[8k:], shifted right by shift[k]. AVX2 can only gather within 16 bytes, so it loads each pair of
// fields from offset[k/2] and gathers by pairGather.
type layout struct {
	gather     [64]byte
	pairGather [64]byte
	shift      [8]uint64
	offset     [4]uint64
	mask       uint64
	_          [24]byte
}

var layouts = func() (all [65]layout) {
	for width := range all {
		l := &all[width]
		l.mask = 1<<width - 1
		for k := range 8 {
			at, pair := k*width/8, k&^1*width/8
			l.shift[k], l.offset[k/2] = uint64(k*width%8), uint64(pair)
			for b := range 8 {
				l.gather[8*k+b], l.pairGather[8*k+b] = byte(at+b), byte(at-pair+b)
			}
		}
	}
	return all
}()

// reciprocals holds 10^-digits as the sum of two floats. With them fma(k, hi, k*lo) is within 2^-103 of
// k/10^digits before its one rounding. That quotient is never within 2^-54/5^digits of a point halfway
// between two floats, so the result is the division's, bit for bit.
var reciprocals = func() (all [MaxDigits + 1]struct{ hi, lo float64 }) {
	for digits := range all {
		d := math.Pow10(digits)
		all[digits].hi, all[digits].lo = 1/d, math.FMA(-1/d, d, 1)/d
	}
	return all
}()

func unpackAsm(dst []int64, src []byte, p *Packing) {
	if tier == AVX512 {
		unpack512(&dst[0], len(dst), &src[0], p, &layouts[p.Width])
	} else {
		unpack256(&dst[0], len(dst), &src[0], p, &layouts[p.Width])
	}
}

func decimalsAsm(v []float64, digits int) {
	if r := &reciprocals[digits]; tier == AVX512 {
		decimals512(&v[0], len(v), r.hi, r.lo)
	} else {
		decimals256(&v[0], len(v), r.hi, r.lo)
	}
}

func momentsAsm(t []int64, v []float64) (sumT int64, sumV, sumAbs float64) {
	if tier == AVX512 {
		return moments512(&t[0], &v[0], len(t))
	}
	return moments256(&t[0], &v[0], len(t))
}

func extremesAsm(v []float64) (low, high int) {
	if tier == AVX512 {
		return extremes512(&v[0], len(v))
	}
	return extremes256(&v[0], len(v))
}

func (f *Farthest) findAsm(t []int64, v []float64, l *Line, margin float64) float64 {
	if tier == AVX512 {
		return find512(f, &t[0], &v[0], len(t), l, margin)
	}
	return find256(f, &t[0], &v[0], len(t), l, margin)
}

// Prefetch starts loading b into the processor's cache. It never faults.
//
//go:noescape
func Prefetch(b []byte)

//go:noescape
func unpack256(dst *int64, n int, src *byte, p *Packing, l *layout)

//go:noescape
func decimals256(v *float64, n int, hi, lo float64)

//go:noescape
func moments256(t *int64, v *float64, n int) (sumT int64, sumV, sumAbs float64)

//go:noescape
func extremes256(v *float64, n int) (low, high int)

//go:noescape
func find256(f *Farthest, t *int64, v *float64, n int, l *Line, margin float64) (top float64)

//go:noescape
func unpack512(dst *int64, n int, src *byte, p *Packing, l *layout)

//go:noescape
func decimals512(v *float64, n int, hi, lo float64)

//go:noescape
func moments512(t *int64, v *float64, n int) (sumT int64, sumV, sumAbs float64)

//go:noescape
func extremes512(v *float64, n int) (low, high int)

//go:noescape
func find512(f *Farthest, t *int64, v *float64, n int, l *Line, margin float64) (top float64)
