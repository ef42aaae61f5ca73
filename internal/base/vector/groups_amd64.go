//go:build !purego

package vector

import "math"

// groupLayout says where a group's fields of one width lie in its bytes. Field k is the four bytes gather[4k:], shifted
// left by left[k] and then right, with its sign, by right. AVX2 loads the second four of each eight fields from half,
// and gathers by halfGather.
//
//nolint:unused // by assembly
type groupLayout struct {
	gather     [64]byte
	left       [GroupLen]uint32
	halfGather [32]byte
	right      uint32
	_          uint32
	width      uint64
	half, size uint64
	_          [64]byte // to 256
}

//nolint:unused // by assembly
var groupLayouts = func() (all [widthCodes + 1<<maxCodeBits]groupLayout) {
	for code := range all {
		l, width := &all[code], CodedWidth(uint8(code))
		l.right, l.width, l.half, l.size = uint32(32-width), uint64(width), uint64(width/2), uint64(2*width)
		for k := range GroupLen {
			l.left[k] = uint32(32 - width - k*width%8)
			for b := range 4 {
				l.gather[4*k+b] = byte(k*width/8 + b)
				if k < 8 {
					l.halfGather[4*k+b] = byte(k*width/8 + b - k/4*(width/2))
				}
			}
		}
	}
	return all
}()

func (g *Groups) decodeAsm(dst *int32, n int, src []byte, at, limit int, p *Packing, to form) int {
	if tier == AVX512 {
		return groups512(g, dst, n, &src[0], at, limit, p, to, many(src, limit))
	}
	Prefetch(g.Ahead)
	return groups256(g, dst, n, &src[0], at, limit)
}

// many returns how many numbers must be left for eight groups to be decoded before the limit is looked at again.
func many(src []byte, limit int) int {
	if len(src)-limit < 8*4*GroupLen+Overread {
		return math.MaxInt
	}
	return 8 * GroupLen
}

func widenAsm(dst []int64, fields []int32, p *Packing) {
	widen256(&dst[0], len(dst), &fields[0], p, &reciprocals[p.Digits])
}

//go:noescape
func groups512(groups *Groups, dst *int32, n int, src *byte, at, limit int, p *Packing, to form, many int) (size int)

//go:noescape
func groups256(groups *Groups, dst *int32, n int, src *byte, at, limit int) (size int)

//go:noescape
func widen256(dst *int64, n int, fields *int32, p *Packing, r *[2]float64)

//go:noescape
func widenSinglesAsm(dst *float64, n int, singles *int32)

//go:noescape
func roundToSinglesAsm(v *float64, n int)
