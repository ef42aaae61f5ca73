//go:build !purego

package vector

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
	half       uint64
	_          [72]byte // to 256
}

//nolint:unused // by assembly
var groupLayouts = func() (all [widthCodes]groupLayout) {
	for code := range all {
		l, width := &all[code], CodedWidth(uint8(code))
		l.right, l.width, l.half = uint32(32-width), uint64(width), uint64(width/2)
		for k := range GroupLen {
			l.left[k] = uint32(32 - width - k*width%8)
			for b := range 4 {
				if l.gather[4*k+b] = byte(k*width/8 + b); k < 8 {
					l.halfGather[4*k+b] = byte(k*width/8 + b - k/4*(width/2))
				}
			}
		}
	}
	return all
}()

func (g *Groups) decodeAsm(dst []int32, src []byte, at, limit int) int {
	if tier == AVX512 {
		return groups512(g, &dst[0], len(dst), &src[0], at, limit)
	}
	return groups256(g, &dst[0], len(dst), &src[0], at, limit)
}

func widenAsm(dst []int64, fields []int32, p *Packing) {
	if r := &reciprocals[p.Digits]; tier == AVX512 {
		ahead, stride := spreadAhead(p.Ahead, len(dst))
		widen512(&dst[0], len(dst), &fields[0], p, r, ahead, stride)
	} else {
		Prefetch(p.Ahead)
		widen256(&dst[0], len(dst), &fields[0], p, r)
	}
}

//go:noescape
func groups512(groups *Groups, dst *int32, n int, src *byte, at, limit int) (size int)

//go:noescape
func groups256(groups *Groups, dst *int32, n int, src *byte, at, limit int) (size int)

//go:noescape
func widen512(dst *int64, n int, fields *int32, p *Packing, r *[2]float64, ahead *byte, stride int)

//go:noescape
func widen256(dst *int64, n int, fields *int32, p *Packing, r *[2]float64)

//go:noescape
func widenSinglesAsm(dst *float64, n int, singles *int32)

//go:noescape
func roundToSinglesAsm(v *float64, n int)
