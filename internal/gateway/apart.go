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

// firstPause doubles with each wait.
const firstPause = 200 * time.Millisecond

// mayWait returns how much longer the query may wait in place of copies.
func (q *query) mayWait() time.Duration {
	if q.mustFetch() {
		return 0
	}
	return max(0, q.began+q.timeout()/2-q.gw.rt.Now())
}

// keptFromCopies returns the part of the budget that copies leave. While the query may wait in place of them, that is what
// its own messages still need.
func (q *query) keptFromCopies() int64 {
	least := min(max(q.cost.Bytes, chart.BudgetBytes/32), chart.BudgetBytes/16)
	switch {
	case q.mayWait() == 0:
		return least
	case q.owed > 0:
		return max(least, q.owed)
	}
	return max(least, min(q.cost.Bytes, chart.BudgetBytes/4))
}

// patienceWithCopies keeps calls that have drawn much from being repeated, which would spend the budget twice.
// It is a share of the time that is left, as a stuck node may cost that in every round.
func (q *query) patienceWithCopies() time.Duration {
	if q.traffic.drawn() > chart.BudgetBytes/32 {
		return (q.began + q.timeout() - q.gw.rt.Now()) / 4
	}
	return 0
}

// awaitPoints is for a query that was denied some copies. It has some groups seal their late points, and returns once a
// new plan is worth trying.
func (q *query) awaitPoints(ctx context.Context, late []cluster.GroupID) error {
	switch {
	case q.mustFetch():
		return errMovesTooMuch
	case q.mayWait() == 0:
		return unavailable(errNoCredit.Message+"; try again once the slices have been moved or sealed", q.wholeScope())
	}
	pause := firstPause << min(q.waits, 8)
	q.waits++
	if q.sealNow(ctx, late) && q.waits == 1 {
		return nil
	}
	if sched.Sleep(ctx, q.gw.rt, min(pause, q.mayWait())) != nil {
		return unavailable(errNoCredit.Message, q.wholeScope())
	}
	return nil
}

// sealNow has some groups seal the points of the query's snapshot. It waits for a while, and reports whether they have.
func (q *query) sealNow(ctx context.Context, late []cluster.GroupID) bool {
	if len(late) == 0 || q.topo.Standby != nil {
		return false
	}
	patience, cancel := q.gw.rt.WithTimeout(ctx, q.timeout()/3)
	defer cancel()
	gw, done, sealed := q.gw, make(chan struct{}), q.cut
	gw.rt.Go(func() { // a seal that was given up would be work in vain
		defer close(done)
		ctx, cancel := gw.rt.WithTimeout(context.WithoutCancel(ctx), chart.MaxTimeout)
		defer cancel()
		_ = sched.Each(gw.rt, len(late), len(late), func(i int) error { return gw.cfg.Home.SealGroup(ctx, late[i], sealed[late[i]]) })
	})
	return gw.rt.Wait(patience, done, sched.Forever) == nil
}

var errWaited = cluster.Errorf(cluster.Overtaken, "the query has waited for its points to come together")

var errMovesTooMuch = wire.OverBudget(chart.BudgetBytes+1,
	"the request needs to move more than the %d MiB that it may between nodes; fewer series or a shorter range would fit", chart.BudgetBytes>>20)

// overdrawn ends a query that has no budget left for its own messages.
func (q *query) overdrawn() error {
	if q.restarts == 0 {
		return errMovesTooMuch
	}
	return unavailable("seals or moves of slices made the request start again, until it had moved all that its budget allows; try again", q.wholeScope())
}
