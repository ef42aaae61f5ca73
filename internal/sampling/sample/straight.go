package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
)

// flatPicks is vector.Walk.Run for as long as the bucket after each has only the anchor's value. The line to its mean is then
// level, so where a bucket lies on one side of it, the pick is its first extreme. A bucket on that level gives its first point.
func flatPicks(picks []int32, t []int64, v []float64, edges []int, base int, anchor Point) (n int) {
	first, next := edges[0]-base, edges[1]-base
	end := next
	for end < len(v) && v[end] == anchor.V {
		end++
	}
	if end < edges[2]-base || t[first] <= anchor.T {
		return 0
	}
	pick, high := vector.Extremes(v[first:next])
	if v[first+pick] >= anchor.V {
		pick = high
	} else if v[first+high] > anchor.V {
		return 0
	}
	picks[0] = int32(first + pick)
	for n = 1; n+2 < len(edges) && edges[n+2]-base <= end; n++ {
		picks[n] = int32(edges[n] - base)
	}
	return n
}

// straightener settles ramps, on which every point ties or nearly does.
//
// Areas keep their order when a line is subtracted from all values, and when times and values are scaled.
// If the points are evenly spaced and lie on a line but for rounding, that turns them into small whole
// numbers, on which floating point is exact.
type straightener struct {
	v    []float64
	used bool // since the Part's Reset
}

// run is vector.Walk.Run for as many of the buckets as continue the line of the first two.
func (s *straightener) run(picks []int32, t []int64, v []float64, edges []int, base int, anchor Point) int {
	first := edges[0] - base
	t, v = t[first:], v[first:]
	ramp, back, ok := fitRamp(t, v, edges[2]-edges[0], anchor)
	if !ok {
		return 0
	}
	var anchorV [1]float64
	earlier := vector.Ramp{T: ramp.T - back*ramp.Step, V: ramp.V - back*ramp.Slope, Scale: ramp.Scale}
	if earlier.Residuals(anchorV[:], []int64{anchor.T}, []float64{anchor.V}) == 0 {
		return 0
	}
	if s.v == nil {
		s.v = make([]float64, decodedLen)
	}
	n := ramp.Residuals(s.v, t, v)
	buckets := 0
	for buckets+1 < len(edges) && edges[buckets+1]-edges[0] <= n {
		buckets++
	}
	if buckets < 2 {
		return 0
	}
	walk := vector.Walk{
		T: counting[:n], V: s.v[:n], Edges: edges[:buckets+1], Base: edges[0],
		AnchorT: -back, AnchorV: anchorV[0], Whole: true,
	}
	done := walk.Run(picks)
	s.used = true
	for k := range picks[:done] {
		picks[k] += int32(first)
	}
	return done
}

// fitRamp returns the ramp through the ends of the first n points, and how many steps before them the
// anchor is. Its limits keep the arithmetic from wrapping, and the scaling from losing bits.
func fitRamp(t []int64, v []float64, n int, anchor Point) (ramp vector.Ramp, back int64, ok bool) {
	step := t[1] - t[0]
	_, top := exact.Split(max(math.Abs(v[0]), math.Abs(v[n-1]), 0x1p-900))
	scale := math.Float64frombits(uint64(1023+1074+8-top) << 52) // these two become 61 bits at most
	if anchor.T >= t[0] || step <= 0 || step > math.MaxInt64/decodedLen || scale < 1 {
		return ramp, 0, false
	}
	origin := int64(v[0] * scale)
	slope := (int64(v[n-1]*scale) - origin) / int64(n-1)
	back = int64(min(uint64(t[0]-anchor.T)/uint64(step), maxScan))
	return vector.Ramp{T: t[0], Step: step, V: origin, Slope: slope, Scale: scale}, back,
		math.Abs(float64(slope))*float64(back) <= 0x1p62
}
