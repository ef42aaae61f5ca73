package state

import (
	"math"
	"slices"
	"sort"
)

// axis is the times of points that came in time order, and the log index of each. Both ascend. The series of
// a device usually report together, so they share one axis: each uses as much of its start as it has values.
// An axis only ever grows, so readers may keep slices of it without a lock.
type axis struct {
	t     []int64
	index []uint64
	rest  *axis // during a seal: what is left of it
}

// head is the unsealed points of one series. Points that come in time order are appended to v and the axis.
// The others form sorted runs, each at least twice as long as the next, so any order costs O(log n) a point.
type head struct {
	axis *axis
	v    []float64
	last int64 // no point is later; valid if the head has any
	late [][]point
}

// The memory that the parts of a head take.
const (
	valueBytes = 8
	tickBytes  = 16
	pointBytes = 24
)

func (h *head) empty() bool { return len(h.v) == 0 && len(h.late) == 0 }

// endsBefore reports whether all points are earlier than t.
func (h *head) endsBefore(t int64) bool { return h.last < t || h.empty() }

// extend appends ascending points that are later than all others, and returns the bytes that they take.
// neighbour is the axis of the series that was written just before, or nil.
func (h *head) extend(t []int64, v []float64, index uint64, neighbour *axis) (bytes int) {
	n := len(h.v)
	if n == 0 && neighbour != nil && len(neighbour.t) > 0 && neighbour.continuesWith(0, t, index) {
		h.axis = neighbour
	} else if h.axis == nil || !h.axis.continuesWith(n, t, index) {
		own := new(axis)
		if n > 0 {
			own.t, own.index = slices.Clone(h.axis.t[:n]), slices.Clone(h.axis.index[:n])
		}
		h.axis, bytes = own, n*tickBytes
	}
	if a := h.axis; len(a.t) < n+len(t) {
		more := t[len(a.t)-n:]
		a.t = append(a.t, more...)
		for range more {
			a.index = append(a.index, index)
		}
		bytes += len(more) * tickBytes
	}
	if len(v) == 1 {
		h.v = append(h.v, v[0]) // the usual case, without a call
	} else {
		h.v = append(h.v, v...)
	}
	h.last = t[len(t)-1]
	return bytes + len(v)*valueBytes
}

// continuesWith reports whether all that the axis has from place n on agrees with t and index.
func (a *axis) continuesWith(n int, t []int64, index uint64) bool {
	for i := range min(len(t), len(a.t)-n) {
		if a.t[n+i] != t[i] || a.index[n+i] != index {
			return false
		}
	}
	return true
}

// insert adds sorted points that are earlier than the last, at times that the head lacks.
func (h *head) insert(points []point) (bytes int) {
	run := slices.Clone(points)
	for k := len(h.late) - 1; k >= 0 && len(h.late[k]) < 2*len(run); k-- {
		run = mergeInto(h.late[k], run)
		h.late[k], h.late = nil, h.late[:k]
	}
	h.late = append(h.late, run)
	return len(points) * pointBytes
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
	for _, run := range h.late {
		if t < run[0].t || t > run[len(run)-1].t {
			continue
		}
		if p := run[firstFrom(run, t)]; p.t == t {
			return p.v, true
		}
	}
	return 0, false
}

// holds reports whether a point in [first, last] was written after index after, and no later than upTo.
func (h *head) holds(first, last int64, after, upTo uint64) bool {
	if i, j := h.span(first, last, upTo); i < j && h.axis.index[j-1] > after {
		return true
	}
	for _, run := range h.late {
		if slices.ContainsFunc(within(run, first, last), func(p point) bool { return p.index > after && p.index <= upTo }) {
			return true
		}
	}
	return false
}

// columns returns the points in [first, last] written by index upTo, in time order, with the index of each.
// The slices never change, and the caller must not change them.
func (h *head) columns(first, last int64, upTo uint64) (t []int64, v []float64, index []uint64) {
	if i, j := h.span(first, last, upTo); i < j {
		t, v, index = h.axis.t[i:j:j], h.v[i:j:j], h.axis.index[i:j:j]
	}
	late := slices.DeleteFunc(h.latePoints(first, last), func(p point) bool { return p.index > upTo })
	if len(late) == 0 {
		return t, v, index
	}
	n := len(t) + len(late)
	allT, allV, allIndex := make([]int64, n), make([]float64, n), make([]uint64, n)
	for k, i := 0, 0; k < n; k++ {
		if len(late) == 0 || i < len(t) && t[i] < late[0].t {
			allT[k], allV[k], allIndex[k] = t[i], v[i], index[i]
			i++
		} else {
			allT[k], allV[k], allIndex[k] = late[0].t, late[0].v, late[0].index
			late = late[1:]
		}
	}
	return allT, allV, allIndex
}

// latePoints returns a sorted copy of the late points in [first, last].
func (h *head) latePoints(first, last int64) (points []point) {
	for _, run := range slices.Backward(h.late) {
		points = mergeInto(points, within(run, first, last))
	}
	return points
}

// drop removes the points written by index upTo, and returns the bytes that the others take. A seal calls
// it on every head. A series in steady use gets room for as many points as it had.
func (h *head) drop(upTo uint64) (bytes int) {
	late := slices.DeleteFunc(h.latePoints(math.MinInt64, math.MaxInt64), func(p point) bool { return p.index <= upTo })
	if h.late = nil; len(late) > 0 {
		h.late = [][]point{late}
	}
	if len(h.v) == 0 {
		h.axis, h.v = nil, nil
		return len(late) * pointBytes
	}
	a := h.axis
	sealed := sort.Search(len(a.index), func(k int) bool { return a.index[k] > upTo })
	if a.rest == nil {
		a.rest = &axis{t: remainder(a.t, sealed), index: remainder(a.index, sealed)}
		bytes = len(a.rest.t) * tickBytes
	}
	h.axis, h.v = a.rest, remainder(h.v, min(sealed, len(h.v)))
	return bytes + len(h.v)*valueBytes + len(late)*pointBytes
}

// maxSpareRoom limits the room that a head keeps for points that may never come.
const maxSpareRoom = 1024

func remainder[T any](s []T, from int) []T {
	room := max(len(s)-from, min(len(s)+len(s)/16, maxSpareRoom))
	return append(make([]T, 0, room), s[from:]...)
}
