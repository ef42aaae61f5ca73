package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

const (
	// GroupLen is how many fields share a width.
	GroupLen = 16
	// widthCodes is how many codes there are for widths.
	widthCodes  = 32
	maxCodeBits = 5
)

// Groups describes signed fields of up to 32 bits, lowest bit first, in groups that each have their own width.
// The fields follow a code of CodeBits for each group, which is added to Least. Number i is Start + Step*i + field(i),
// modulo 2^32, and if Stepwise also has all earlier fields added.
type Groups struct {
	Start, Step     int32
	Least, CodeBits uint8
	Stepwise        bool
	Ahead           []byte // as in Packing
}

// CodedWidth returns the width that a code stands for. No field of such a width straddles five bytes.
func CodedWidth(code uint8) int {
	code %= widthCodes
	if code > 26 {
		return min(28+4*int(code-27), 32)
	}
	return int(code)
}

// WidthCode returns the code of the least width that holds the numbers from low to high, which fit 32 bits.
func WidthCode(low, high int64) uint8 {
	if low|high == 0 {
		return 0
	}
	width := uint8(bits.Len64(uint64(low^low>>63|(high^high>>63)))) + 1
	if width > 26 {
		return 27 + min((width-25)/4, 1)
	}
	return width
}

// PaddedGroups returns the capacity that n numbers need for Decode.
func PaddedGroups(n int) int { return (n + GroupLen - 1) &^ (GroupLen - 1) }

// Decode fills dst with one or more numbers, and returns how many bytes they took. If that is over limit, the numbers
// are arbitrary. src has Overread bytes after the limit.
func (g *Groups) Decode(dst []int32, src []byte, limit int) (size int) {
	_, _ = dst[:PaddedGroups(len(dst))][0], src[limit+Overread-1]
	codes := g.codesSize(len(dst))
	switch {
	case codes > limit || g.CodeBits > maxCodeBits:
		return limit + 1
	case tier == Portable:
		return g.decodeGo(dst, src, codes, limit)
	}
	return g.decodeAsm(&dst[0], len(dst), src, codes, limit, nil, toFields)
}

// Size is Decode for n numbers that are not wanted.
func (g *Groups) Size(n int, src []byte, limit int) int {
	codes, bits := g.codesSize(n), 0
	if codes > limit || g.CodeBits > maxCodeBits {
		return limit + 1
	}
	for code := uint(0); n > 0; code, n = code+uint(g.CodeBits), n-GroupLen {
		bits += g.widthAt(src, code) * min(n, GroupLen)
	}
	return codes + (bits+7)/8
}

// widthAt returns the width whose code begins at some bit.
func (g *Groups) widthAt(src []byte, bit uint) int {
	return CodedWidth(g.Least + uint8(binary.LittleEndian.Uint16(src[bit/8:])>>(bit%8)&(1<<g.CodeBits-1)))
}

// Largest bounds the magnitude of what the fields add to any of n numbers.
func (g *Groups) Largest(n int) int64 {
	largest := int64(1) << CodedWidth(uint8(min(int(g.Least%widthCodes)+1<<(g.CodeBits%16), widthCodes)-1)) / 2
	if g.Stepwise {
		return largest * int64(n)
	}
	return largest
}

func (g *Groups) codesSize(n int) int {
	return int((uint(n+GroupLen-1)/GroupLen*uint(g.CodeBits) + 7) / 8)
}

// form is what the decoder makes of the numbers.
type form int

const (
	toFields form = iota
	toSingles
	toIntegers
	toDecimals
)

// Unpack is Decode and then Widen, for a Start and Step of zero. If p is nil it is Decode and then WidenSingles.
func (g *Groups) Unpack(dst []int64, src []byte, limit int, p *Packing) (size int) {
	codes := g.codesSize(len(dst))
	_, _ = dst[:padded(len(dst))][0], src[limit+Overread-1]
	if tier == AVX512 && codes <= limit && g.CodeBits <= maxCodeBits {
		switch to := (*int32)(unsafe.Pointer(&dst[0])); { //nolint:gosec // for assembly
		case p == nil:
			return g.decodeAsm(to, len(dst), src, codes, limit, nil, toSingles)
		case !p.Decimal && uint64(p.Unit)>>32 == 0:
			return g.decodeAsm(to, len(dst), src, codes, limit, p, toIntegers)
		case p.Decimal && p.Unit == 1 && p.fitsFloats(len(dst)):
			return g.decodeAsm(to, len(dst), src, codes, limit, p, toDecimals)
		}
	}
	fields := Tail(dst)
	size = g.Decode(fields, src, limit)
	if p == nil {
		WidenSingles(Values(dst), fields)
	} else {
		Widen(dst, fields, p)
	}
	return size
}

// fitsFloats reports whether a float64 holds each of n numbers with 32-bit fields, and each of their terms.
func (p *Packing) fitsFloats(n int) bool {
	return uint64(p.Base+1<<50)>>51|uint64(p.Step+1<<32)>>33|uint64(p.Unit)>>18|uint64(n)>>16 == 0
}

func (g *Groups) decodeGo(dst []int32, src []byte, at, limit int) int {
	var keep int32
	if g.Stepwise {
		keep = -1
	}
	line, step := g.Start, g.Step
	for code := uint(0); len(dst) > 0 && at <= limit; code += uint(g.CodeBits) {
		width := uint(g.widthAt(src, code))
		group, fields := dst[:min(len(dst), GroupLen)], (*[Overread]byte)(src[at:])
		mask, sign := uint32(1<<width-1), int32(uint64(1)<<width>>1)
		var bit uint
		for i := range group {
			field := int32(binary.LittleEndian.Uint32(fields[bit/8%64:])>>(bit%8)&mask) ^ sign - sign
			group[i], line, bit = line+field, line+step+field&keep, bit+width
		}
		dst, at = dst[len(group):], at+int(bit+7)/8
	}
	return at
}

// Tail returns memory for len(dst) numbers that Widen or WidenSingles may turn into dst. It lies within dst's capacity.
func Tail(dst []int64) []int32 {
	buffer := dst[:padded(len(dst))]
	halves := unsafe.Slice((*int32)(unsafe.Pointer(unsafe.SliceData(buffer))), 2*len(buffer)) //nolint:gosec // same size, no pointers
	return halves[len(halves)-PaddedGroups(len(dst)):][:len(dst)]
}

// Widen is Unpack for fields that have been decoded. Both slices have room as for Unpack.
func Widen(dst []int64, fields []int32, p *Packing) {
	_, _ = dst[:padded(len(dst))], fields[:padded(len(dst))]
	if tier != Portable && len(dst) > 0 {
		widenAsm(dst, fields, p)
		return
	}
	line, step, unit := p.Base, p.Step, p.Unit
	for at := 0; at < len(dst); at += Lanes {
		eight, to := [Lanes]int32(fields[at:at+Lanes]), (*[Lanes]int64)(dst[at:at+Lanes]) // a copy, as they may overlap
		for i := range eight {
			to[i], line = line+unit*int64(eight[i]), line+step
		}
	}
	p.divide(dst)
}

// WidenSingles fills dst with the float32 values that have the given bits. Both slices have room as for Unpack.
func WidenSingles(dst []float64, singles []int32) {
	_, _ = dst[:padded(len(dst))], singles[:padded(len(dst))]
	if tier != Portable && len(dst) > 0 {
		widenSinglesAsm(&dst[0], len(dst), &singles[0])
		return
	}
	for at := 0; at < len(dst); at += Lanes {
		eight, to := [Lanes]int32(singles[at:at+Lanes]), (*[Lanes]float64)(dst[at:at+Lanes])
		for i := range eight {
			to[i] = float64(math.Float32frombits(uint32(eight[i])))
		}
	}
}

// RoundToSingles rounds each value to float32. v has room as for Unpack.
func RoundToSingles(v []float64) {
	_ = v[:padded(len(v))]
	if tier != Portable && len(v) > 0 {
		roundToSinglesAsm(&v[0], len(v))
		return
	}
	for i, x := range v {
		v[i] = float64(float32(x))
	}
}

// AllEqual reports whether one or more fields are the same.
func AllEqual(fields []int32) bool {
	b := unsafe.Slice((*byte)(unsafe.Pointer(&fields[0])), 4*len(fields)) //nolint:gosec // same size, no pointers
	return string(b[4:]) == string(b[:len(b)-4])
}
