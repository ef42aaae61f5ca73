package slice

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
)

// checkOutlines compares the outline of each unit with its decoded points.
func checkOutlines(r *rand.Rand, run Run) error {
	var reader Reader
	reader.Reset(&run)
	for level := range reader.Levels() + 1 {
		for index := range unitsAt(level, run.n) {
			o, outlineErr := reader.Outline(level, index)
			t, v, err := pointsOf(&reader, level, index)
			if err := errors.Join(outlineErr, err); err != nil {
				return err
			}
			i := r.IntN(len(t))
			j := i + 1 + r.IntN(len(t)-i)
			low, high := o.Extremes(i, j)
			if low-i != slices.Index(v[i:j], slices.Min(v[i:j])) || high-i != slices.Index(v[i:j], slices.Max(v[i:j])) {
				return fmt.Errorf("level %d: the extremes of %v are at %d and %d", level, v[i:j], low-i, high-i)
			}
			if o.Time(i) != t[i] || !slices.Equal(vector.Bits(append([]float64{o.Value(i)}, o.Values(i, j)[1:]...)), vector.Bits(v[i:j])) {
				return fmt.Errorf("level %d: the points [%d, %d) of unit %d differ", level, i, j, index)
			}
		}
	}
	return nil
}

func pointsOf(r *Reader, level, index int) ([]int64, []float64, error) {
	if level == 0 {
		return r.Leaf(index)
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
