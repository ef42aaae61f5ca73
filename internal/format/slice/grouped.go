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

// fit packs the numbers first + unit*x[i], where x[0] is zero and all lie within a spread, or reports that they do not
// fit. If wraps, only their low 32 bits need to come back.
func (g *grouped) fit(x []int64, all vector.Spread, first, unit, slope int64, wraps bool) bool {
	groups := (len(x) + vector.GroupLen - 1) / vector.GroupLen
	g.direct, g.steps, g.bytes, g.unit = resize(g.direct, groups), resize(g.steps, groups), math.MaxInt, unit
	var centre int64
	stepwise := false
	small := uint64(all.High-all.Low) < 1<<30 // to cut their offsets and steps changes nothing
	vector.GroupSpreads(g.direct, g.steps, x, slope, wraps || small)
	for _, c := range centres(make([]int64, 0, 2), g.direct) {
		if g.try(g.direct, c, len(x)) {
			centre = c
		}
	}
	for _, c := range centres(make([]int64, 0, 2), g.steps) {
		if (wraps || staysNear(x, g.steps, c)) && g.try(g.steps, c, len(x)) {
			centre, stepwise = c, true
		}
	}
	if g.bytes == math.MaxInt {
		return false
	}
	g.fields, g.Stepwise = resize(g.fields, vector.PaddedGroups(len(x)))[:len(x)], stepwise
	fields := g.fields[:len(x)]
	if stepwise {
		g.base, g.step = first, centre
		last := -centre
		for i, y := range x {
			fields[i], last = int32(y-last-centre), y
		}
		return true
	}
	g.base, g.step = first+unit*centre, slope
	for i, y := range x {
		fields[i], centre = int32(y-centre), centre+slope
	}
	return true
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// centres appends numbers that the fields may be counted from: the middle of a usual group, and that of all.
func centres(dst []int64, groups []vector.Spread) []int64 {
	middle := func(s vector.Spread) int64 { return s.High - int64(uint64(s.High-s.Low)/2) }
	all := groups[0]
	for _, s := range groups[1:] {
		all = vector.Spread{Low: min(all.Low, s.Low), High: max(all.High, s.High)}
	}
	n := len(groups)
	a, b, c := middle(groups[n/6]), middle(groups[n/2]), middle(groups[5*n/6])
	return slices.Compact(append(dst, middle(all), max(min(a, b), min(max(a, b), c))))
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
	tried, least, most, widths := g.tried[:len(groups)], uint(math.MaxUint8), uint(0), 0
	for k, s := range groups {
		low, high := s.Low-centre, s.High-centre
		if uint64(low-math.MinInt32|(high-math.MinInt32)) > math.MaxUint32 || low > high {
			return false
		}
		code := vector.WidthCode(low, high)
		tried[k], least, most, widths = code, min(least, uint(code)), max(most, uint(code)), widths+vector.CodedWidth(code)
	}
	size := widths*vector.GroupLen - vector.CodedWidth(tried[len(tried)-1])*(vector.PaddedGroups(n)-n)
	codeBits := bits.Len(most - least)
	size = (size+7)/8 + (len(groups)*codeBits+7)/8
	if even := (n*vector.CodedWidth(uint8(most)) + 7) / 8; even <= size {
		size, least, codeBits = even, most, 0
		for k := range g.tried {
			g.tried[k] = uint8(most)
		}
	}
	if size >= g.bytes {
		return false
	}
	g.bytes, g.Least, g.CodeBits, g.codes, g.tried = size, uint8(least), uint8(codeBits), g.tried, g.codes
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
