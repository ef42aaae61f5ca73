package gateway

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

// Points that overlap must be read on one node. As a rule they lie apart only until a seal or a move of slices has ended, so a
// query that has no room to copy them waits for that. It is refused at once only where no wait would help.

// firstPause doubles with each start.
const firstPause = 200 * time.Millisecond

// mayWait returns how much longer the query may wait in place of copies.
func (q *query) mayWait() time.Duration {
	if q.mustFetch() {
		return 0
	}
	return max(0, q.began+q.timeout()/2-q.gw.rt.Now())
}

// keptFromCopies returns the part of the budget that copies leave: for the replies, and while the query may wait, for its new starts.
func (q *query) keptFromCopies() int64 {
	if q.mayWait() == 0 {
		return min(max(q.cost.Bytes, chart.BudgetBytes/32), chart.BudgetBytes/16)
	}
	return min(max(q.cost.Bytes, chart.BudgetBytes/8), chart.BudgetBytes*3/4)
}

// patienceWithCopies keeps calls that have drawn much from being repeated, which would spend the budget twice.
// It is a share of the time that is left, as a stuck node may cost that in every round.
func (q *query) patienceWithCopies() time.Duration {
	if q.traffic.drawn() > chart.BudgetBytes/32 {
		return (q.began + q.timeout() - q.gw.rt.Now()) / 4
	}
	return 0
}

// awaitPoints is for a round that was denied the copies of some tasks, which were for the given nodes. It returns an error that
// starts the query again, or ends it.
func (q *query) awaitPoints(ctx context.Context, sites [][]cluster.NodeID) error {
	switch {
	case q.mustFetch():
		return errMovesTooMuch
	case q.mayWait() == 0:
		return unavailable(errNoCredit.Message+"; try again once the slices have been moved or sealed", q.wholeScope())
	}
	q.sealNow(ctx, q.groupsOn(sites))
	if sched.Sleep(ctx, q.gw.rt, min(firstPause<<min(q.restarts, 8), q.mayWait())) != nil {
		return unavailable(errNoCredit.Message, q.wholeScope())
	}
	return cluster.Errorf(cluster.Overtaken, "the query has waited for its points to come together")
}

var errMovesTooMuch = wire.OverBudget(chart.BudgetBytes+1,
	"the request needs to move more than the %d MiB that it may between nodes; fewer series or a shorter range would fit", chart.BudgetBytes>>20)

// overdrawn ends a query that has no budget left for its own messages.
func (q *query) overdrawn() error {
	if q.restarts == 0 {
		return errMovesTooMuch
	}
	return unavailable("seals or moves of slices made the request start again, until it had moved all that its budget allows; try again", q.wholeScope())
}
