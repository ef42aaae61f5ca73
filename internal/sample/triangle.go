package sample

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/shardline/shardline/internal/exact"
	"github.com/shardline/shardline/internal/vector"
)

// Larger reports whether p makes a strictly larger triangle than q with anchor and the mean of next.
func Larger(p, q, anchor Point, next *Sum) bool {
	var tr triangle
	tr.reset(anchor, next)
	if wins := tr.line.beats(p, q); wins || p == q || tr.line.beats(q, p) {
		return wins
	}
	return tr.bestBig(columns{[]int64{q.T, p.T}, []float64{q.V, p.V}}, []uint64{3}, false) == 1
}

// triangle compares areas exactly, for one anchor and mean. With run and rise the summed offsets of the
// next bucket from the anchor, a point's area is in proportion to |run*(v-anchor.V) - rise*(t-anchor.T)|.
type triangle struct {
	anchor Point
	run    exact.Int128
	rise   exact.Total
	line   line
	big    *bigScratch
}

func (tr *triangle) reset(anchor Point, next *Sum) {
	tr.anchor, tr.run, tr.rise = anchor, next.t.Sub(exact.Mul64(next.n, anchor.T)), next.v
	tr.rise.AddTimes(anchor.V, -next.n)
	run, rise := tr.run.Float(), tr.rise.Float(vector.ScaleBits)
	tr.line.T, tr.line.V = anchor.T, anchor.V*vector.Scale
	tr.line.Slope, tr.line.doubt = slopeOf(float64(max(next.n, 1)), run, math.Abs(run)*(epsilon/2), rise, math.Abs(rise)*(epsilon/2))
}

// best returns the earliest of the points with the largest area. They may be in any order, and none is
// farther than reach from the anchor.
func (tr *triangle) best(f *vector.Farthest, points columns, reach float64) Point {
	slop := tr.line.slop(reach)
	top := f.Find(points.t, points.v, &tr.line.Line, reach, 2*slop)
	count, i, _ := f.Marked(len(points.t))
	if marks := f.Marks[:(len(points.t)+63)/64]; count > 1 {
		if i = tr.bestWrapped(points, marks, top, slop); i < 0 {
			i = tr.bestBig(points, marks, true)
		}
	}
	return points.at(i)
}

// bestWrapped decides among the marked points in arithmetic modulo 2^64, or returns -1. Their areas are
// already known to be close, so in a large enough unit the low 64 bits show every difference between them.
// That is exact if each value is a whole number of those units.
func (tr *triangle) bestWrapped(points columns, marks []uint64, top, slop float64) int {
	width := (top*0x1p-45 + 16*slop) * tr.run.Float()
	if !(width > 0 && width <= math.MaxFloat64) {
		return -1
	}
	_, e := exact.Split(width) // width < 2^(e+53-1074)
	unit := e + 53 - vector.ScaleBits - 62
	rise, whole := tr.rise.Wrapped(unit)
	anchorV, lost := exact.Wrap(tr.anchor.V, unit)
	if !whole || lost != 0 {
		return -1
	}
	run := int64(tr.run.Lo)
	origin := run*anchorV - rise*tr.anchor.T
	nearZero := top <= 8*slop // then the areas themselves fit, and otherwise floating point knows their signs
	best, bestArea := -1, int64(0)
	for w, word := range marks {
		for ; word != 0; word &= word - 1 {
			i := w*64 + bits.TrailingZeros64(word)
			v, lost := exact.Wrap(points.v[i], unit)
			if lost != 0 {
				return -1
			}
			area := run*v - rise*points.t[i] - origin
			if nearZero {
				area = max(area, -area)
			} else if tr.line.offset(points.at(i)) < 0 {
				area = -area
			}
			if more := area - bestArea; best < 0 || more > 0 || more == 0 && points.t[i] < points.t[best] {
				best, bestArea = i, area
			}
		}
	}
	return best
}

type bigScratch struct {
	run, rise, anchorT, anchorV, x, left, right, best big.Int
}

// bestBig decides among the marked points whatever they are. A tie goes to the earliest in time if
// byTime, and otherwise to the first.
func (tr *triangle) bestBig(points columns, marks []uint64, byTime bool) int {
	if tr.big == nil {
		tr.big = new(bigScratch)
	}
	z := tr.big
	riseUnit := tr.rise.Big(&z.rise)
	unit := exponent(tr.anchor.V)
	if z.rise.Sign() != 0 {
		unit = min(unit, riseUnit)
	}
	for _, v := range points.v {
		unit = min(unit, exponent(v))
	}
	z.rise.Lsh(&z.rise, uint(max(riseUnit-unit, 0)))
	tr.run.Big(&z.run)
	z.anchorT.SetInt64(tr.anchor.T)
	inUnits(&z.anchorV, tr.anchor.V, unit)
	best := -1
	for i := range points.t {
		if marks[i/64]>>(i%64)&1 == 0 {
			continue
		}
		z.left.Mul(&z.run, z.x.Sub(inUnits(&z.x, points.v[i], unit), &z.anchorV))
		z.right.Mul(&z.rise, z.x.Sub(z.x.SetInt64(points.t[i]), &z.anchorT))
		order := z.left.Sub(&z.left, &z.right).CmpAbs(&z.best)
		if best < 0 || order > 0 || order == 0 && byTime && points.t[i] < points.t[best] {
			best = i
			z.best.Set(&z.left)
		}
	}
	return best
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
