package wire

import (
	"iter"

	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// SpecOf is the form in which a stitch.Spec travels.
func SpecOf(s *stitch.Spec) Spec {
	return Spec{string(s.Method), s.Start, s.End, s.Points, s.GapNanos, s.MaxGaps, aggregationOf(s.Aggregation), s.Step}
}

// Stitch undoes SpecOf.
func (s *Spec) Stitch() *stitch.Spec {
	return &stitch.Spec{
		Method: chart.Method(s.Method), Start: s.Start, End: s.End, Points: s.Points, GapNanos: s.GapNanos, MaxGaps: s.MaxGaps,
		Aggregation: s.Aggregation.model(), Step: s.Step,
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

// UsualNameBytes is the NameBytes that a listing allows for each name that it asks for.
const UsualNameBytes = 256

// NameBytes returns the memory that a listed name takes at a gateway: in its reply, decoded, and in the answer.
func NameBytes(s series.Series) int64 { return int64(96 + 2*(len(s.Name)+len(s.Device))) }

// FirstNames returns as many names as a group sends when it is asked for limit: fewer, if they are long. full says that
// it would send no more if it had more.
func FirstNames(names []series.Series, limit int) (first []series.Series, full bool) {
	left := min(int64(limit), 1<<32) * UsualNameBytes
	for i, s := range names {
		left -= NameBytes(s)
		if left <= 0 || i+1 == limit {
			return names[:i+1], true
		}
	}
	return names, false
}

// SortedSet sorts names in place, and drops the repeats.
func SortedSet(all []series.Series) []series.Series {
	slices.SortFunc(all, series.Compare)
	return slices.Compact(all)
}

// Stitch returns a segment that lies in a piece.
func (s *Segment) Stitch(in int) stitch.Segment {
	shape := stitch.Piece{First: s.First, Last: s.Last, Count: s.Count, Excess: s.Excess, Exact: s.Exact}
	return stitch.Segment{Piece: shape, In: in, Stored: s.Stored, Expired: s.Expired, Joined: s.Joined != 0}
}

// AppendSegments appends the series' segments, as those of one piece.
func (p *SeriesPlan) AppendSegments(dst []stitch.Segment) []stitch.Segment {
	for i := range p.Segments {
		dst = append(dst, p.Segments[i].Stitch(0))
	}
	return dst
}

// RunsOf yields the first run of each segment that is Stored, or all runs of the others, each with its segment.
func (p *SeriesPlan) RunsOf(stored bool) iter.Seq2[*Segment, uint32] {
	return func(yield func(*Segment, uint32) bool) {
		runs := p.Runs
		for i := range p.Segments {
			s := &p.Segments[i]
			for k := 0; k < int(s.Runs) && s.Stored == stored && (k == 0 || !stored); k++ {
				if !yield(s, runs[k]) {
					return
				}
			}
			runs = runs[s.Runs:]
		}
	}
}

// Replace puts a series' line in place of its plan.
func (p *SeriesPlan) Replace(line []byte) {
	raw, slices := p.Size()
	*p = SeriesPlan{ID: p.ID, Series: p.Series, Drawn: Drawn{line, raw, slices}}
}

func aggregationOf(a *chart.Aggregation) *Aggregation {
	if a == nil {
		return nil
	}
	return &Aggregation{uint8(a.Functions), a.Every, a.Offset, a.Edges, false}
}

func (a *Aggregation) model() *chart.Aggregation {
	if a == nil {
		return nil
	}
	windows := chart.Windows{Every: a.Every, Offset: a.Offset, Edges: a.Edges}
	return &chart.Aggregation{Windows: windows, Functions: chart.Functions(a.Functions)}
}
