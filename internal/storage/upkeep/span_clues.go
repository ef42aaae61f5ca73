package upkeep

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// The runs of old slices are in manifests. So a survey is made only where the slices' outlines say that it may find work.

// clues is what the outlines within one of the widest spans show.
type clues struct {
	added    uint64 // the last entry that brought points to a span that is old enough to matter
	raced    uint64 // the last that brought them beside a wide slice, which its job did not know of
	suspects []cluster.FileID
}

// matters reports whether the slices of a span are wide, or old enough to become so.
func (r *spanRule) matters(span cluster.Span) bool {
	return span.Length > 1 || r.ripe(cluster.SpanAround(span.First, cluster.SpanStep))
}

// cluesIn takes the shortest retention of any series, or zero if all keep their points forever.
func (r *spanRule) cluesIn(files []*file, leastKeep int64) (c clues) {
	wide := slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.Span().Length == 1 })
	for _, f := range files {
		span := f.Span()
		if !r.matters(span) {
			continue
		}
		c.added = max(c.added, f.Added)
		// Only its runs can tell whether a wide slice gives a node all of a series.
		suspect := r.mayJoin(f, files) || span.Length > 1 && (!f.Ref.Offloaded() || r.mayOutgrow(f, wide) || r.outlasts(span, leastKeep))
		for _, other := range wide {
			// One of the two has points that came after the job of the other began.
			unaware := f.Added > other.Ref.ID.Job || other.Added > f.Ref.ID.Job
			if other.Span().Length <= span.Length || !overlap(f, other) || !unaware {
				continue
			}
			suspect = true
			if f.Ref.ID.Job < listedAt(other) && other.Ref.ID.Job < listedAt(f) {
				c.raced = max(c.raced, listedAt(f), listedAt(other))
			}
		}
		if suspect {
			c.suspects = append(c.suspects, f.Ref.ID)
		}
	}
	return c
}

// listedAt returns the index at which a slice's job ended.
func listedAt(f *file) uint64 { return max(f.From, f.Added) }

func overlap(a, b *file) bool {
	return a.First <= b.Last && b.First <= a.Last && a.FirstSeries <= b.LastSeries && b.FirstSeries <= a.LastSeries
}

// mayJoin reports whether a slice's shortest run may be due in a wider span that has other slices.
func (r *spanRule) mayJoin(f *file, all []*file) bool {
	shortest := f.LongestRun
	if f.Series > 1 {
		shortest = (f.Points - f.LongestRun) / (f.Series - 1) // or less
	}
	span := f.Span()
	for length := span.Length * cluster.SpanStep; length <= cluster.WidestSpan; length *= cluster.SpanStep {
		wider := cluster.SpanAround(f.Window, length)
		if !r.ripe(wider) || shortest*(length/span.Length) > r.runPoints {
			return false
		}
		if slices.ContainsFunc(all, func(other *file) bool {
			return other.Span() != span && other.Span().Length <= length && wider.Has(other.Window)
		}) {
			return true
		}
	}
	return false
}

// mayOutgrow reports whether a series of a wide slice may have too many points in that span.
func (r *spanRule) mayOutgrow(f *file, wide []*file) bool {
	var points int64
	for _, other := range wide {
		if other.Span() == f.Span() && other.FirstSeries <= f.LastSeries && f.FirstSeries <= other.LastSeries {
			points += other.LongestRun
		}
	}
	return points > tolerance*r.runPoints
}
