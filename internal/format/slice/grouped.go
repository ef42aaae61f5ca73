package slice

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// A grouped column is one whose fields fit 32 bits and have a width for each group (see vector.Groups).
// Its first byte has these flags and the least code of a width.
const (
	flagGrouped  = 0x80
	flagStepwise = 0x40
)

// grouped is a fitted grouped column. Number i is base + unit*(step*i + field(i)), with the earlier fields if Stepwise.
type grouped struct {
	vector.Groups
	base, step, unit int64
	bytes            int // of the codes and fields
	codes, tried     []uint8
	fields           []int32
	direct, steps    []vector.Spread // for each group
}

// fit packs the numbers first + unit*x[i], where x[0] is zero, or reports that they do not fit. If wraps, only their
// low 32 bits need to come back.
func (g *grouped) fit(x []int64, first, unit, slope int64, wraps bool) bool {
	groups := (len(x) + vector.GroupLen - 1) / vector.GroupLen
	g.direct, g.steps, g.bytes, g.unit = resize(g.direct, groups), resize(g.steps, groups), math.MaxInt, unit
	var centre int64
	stepwise := false
	vector.GroupSpreads(g.direct, g.steps, x, slope, wraps)
	for _, c := range centres(g.direct) {
		if g.try(g.direct, c, len(x)) {
			centre = c
		}
	}
	for _, c := range centres(g.steps) {
		if (wraps || staysNear(x, g.steps, c)) && g.try(g.steps, c, len(x)) {
			centre, stepwise = c, true
		}
	}
	if g.bytes == math.MaxInt {
		return false
	}
	g.fields, g.Stepwise = resize(g.fields, vector.PaddedGroups(len(x)))[:len(x)], stepwise
	if stepwise {
		g.base, g.step, g.fields[0] = first, centre, 0
		for i := 1; i < len(x); i++ {
			g.fields[i] = int32(x[i] - x[i-1] - centre)
		}
		return true
	}
	g.base, g.step = first+unit*centre, slope
	for i, y := range x {
		g.fields[i], centre = int32(y-centre), centre+slope
	}
	return true
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// centres returns numbers that the fields may be counted from: the middle of a usual group, and that of all.
func centres(groups []vector.Spread) [2]int64 {
	middle := func(s vector.Spread) int64 { return s.High - int64(uint64(s.High-s.Low)/2) }
	all := groups[0]
	for _, s := range groups[1:] {
		all = vector.Spread{Low: min(all.Low, s.Low), High: max(all.High, s.High)}
	}
	n := len(groups)
	a, b, c := middle(groups[n/6]), middle(groups[n/2]), middle(groups[5*n/6])
	return [2]int64{middle(all), max(min(a, b), min(max(a, b), c))}
}

func fits32(x int64) bool { return x == int64(int32(x)) }

// staysNear reports whether each x[i] is within 32 bits of step*i.
func staysNear(x []int64, steps []vector.Spread, step int64) bool {
	var most uint64
	for _, s := range steps {
		most |= uint64(max(s.High-step, step-s.High)) | uint64(max(s.Low-step, step-s.Low))
	}
	if most < math.MaxInt32/uint64(len(x)) {
		return true
	}
	for i, y := range x {
		if !fits32(y - step*int64(i)) {
			return false
		}
	}
	return true
}

// try takes the widths that n fields need around a centre, if that is the smallest packing so far.
func (g *grouped) try(groups []vector.Spread, centre int64, n int) bool {
	g.tried = resize(g.tried, len(groups))
	least, most, size := uint8(math.MaxUint8), uint8(0), 0
	for k, s := range groups {
		low, high := s.Low-centre, s.High-centre
		if !fits32(low) || !fits32(high) || low > high {
			return false
		}
		code := vector.WidthCode(low, high)
		g.tried[k], least, most = code, min(least, code), max(most, code)
		size += vector.CodedWidth(code) * min(vector.GroupLen, n-k*vector.GroupLen)
	}
	codeBits := bits.Len8(most - least)
	size = (size+7)/8 + (len(groups)*codeBits+7)/8
	if even := (n*vector.CodedWidth(most) + 7) / 8; even <= size {
		size, least, codeBits = even, most, 0
		for k := range g.tried {
			g.tried[k] = most
		}
	}
	if size >= g.bytes {
		return false
	}
	g.bytes, g.Least, g.CodeBits, g.codes, g.tried = size, least, uint8(codeBits), g.tried, g.codes
	return true
}

func (g *grouped) append(b []byte) []byte {
	flags := flagGrouped | g.Least
	if g.Stepwise {
		flags |= flagStepwise
	}
	w := bitWriter{b: appendHead(b, flags, g.CodeBits, g.base, g.step, g.unit)}
	for _, code := range g.codes {
		w.put(uint64(code-g.Least), uint(g.CodeBits))
	}
	return vector.AppendGroups(w.finish(), g.fields, g.codes)
}
