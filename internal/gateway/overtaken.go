package gateway

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A seal may take points from a head after a query has planned to read them there. The replica then fetches them back,
// if the query's budget has room for that. If not, the query starts again, and its new plan names the seal's runs.

const (
	// mostRestarts keeps a stream of seals from costing a query its answer.
	mostRestarts = 3
	// leastSpare points are cheaper to fetch than any start is.
	leastSpare = 4 << 10
)

// spare returns a call's share of the points that the query may still move, or zero if the query cannot start again.
func (q *query) spare() int64 {
	if q.restarts == 0 || q.fetchSealed {
		return 0
	}
	groups := len(q.resolved)
	if groups == 0 {
		groups = len(q.cut)
	}
	left := (chart.BudgetBytes - q.cost.Bytes - q.movedBytes) / 2 / stitch.PointBytes // the rest is for a new start
	return max(leastSpare, left/int64(max(1, min(groups, len(q.topo.Nodes)))))
}

// restart makes the query what it was at its beginning, but for what it has taken.
func (q *query) restart(first query) {
	q.permit.Release()
	wire.Recycle(q.replies)
	first.used, first.diskUsed, first.movedBytes, first.admitting, first.told = q.used, q.diskUsed, q.movedBytes, q.admitting, q.told
	first.words, first.restarts, first.overtaken = new(lexicon), max(0, q.restarts-1), true
	*q = first
}
