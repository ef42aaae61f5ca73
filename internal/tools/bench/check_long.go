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

// ranks returns how many points come before each multiple of a step inside the range.
func (s *longSeries) ranks(ctx context.Context, step int64) ([]int64, error) {
	first := s.start - int64(chart.Past(s.start, uint64(step))) + step
	ranks := make([]int64, (s.end-first+step-1)/step)
	err := eachInParallel(ctx, len(ranks), func(k int, b *buffer) error {
		at := first + int64(k)*step
		stretch := int((at - s.start) / s.step)
		s.appendStretch(b, stretch)
		within, _ := slices.BinarySearch(b.t, at)
		ranks[k] = s.before[stretch] + int64(within)
		return nil
	})
	return ranks, err
}

// checkByBucket checks a chart by lttb or on the grid, holding only a few buckets at a time.
func (c *checker) checkByBucket(ctx context.Context, a claim) error {
	s, err := newLongSeries(ctx, c.fleet, a.series, c.keptFrom(a), a.storedUntil())
	if err != nil {
		return err
	}
	n, m := s.before[len(s.before)-1], int64(c.points)
	switch {
	case n != a.rawPoints:
		return fmt.Errorf("raw_points is %d, want %d", a.rawPoints, n)
	case a.method != chart.LTTB && a.step == 0 || n <= m || n/m > wholePoints:
		return errTooLong
	}
	var edges []int64 // the index at which each bucket starts, and then n
	if a.method == chart.LTTB {
		for i := range m - 2 {
			edges = append(edges, 1+i*(n-2)/(m-2))
		}
	} else if edges, err = s.ranks(ctx, int64(a.step)); err != nil {
		return err
	}
	edges = append(edges, 0, n)
	check := s.checkColumns
	if a.method != chart.M4 {
		edges, check = append(edges, 1, n-1), s.checkWalk
	}
	slices.Sort(edges)
	return check(ctx, a, slices.Compact(edges))
}

// checkWalk checks each LTTB pick given the one before it, which by induction checks them all.
func (s *longSeries) checkWalk(ctx context.Context, a claim, edges []int64) error {
	if len(a.t) != len(edges)-1 {
		return fmt.Errorf("%d points came, want %d", len(a.t), len(edges)-1)
	}
	return eachInParallel(ctx, len(a.t), func(k int, b *buffer) error {
		if k == 0 || k == len(a.t)-1 {
			t, v := s.read(b, edges[k], edges[k+1])
			return a.mustHave(k, t[0], v[0])
		}
		t, v := s.read(b, edges[k]-1, edges[k+2])
		t[0], v[0] = a.t[k-1], a.v[k-1]
		pick := reference.Pick(t, v, 1+int(edges[k+1]-edges[k]))
		return a.mustHave(k, t[pick], v[pick])
	})
}

func (s *longSeries) checkColumns(ctx context.Context, a claim, edges []int64) error {
	times, values := make([][]int64, len(edges)-1), make([][]float64, len(edges)-1)
	err := eachInParallel(ctx, len(times), func(k int, b *buffer) error {
		t, v := s.read(b, edges[k], edges[k+1])
		times[k], values[k] = reference.OnGrid(chart.M4, t, v, a.grid(), 1)
		return nil
	})
	if err != nil {
		return err
	}
	return a.mustBe(slices.Concat(times...), slices.Concat(values...))
}
