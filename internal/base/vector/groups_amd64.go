//go:build !purego

package vector

import "math"

// groupLayout says where a group's fields of one width lie in its bytes. Field k is the four bytes gather[4k:], shifted
// left by left[k] and then right, with its sign, by right.
//
//nolint:unused // by assembly
type groupLayout struct {
	gather      [64]byte
	left        [GroupLen]uint32
	right       uint32
	_           uint32
	width, size uint64
	_           [104]byte // to 256
}

// layoutCount covers every sum of a least code and another.
const layoutCount = widthCodes + 1<<maxCodeBits

//nolint:unused // by assembly
var groupLayouts = func() (all [layoutCount]groupLayout) {
	for code := range all {
		l, width := &all[code], CodedWidth(uint8(code))
		l.right, l.width, l.size = uint32(32-width), uint64(width), uint64(2*width)
		for k := range GroupLen {
			placeField(l.gather[4*k:], &l.left[k], width, k*width)
		}
	}
	return all
}()

// placeField describes a field that begins at some bit.
func placeField(gather []byte, left *uint32, width, bit int) {
	*left = uint32(32 - width - bit%8)
	for b := range 4 {
		gather[b] = byte(bit/8 + b)
	}
}

// halfLayout is a groupLayout for AVX2, which gathers only within 16 bytes. Those hold eight fields of up to
// narrowWidth bits, and four of any width. The first pattern gives eight fields in order. A and B give four in each half
// of a vector: the even and the odd ones if narrow, and otherwise the first and the last four.
type halfLayout struct {
	gather, gatherA, gatherB [32]byte
	left, leftA, leftB       [8]uint32
	right                    uint32
	_                        uint32
	width, half              uint64   // the bytes of eight fields, and the offset from which the last four are loaded
	_                        [40]byte // to 256
}

const narrowWidth = 16

var narrowLayouts, wideLayouts = halfLayouts(true), halfLayouts(false)

func halfLayouts(narrow bool) (all [layoutCount]halfLayout) {
	for code := range all {
		l, width := &all[code], CodedWidth(uint8(code))
		l.right, l.width, l.half = uint32(32-width), uint64(width), uint64(width/2)
		for k := range 8 {
			own, a, b := k*width, k%4*2*width, (k%4*2+1)*width
			if !narrow {
				own, a, b = own-k/4*(width/2*8), k%4*width, (k%4+4)*width-width/2*8
			}
			placeField(l.gather[4*k:], &l.left[k], width, own)
			placeField(l.gatherA[4*k:], &l.leftA[k], width, a)
			placeField(l.gatherB[4*k:], &l.leftB[k], width, b)
		}
	}
	return all
}

func (g *Groups) decodeAsm(dst *int32, n int, src []byte, at, limit int, p *Packing, to form) int {
	if tier == AVX512 {
		return groups512(g, dst, n, &src[0], at, limit, p, to, many(src, limit))
	}
	layouts := &wideLayouts
	if g.Least%widthCodes+1<<g.CodeBits <= narrowWidth+1 {
		layouts = &narrowLayouts
	}
	return groups256(g, dst, n, &src[0], at, limit, many(src, limit), layouts)
}

// many returns how many numbers must be left for eight groups to be decoded before the limit is looked at again.
func many(src []byte, limit int) int {
	if len(src)-limit < 8*4*GroupLen+Overread {
		return math.MaxInt
	}
	return 8 * GroupLen
}

func widenAsm(dst []int64, fields []int32, p *Packing) {
	if p.Decimal && p.fitsFloats(len(dst)) {
		widenDecimals256(&dst[0], len(dst), &fields[0], float64(p.Base), float64(p.Step), float64(p.Unit), &reciprocals[p.Digits])
		return
	}
	widen256(&dst[0], len(dst), &fields[0], p, &reciprocals[p.Digits])
}

//go:noescape
func groups512(groups *Groups, dst *int32, n int, src *byte, at, limit int, p *Packing, to form, many int) (size int)

//go:noescape
func groups256(groups *Groups, dst *int32, n int, src *byte, at, limit, many int, layouts *[layoutCount]halfLayout) (size int)

//go:noescape
func widen256(dst *int64, n int, fields *int32, p *Packing, r *[2]float64)

//go:noescape
func widenDecimals256(dst *int64, n int, fields *int32, base, step, unit float64, r *[2]float64)

//go:noescape
func widenSinglesAsm(dst *float64, n int, singles *int32)

//go:noescape
func roundToSinglesAsm(v *float64, n int)
