package wire

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// SpecOf is the form in which a stitch.Spec travels.
func SpecOf(s *stitch.Spec) Spec {
	return Spec{string(s.Method), s.Start, s.End, s.Points, s.GapNanos, s.MaxGaps, aggregationOf(s.Aggregation)}
}

// Stitch undoes SpecOf.
func (s *Spec) Stitch() *stitch.Spec {
	return &stitch.Spec{
		Method: chart.Method(s.Method), Start: s.Start, End: s.End, Points: s.Points, GapNanos: s.GapNanos, MaxGaps: s.MaxGaps,
		Aggregation: s.Aggregation.model(),
	}
}

// LastSegment returns a plan's last segment, and where its points begin in Loose.
func (p *SeriesPlan) LastSegment() (*Segment, int) {
	s := &p.Segments[len(p.Segments)-1]
	return s, len(p.Loose) - int(s.Loose)*stitch.PointBytes
}

// IsAfter reports whether s comes after mark. Everything is after the zero Series.
func IsAfter(s, mark series.Series) bool {
	return mark == series.Series{} || series.Compare(s, mark) > 0
}

// SortedSet sorts names in place, and drops the repeats.
func SortedSet(all []series.Series) []series.Series {
	slices.SortFunc(all, series.Compare)
	return slices.Compact(all)
}
