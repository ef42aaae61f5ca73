package levels

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/sampling/sample"
)

// Walk goes on with a chart of the Line as far as it can, and reports whether the chart is then whole. The chart so far
// is empty, or has the first point and at least one pick, and so is what Walk returns. The series must have over two points.
func (l *Line) Walk(t []int64, v []float64) (_ []int64, _ []float64, done bool) {
	for _, c := range l.closed {
		if times := l.points.t; c.end == len(times) || times[c.end] < l.nextEdge(times[c.end-1]) {
			clear(l.links[c.from:c.end])
		}
	}
	w := walk{Line: l, out: columns{slices.Grow(t, len(l.links)+2), slices.Grow(v, len(l.links)+2)}}
	if len(t) == 0 {
		done = w.begin()
	} else {
		w.at, w.held = slices.BinarySearch(l.points.t, t[len(t)-1])
	}
	for moved := len(w.out.t) > 0; moved && !done; {
		if w.held && w.follow() {
			return w.out.t, w.out.v, true
		}
		next := w.at + before(l.points.t[w.at:], l.nextEdge(w.out.t[len(w.out.t)-1]))
		for w.spot < len(l.spots) && l.spots[w.spot].from < next {
			w.spot++
		}
		moved = w.spot < len(l.spots) && l.spots[w.spot].from == next
		if moved {
			moved, done = w.pick(next)
		}
	}
	if len(w.out.t) == 1 {
		w.out.truncate(0)
	}
	return w.out.t, w.out.v, done
}

// walk is a Walk under way.
type walk struct {
	*Line
	out  columns
	at   int  // the first of the Line's points that is not before the latest pick
	held bool // it is that pick
	spot int  // none before it has yet to be picked from
}

func (w *walk) add(i int) {
	w.out.add(w.points.at(i))
	w.at, w.held = i, true
}

// begin adds the first point, and the pick from the rest of its cell, or neither.
func (w *walk) begin() (done bool) {
	if e, t := &w.entry, w.points.t; e.known {
		// The entry's pick looked ahead to all of the second cell, so the chart must go on after that.
		if second := w.cellEnd(t, 0); second < len(t) && w.cellEnd(t, second) < len(t) {
			if t[e.anchor] != e.first.T {
				w.out.add(e.first)
			}
			w.add(e.anchor)
		}
		return false
	}
	if len(w.spots) == 0 || w.spots[0].from != 0 || !w.spots[0].whole {
		return false
	}
	w.add(0)
	moved := w.spots[0].to == 1
	if !moved {
		moved, done = w.pick(1)
	}
	if !moved {
		w.out.truncate(0)
	}
	return done
}

// follow follows the links from the latest pick, and reports whether they led to an exit.
func (w *walk) follow() bool {
	t, v, links := w.points.t, w.points.v[:len(w.points.t)], w.links[:len(w.points.t)]
	i, n := w.at, len(w.out.t)
	outT, outV := slices.Grow(w.out.t, len(t)-i)[:n+len(t)-i], slices.Grow(w.out.v, len(t)-i)[:n+len(t)-i]
	// Each link is a load that waits for the one before, which is still quicker than guessing which are to the next point.
	for link := int(links[i]); uint(link-1) < uint(len(t)-1-i); link = int(links[i]) {
		i += link
		outT[n], outV[n] = t[i], v[i]
		n++
	}
	w.at, w.out = i, columns{outT[:n], outV[:n]}
	ends, k := &w.exit.ends, i-w.exit.from
	if k < 0 || k >= len(ends.t)/2 {
		return false
	}
	last := ends.at(len(ends.t) - 1)
	w.out.add(ends.at(2 * k))
	if pick := ends.at(2*k + 1); pick.T != last.T {
		w.out.add(pick)
	}
	w.out.add(last)
	return true
}

// pick adds the pick of the spot at hand, from its point from on, if its outline and the next bucket's sum are known.
func (w *walk) pick(from int) (moved, done bool) {
	s, t, n := &w.spots[w.spot], w.points.t, len(w.points.t)
	if !s.whole {
		return false, false
	}
	last, to := w.points.at(n-1), min(s.to, n-1)
	beforeLast := s.to < n && last.T < w.nextEdge(t[s.to])
	sum := s.next
	if k := w.spot + 1; k < len(w.spots) && w.spots[k].from == s.to {
		sum = w.spots[k].sum
	} else if beforeLast { // of which only the sum is known, and not the last point
		sum = -1
	}
	next := &w.rest
	switch {
	case s.to == n:
		w.rest = sample.Sum{}
		w.rest.Add(last)
	case sum < 0:
		return false, false
	case beforeLast && w.sums[sum].Count() > 1:
		w.rest = w.sums[sum]
		w.rest.Remove(last)
	default:
		next = &w.sums[sum]
	}
	if from < to {
		w.add(from + w.picker.Pick(t[from:to], w.points.v[from:to], w.out.at(len(w.out.t)-1), next))
	}
	if s.to == n {
		w.out.add(last)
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
