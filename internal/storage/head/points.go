package head

import (
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/base/buffers"
)

// Timed is something at a time.
type Timed[V any] struct {
	T int64
	V V
}

// Point is a value at a time.
type Point = Timed[float64]

// firstFrom returns the place of the first point at t or later.
func firstFrom[V any](run []Timed[V], t int64) int {
	return sort.Search(len(run), func(i int) bool { return run[i].T >= t })
}

// Within returns the part of a sorted run that lies in [first, last].
func Within[V any](run []Timed[V], first, last int64) []Timed[V] {
	if len(run) > 0 && run[0].T < first {
		run = run[firstFrom(run, first):]
	}
	if len(run) > 0 && run[len(run)-1].T > last {
		run = run[:firstFrom(run, last+1)]
	}
	return run
}

// SortByTime merges the stretches that ascend. Late points come as a few of those, one for each write.
// SortByTime sorts in place.
func SortByTime[V any](run []Timed[V]) {
	var ends []int
	for i := 1; i < len(run); i++ {
		if run[i].T < run[i-1].T {
			ends = append(ends, i)
		}
	}
	var later []Timed[V]
	for len(ends) > 0 {
		ends = append(ends, len(run))
		from, merged := 0, ends[:0]
		for i := 0; i+1 < len(ends); i += 2 {
			later = append(later[:0], run[ends[i]:ends[i+1]]...)
			MergeInto(run[from:ends[i]], later) // in place, as the rest of run is its capacity
			from = ends[i+1]
			if from < len(run) {
				merged = append(merged, from)
			}
		}
		ends = merged
	}
}

// sorter sorts things that mostly come in time order.
type sorter[V any] struct{ inOrder, late []Timed[V] }

func (s *sorter[V]) reset() { s.inOrder, s.late = s.inOrder[:0], s.late[:0] }

func (s *sorter[V]) add(t int64, v V) {
	if n := len(s.inOrder); n == 0 || t > s.inOrder[n-1].T {
		s.inOrder = append(s.inOrder, Timed[V]{t, v})
	} else {
		s.late = append(s.late, Timed[V]{t, v})
	}
}

// sorted returns all that was added, until the next reset.
func (s *sorter[V]) sorted() []Timed[V] {
	SortByTime(s.late)
	s.inOrder, s.late = MergeInto(s.inOrder, s.late), s.late[:0]
	return s.inOrder
}

// Span returns the places of the ascending times that lie in [first, last]. If there are none, to may be below from.
func Span(t []int64, first, last int64) (from, to int) {
	to = len(t)
	if to > 0 && t[0] < first {
		from, _ = slices.BinarySearch(t, first)
	}
	if to > 0 && t[to-1] > last {
		to, _ = slices.BinarySearch(t, last+1)
	}
	return from, to
}

// MergeInto merges sorted src into sorted dst, from the back, so that it needs no other memory.
func MergeInto[V any](dst, src []Timed[V]) []Timed[V] {
	i, j := len(dst)-1, len(src)-1
	dst = append(dst, src...)
	if i < 0 || j < 0 || dst[i].T < src[0].T {
		return dst
	}
	for k := len(dst) - 1; j >= 0; k-- {
		if i >= 0 && dst[i].T > src[j].T {
			dst[k] = dst[i]
			i--
		} else {
			dst[k] = src[j]
			j--
		}
	}
	return dst
}

// AppendColumns appends the times and the values of some points.
func AppendColumns(t []int64, v []float64, points []Point) ([]int64, []float64) {
	n := len(t)
	t, v = buffers.Grow(t, len(points))[:n+len(points)], buffers.Grow(v, len(points))[:n+len(points)]
	for i, p := range points {
		t[n+i], v[n+i] = p.T, p.V
	}
	return t, v
}

// AppendPoints appends those that visible allows, or all if it is nil.
func AppendPoints(points []Point, t []int64, v []float64, visible []bool) []Point {
	points = buffers.Grow(points, len(t))
	for i := range t {
		if visible == nil || visible[i] {
			points = append(points, Point{T: t[i], V: v[i]})
		}
	}
	return points
}
