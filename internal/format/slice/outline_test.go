package slice

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
)

// checkOutlines compares the outline of each unit with its decoded points.
func checkOutlines(r *rand.Rand, run Run) error {
	var reader, other Reader
	reader.Reset(&run)
	other.Reset(&run)
	for level := range reader.Levels() + 1 {
		for index := range unitsAt(level, run.n) {
			o, outlineErr := reader.LeafOutline(index)
			if level > 0 {
				o, outlineErr = reader.PageOutline(level, index)
			}
			t, v, err := pointsOf(&other, level, index)
			if err := errors.Join(outlineErr, err); err != nil {
				return err
			}
			for range 4 {
				i := r.IntN(len(t))
				if err := checkOutline(o, t, v, i, i+1+r.IntN(min(len(t)-i, LeafLen))); err != nil {
					return fmt.Errorf("unit %d of level %d: %w", index, level, err)
				}
			}
		}
	}
	return nil
}

func checkOutline(o *Outline, t []int64, v []float64, i, j int) error {
	t, v = t[i:j], v[i:j]
	if low, high := o.Extremes(i, j); low-i != slices.Index(v, slices.Min(v)) || high-i != slices.Index(v, slices.Max(v)) {
		return fmt.Errorf("the extremes of %v are at %d and %d", v, low-i, high-i)
	}
	if o.Time(i) != t[0] || math.Float64bits(o.Value(i)) != math.Float64bits(v[0]) ||
		!slices.Equal(o.Times(i, j), t) || !slices.Equal(vector.Bits(o.Values(i, j)), vector.Bits(v)) {
		return fmt.Errorf("the points [%d, %d) differ", i, j)
	}
	wantT, wantV, least := vector.Moments(t, v)
	if sum, size := o.SumValues(i, j); o.SumTimes(i, j) != wantT || size < least*0.999 || math.Abs(sum-wantV) > size*float64(j-i)*0x1p-51 {
		return fmt.Errorf("the sums of the points [%d, %d) differ", i, j)
	}
	return nil
}

func pointsOf(r *Reader, level, index int) ([]int64, []float64, error) {
	if level == 0 {
		return r.AppendPoints(nil, nil, index*LeafLen, index*LeafLen+r.leafLen(index))
	}
	p, err := r.Page(level, index)
	if err != nil {
		return nil, nil, err
	}
	return p.T, p.V, nil
}

func TestOutlinesKeepTheOrderOfWideColumns(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		times, values := make([]int64, 20+r.IntN(1000)), []float64{}
		noise, stride, trend, unit := int64(1)<<r.IntN(33), int64(1)<<r.IntN(28), r.Int64N(1<<r.IntN(28)), 1+r.Int64N(3)
		var level int64
		for i := range times {
			level += trend + r.Int64N(stride) - stride/2
			times[i], values = int64(i), append(values, float64(unit*(level+r.Int64N(noise))))
		}
		if err := checkOutlines(r, openRun(t, build(times, values), 7)); err != nil {
			t.Fatal(err)
		}
	}
}
