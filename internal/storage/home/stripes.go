package home

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/upkeep"
)

// leastJoiningShare is the least part of a full file that a series' new points must be to join a stripe.
// A query copies shorter runs cheaply, and scattered late points would otherwise make many files.
const leastJoiningShare = 8 << 10

// stripeFinder finds the new points of one job that must lie by their stripe: see upkeep.Striped.
type stripeFinder struct {
	replica *replica
	layout  *placement.Layout
	spans   map[cluster.Span]*stripedSpan
}

type stripedSpan struct {
	striped upkeep.Striped
	next    uint64 // one more than the last series that was asked about
	joins   bool   // the answer, which holds for the rest of that series so that its runs do not interleave
}

// joins takes the series of each span in order.
func (f *stripeFinder) joins(span cluster.Span, series uint32, t []int64) bool {
	r := f.replica
	if !f.layout.HasStripes(r.group, span.Pivot()) {
		return false
	}
	s := f.spans[span]
	if s == nil {
		if s = (&stripedSpan{striped: upkeep.StripedIn(f.layout, r.state, r.group, span)}); f.spans == nil {
			f.spans = map[cluster.Span]*stripedSpan{}
		}
		f.spans[span] = s
	}
	if next := uint64(series) + 1; s.next != next {
		points := cluster.Extent{First: t[0], Last: t[len(t)-1], FirstSeries: series, LastSeries: series}
		s.next, s.joins = next, len(t) >= r.svc.Tuning.FilePoints/leastJoiningShare && s.striped.Meet(points)
	}
	return s.joins
}
