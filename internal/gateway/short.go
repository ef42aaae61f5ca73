package gateway

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A series of several pieces takes three rounds or four to each of its holders. If it is short, they can send its raw
// points in one. That saves calls only if it goes for all series of the group, which share those holders.
const (
	// shortGroup is how many raw points cost as much to send as the calls that a group saves.
	shortGroup = 48 << 10
	// mostFetchedBytes bounds what one chart samples at its gateway, on one core: about 10 ms.
	mostFetchedBytes = 12 << 20
	// groupNodes is how many nodes the cluster must have for each of a chart's groups, if those are to share few calls.
	groupNodes = 8
)

// chooseShort marks the groups whose series are to be sampled here, the shortest first. It returns the bytes that this
// may take, which are at most room.
func (q *query) chooseShort(groups []*groupPlan, room int64) (bytes int64) {
	if q.spec.Method == chart.M4 || q.holding != nil || len(groups) == 0 {
		return 0
	}
	type candidate struct {
		*groupPlan
		points, most int64
	}
	var short []candidate
	limit := min(shortGroup, shortGroup*int64(len(q.topo.Nodes))/int64(groupNodes*len(groups)))
	for _, g := range groups {
		c := candidate{groupPlan: g}
		for i := range g.Series {
			points, most := rawPoints(&g.Series[i], q.spec.Points)
			c.points, c.most = c.points+points, c.most+most
		}
		if c.points > 0 && c.points <= limit {
			short = append(short, c)
		}
	}
	slices.SortStableFunc(short, func(a, b candidate) int { return cmp.Compare(a.points, b.points) })
	for _, c := range short {
		if bytes+c.most*stitch.PointBytes > room {
			break
		}
		c.short, bytes = true, bytes+c.most*stitch.PointBytes
	}
	return bytes
}

// rawPoints returns how many points a series would probably send, and how many at most. One that has a single segment or
// stored levels sends none, as it takes few rounds anyway.
func rawPoints(p *wire.SeriesPlan, chartPoints int) (likely, most int64) {
	if len(p.Segments) == 1 || slices.ContainsFunc(p.Segments, func(s wire.Segment) bool { return s.Stored }) {
		return 0, 0
	}
	for i := range p.Segments {
		s := &p.Segments[i]
		piece := stitch.Piece{Count: s.Count, Excess: s.Excess}
		likely, most = likely+s.Count-s.Excess, most+piece.FetchPoints(chartPoints)
	}
	return likely, most
}
