package state

import (
	"math"
	"slices"
	"sort"
)

// head is the unsealed points of one series.
type head struct {
	column        // the points that came in time order
	last   int64  // no point is later; valid if the head has any
	late   column // the others
}

// shape is all of a head but its values. Heads of one shape have the same times and indexes, so what is worked
// out for one series of a device holds for the next.
type shape struct {
	axis, lateAxis *axis
	n, lateN       int
}

func (h *head) shape() shape { return shape{h.axis, h.late.axis, len(h.v), len(h.late.v)} }

func (h *head) empty() bool { return len(h.v) == 0 && len(h.late.v) == 0 }

// endsBefore reports whether all points are earlier than t.
func (h *head) endsBefore(t int64) bool { return h.last < t || h.empty() }

// add adds ascending points at times that the head lacks, and returns the bytes that they take. neighbour is
// the head that was written just before.
func (h *head) add(t []int64, v []float64, index uint64, neighbour *head) (bytes int) {
	n := 0
	if !h.endsBefore(t[0]) {
		n = sort.Search(len(t), func(i int) bool { return h.last < t[i] })
		bytes = h.late.extend(t[:n], v[:n], index, neighbour.late.axis)
		bytes += h.late.axis.sortTail()
	}
	if n < len(t) {
		bytes += h.extend(t[n:], v[n:], index, neighbour.axis)
		h.last = t[len(t)-1]
	}
	return bytes
}

// span returns the places of the in-order points that lie in [first, last] and were written by index upTo.
func (h *head) span(first, last int64, upTo uint64) (i, j int) {
	if j = len(h.v); j == 0 {
		return 0, 0
	}
	t, index := h.axis.t, h.axis.index
	if t[j-1] > last || index[j-1] > upTo {
		j = sort.Search(j, func(k int) bool { return t[k] > last || index[k] > upTo })
	}
	if t[0] < first {
		i, _ = slices.BinarySearch(t[:j], first)
	}
	return i, j
}

func (h *head) find(t int64) (float64, bool) {
	if i, j := h.span(t, t, math.MaxUint64); i < j {
		return h.v[i], true
	}
	for _, run := range h.late.runs() {
		if i := firstFrom(run, t); i < len(run) && run[i].t == t && run[i].v < len(h.late.v) {
			return h.late.v[run[i].v], true
		}
	}
	return 0, false
}

// holds reports whether a point in [first, last] was written after index after, and no later than upTo.
func (h *head) holds(first, last int64, after, upTo uint64) bool {
	if i, j := h.span(first, last, upTo); i < j && h.axis.index[j-1] > after {
		return true
	}
	for _, run := range h.late.runs() {
		if slices.ContainsFunc(within(run, first, last), func(k tick) bool {
			return k.v < len(h.late.v) && h.late.axis.index[k.v] > after && h.late.axis.index[k.v] <= upTo
		}) {
			return true
		}
	}
	return false
}

// selection is the points of a head in [first, last] that were written by index upTo, in time order. It can be
// pointed at one head after another, which is quick while they have one shape.
type selection struct {
	first, last int64
	upTo        uint64

	// These never change, and the caller must not change them.
	t     []int64
	index []uint64

	shape shape
	i, j  int    // the span of the points that came in order
	late  []tick // the others
}

func (s *selection) of(h *head) *selection {
	if h.shape() == s.shape {
		return s
	}
	s.shape, s.t, s.index, s.late = h.shape(), nil, nil, s.late[:0]
	if s.i, s.j = h.span(s.first, s.last, s.upTo); s.i < s.j {
		s.t, s.index = h.axis.t[s.i:s.j:s.j], h.axis.index[s.i:s.j:s.j]
	}
	for _, run := range slices.Backward(h.late.runs()) {
		s.late = mergeInto(s.late, within(run, s.first, s.last))
	}
	s.late = slices.DeleteFunc(s.late, func(k tick) bool { return k.v >= len(h.late.v) || h.late.axis.index[k.v] > s.upTo })
	if len(s.late) > 0 {
		s.t, s.index = weave(s, h, s.t, h.late.axis.t), weave(s, h, s.index, h.late.axis.index)
	}
	return s
}

// values returns the values of the head that the selection was last pointed at. They never change either.
func (s *selection) values(h *head) []float64 {
	var inOrder []float64
	if s.i < s.j {
		inOrder = h.v[s.i:s.j:s.j]
	}
	if len(s.late) == 0 {
		return inOrder
	}
	return weave(s, h, inOrder, h.late.v)
}

// weave puts the selected items of a late column among those that came in order.
func weave[T any](s *selection, h *head, inOrder, late []T) []T {
	all, i := make([]T, 0, len(inOrder)+len(s.late)), 0
	for _, k := range s.late {
		for ; i < len(inOrder) && h.axis.t[s.i+i] < k.t; i++ {
			all = append(all, inOrder[i])
		}
		all = append(all, late[k.v])
	}
	return append(all, inOrder[i:]...)
}

// drop removes the points written by index upTo, and returns the bytes that the others take. A seal calls
// it on every head.
func (h *head) drop(upTo uint64) (bytes int) {
	bytes = h.column.drop(upTo) + h.late.drop(upTo)
	if h.late.axis != nil {
		bytes += h.late.axis.sortTail()
	}
	return bytes
}
