package state

import (
	"slices"
	"sort"
)

// point is an unsealed point and the log index that wrote it.
type point struct {
	t     int64
	v     float64
	index uint64
}

// PointBytes is the memory that an unsealed point takes, with the spare room of a growing slice.
const PointBytes = 36

// head is the unsealed points of one series. Points that come in time order are appended to main. The
// others form sorted runs, each at least twice as long as the next, so that any order costs O(log n) a point.
type head struct {
	main []point
	late [][]point
}

func (h *head) empty() bool { return len(h.main) == 0 }

// endsBefore reports whether all points are earlier than t. No late point is later than main's last.
func (h *head) endsBefore(t int64) bool { return h.empty() || h.main[len(h.main)-1].t < t }

// runs yields main and the late runs.
func (h *head) runs(yield func([]point) bool) {
	if !yield(h.main) {
		return
	}
	for _, run := range h.late {
		if !yield(run) {
			return
		}
	}
}

func (h *head) find(t int64) (float64, bool) {
	for run := range h.runs {
		if len(run) == 0 || t < run[0].t || t > run[len(run)-1].t {
			continue
		}
		if p := run[firstFrom(run, t)]; p.t == t {
			return p.v, true
		}
	}
	return 0, false
}

// add takes sorted points whose times the head lacks.
func (h *head) add(points []point) {
	n := 0
	for n < len(points) && !h.endsBefore(points[n].t) {
		n++
	}
	h.main = append(h.main, points[n:]...)
	if n == 0 {
		return
	}
	run := slices.Clone(points[:n])
	for k := len(h.late) - 1; k >= 0 && len(h.late[k]) < 2*len(run); k-- {
		run = mergeInto(h.late[k], run)
		h.late[k], h.late = nil, h.late[:k]
	}
	h.late = append(h.late, run)
}

// holds reports whether a point in [first, last] was written after index after, and no later than upTo.
func (h *head) holds(first, last int64, after, upTo uint64) bool {
	for run := range h.runs {
		for _, p := range within(run, first, last) {
			if p.index > after && p.index <= upTo {
				return true
			}
		}
	}
	return false
}

// collect returns the points in [first, last] written by index upTo, in time order, in buf's memory.
func (h *head) collect(buf []point, first, last int64, upTo uint64) []point {
	buf = buf[:0]
	for k := len(h.late) - 1; k >= 0; k-- {
		buf = mergeInto(buf, within(h.late[k], first, last))
	}
	buf = mergeInto(buf, within(h.main, first, last))
	return slices.DeleteFunc(buf, func(p point) bool { return p.index > upTo })
}

// drop removes the points written by index upTo.
func (h *head) drop(upTo uint64) {
	used := len(h.main)
	sealed := func(p point) bool { return p.index <= upTo }
	h.main = slices.DeleteFunc(h.main, sealed)
	for _, run := range h.late {
		h.main = mergeInto(h.main, slices.DeleteFunc(run, sealed))
	}
	h.late = nil
	// A series in steady use keeps its memory for the next points.
	if used <= cap(h.main)/4 || cap(h.main) > 4096 {
		h.main = append([]point(nil), h.main...)
	}
}

// firstFrom returns the place of the first point at t or later.
func firstFrom(run []point, t int64) int {
	return sort.Search(len(run), func(i int) bool { return run[i].t >= t })
}

func within(run []point, first, last int64) []point {
	if len(run) > 0 && run[0].t < first {
		run = run[firstFrom(run, first):]
	}
	if len(run) > 0 && run[len(run)-1].t > last {
		run = run[:firstFrom(run, last+1)]
	}
	return run
}

// mergeInto merges sorted src into sorted dst, from the back, so that it needs no other memory.
func mergeInto(dst, src []point) []point {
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
