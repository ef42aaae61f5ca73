package state

import (
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/base/buffers"
)

// timed is something at a time.
type timed[V any] struct {
	t int64
	v V
}

type point = timed[float64]

// firstFrom returns the place of the first point at t or later.
func firstFrom[V any](run []timed[V], t int64) int {
	return sort.Search(len(run), func(i int) bool { return run[i].t >= t })
}

func within[V any](run []timed[V], first, last int64) []timed[V] {
	if len(run) > 0 && run[0].t < first {
		run = run[firstFrom(run, first):]
	}
	if len(run) > 0 && run[len(run)-1].t > last {
		run = run[:firstFrom(run, last+1)]
	}
	return run
}

// sortByTime merges the stretches that ascend. Late points come as a few of those, one for each write.
func sortByTime[V any](run []timed[V]) {
	var ends []int
	for i := 1; i < len(run); i++ {
		if run[i].t < run[i-1].t {
			ends = append(ends, i)
		}
	}
	var later []timed[V]
	for len(ends) > 0 {
		ends = append(ends, len(run))
		from, merged := 0, ends[:0]
		for i := 0; i+1 < len(ends); i += 2 {
			later = append(later[:0], run[ends[i]:ends[i+1]]...)
			mergeInto(run[from:ends[i]], later) // in place, as the rest of run is its capacity
			from = ends[i+1]
			if from < len(run) {
				merged = append(merged, from)
			}
		}
		ends = merged
	}
}

// sorter sorts things that mostly come in time order.
type sorter[V any] struct{ inOrder, late []timed[V] }

func (s *sorter[V]) reset() { s.inOrder, s.late = s.inOrder[:0], s.late[:0] }

func (s *sorter[V]) add(t int64, v V) {
	if n := len(s.inOrder); n == 0 || t > s.inOrder[n-1].t {
		s.inOrder = append(s.inOrder, timed[V]{t, v})
	} else {
		s.late = append(s.late, timed[V]{t, v})
	}
}

// sorted returns all that was added, until the next reset.
func (s *sorter[V]) sorted() []timed[V] {
	sortByTime(s.late)
	s.inOrder, s.late = mergeInto(s.inOrder, s.late), s.late[:0]
	return s.inOrder
}

// span returns the places of the ascending times that lie in [first, last]. If there are none, to may be below from.
func span(t []int64, first, last int64) (from, to int) {
	to = len(t)
	if to > 0 && t[0] < first {
		from, _ = slices.BinarySearch(t, first)
	}
	if to > 0 && t[to-1] > last {
		to, _ = slices.BinarySearch(t, last+1)
	}
	return from, to
}

// mergeInto merges sorted src into sorted dst, from the back, so that it needs no other memory.
func mergeInto[V any](dst, src []timed[V]) []timed[V] {
	i, j := len(dst)-1, len(src)-1
	dst = append(dst, src...)
	if i < 0 || j < 0 || dst[i].t < src[0].t {
		return dst
	}
	for k := len(dst) - 1; j >= 0; k-- {
		if i >= 0 && dst[i].t > src[j].t {
			dst[k] = dst[i]
			i--
		} else {
			dst[k] = src[j]
			j--
		}
	}
	return dst
}

func appendColumns(t []int64, v []float64, points []point) ([]int64, []float64) {
	n := len(t)
	t, v = buffers.Grow(t, len(points))[:n+len(points)], buffers.Grow(v, len(points))[:n+len(points)]
	for i, p := range points {
		t[n+i], v[n+i] = p.t, p.v
	}
	return t, v
}

// appendPoints appends those that visible allows, or all if it is nil.
func appendPoints(points []point, t []int64, v []float64, visible []bool) []point {
	points = buffers.Grow(points, len(t))
	for i := range t {
		if visible == nil || visible[i] {
			points = append(points, point{t: t[i], v: v[i]})
		}
	}
	return points
}
