package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// lateBytes is the most that an unsealed point moves: in the plan, and in each round that its piece is asked.
const lateBytes = 6 * stitch.PointBytes

// carryLate plans again, so that late points go to the holders of their runs. A replica that reads them itself
// fetches those runs' whole files. It carries as many as the budget has room for, and refuses the query only
// if the files of the others pass the budget by themselves.
func (q *query) carryLate(ctx context.Context, req wire.ResolveRequest, exact []series.Series, groups []*groupPlan) ([]*groupPlan, error) {
	if q.spec.Method == "" && q.spec.Aggregation == nil || !slices.ContainsFunc(groups, func(g *groupPlan) bool { return g.Late > 0 }) {
		return groups, nil
	}
	var want asking
	room := q.unspent(groups)
	if room+q.neighbourBytes(sumBills(groups).Series) < 0 { // its bill gets it refused
		return groups, nil
	}
	for _, g := range groups {
		if g.Late > 0 && g.Late*lateBytes <= room {
			want.late, room = append(want.late, g.at.Group), room-g.Late*lateBytes
		}
	}
	plans := groups
	if len(want.late) > 0 {
		carried, err := q.askGroups(ctx, req, exact, want)
		switch {
		case err != nil:
			return carried, err
		case q.unspent(carried) < 0: // a seal has changed the plans
			q.resolved = groups
		default:
			plans = carried
		}
	}
	var fetched int64
	for _, g := range plans {
		fetched += g.LateFileBytes
	}
	if fetched > chart.BudgetBytes && q.holding == nil { // a refresh may need none of those files
		return plans, q.tooManyLate(groups, fetched)
	}
	return plans, nil
}

// tooManyLate refuses a query that would fetch so many bytes, and says how many series could have all their late points carried.
func (q *query) tooManyLate(groups []*groupPlan, fetched int64) error {
	var late, fit int64
	for _, g := range groups {
		late += g.Late
	}
	if q.spec.Method != "" {
		b := q.price(groups)
		b.lines.Bytes += late * lateBytes
		fit = q.fewerSeries(b)
	} else {
		b := q.aggregateBill(groups)
		b.Bytes += late * lateBytes
		fit = q.fewerRows(b)
	}
	return wire.OverBudget(fetched, "%d late points are not sealed yet, so %.1f MiB of slices would be copied between nodes, and a request may use %d MiB; "+
		"%s would fit, or ask again after the next seal", late, float64(fetched)/(1<<20), chart.BudgetBytes>>20, partAdvice(fit))
}
