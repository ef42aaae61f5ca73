package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// stretchPoints is about how many points lie between two entries of a longSeries' index.
const stretchPoints = 1 << 14

// longSeries reads by index a range of a series that is too long to hold.
type longSeries struct {
	fleet            *fleet.Fleet
	series           int
	start, end, step int64
	before           []int64 // how many points come before each stretch, and then how many there are
}

// buffer is a worker's points.
type buffer struct {
	t []int64
	v []float64
}

// eachInParallel calls do for the numbers below n, on all cores.
func eachInParallel(ctx context.Context, n int, do func(i int, b *buffer) error) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			var b buffer
			for i := int(next.Add(1) - 1); i < n && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				b.t, b.v = b.t[:0], b.v[:0]
				if err := do(i, &b); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func newLongSeries(ctx context.Context, f *fleet.Fleet, series int, start, end int64) (*longSeries, error) {
	s := &longSeries{fleet: f, series: series, start: start, end: end, step: int64(stretchPoints / f.Rate(series) * 1e9)}
	s.before = make([]int64, (end-start)/s.step+2)
	err := eachInParallel(ctx, len(s.before)-1, func(i int, b *buffer) error {
		s.appendStretch(b, i)
		s.before[i+1] = int64(len(b.t))
		return nil
	})
	for i := 1; i < len(s.before); i++ {
		s.before[i] += s.before[i-1]
	}
	return s, err
}

func (s *longSeries) appendStretch(b *buffer, i int) {
	from := s.start + int64(i)*s.step
	b.t, b.v = s.fleet.Append(b.t, b.v, s.series, from, min(from+s.step, s.end))
}

// read returns points [from, to), in an empty buffer.
func (s *longSeries) read(b *buffer, from, to int64) ([]int64, []float64) {
	after, _ := slices.BinarySearch(s.before, from+1)
	base := s.before[after-1]
	for i := after - 1; s.before[i] < to; i++ {
		s.appendStretch(b, i)
	}
	return b.t[from-base : to-base], b.v[from-base : to-base]
}

// checkByBucket checks each LTTB pick given the one before it, which by induction checks them all.
func (c *checker) checkByBucket(ctx context.Context, a claim) error {
	s, err := newLongSeries(ctx, c.fleet, a.series, c.keptFrom(a), a.storedUntil())
	if err != nil {
		return err
	}
	n, m := s.before[len(s.before)-1], int64(c.points)
	switch {
	case n != a.rawPoints:
		return fmt.Errorf("raw_points is %d, want %d", a.rawPoints, n)
	case a.method != chart.LTTB || n <= m || n/m > wholePoints:
		return errTooLong
	case len(a.t) != c.points:
		return fmt.Errorf("%d points came, want %d", len(a.t), m)
	}
	edge := func(i int) int64 { return min(n, 1+int64(i)*(n-2)/(m-2)) }
	return eachInParallel(ctx, c.points, func(k int, b *buffer) error {
		if k == 0 || k == c.points-1 {
			i := min(int64(k), 1) * (n - 1)
			t, v := s.read(b, i, i+1)
			return a.mustHave(k, t[0], v[0])
		}
		t, v := s.read(b, edge(k-1)-1, edge(k+1))
		t[0], v[0] = a.t[k-1], a.v[k-1]
		pick := reference.Pick(t, v, 1+int(edge(k)-edge(k-1)))
		return a.mustHave(k, t[pick], v[pick])
	})
}
