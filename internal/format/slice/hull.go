package slice

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// MaxCandidates is the largest hull that a node keeps. A noisy leaf's has about 12 points.
const MaxCandidates = 40

// turn returns 1 if b is proved to lie above the segment from a to c, -1 if below and 0 if on it. It
// returns unsure if floating point cannot tell. The conversions stop the compiler from fusing operations,
// so that every processor writes the same file.
func turn(t []int64, v []float64, a, b, c int32) (side int, unsure bool) {
	tb, tc := uint64(t[b]-t[a]), uint64(t[c]-t[a])
	vb, vc := v[b]-v[a], v[c]-v[a]
	if vb == 0 && vc == 0 {
		return 0, false
	}
	left, right := float64(vb*float64(tc)), float64(vc*float64(tb))
	if size := math.Abs(left) + math.Abs(right); size > math.MaxFloat64 {
		// Underflow in the scaled values is covered by the absolute part of the margin.
		va := float64(v[a] * vector.Scale)
		left = float64((float64(v[b]*vector.Scale) - va) * float64(tc))
		right = float64((float64(v[c]*vector.Scale) - va) * float64(tb))
		return sign(left - right), math.Abs(left-right) <= float64((math.Abs(left)+math.Abs(right))*0x1p-50)+0x1p-1000
	} else if math.Abs(left-right) > size*0x1p-50 && size > 0x1p-900 {
		return sign(left - right), false
	}
	if tc > 1<<53 || !exactDifference(v[b], v[a], vb) || !exactDifference(v[c], v[a], vc) {
		return 0, true
	}
	if left == right { // else the order is right, as rounding never swaps two numbers
		left, right = math.FMA(vb, float64(tc), -left), math.FMA(vc, float64(tb), -right)
	}
	return sign(left - right), false
}

func sign(x float64) int {
	switch {
	case x > 0:
		return 1
	case x < 0:
		return -1
	}
	return 0
}

// exactDifference reports whether d, the rounded x-y, is exact. One of the two checks is itself exact.
func exactDifference(x, y, d float64) bool { return x-d == y && d+y == x }

// Huller finds convex hulls, and picks a node's candidates. It holds only scratch space.
type Huller struct {
	x            []float64 // each point's time since the first
	counting     []int32   // 0, 1, 2 and so on
	peeled       [2]vector.Path
	above, below []int32
	kept         []int32
	offsets      []float64 // of each point above the chord from the first to the last, scaled
}

// candidates returns the indexes of some of the points, and a slack. For any line, no point is farther from
// it, measured vertically and scaled, than the farthest candidate is plus the slack. With no slack, the
// earliest farthest point is a candidate. The first, last, first lowest and first highest always are.
// The spread is as for Node.Spread.
func (h *Huller) candidates(t []int64, v []float64) (kept []int32, slack, spread float64) {
	low, high := vector.Extremes(v)
	if kept = h.corners(t, v, v[high]-v[low]); low == high {
		return kept, 0, 0
	}
	doubt := float64((float64(v[high]*vector.Scale)-float64(v[low]*vector.Scale))*0x1p-48) + 0x1p-1000 // bounds an offset's error
	// The farthest from the chord are corners, unless the points are so near it that rounding decides.
	if spread = h.measure(t, v, kept) + 2*doubt; len(kept) > MaxCandidates || spread < 0x1p16*doubt {
		spread = h.measure(t, v, h.counting[:len(t)]) + 2*doubt
	}
	if len(kept) <= MaxCandidates {
		return kept, 0, spread
	}
	last := int32(len(t) - 1)
	kept = append(kept[:0], 0, last/4, last/2, last-last/4, last, int32(low), int32(high))
	slices.Sort(kept)
	kept = slices.Compact(kept)
	return kept, h.stray(t, kept) + 4*doubt, spread
}

// Corners returns the rising indexes of at least the corners of the convex hull of one or more points. They are
// valid until the next call.
func (h *Huller) Corners(t []int64, v []float64) []int32 {
	low, high := vector.Extremes(v)
	return h.corners(t, v, v[high]-v[low])
}

// corners is Corners for values that lie within some height.
func (h *Huller) corners(t []int64, v []float64, height float64) []int32 {
	last := len(t) - 1
	if height == 0 {
		h.kept = slices.Compact(append(h.kept[:0], 0, int32(last)))
		return h.kept
	}
	for len(h.counting) <= last {
		h.counting = append(h.counting, int32(len(h.counting)))
	}
	above, below := h.counting[:len(t)], h.counting[:len(t)]
	// Peeling needs exact differences of times, and products that neither overflow nor underflow. Each side of its test is then
	// off by under four roundings of the height times the width, which the margin covers.
	peels := uint64(t[last]-t[0]) < 1<<53 && height > 0x1p-900 && height < 0x1p900
	if peels {
		h.x = resize(h.x, len(t))
		vector.Elapsed(h.x, t, t[0])
		above = h.peel(v[:len(t)], height*0x1p-48)
	}
	h.above = chain(t, v, append(h.above[:0], above...), 1)
	if peels {
		below = h.peel(v[:len(t)], height*-0x1p-48)
	}
	h.below = chain(t, v, append(h.below[:0], below...), -1)
	h.kept = union(h.kept[:0], h.above, h.below)
	return h.kept
}

// peel returns the points that may be corners on the margin's side. A round drops about half of noisy points, and those of a
// smooth curve one by one. So it leaves the rest to chain once a round gains little.
func (h *Huller) peel(v []float64, margin float64) []int32 {
	from := &vector.Path{X: h.x, Y: v, Index: h.counting}
	for round := 0; len(from.X) > 2; round++ {
		to, before := &h.peeled[round%2], len(from.X)
		to.Peel(from, margin)
		if from = to; 8*(before-len(to.X)) < before {
			break
		}
	}
	return from.Index[:len(from.X)]
}

// stray returns about how far the points lie from the path through the kept ones. It needs the offsets of all.
func (h *Huller) stray(t []int64, kept []int32) float64 {
	var most uint64
	for k, b := range kept[1:] {
		a := kept[k]
		slope := (h.offsets[b] - h.offsets[a]) / float64(uint64(t[b]-t[a]))
		for i := a + 1; i < b; i++ {
			off := h.offsets[i] - h.offsets[a] - float64(slope*float64(uint64(t[i]-t[a])))
			most = max(most, math.Float64bits(math.Abs(off)))
		}
	}
	return math.Float64frombits(most)
}

// measure sets h.offsets to those of some of the points, and returns how far apart they lie.
func (h *Huller) measure(t []int64, v []float64, indexes []int32) float64 {
	first, base := t[0], float64(v[0]*vector.Scale)
	slope := (float64(v[len(t)-1]*vector.Scale) - base) / float64(uint64(t[len(t)-1]-first))
	h.offsets = resize(h.offsets, len(indexes))
	for k, i := range indexes {
		h.offsets[k] = float64(v[i]*vector.Scale) - base - float64(slope*float64(uint64(t[i]-first)))
	}
	bottom, top := vector.Extremes(h.offsets)
	return h.offsets[top] - h.offsets[bottom]
}

// chain is Andrew's monotone chain. It drops only points that are proved not to stick out on that side.
func chain(t []int64, v []float64, indexes []int32, side int) []int32 {
	n := 1
	for _, i := range indexes[1:] {
		for ; n > 1; n-- {
			if s, unsure := turn(t, v, indexes[n-2], indexes[n-1], i); unsure || s == side {
				break
			}
		}
		indexes[n] = i
		n++
	}
	return indexes[:n]
}

// union merges two rising lists that end alike.
func union(dst, a, b []int32) []int32 {
	for len(a) > 0 {
		i := min(a[0], b[0])
		dst = append(dst, i)
		if a[0] == i {
			a = a[1:]
		}
		if b[0] == i {
			b = b[1:]
		}
	}
	return dst
}
