package levels

import (
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Rest is what a Line had from its last settled pick on: that pick, and the last two cells. It never changes.
type Rest struct {
	ahead
	seam sample.Point
}

// Bytes returns about the memory that it takes.
func (r *Rest) Bytes() int {
	return int(unsafe.Sizeof(*r)) + 20*len(r.links) + 16*len(r.exit.ends.t) + len(r.spots)*int(unsafe.Sizeof(spot{})) + len(r.sums)*int(unsafe.Sizeof(sample.Sum{}))
}

// Suspend is Walk for a Line that has no unknown span, and that later points may follow. It returns the picks that those
// cannot change, which are all but the last two cells'. The Rest is nil if the walk did not get that far.
func (l *Line) Suspend(t []int64, v []float64) ([]int64, []float64, *Rest) {
	unsettled := len(l.links)
	for range 2 {
		if unsettled > 0 {
			unsettled = l.cellStart(unsettled - 1)
		}
	}
	if unsettled == 0 {
		return t, v, nil
	}
	// Whether the links of a closed end hold depends on what follows it.
	closes := len(l.closed) > 0 && l.closed[len(l.closed)-1].end == len(l.links)
	if closes {
		l.closed = l.closed[:len(l.closed)-1]
	}
	t, v, _ = l.Walk(t, v)
	n := slice.Search(t, floorDiv(l.points.t[unsettled], l.step)*l.step)
	if n == 0 {
		return t, v, nil
	}
	anchor, held := slices.BinarySearch(l.points.t, t[n-1])
	if !held || l.cellEnd(l.points.t, anchor) != unsettled {
		return t, v, nil
	}
	rest := l.restFrom(anchor)
	if closes {
		rest.closed = []closedEnd{{0, len(rest.links)}}
	}
	return t[:n], v[:n], rest
}

// restFrom copies the Line from a pick on. Unless a link or an exit counts the points, it keeps only their outlines.
func (l *Line) restFrom(anchor int) *Rest {
	counted := len(l.exit.ends.t) > 0 || slices.Max(l.links[anchor:]) > 0
	r, kept := &Rest{seam: l.seam}, &l.scratch
	kept.truncate(0)
	sumOf := func(i int) int {
		if i < 0 {
			return i
		}
		r.sums = append(slices.Grow(r.sums, max(0, 2-len(r.sums))), l.sums[i])
		return len(r.sums) - 1
	}
	for from := anchor; from < len(l.links); {
		to := l.cellEnd(l.points.t, from)
		c := cell{t: l.points.t[from:to], v: l.points.v[from:to]}
		spots := l.spots[max(0, len(l.spots)-2):]
		switch k := slices.IndexFunc(spots, func(s spot) bool { return s.from == from }); {
		case from == anchor && !counted:
			c.t, c.v = c.t[:1], c.v[:1]
		case from > anchor && k >= 0:
			s := spots[k]
			if s.whole && !counted {
				c.corners(&l.huller)
			}
			s.from, s.to, s.sum, s.next = len(kept.t), len(kept.t)+len(c.t), sumOf(s.sum), sumOf(s.next)
			r.spots = append(r.spots, s)
		}
		kept.t, kept.v, from = append(kept.t, c.t...), append(kept.v, c.v...), to
	}
	r.points, r.links = kept.clone(), make([]int32, len(kept.t))
	copy(r.links, l.links[anchor:])
	r.exit = exit{l.exit.from - anchor, l.exit.ends.clone()}
	return r
}

// Resume has an empty Line begin with a Rest. final says that no more points will be added.
func (l *Line) Resume(r *Rest, final bool) {
	l.points.t, l.points.v, l.links = append(l.points.t, r.points.t...), append(l.points.v, r.points.v...), append(l.links, r.links...)
	l.spots, l.sums, l.closed = append(l.spots, r.spots...), append(l.sums, r.sums...), append(l.closed, r.closed...)
	l.seam, l.joined = r.seam, true
	if ends := &l.exit.ends; final {
		l.exit.from, ends.t, ends.v = r.exit.from, append(ends.t, r.exit.ends.t...), append(ends.v, r.exit.ends.v...)
	}
}

func (c *columns) clone() columns { return columns{slices.Clone(c.t), slices.Clone(c.v)} }
