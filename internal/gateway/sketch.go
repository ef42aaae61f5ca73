package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A series of several pieces takes a survey and two walks at each of its holders. A sketch takes one round, but brings
// raw points along. That saves rounds only if it goes for all series of the chart.
const (
	// So many raw points cost as much to send as the calls that a group saves, and as the steps that a piece does.
	groupMargins, pieceMargins = 96 << 10, 512
	// mostMarginBytes bounds what one chart decodes at its gateway, on one core: about 10 ms.
	mostMarginBytes = 12 << 20
	// groupNodes is how many nodes the cluster must have for each of a chart's groups, if those are to share few calls.
	groupNodes = 8
)

// chooseSketches has all groups' series sketched, or none. It returns the bytes that this may take, which are at most room.
func (q *query) chooseSketches(groups []*groupPlan, room int64) (bytes int64) {
	if q.spec.Method == chart.M4 || q.holding != nil {
		return 0
	}
	points, limit := int64(0), groupMargins*int64(min(groupNodes*len(groups), len(q.topo.Nodes)))/groupNodes
	for _, g := range groups {
		for i := range g.Series {
			if each, pieces := q.marginPoints(&g.Series[i]), int64(len(g.Series[i].Segments)); each > 0 {
				points, limit = points+each*pieces, limit+pieceMargins*pieces
			}
		}
	}
	if points > min(limit, room/stitch.MarginBytes) {
		return 0
	}
	for _, g := range groups {
		g.sketched = true
	}
	return points * stitch.MarginBytes
}

// sketchedBucket returns the Strategy.ShortSketches of a chart of so many series. The tails of short buckets cost no more than
// the steps that they save. Longer ones are worth it while the nodes can find them all in the time of the round that they save.
func (q *query) sketchedBucket(series int) int {
	const (
		free      = 2048
		pointTime = 60 * time.Nanosecond // of a series' tails, for each point of a bucket
		nodes     = 8                    // at most, that share a chart's work
		trips     = 2                    // a round lasts as long as its slowest call
	)
	if !q.topo.Has(cluster.Version8) {
		return 0
	}
	peers := q.gw.peers
	each := peers.PerCore(time.Duration(series)*pointTime) / time.Duration(min(nodes, len(q.topo.Nodes)))
	return max(free, int(trips*peers.Distance()/max(1, each)))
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
