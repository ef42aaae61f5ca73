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
	offsets      []float64 // of each point above the chord from the first to the last, scaled
	above, below []int32
	kept         []int32
}

// candidates returns the indexes of some of the points, and a slack. For any line, no point is farther from
// it, measured vertically and scaled, than the farthest candidate is plus the slack. With no slack, the
// earliest farthest point is a candidate. The first, last, first lowest and first highest always are.
// The spread is as for Node.Spread.
func (h *Huller) candidates(t []int64, v []float64) (kept []int32, slack, spread float64) {
	kept, doubt, spread := h.corners(t, v)
	if len(kept) <= MaxCandidates {
		return kept, 0, spread
	}
	last := int32(len(t) - 1)
	low, high := vector.Extremes(v)
	kept = append(kept[:0], 0, last/4, last/2, last-last/4, last, int32(low), int32(high))
	slices.Sort(kept)
	kept = slices.Compact(kept)
	return kept, h.stray(t, kept) + 4*doubt, spread
}

// Corners returns the rising indexes of at least the corners of the convex hull of one or more points. They are
// valid until the next call.
func (h *Huller) Corners(t []int64, v []float64) []int32 {
	kept, _, _ := h.corners(t, v)
	return kept
}

func (h *Huller) corners(t []int64, v []float64) (kept []int32, doubt, spread float64) {
	low, high := vector.Extremes(v)
	if low == high {
		h.kept = slices.Compact(append(h.kept[:0], 0, int32(len(t)-1)))
		return h.kept, 0, 0
	}
	doubt = h.measure(t, v, v[low], v[high])
	bottom, top := vector.Extremes(h.offsets)
	h.above = chain(t, v, records(h.above, h.offsets, top, 1, 2*doubt), 1)
	h.below = chain(t, v, records(h.below, h.offsets, bottom, -1, 2*doubt), -1)
	h.kept = union(h.kept[:0], h.above, h.below)
	return h.kept, doubt, h.offsets[top] - h.offsets[bottom] + 2*doubt
}

// stray returns about how far the points lie from the path through the kept ones.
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

// measure sets h.offsets, and returns a bound on their errors.
func (h *Huller) measure(t []int64, v []float64, low, high float64) (doubt float64) {
	first, base := t[0], float64(v[0]*vector.Scale)
	slope := (float64(v[len(t)-1]*vector.Scale) - base) / float64(uint64(t[len(t)-1]-first))
	offsets := slices.Grow(h.offsets[:0], len(t))[:len(t)]
	for i, x := range v[:len(t)] {
		offsets[i] = float64(x*vector.Scale) - base - float64(slope*float64(uint64(t[i]-first)))
	}
	h.offsets = offsets
	return float64((float64(high*vector.Scale)-float64(low*vector.Scale))*0x1p-48) + 0x1p-1000
}

// records lists the points that may be on one side of the hull: those that, on the way from either end to
// the peak, come within margin of the best offset so far. Any other has a better point on both sides.
func records(dst []int32, offsets []float64, peak int, side, margin float64) []int32 {
	dst = slices.Grow(dst[:0], len(offsets)+1)[:len(offsets)+1]
	n := 0
	climb := func(from, step int) {
		var best int64 // the bits of positive floats order as they do, and integers need no branch
		for i := from; i != peak; i += step {
			offset := offsets[i] * side
			dst[n] = int32(i)
			n += 1 - earlier(int64(math.Float64bits(offset+margin)), best)
			best = max(best, int64(math.Float64bits(offset)))
		}
	}
	climb(0, 1)
	dst[n], n = int32(peak), n+1
	turned := n
	climb(len(offsets)-1, -1)
	slices.Reverse(dst[turned:n])
	return dst[:n]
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
