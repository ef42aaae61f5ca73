package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Distances among minute values underflow, so that floating point could discard no point. Multiplying all values by a
// power of two is exact and changes no pick, so such values are magnified first.
const (
	magnifyBits = 620
	// minute bounds the values that are magnified. They end up below one, and unless they are zero above 2^-455.
	minute = 0x1p-620
)

// magnify returns minute values times 2^magnifyBits, in dst's memory. It has room after them for any vector's load.
func magnify(dst, v []float64) []float64 {
	if cap(dst) < len(v)+vector.GuessStep {
		dst = make([]float64, 2*len(v)+vector.GuessStep)
	}
	dst = dst[:len(v)]
	for i, x := range v {
		dst[i] = magnified(x)
	}
	return dst
}

// magnified multiplies no subnormal number, which would take a processor a hundred cycles.
func magnified(v float64) float64 {
	const sign, exponent = 1 << 63, 0x7ff << 52
	bits := math.Float64bits(v)
	if bits&exponent != 0 {
		return v / minute
	}
	size := float64(int64(bits&^sign)) * (math.SmallestNonzeroFloat64 / minute)
	return math.Float64frombits(math.Float64bits(size) | bits&sign)
}

func areMinute(v []float64) bool {
	low, high := vector.Extremes(v)
	return -minute < v[low] && v[high] < minute
}

// A magnified sieve keeps its slopes in float32, so its values are larger still, by this factor.
const further = 0x1p1000 * minute

// IsMinute reports whether a value is so small that a sieve should be magnified to serve it.
func IsMinute(v float64) bool { return v != 0 && math.Abs(v) < 0x1p-940 }

// Magnify makes values those of a magnified sieve. Any over one become too large for a sieve.
func Magnify(v []float64) {
	for i, x := range v {
		v[i] = magnified(min(max(x, -1), 1)) * further
	}
}

// A batch works in the values of its sieve. The general search takes a magnified sieve for one that serves no bucket.

// inSieve returns a point whose value is below one as the batch's sieve has it.
func (b *batch) inSieve(p Point) Point {
	if b.sieve.Magnified {
		p.V = magnified(p.V) * further
	}
	return p
}

// inRun undoes inSieve.
func (b *batch) inRun(p Point) Point {
	if b.sieve.Magnified {
		p.V = p.V / further * minute
	}
	return p
}

// scanMinute is scanPoints if all the values are minute, and reports whether they are.
func (p *Part) scanMinute(picks []Point, t []int64, v []float64, edges []int, anchor Point) bool {
	if anchor.V == 0 || math.Abs(anchor.V) >= minute || !areMinute(v) {
		return false
	}
	p.decoded.magnified = magnify(p.decoded.magnified, v)
	p.scanPoints(picks, t, p.decoded.magnified, edges, Point{anchor.T, magnified(anchor.V)})
	for k := range picks {
		picks[k].V *= minute
	}
	return true
}

// findMinute measures some points again, magnified, if they and the line are minute. It reports whether they are.
func (tr *triangle) findMinute(f *vector.Farthest, t []int64, v []float64, reach float64) bool {
	if math.Abs(tr.anchor.V) >= minute || tr.anchor.V == 0 && v[0] == 0 && v[len(v)-1] == 0 { // zeros are as quick as they are
		return false
	}
	rise := tr.rise.Float(vector.ScaleBits + magnifyBits)
	if math.Abs(rise) >= 1 || !areMinute(v) {
		return false
	}
	l := tr.lineOf(magnified(tr.anchor.V), rise)
	tr.magnified = magnify(tr.magnified, v)
	f.Find(t, tr.magnified, &l.Line, reach, 2*l.slop(reach))
	return true
}
