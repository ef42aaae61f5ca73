package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const aggregateClass class = "aggregate"

// Aggregate returns the whole answer or an error.
func (gw *Gateway) Aggregate(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error) {
	if req.Grouped || req.Functions.Has(chart.TimeWeightedMean) || req.Previous || req.Bins.Of != "" || len(req.Derived) > 0 {
		return gw.aggregateByFold(ctx, req)
	}
	if err := checkAggregate(req); err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	answer, err := serve(ctx, gw, &req.Scope, func(ctx context.Context, q *query) (*chart.Aggregates, error) {
		q.class, q.spec.Aggregation = aggregateClass, &req.Aggregation
		return q.aggregate(ctx)
	})
	if err == nil && slices.ContainsFunc(answer.Rows, func(r chart.Row) bool { return series.IsText(r.Series.Name) }) {
		answer.Release()
		return gw.aggregateByFold(ctx, req)
	}
	return answer, err
}

func checkAggregate(req *chart.AggregateRequest) error {
	switch {
	case req.Functions == 0 || req.Functions&^chart.AllFunctions != 0:
		return cluster.Errorf(cluster.BadRequest, "functions: name at least one")
	case req.Every < 0 || req.Offset < 0 || req.Offset >= max(req.Every, 1) || !slices.IsSorted(req.Edges):
		return cluster.Errorf(cluster.BadRequest, "every: must be positive")
	case req.Empty():
		return cluster.Errorf(cluster.BadRequest, "series: name at least one")
	}
	return nil
}

func (q *query) aggregate(ctx context.Context) (*chart.Aggregates, error) {
	if err := q.admit(ctx); err != nil {
		return nil, err
	}
	groups, bill, err := q.planAggregate(ctx)
	if err != nil {
		if cluster.Is(err, cluster.OverBudget) {
			q.learnOverBudget()
		}
		return nil, err
	}
	waited := false
	dropPlan := func() { groups, waited, q.resolved, q.replies = nil, true, nil, nil }
	if err := q.reserve(ctx, aggregateCost(bill, q.spec.Aggregation), dropPlan); err != nil {
		return nil, err
	}
	if waited {
		groups, bill, err = q.planAggregate(ctx)
		if err != nil {
			return nil, err
		}
	}
	answer, err := q.summarize(ctx, groups, bill)
	if err != nil {
		return nil, err
	}
	answer.Rows = withExactRows(answer.Rows, q.scope.Exact)
	answer.Release = sync.OnceFunc(q.handOver(bill.Bytes, encodingTime(encodedPoints(bill, q.spec.Aggregation))))
	answer.Snapshot, answer.Cost = q.token(), q.spent()
	return answer, nil
}

// encodedPoints returns how many points of a chart take as long to send as an aggregate.
func encodedPoints(b wire.Bill, of *chart.Aggregation) int {
	return int(b.Windows*of.WindowBytes()/stitch.PointBytes + 16*b.Series)
}

func aggregateCost(b wire.Bill, of *chart.Aggregation) admission.Cost {
	work := wire.WorkTime(stitch.AggregateWork(b.Windows, b.RawPoints))
	return admission.Cost{Cores: requestTime + time.Duration(encodedPoints(b, of))*pointTime + work, Bytes: max(b.Bytes, wire.SeriesBytes)}
}

// planAggregate returns packed plans, or refuses an aggregate that is over budget.
func (q *query) planAggregate(ctx context.Context) ([]*groupPlan, wire.Bill, error) {
	groups, err := q.resolve(ctx, wire.ResolveRequest{Selectors: q.scope.Selectors}, q.scope.Exact)
	total := q.aggregateBill(groups)
	if err != nil || total.Bytes <= chart.BudgetBytes {
		return groups, total, err
	}
	advice := "longer windows or a shorter range"
	if fit := q.fewerRows(total); fit > 0 {
		advice = fmt.Sprintf("about %d of the series at a time, or %s,", fit, advice)
	}
	return nil, total, wire.OverBudget(total.Bytes, "%d series with up to %d windows in all need %.1f MiB, and a request may use %d MiB; %s would fit",
		total.Series, total.Windows, float64(total.Bytes)/(1<<20), chart.BudgetBytes>>20, advice)
}

func (q *query) aggregateBill(groups []*groupPlan) wire.Bill {
	total := sumBills(groups)
	total.Bytes += int64(len(q.scope.Exact)) * wire.RowBytes
	return total
}

// withExactRows sorts rows, and adds an empty one for each exact series that has none.
func withExactRows(rows []chart.Row, exact []series.Series) []chart.Row {
	byText := map[series.Series]bool{} // the fields that have come as text, though it was not named
	for i := 0; i < len(rows) && len(exact) > 0; i++ {
		if s := rows[i].Series; series.IsText(s.Name) {
			byText[s.Numbers()] = true
		}
	}
	for _, s := range exact {
		if series.IsText(s.Name) {
			delete(byText, s.Numbers())
		}
	}
	for _, s := range exact {
		if !byText[s] {
			rows = append(rows, chart.Row{Series: s})
		}
	}
	slices.SortFunc(rows, func(a, b chart.Row) int {
		if order := series.Compare(a.Series, b.Series); order != 0 {
			return order
		}
		return int(b.To - a.To)
	})
	return slices.CompactFunc(rows, func(a, b chart.Row) bool { return a.Series == b.Series })
}
