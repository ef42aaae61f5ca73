package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A seal may take points from a head after a query has planned to read them there. The replica then fetches them back, or
// says that the query is overtaken. What was overtaken is planned again, and the new plan names the seal's runs.
// The cut stays the same, so a point can overtake a query only once.

const (
	// leastSpare points are cheaper to fetch than any new plan is.
	leastSpare = 4 << 10
	// fetchTime is what it takes the cores to fetch one.
	fetchTime = 100 * time.Nanosecond
)

// mustFetch reports whether a new plan would not name a seal's runs either.
func (q *query) mustFetch() bool { return q.fetchSealed || q.sealsUnfit }

// spare returns how many points a call may fetch back: its share of what it would cost to do the unfinished work again.
// Zero sets no limit but the budget, for a query that cannot do that work again.
func (q *query) spare() int64 {
	left := q.traffic.left()
	again := q.leftAtStart - left
	if !q.repeatable || q.mustFetch() || again > left-q.keptFromCopies() {
		return 0
	}
	groups := len(q.resolved)
	if groups == 0 {
		groups = len(q.cut)
	}
	points := again/stitch.PointBytes + int64(q.cost.Cores/fetchTime)
	return max(leastSpare, points/int64(max(1, min(groups, len(q.topo.Nodes)))))
}

// restart makes the query what it was at its beginning, but for its snapshot and what it has taken.
func (q *query) restart(first query) {
	q.permit.Release()
	wire.Recycle(q.replies)
	first.used, first.diskUsed, first.told = q.used, q.diskUsed, q.told
	first.cut, first.generation, first.metadata = q.cut, q.generation, q.metadata
	first.words, first.restarts, first.waits, first.leftAtStart = new(lexicon), q.restarts+1, q.waits, q.traffic.left()
	*q = first
}

// untilDone runs a planned part of a chart. Whenever that is overtaken it plans it again, and the other parts stay as they are.
func (q *query) untilDone(run, plan func() error) error {
	q.leftAtStart = q.traffic.left()
	err := run()
	for cluster.Is(err, cluster.Overtaken) {
		q.restarts, q.topo, q.leftAtStart = q.restarts+1, q.gw.cfg.Control.Topology(), q.traffic.left()
		if err = plan(); err == nil {
			err = run()
		}
	}
	return err
}
