package rules

import (
	"context"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// evaluator asks the queries of one rule. They are those that any client could ask, so they run where the points lie.
type evaluator struct {
	*Service
	*program
	horizon int64 // later points do not count
	outages []rule.Span
	silent  map[series.Device]silentDevice
}

// scope names one client for each kind of rule, so that many rules take no larger share of the cores.
func (e *evaluator) scope(span rule.Span) chart.Scope {
	return chart.Scope{Start: span.From, End: span.To, Timeout: chart.MaxTimeout, Client: e.Kind() + " rules"}
}

// halving asks about some items, and about each half of them if that is over the budget of a request.
func halving[Item any](items []Item, ask func([]Item) error) error {
	if len(items) == 0 {
		return nil
	}
	err := ask(items)
	if half := len(items) / 2; half > 0 && cluster.Is(err, cluster.OverBudget) {
		if err = halving(items[:half], ask); err == nil {
			err = halving(items[half:], ask)
		}
	}
	return err
}

// aggregate gives take the rows of some series that the rule reads. The answer lasts until that returns.
func (e *evaluator) aggregate(ctx context.Context, names []series.Series, span rule.Span, what chart.Aggregation, take func(*chart.Aggregates, chart.Row)) error {
	if span.Empty() {
		return nil
	}
	return halving(names, func(some []series.Series) error {
		req := &chart.AggregateRequest{Scope: e.scope(span), Aggregation: what}
		req.Exact = some
		answer, err := e.Query.Aggregate(access.With(ctx, e.caller), req)
		if err != nil {
			return err
		}
		defer answer.Release()
		for _, row := range answer.Rows {
			if row.From < row.To {
				take(answer, row)
			}
		}
		return nil
	})
}

// count returns how many points some series have in a span, or more than a step takes if even that is over the budget.
func (e *evaluator) count(ctx context.Context, names []series.Series, span rule.Span) (points int64, _ error) {
	err := e.aggregate(ctx, names, span, chart.Aggregation{Functions: chart.SetOf(chart.Count)}, func(a *chart.Aggregates, row chart.Row) {
		points += a.Count[row.From]
	})
	if cluster.Is(err, cluster.OverBudget) {
		return batchPoints + 1, nil
	}
	return points, err
}

// ends returns the time of the first or last point that each of some series has in a span.
func (e *evaluator) ends(ctx context.Context, names []series.Series, span rule.Span, end chart.Function) (map[series.Series]int64, error) {
	times := make(map[series.Series]int64, len(names))
	return times, e.aggregate(ctx, names, span, chart.Aggregation{Functions: chart.SetOf(end)}, func(a *chart.Aggregates, row chart.Row) {
		times[row.Series] = a.Times[end][row.From]
	})
}
