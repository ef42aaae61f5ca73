package home

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// These are the least parts of a full file that a series' new points must be.
const (
	// A query copies a shorter run cheaply, so it may lie apart from those that it overlaps.
	longShare = 8 << 10
	// A block of series with such runs will lie by its stripe once it is merged.
	denseShare = 8 * cluster.StripeSeries
)

// stripeFinder finds the new points of one job that are to lie by their stripe. Long runs join the slices that they overlap:
// see upkeep.Striped. Dense ones that overlap none begin in their stripe, or they would leave later ones behind when they move there.
type stripeFinder struct {
	replica *replica
	layout  *placement.Layout
	spans   map[cluster.Span]*stripedSpan
}

type stripedSpan struct {
	striped, others []cluster.Extent // of its slices; the others have long runs
	next            uint64           // one more than the last series that was asked about
	joins           bool             // the answer, which holds for the rest of that series so that its runs do not interleave
}

// joins takes the series of each span in order.
func (f *stripeFinder) joins(span cluster.Span, series uint32, t []int64) bool {
	if !f.layout.HasStripes(f.replica.group, span.Pivot()) {
		return false
	}
	s, full := f.of(span), f.replica.svc.Tuning.FilePoints
	if next := uint64(series) + 1; s.next != next {
		meets := cluster.Extent{First: t[0], Last: t[len(t)-1], FirstSeries: series, LastSeries: series}.Meets
		s.next, s.joins = next, len(t) >= full/longShare && slices.ContainsFunc(s.striped, meets) ||
			len(t) >= max(2, full/denseShare) && !slices.ContainsFunc(s.others, meets)
	}
	return s.joins
}

func (f *stripeFinder) of(span cluster.Span) *stripedSpan {
	if s := f.spans[span]; s != nil {
		return s
	}
	s := new(stripedSpan)
	for _, file := range f.replica.state.SlicesOnNodes(span) {
		if f.layout.StripeOf(file.Ref, file.Window, file.Extent) != 0 {
			s.striped = append(s.striped, file.Extent)
		} else if file.LongestRun >= int64(f.replica.svc.Tuning.FilePoints/longShare) {
			s.others = append(s.others, file.Extent)
		}
	}
	f.spans[span] = s
	return s
}
