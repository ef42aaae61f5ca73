package gateway

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A series of several pieces takes a survey and two walks at each of its holders. A sketch takes one round, but brings
// raw points along. That saves calls only if it goes for all series of the group, which share those holders.
const (
	// So many raw points cost as much to send as the calls that a group saves, and as the steps that a piece does.
	groupMargins, pieceMargins = 96 << 10, 512
	// mostMarginBytes bounds what one chart decodes at its gateway, on one core: about 10 ms.
	mostMarginBytes = 12 << 20
	// groupNodes is how many nodes the cluster must have for each of a chart's groups, if those are to share few calls.
	groupNodes = 8
)

// chooseSketches marks the groups whose series are to be sketched, the cheapest first. It returns the bytes that this
// may take, which are at most room.
func (q *query) chooseSketches(groups []*groupPlan, room int64) (bytes int64) {
	if q.spec.Method == chart.M4 || q.holding != nil || len(groups) == 0 {
		return 0
	}
	type candidate struct {
		*groupPlan
		points int64
	}
	var cheap []candidate
	forCalls := min(groupMargins, groupMargins*int64(len(q.topo.Nodes))/int64(groupNodes*len(groups)))
	for _, g := range groups {
		c, limit := candidate{groupPlan: g}, forCalls
		for i := range g.Series {
			if each, pieces := q.marginPoints(&g.Series[i]), int64(len(g.Series[i].Segments)); each > 0 {
				c.points, limit = c.points+each*pieces, limit+pieceMargins*pieces
			}
		}
		if c.points > 0 && c.points <= limit {
			cheap = append(cheap, c)
		}
	}
	slices.SortStableFunc(cheap, func(a, b candidate) int { return cmp.Compare(a.points, b.points) })
	for _, c := range cheap {
		if bytes+c.points*stitch.MarginBytes > room {
			break
		}
		c.sketched, bytes = true, bytes+c.points*stitch.MarginBytes
	}
	return bytes
}

// marginPoints returns how many raw points each piece of a series may send with its sketch. One that has a single
// segment or stored levels sends none, as it takes few rounds anyway.
func (q *query) marginPoints(p *wire.SeriesPlan) int64 {
	if len(p.Segments) <= 1 || slices.ContainsFunc(p.Segments, func(s wire.Segment) bool { return s.Stored }) {
		return 0
	}
	var likely int64
	for i := range p.Segments {
		likely += p.Segments[i].Count - p.Segments[i].Excess
	}
	return q.spec.MarginPoints(likely)
}
