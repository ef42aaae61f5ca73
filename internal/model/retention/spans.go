package retention

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

const (
	// ExpiredSpans is how many spans a series keeps apart before its cut-off, where no point lies between them.
	ExpiredSpans = 8
	// MaxSpans is how many it keeps apart in all.
	MaxSpans = 1024

	// A gap is no more than the pause between two readings unless it is so many times as wide as their usual one.
	usualGaps = 4
)

// Before returns all the time before a cut-off.
func Before(cutoff int64) Spans {
	if cutoff == math.MinInt64 {
		return nil
	}
	return Spans{{math.MinInt64, cutoff - 1}}
}

// SpansOf returns a few spans that have some ascending times, and begin and end at such.
func SpansOf(times []int64) Spans {
	var points Spans
	for _, t := range times {
		points = points.add(Span{t, t})
	}
	if len(points) <= ExpiredSpans {
		return points
	}
	gaps := points.gaps(len(points))
	slices.Sort(gaps)
	return points.Smoothed(gaps[len(gaps)/2]).Bounded(math.MaxInt64)
}

// Meets reports whether any span has a time of [first, last]. A window that meets a lost span is final.
func (s Spans) Meets(first, last int64) bool {
	at := sort.Search(len(s), func(i int) bool { return s[i].Last >= first })
	return first <= last && at < len(s) && s[at].First <= last
}

// End returns the last time, if there is any.
func (s Spans) End() (last int64, has bool) {
	if len(s) == 0 {
		return 0, false
	}
	return s[len(s)-1].Last, true
}

// Sound reports whether spans that come from elsewhere ascend, and do not overlap.
func (s Spans) Sound() bool {
	for i, one := range s {
		if one.First > one.Last || i > 0 && one.First <= s[i-1].Last {
			return false
		}
	}
	return true
}

// add changes a list in the making, whose spans all begin no later than the next.
func (s Spans) add(next Span) Spans {
	if next.First > next.Last {
		return s
	}
	if n := len(s); n > 0 && (next.First <= s[n-1].Last || next.First-1 == s[n-1].Last) {
		s[n-1].Last = max(s[n-1].Last, next.Last)
		return s
	}
	return append(s, next)
}

// Union returns the times of both.
func (s Spans) Union(other Spans) (all Spans) {
	if len(other) == 0 {
		return s
	}
	both := slices.Concat(s, other)
	slices.SortFunc(both, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, one := range both {
		all = all.add(one)
	}
	return all
}

// Within returns the times that lie in [first, last].
func (s Spans) Within(first, last int64) (some Spans) {
	if len(s) == 0 || first <= s[0].First && s[len(s)-1].Last <= last {
		return s
	}
	for _, one := range s {
		some = some.add(Span{max(one.First, first), min(one.Last, last)})
	}
	return some
}

// Without returns the times that lie outside [first, last].
func (s Spans) Without(first, last int64) (rest Spans) {
	if !s.Meets(first, last) {
		return s
	}
	if first > math.MinInt64 {
		rest = s.Within(math.MinInt64, first-1)
	}
	if last < math.MaxInt64 {
		rest = slices.Concat(rest, s.Within(last+1, math.MaxInt64))
	}
	return rest
}

// Less returns the times that other spans do not have.
func (s Spans) Less(other Spans) Spans {
	for _, one := range other {
		s = s.Without(one.First, one.Last)
	}
	return s
}

// gaps returns the width of each gap between the first spans.
func (s Spans) gaps(spans int) (widths []uint64) {
	for i := 1; i < spans; i++ {
		widths = append(widths, uint64(s[i].First-s[i-1].Last))
	}
	return widths
}

// closing joins the spans on both sides of some gaps, which are numbered from zero.
func (s Spans) closing(closes func(gap int) bool) (joined Spans) {
	for i, one := range s {
		if i > 0 && closes(i-1) {
			joined[len(joined)-1].Last = one.Last
		} else {
			joined = append(joined, one)
		}
	}
	return joined
}

// Smoothed closes the gaps that are not much wider than the usual one between a series' points.
func (s Spans) Smoothed(usual uint64) Spans {
	widths := s.gaps(len(s))
	return s.closing(func(gap int) bool { return widths[gap]/usualGaps <= usual })
}

// Bounded closes the narrowest gaps before a cut-off until ExpiredSpans are left there. A later gap may have points, and
// is closed only past MaxSpans.
func (s Spans) Bounded(cutoff int64) Spans {
	s = s.joinFirst(sort.Search(len(s), func(i int) bool { return s[i].First > cutoff }), ExpiredSpans)
	return s.joinFirst(len(s), MaxSpans)
}

// joinFirst makes fewer of the first spans.
func (s Spans) joinFirst(spans, most int) Spans {
	if spans <= most {
		return s
	}
	widths, order := s.gaps(spans), make([]int, spans-1)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(widths[a], widths[b]) })
	closed := make([]bool, len(s))
	for _, gap := range order[:spans-most] {
		closed[gap] = true
	}
	return s.closing(func(gap int) bool { return closed[gap] })
}
