package sample

import (
	"math"
	"math/big"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
)

// Larger reports whether p makes a strictly larger triangle than q with anchor and the mean of next.
func Larger(p, q, anchor Point, next *Sum) bool {
	var tr triangle
	tr.reset(anchor, next)
	if wins := tr.line.beats(p, q); wins || p == q || tr.line.beats(q, p) {
		return wins
	}
	t, v := []int64{p.T, q.T}, []float64{p.V, q.V}
	best, tied := tr.bestBig(t, v, []int32{0, 1})
	return best == 0 && !tied
}

// triangle compares areas exactly, for one anchor and mean. With run and rise the summed offsets of the
// next bucket from the anchor, a point's area is in proportion to |run*(v-anchor.V) - rise*(t-anchor.T)|.
type triangle struct {
	anchor Point
	n      int64
	run    exact.Int128
	rise   exact.Total
	line   line
	big    *bigScratch

	magnified []float64 // scratch
}

func (tr *triangle) reset(anchor Point, next *Sum) {
	tr.anchor, tr.run, tr.rise = anchor, next.t.Sub(exact.Mul64(next.n, anchor.T)), next.v
	tr.rise.AddTimes(anchor.V, -next.n)
	tr.n = max(next.n, 1)
	tr.line = tr.lineOf(anchor.V, tr.rise.Float(vector.ScaleBits))
}

// lineOf returns the line for the anchor's value and the scaled rise.
func (tr *triangle) lineOf(anchorV, rise float64) line {
	run := tr.run.Float()
	slope, doubt := vector.SlopeOf(float64(tr.n), run, math.Abs(run)*(epsilon/2), rise, math.Abs(rise)*(epsilon/2))
	return line{vector.Line{T: tr.anchor.T, V: anchorV * vector.Scale, Slope: slope}, doubt}
}

// best returns the earliest of the points with the largest area. They may be in any order, and none is
// farther than reach from the anchor.
func (tr *triangle) best(f *vector.Farthest, t []int64, v []float64, reach float64) Point {
	i := tr.bestOf(f, t, v, reach)
	return Point{t[i], v[i]}
}

// bestOf is best, and returns an index.
func (tr *triangle) bestOf(f *vector.Farthest, t []int64, v []float64, reach float64) int {
	slop := tr.line.slop(reach)
	f.Find(t, v, &tr.line.Line, reach, 2*slop)
	if f.First == f.Last {
		return f.First
	}
	if f.Top > minute || !tr.findMinute(f, t, v, reach) {
		if i := tr.bestWrapped(t, v, f, slop); i >= 0 {
			return i
		}
	}
	if f.First == f.Last {
		return f.First
	}
	i, _ := tr.bestBig(t, v, f.Near)
	return i
}

// bestWrapped decides among the points near the top in arithmetic modulo 2^64, or returns -1. Their areas are
// already known to be close, so in a large enough unit the low 64 bits show every difference between them.
// That is exact if each value is a whole number of those units.
func (tr *triangle) bestWrapped(t []int64, v []float64, f *vector.Farthest, slop float64) int {
	// An area is a distance times run, and a float64 is below 2^(e+53-1074), with e from Split.
	unitFor := func(distance float64) (unit int, ok bool) {
		area := distance * tr.run.Float()
		_, e := exact.Split(area)
		return e + 53 - vector.ScaleBits - 62, area > 0 && area <= math.MaxFloat64
	}
	// If the areas themselves fit, their signs show. Otherwise floating point knows the signs.
	unit, ok := unitFor(f.Top + 2*slop)
	small := f.Top <= 8*slop || ok && unit <= min(exponent(v[f.First]), exponent(tr.anchor.V))-2
	if !small {
		unit, ok = unitFor(f.Top*0x1p-45 + 16*slop)
	}
	rise, whole := tr.rise.Wrapped(unit)
	anchorV, lost := exact.Wrap(tr.anchor.V, unit)
	if !ok || !whole || lost != 0 {
		return -1
	}
	run := int64(tr.run.Lo)
	origin := run*anchorV - rise*tr.anchor.T
	if e := exponent(v[f.First]); small && len(f.Near) > (f.Last-f.First+16)/4 && e >= unit && e < unit+64 {
		if best := bestInBinade(t[f.First:f.Last+1], v[f.First:], run<<(e-unit), rise, origin); best >= 0 {
			return f.First + best
		}
	}
	best, bestArea := -1, int64(0)
	for _, i := range f.Near {
		x, lost := exact.Wrap(v[i], unit)
		if lost != 0 {
			return -1
		}
		area := run*x - rise*t[i] - origin
		if small {
			area = max(area, -area)
		} else if tr.line.offset(Point{t[i], v[i]}) < 0 {
			area = -area
		}
		if more := area - bestArea; best < 0 || more > 0 || more == 0 && t[i] < t[best] {
			best, bestArea = int(i), area
		}
	}
	return best
}

// bestInBinade is a quicker loop for small areas. If the values share a sign and an exponent then
// their bits rise in step with them, and stand in for their mantissas. Otherwise it returns -1.
func bestInBinade(t []int64, v []float64, run, rise, origin int64) int {
	values := vector.Bits(v)[:len(t)]
	mantissa, _ := exact.Split(v[0])
	origin -= run * mantissa
	if values[0] < 0 {
		run = -run
	}
	origin += run * values[0]
	best, bestArea, differ := 0, int64(-1), int64(0)
	for i, x := range values {
		area := run*x - rise*t[i] - origin
		area = max(area, -area)
		if area > bestArea || area == bestArea && t[i] < t[best] {
			best, bestArea = i, area
		}
		differ |= x ^ values[0]
	}
	if differ>>52 != 0 {
		return -1
	}
	return best
}

type bigScratch struct {
	run, rise, anchorT, anchorV, x, left, right, best big.Int
	area                                              big.Int // of the last point, with its sign
}

// bestBig decides among the listed points, whatever they are, and reports whether another ties the best.
func (tr *triangle) bestBig(t []int64, v []float64, list []int32) (best int, tied bool) {
	if tr.big == nil {
		tr.big = new(bigScratch)
	}
	z := tr.big
	riseUnit := tr.rise.Big(&z.rise)
	unit := exponent(tr.anchor.V)
	if z.rise.Sign() != 0 {
		unit = min(unit, riseUnit)
	}
	for _, i := range list {
		unit = min(unit, exponent(v[i]))
	}
	z.rise.Lsh(&z.rise, uint(max(riseUnit-unit, 0)))
	tr.run.Big(&z.run)
	z.anchorT.SetInt64(tr.anchor.T)
	inUnits(&z.anchorV, tr.anchor.V, unit)
	z.best.SetInt64(-1)
	for _, i := range list {
		z.left.Mul(&z.run, z.x.Sub(inUnits(&z.x, v[i], unit), &z.anchorV))
		z.right.Mul(&z.rise, z.x.Sub(z.x.SetInt64(t[i]), &z.anchorT))
		order := z.left.Abs(z.area.Sub(&z.left, &z.right)).Cmp(&z.best)
		if order > 0 || order == 0 && t[i] < t[best] {
			best = int(i)
			z.best.Set(&z.left)
		}
		tied = order == 0 || tied && order < 0
	}
	return best, tied
}

// exponent returns an e for which v is a whole multiple of 2^(e-1074).
func exponent(v float64) int {
	if v == 0 {
		return math.MaxInt16
	}
	_, e := exact.Split(v)
	return e
}

func inUnits(z *big.Int, v float64, unit int) *big.Int {
	m, e := exact.Split(v)
	return z.Lsh(z.SetInt64(m), uint(max(e-unit, 0)))
}
