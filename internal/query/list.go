package query

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/series"
)

// Series returns the snapshot's token, and the first limit series of the scope in series.Compare order.
// A scope that names no series has all. It reads no slice, so a series whose points in one slice lie on
// both sides of the range is listed too.
func (e *Engine) Series(ctx context.Context, scope *chart.Scope, limit int) (string, []series.Series, error) {
	if limit <= 0 {
		return "", nil, cluster.Errorf(cluster.BadRequest, "limit: must be positive")
	}
	q, err := e.begin(scope, "")
	if err != nil {
		return "", nil, e.metrics.failed(ctx, err)
	}
	defer q.end()
	q.class = listing
	limited, cancel := e.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	if err := q.openSnapshot(limited); err != nil {
		return "", nil, e.metrics.failed(ctx, err)
	}
	found, err := q.list(limited, series.Series{}, limit)
	if err != nil {
		return "", nil, e.metrics.failed(ctx, err)
	}
	e.metrics.answered(q)
	return q.token(), found, nil
}

// list returns the first limit series of the scope that come after the given one, if it is not zero.
func (q *query) list(ctx context.Context, after series.Series, limit int) ([]series.Series, error) {
	found := slices.DeleteFunc(slices.Clone(q.scope.Exact), func(s series.Series) bool {
		return after != series.Series{} && series.Compare(s, after) <= 0
	})
	if all := len(q.scope.Selectors)+len(q.scope.Exact) == 0; all || len(q.scope.Selectors) > 0 {
		const nameBytes = 256
		bytes := min(chart.BudgetBytes, int64(min(limit, maxSeries*4))*nameBytes)
		if err := q.reserve(ctx, bytes, func() {}); err != nil {
			return nil, err
		}
		defer q.memory.release(q.flow(), bytes)
		reduce := wireReduction{q.scope.Reduce.DropName, q.scope.Reduce.Keep, uint8(q.scope.Reduce.Others)}
		groups, err := q.resolve(ctx, resolveRequest{All: all, Selectors: q.scope.Selectors, Names: limit, After: after, Reduce: reduce}, nil)
		if err != nil {
			return nil, err
		}
		for _, g := range groups {
			for i := range g.Series {
				found = append(found, g.Series[i].Series)
			}
		}
	}
	slices.SortFunc(found, series.Compare)
	found = slices.Compact(found)
	return found[:min(limit, len(found))], nil
}
