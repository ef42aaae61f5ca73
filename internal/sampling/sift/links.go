package sift

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
)

// mostBridging is how many short stretches in a row become links too, where they lie between two long ones.
const mostBridging = 5

// stretch is the points [first, last] of a page, which lie on a line as a link's do.
type stretch struct {
	first, last int
	kind        slice.LinkKind
}

// linker chooses a page's links: the long straight stretches, and the few short ones that join those, as at a step.
type linker struct {
	links []stretch        // in order; a link may begin with the last point of the one before
	steps []slice.LinkKind // for each point, the link that leads on from it; empty if there are no links
	t     []int64
	v     []float64
	least int // steps in a long stretch
}

// find chooses the links among some points.
func (l *linker) find(t []int64, v []float64, least int) {
	l.t, l.v, l.least = t, v, least
	l.clear()
	if !l.mayHaveLong() {
		return
	}
	var short [mostBridging]stretch
	shorts := 0
	for at := 0; at < len(t)-1; {
		s := l.stretchFrom(at)
		at = s.last
		if s.last-s.first < least {
			short[shorts%mostBridging], shorts = s, shorts+1
			continue
		}
		if shorts <= mostBridging {
			l.links = append(l.links, short[:shorts]...)
		}
		l.links, shorts = append(l.links, s), 0
	}
	if len(l.links) == 0 {
		return
	}
	if shorts <= mostBridging {
		l.links = append(l.links, short[:shorts]...)
	}
	l.markSteps()
}

func (l *linker) clear() { l.links, l.steps = l.links[:0], l.steps[:0] }

// mayHaveLong looks at a few points of every place where a long stretch could lie. Most noisy pages end here.
func (l *linker) mayHaveLong() bool {
	v, half := l.v, max(l.least/2, 1)
	for i := 0; i+half < len(v); i += half {
		rise, middle := v[i+1]-v[i], i+half/2
		if v[middle+1]-v[middle] == rise && v[i+half]-v[i+half-1] == rise && v[i+half]-v[i] == rise*float64(half) {
			return true
		}
	}
	return false
}

// stretchFrom returns the straight stretch that begins at a point. It prefers even links, which spare the leaves.
func (l *linker) stretchFrom(first int) stretch {
	last := l.evenEnd(first)
	if last-first >= l.least || !l.isLevel(first) || !l.isLevel(last) {
		return stretch{first, last, slice.EvenLink}
	}
	for l.isLevel(last) {
		next := l.evenEnd(last)
		if next-last >= l.least {
			break
		}
		last = next
	}
	if last == l.evenEnd(first) {
		return stretch{first, last, slice.EvenLink}
	}
	return stretch{first, last, slice.LevelLink}
}

// isLevel reports whether point i has a next with the same bits.
func (l *linker) isLevel(i int) bool {
	return i+1 < len(l.v) && math.Float64bits(l.v[i]) == math.Float64bits(l.v[i+1])
}

// evenEnd returns the last point of the longest even link from a point. Any two neighbours make one.
func (l *linker) evenEnd(first int) int {
	t, v, last := l.t, l.v, first+1
	step, rise := t[last]-t[first], v[last]-v[first]
	if l.isLevel(first) {
		for l.isLevel(last) && t[last+1]-t[last] == step {
			last++
		}
		return last
	}
	for last+1 < len(v) && v[last+1]-v[last] == rise && t[last+1]-t[last] == step &&
		isWhole(v[last-1]) && isWhole(v[last]) && isWhole(v[last+1]) {
		last++
	}
	return last
}

// isWhole reports whether a link that is not level can have a value. It cannot give -0.0.
func isWhole(v float64) bool {
	return math.Abs(v) < slice.MaxLinkedValue && math.Float64bits(float64(int64(v))) == math.Float64bits(v)
}

func (l *linker) markSteps() {
	n := len(l.t)
	l.steps = slices.Grow(l.steps, n)[:n]
	clear(l.steps)
	for _, s := range l.links {
		for i := s.first; i < s.last; i++ {
			l.steps[i] = s.kind
		}
	}
	l.steps[n-1] = l.steps[n-2] // which tells a reader that the last candidate ends the page
}

// leadsOn reports whether a link leads on from point i. If so, the point is that link's first, or is implied by it.
func (l *linker) leadsOn(i int) bool { return len(l.steps) > 0 && l.steps[i] != slice.NoLink }

// holds reports whether links hold the points [i, j), and join them to their neighbours in the page.
func (l *linker) holds(i, j int) bool {
	return len(l.steps) > 0 && !slices.Contains(l.steps[max(i-1, 0):j], slice.NoLink)
}

// appendEnds appends the links' ends among the points [i, j), less origin. One that two links share comes twice.
func (l *linker) appendEnds(dst []int32, i, j, origin int) []int32 {
	from, _ := slices.BinarySearchFunc(l.links, i, func(s stretch, i int) int { return s.last - i })
	for _, s := range l.links[from:] {
		if s.first >= j {
			break
		}
		if s.first >= i {
			dst = append(dst, int32(s.first-origin))
		}
		if s.last < j {
			dst = append(dst, int32(s.last-origin))
		}
	}
	return dst
}
