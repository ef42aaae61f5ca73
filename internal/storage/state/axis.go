package state

import (
	"cmp"
	"slices"
	"sort"
)

// axis is the times of some points in the order they came, and the log index of each. No time repeats. The
// series of a device usually report together, so they share one axis: each uses as much of its start as it has
// values. t and index only ever grow, so readers may keep slices of them without a lock.
type axis struct {
	t     []int64
	index []uint64
	rest  *axis // during a seal: what is left of it

	// An axis of late points also has its first sorted places in runs that are sorted by time. Each run is at
	// least twice as long as the next, so any order costs O(log n) a time, once for all its series.
	runs   [][]tick
	sorted int
}

// tick is a time and its place in an axis.
type tick = timed[int]

// column is the values of one series along an axis.
type column struct {
	axis *axis
	v    []float64
}

// The memory that the parts of a head take.
const (
	valueBytes = 8
	tickBytes  = 16
	axisBytes  = 96
)

// extend appends points, and returns the bytes that they take. neighbour is the axis of the series that was
// written just before, or nil.
func (c *column) extend(t []int64, v []float64, index uint64, neighbour *axis) (bytes int) {
	n := len(c.v)
	if n == 0 && neighbour != nil && len(neighbour.t) > 0 && neighbour.continuesWith(0, t, index) {
		c.axis = neighbour
	} else if c.axis == nil || !c.axis.continuesWith(n, t, index) {
		own := new(axis)
		if n > 0 {
			own.t, own.index = slices.Clone(c.axis.t[:n]), slices.Clone(c.axis.index[:n])
		}
		c.axis, bytes = own, axisBytes+n*tickBytes
	}
	if a := c.axis; len(a.t) < n+len(t) {
		more := t[len(a.t)-n:]
		a.t = append(a.t, more...)
		for range more {
			a.index = append(a.index, index)
		}
		bytes += len(more) * tickBytes
	}
	c.v = append(c.v, v...)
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

// sortTail adds the places that the runs lack, and returns the bytes that they take.
func (a *axis) sortTail() (bytes int) {
	if a.sorted == len(a.t) {
		return 0
	}
	run := make([]tick, len(a.t)-a.sorted)
	for i := range run {
		run[i] = tick{a.t[a.sorted+i], a.sorted + i}
	}
	slices.SortFunc(run, func(x, y tick) int { return cmp.Compare(x.t, y.t) })
	bytes, a.sorted = len(run)*tickBytes, len(a.t)
	for k := len(a.runs) - 1; k >= 0 && len(a.runs[k]) < 2*len(run); k-- {
		run = mergeInto(a.runs[k], run)
		a.runs[k], a.runs = nil, a.runs[:k]
	}
	a.runs = append(a.runs, run)
	return bytes
}

// runs returns the sorted runs of a late column's axis. They may hold places that the column lacks.
func (c *column) runs() [][]tick {
	if len(c.v) == 0 {
		return nil
	}
	return c.axis.runs
}

// drop removes the points written by index upTo, and returns the bytes that the others take. A series in
// steady use gets room for as many points as it had.
func (c *column) drop(upTo uint64) (bytes int) {
	if len(c.v) == 0 {
		*c = column{}
		return 0
	}
	a := c.axis
	sealed := sort.Search(len(a.index), func(k int) bool { return a.index[k] > upTo })
	if a.rest == nil {
		a.rest = &axis{t: remainder(a.t, sealed), index: remainder(a.index, sealed)}
		bytes = min(len(a.rest.t), 1)*axisBytes + len(a.rest.t)*tickBytes
	}
	c.axis, c.v = a.rest, remainder(c.v, min(sealed, len(c.v)))
	return bytes + len(c.v)*valueBytes
}

// maxSpareRoom limits the room that a head keeps for points that may never come.
const maxSpareRoom = 1024

func remainder[T any](s []T, from int) []T {
	room := max(len(s)-from, min(len(s)+len(s)/16, maxSpareRoom))
	return append(make([]T, 0, room), s[from:]...)
}
