package gateway

import (
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A seal may take points from a head after a query has planned to read them there. The replica then fetches them back,
// if the query's budget has room for that. If not, the query starts again, and its new plan names the seal's runs.

const (
	// After eagerRestarts, a query starts again only if its budget leaves no other way.
	eagerRestarts = 3
	// leastSpare points are cheaper to fetch than any start is.
	leastSpare = 4 << 10
)

// mustFetch reports whether a new plan would not name a seal's runs either.
func (q *query) mustFetch() bool { return q.fetchSealed || q.sealsUnfit }

// spare returns a call's share of the points that the query may still move, or zero if the query cannot start again.
func (q *query) spare() int64 {
	if !q.repeatable || q.mustFetch() {
		return 0
	}
	if q.restarts >= eagerRestarts {
		return max(leastSpare, q.traffic.left()/stitch.PointBytes)
	}
	groups := len(q.resolved)
	if groups == 0 {
		groups = len(q.cut)
	}
	left := (q.traffic.left() - q.cost.Bytes) / 2 / stitch.PointBytes // the rest is for a new start
	return max(leastSpare, left/int64(max(1, min(groups, len(q.topo.Nodes)))))
}

// restart makes the query what it was at its beginning, but for what it has taken.
func (q *query) restart(first query) {
	q.permit.Release()
	wire.Recycle(q.replies)
	first.used, first.diskUsed, first.admitting, first.told = q.used, q.diskUsed, q.admitting, q.told
	first.words, first.restarts = new(lexicon), q.restarts+1
	*q = first
}
