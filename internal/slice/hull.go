package slice

import (
	"math"

	"github.com/shardline/shardline/internal/vector"
)

// maxCandidates is the largest hull that a node keeps. A noisy leaf's has about 12 points.
const maxCandidates = 40

// vertex is a point and its index in the run.
type vertex struct {
	t     int64
	v     float64
	index int
}

// turn returns 1 if b is proved to lie above the segment from a to c, -1 if below and 0 if on it. It
// returns unsure if floating point cannot tell. The conversions stop the compiler from fusing operations,
// so that every processor writes the same file.
func turn(a, b, c *vertex) (side int, unsure bool) {
	tb, tc := uint64(b.t-a.t), uint64(c.t-a.t)
	vb, vc := b.v-a.v, c.v-a.v
	if vb == 0 && vc == 0 {
		return 0, false
	}
	left, right := float64(vb*float64(tc)), float64(vc*float64(tb))
	if size := math.Abs(left) + math.Abs(right); size > math.MaxFloat64 {
		// Underflow in the scaled values is covered by the absolute part of the margin.
		va := float64(a.v * vector.Scale)
		left = float64((float64(b.v*vector.Scale) - va) * float64(tc))
		right = float64((float64(c.v*vector.Scale) - va) * float64(tb))
		return sign(left - right), math.Abs(left-right) <= float64((math.Abs(left)+math.Abs(right))*0x1p-50)+0x1p-1000
	} else if math.Abs(left-right) > size*0x1p-50 && size > 0x1p-900 {
		return sign(left - right), false
	}
	if tc > 1<<53 || !exactDifference(b.v, a.v, vb) || !exactDifference(c.v, a.v, vc) {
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

// huller picks a node's candidates. It holds only scratch space.
type huller struct {
	sides [2][]int32 // indexes of the points above and below the chord
	kept  []vertex
}

// candidates returns some of the points, and a slack. For any line, no point is farther from it, measured
// vertically and scaled, than the farthest candidate is plus the slack. With no slack, the earliest
// farthest point is a candidate. The first, last, first lowest and first highest points always are.
func (h *huller) candidates(points []vertex) (kept []vertex, slack float64) {
	if len(points) <= 2 {
		return points, 0
	}
	h.split(points)
	above, below := chain(points, h.sides[0], 1), chain(points, h.sides[1], -1)
	h.kept = h.kept[:0]
	for len(above) > 0 { // both end with the last point
		i := min(above[0], below[0])
		h.kept = append(h.kept, points[i])
		if above[0] == i {
			above = above[1:]
		}
		if below[0] == i {
			below = below[1:]
		}
	}
	if len(h.kept) <= maxCandidates {
		return h.kept, 0
	}
	return m4(h.kept)
}

// split lists for each side of the chord the points that may lie on it, without branching on the data.
func (h *huller) split(points []vertex) {
	for side := range h.sides {
		h.sides[side] = append(h.sides[side][:0], make([]int32, len(points))...)
	}
	above, below, na, nb := h.sides[0], h.sides[1], 1, 1
	chord := newChord(points)
	for i := 1; i < len(points)-1; i++ {
		offset, doubt := chord.offset(&points[i])
		above[na], below[nb] = int32(i), int32(i)
		na += int(^math.Float64bits(offset+doubt) >> 63)
		nb += int(math.Float64bits(offset-doubt) >> 63)
	}
	above[na], below[nb] = int32(len(points)-1), int32(len(points)-1)
	h.sides[0], h.sides[1] = above[:na+1], below[:nb+1]
}

// chain is Andrew's monotone chain. It drops only points that are proved not to stick out on that side.
func chain(points []vertex, indexes []int32, side int) []int32 {
	n := 1
	for _, i := range indexes[1:] {
		for ; n > 1; n-- {
			if s, unsure := turn(&points[indexes[n-2]], &points[indexes[n-1]], &points[i]); unsure || s == side {
				break
			}
		}
		indexes[n] = i
		n++
	}
	return indexes[:n]
}

// chord is the scaled line from the first of some points to the last.
type chord struct {
	t              int64
	v, slope, size float64
}

func newChord(points []vertex) chord {
	first, last := points[0], points[len(points)-1]
	v := float64(first.v * vector.Scale)
	rise := float64(last.v*vector.Scale) - v
	return chord{first.t, v, rise / float64(uint64(last.t-first.t)), math.Abs(rise)}
}

// offset returns how far p lies above the chord, and a bound on the error in that.
func (c *chord) offset(p *vertex) (offset, doubt float64) {
	up := float64(p.v*vector.Scale) - c.v
	return up - float64(c.slope*float64(uint64(p.t-c.t))), float64((math.Abs(up)+c.size)*0x1p-49) + 0x1p-1000
}

// m4 keeps the first, last, lowest and highest point, and bounds how far the rest stray from the chord.
func m4(points []vertex) (kept []vertex, slack float64) {
	chord, low, high := newChord(points), 0, 0
	for i := range points {
		offset, doubt := chord.offset(&points[i])
		slack = max(slack, math.Abs(offset)+doubt)
		if points[i].v < points[low].v {
			low = i
		} else if points[i].v > points[high].v {
			high = i
		}
	}
	kept = points[:0]
	for i, p := range points {
		if i == 0 || i == low || i == high || i == len(points)-1 {
			kept = append(kept, p)
		}
	}
	return kept, slack
}
