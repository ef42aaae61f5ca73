package levels

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/sampling/sample"
)

// Walk goes on with a chart of the Line as far as it can, and reports whether the chart is then whole. The chart so far
// is empty, or has the first point and at least one pick, and so is what Walk returns. The series must have over two points.
func (l *Line) Walk(t []int64, v []float64) (_ []int64, _ []float64, done bool) {
	out := columns{t, v}
	done = len(t) == 0 && l.begin(&out)
	for moved := len(out.t) > 0; moved && !done; {
		if l.follow(&out) {
			return out.t, out.v, true
		}
		moved = false
		if s := l.spotAt(l.after(out.t[len(out.t)-1])); s >= 0 {
			moved, done = l.pick(&out, s, l.spots[s].from)
		}
	}
	if len(out.t) == 1 {
		out.truncate(0)
	}
	return out.t, out.v, done
}

// begin adds the first point, and the pick from the rest of its cell, or neither.
func (l *Line) begin(out *columns) (done bool) {
	if e, t := &l.entry, l.points.t; e.known {
		// The entry's pick looked ahead to all of the second cell, so the chart must go on after that.
		if second := l.cellEnd(t, 0); second < len(t) && l.cellEnd(t, second) < len(t) {
			out.add(e.first)
			if t[e.anchor] != e.first.T {
				out.add(l.points.at(e.anchor))
			}
		}
		return false
	}
	if l.spotAt(0) < 0 || !l.spots[0].whole {
		return false
	}
	out.add(l.points.at(0))
	moved := l.spots[0].to == 1
	if !moved {
		moved, done = l.pick(out, 0, 1)
	}
	if !moved {
		out.truncate(0)
	}
	return done
}

// follow follows the links from the latest pick, and reports whether they led to an exit.
func (l *Line) follow(out *columns) bool {
	t, v, links := l.points.t, l.points.v[:len(l.points.t)], l.links[:len(l.points.t)]
	i, found := slices.BinarySearch(t, out.t[len(out.t)-1])
	if !found {
		return false
	}
	for links[i] > 0 && int(links[i]) < len(t)-i {
		i += int(links[i])
		out.t, out.v = append(out.t, t[i]), append(out.v, v[i])
	}
	ends, k := &l.exit.ends, i-l.exit.from
	if k < 0 || k >= len(ends.t)/2 {
		return false
	}
	last := ends.at(len(ends.t) - 1)
	out.add(ends.at(2 * k))
	if pick := ends.at(2*k + 1); pick.T != last.T {
		out.add(pick)
	}
	out.add(last)
	return true
}

// spotAt returns the spot that begins with point i, or -1.
func (l *Line) spotAt(i int) int {
	s, found := slices.BinarySearchFunc(l.spots, i, func(s spot, i int) int { return cmp.Compare(s.from, i) })
	if !found {
		return -1
	}
	return s
}

// pick adds the pick of a spot, from its point from on, if its outline and the next bucket's sum are known.
func (l *Line) pick(out *columns, spot, from int) (moved, done bool) {
	s, n := &l.spots[spot], len(l.points.t)
	if !s.whole {
		return false, false
	}
	last, to := l.points.at(n-1), min(s.to, n-1)
	beforeLast := s.to < n && l.cellEnd(l.points.t, s.to) == n
	var rest sample.Sum
	next := &rest
	switch after := l.spotAt(s.to); {
	case s.to == n:
		rest.Add(last)
	case after >= 0 && l.spots[after].sum >= 0 && beforeLast:
		rest = l.sums[l.spots[after].sum]
		if rest.Count() > 1 {
			rest.Remove(last)
		}
	case after >= 0 && l.spots[after].sum >= 0:
		next = &l.sums[l.spots[after].sum]
	case after < 0 && s.next >= 0 && !beforeLast:
		next = &l.sums[s.next]
	default:
		return false, false
	}
	if from < to {
		out.add(l.points.at(from + l.picker.Pick(l.points.t[from:to], l.points.v[from:to], out.at(len(out.t)-1), next)))
	}
	if s.to == n {
		out.add(last)
	}
	return true, s.to == n
}

// Detour is for a walk that is stuck after the time of its latest pick. It returns the last time that must be walked on
// the raw points, so as to pass what is in the way and so many cells more. That is math.MaxInt64 if nothing lies beyond.
//
// Each detour takes a round or more, so one passes all obstacles if there are many.
func (l *Line) Detour(stuck int64, cells int) int64 {
	const mostAlone = 2
	t := l.points.t
	// skip returns the index of the first point that lies over so many cells after that of a time.
	skip := func(x int64, cells int) int {
		i := l.after(x)
		for ; i < len(t) && cells > 0; cells-- {
			i = l.cellEnd(t, i)
		}
		return i
	}
	first := skip(stuck, cells)
	end, obstacles := first, 0
	for _, s := range l.spots {
		if s.whole || s.until < stuck {
			continue
		}
		if s.from >= end {
			obstacles++
		}
		end = max(end, skip(s.until, cells))
		if obstacles == 0 {
			first = end
		}
	}
	if obstacles <= mostAlone {
		end = first
	}
	if end == len(t) {
		return math.MaxInt64
	}
	return floorDiv(t[end], l.step)*l.step - 1
}
