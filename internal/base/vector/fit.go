package vector

import (
	"encoding/binary"
	"math"
	"slices"
)

// Multiples describes numbers that differ from First by multiples of a unit, and a line through their quotients.
type Multiples struct {
	Divisor
	First, Slope int64
}

// Quotient returns how many units x is above First, modulo 2^64.
func (m *Multiples) Quotient(x int64) int64 { return (x - m.First) >> (m.twos % 64) * int64(m.inverse) }

// Quotients writes one for each number. It bounds them, their offsets from the line, and zero.
func (m *Multiples) Quotients(dst, x []int64) (flat, sloped Spread) {
	dst = dst[:len(x)]
	if tier == AVX512 && len(x) > 0 {
		flat.Low, flat.High, sloped.Low, sloped.High = quotientsAsm(m, &dst[0], &x[0], len(x))
		return flat, sloped
	}
	var low, high, lowSloped, highSloped int64
	done := 0
	if tier == AVX2 && len(x) >= 4 {
		done = len(x) &^ 3
		low, high, lowSloped, highSloped = quotients256(m, &dst[0], &x[0], done)
	}
	for i, line := done, m.Slope*int64(done); i < len(x); i++ {
		f := m.Quotient(x[i])
		dst[i], low, high = f, min(low, f), max(high, f)
		lowSloped, highSloped, line = min(lowSloped, f-line), max(highSloped, f-line), line+m.Slope
	}
	return Spread{low, high}, Spread{lowSloped, highSloped}
}

// GroupSpreads takes two or more numbers. For each group it bounds their offsets x[i] - slope*i, and their steps from the
// number before. If wraps, both are cut to 32 bits, which is quicker.
func GroupSpreads(offsets, steps []Spread, x []int64, slope int64, wraps bool) {
	var cut uint
	if wraps {
		cut = 32
	}
	last, k := 2*x[0]-x[1], 0
	if whole := len(x) / GroupLen; tier == AVX512 && whole > 0 {
		groupSpreadsAsm(&offsets[:whole][0], &steps[:whole][0], &x[0], whole, slope, last, cut)
		last, k = x[whole*GroupLen-1], whole
	} else if tier == AVX2 && whole > 0 && wraps {
		groupSpreads256(&offsets[:whole][0], &steps[:whole][0], &x[0], whole, slope, last)
		last, k = x[whole*GroupLen-1], whole
	}
	for line := slope * int64(k*GroupLen); k < len(offsets); k++ {
		low, high, lowStep, highStep := int64(math.MaxInt64), int64(math.MinInt64), int64(math.MaxInt64), int64(math.MinInt64)
		for _, y := range x[k*GroupLen : min(len(x), (k+1)*GroupLen)] {
			offset, step := (y-line)<<(cut%64)>>(cut%64), (y-last)<<(cut%64)>>(cut%64)
			low, high, lowStep, highStep = min(low, offset), max(high, offset), min(lowStep, step), max(highStep, step)
			line, last = line+slope, y
		}
		offsets[k], steps[k] = Spread{low, high}, Spread{lowStep, highStep}
	}
}

// AppendGroups appends fields as Groups.Decode reads them after the codes.
func AppendGroups(b []byte, fields []int32, codes []uint8) []byte {
	at := len(b)
	b = slices.Grow(b, 4*len(fields)+Overwrite)
	b = b[:cap(b)]
	for k, code := range codes {
		width, group := uint(CodedWidth(code)), fields[k*GroupLen:min(len(fields), (k+1)*GroupLen)]
		if len(group) == GroupLen && (tier == AVX512 || width <= widestQuad) {
			packGroup(b[at:], (*[GroupLen]int32)(group), width)
			at += 2 * int(width)
			continue
		}
		var pending uint64
		var used uint
		for _, field := range group {
			pending |= uint64(field) & (1<<(width%64) - 1) << (used % 64)
			binary.LittleEndian.PutUint64(b[at:], pending)
			used += width
			at, pending, used = at+int(used/8), pending>>(used&56), used%8
		}
		at += int(used+7) / 8
	}
	return b[:at]
}

// widestQuad is the width of which four fields fit a word, wherever in a byte they begin.
const widestQuad = 15

func packGroup(dst []byte, fields *[GroupLen]int32, width uint) {
	if tier == AVX512 {
		packGroupAsm(dst, fields[:], width)
		return
	}
	width %= widestQuad + 1
	mask := uint64(1)<<width - 1
	quad := func(f *[4]int32) uint64 {
		return uint64(f[0])&mask | uint64(f[1])&mask<<width | (uint64(f[2])&mask|uint64(f[3])&mask<<width)<<(2*width)
	}
	for half := range uint(2) { // eight fields end on a byte, and four on a half of one
		first, second := quad((*[4]int32)(fields[8*half:])), quad((*[4]int32)(fields[8*half+4:]))
		binary.LittleEndian.PutUint64(dst[half*width:], first)
		binary.LittleEndian.PutUint64(dst[half*width+width/2:], first>>(width/2*8)|second<<(width%2*4))
	}
}
