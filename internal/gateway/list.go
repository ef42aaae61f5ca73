package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
)

// Series returns the snapshot's token, and the first limit series of the scope in series.Compare order.
// A scope that names no series has all.
func (gw *Gateway) Series(ctx context.Context, scope *chart.Scope, limit int) (string, []series.Series, error) {
	if limit <= 0 {
		return "", nil, cluster.Errorf(cluster.BadRequest, "limit: must be positive")
	}
	q, err := gw.begin(scope)
	if err != nil {
		return "", nil, gw.metrics.failed(ctx, err)
	}
	defer q.end()
	q.class, q.limit = listingClass, limit
	limited, cancel := gw.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	if err := q.admit(limited); err != nil {
		return "", nil, gw.metrics.failed(ctx, err)
	}
	if q.cost.Bytes == 0 { // no listing like it has been seen
		if err := q.reserve(limited, listCost(limit), nil); err != nil {
			return "", nil, gw.metrics.failed(ctx, err)
		}
	}
	found, err := q.list(limited, series.Series{}, limit)
	if err != nil {
		return "", nil, gw.metrics.failed(ctx, err)
	}
	gw.costs.correct(q.kind, listCost(min(limit, 2*len(found)+1024)), false)
	q.learn()
	q.permit.Finish()
	gw.metrics.answered(q)
	return q.token(), found, nil
}

// listCost returns what a listing of at most so many names may take.
func listCost(limit int) admission.Cost {
	const nameBytes = 256
	names := int64(min(limit, chart.BudgetBytes/nameBytes))
	return admission.Cost{Cores: requestTime, Bytes: names * nameBytes}
}

// list returns the first limit series of the scope that come after the given one, if it is not zero.
func (q *query) list(ctx context.Context, after series.Series, limit int) ([]series.Series, error) {
	found := slices.DeleteFunc(slices.Clone(q.scope.Exact), func(s series.Series) bool { return !wire.IsAfter(s, after) })
	if all := len(q.scope.Selectors)+len(q.scope.Exact) == 0; all || len(q.scope.Selectors) > 0 {
		reduce := wire.Reduction{DropName: q.scope.Reduce.DropName, Keep: q.scope.Reduce.Keep, Others: uint8(q.scope.Reduce.Others)}
		matches, err := q.listMatches(ctx, wire.ResolveRequest{All: all, Selectors: q.scope.Selectors, After: after, Reduce: reduce}, limit)
		if err != nil {
			return nil, err
		}
		found = append(found, matches...)
	}
	found = wire.SortedSet(found)
	return found[:min(limit, len(found))], nil
}

// listMatches returns at least the first limit matches, or all. Devices spread evenly, so each group is
// asked for little more than its share, and all are asked again if one had too many.
func (q *query) listMatches(ctx context.Context, req wire.ResolveRequest, limit int) ([]series.Series, error) {
	var found []series.Series
	for share := max(1024, limit/len(q.topo.Groups)/4*5); len(found) < limit; share *= 4 {
		req.Names = min(share, limit-len(found))
		groups, err := q.resolve(ctx, req, nil)
		if err != nil {
			return nil, err
		}
		var some []series.Series
		var end series.Series // if cut, some group may have more past this than it sent
		cut := false
		for _, g := range groups {
			some = append(some, g.Names...)
			if last := some[len(some)-1]; len(g.Names) == req.Names && (!cut || series.Compare(last, end) < 0) {
				end, cut = last, true
			}
		}
		if !cut {
			return append(found, some...), nil
		}
		found = append(found, wire.SortedSet(slices.DeleteFunc(some, func(s series.Series) bool { return series.Compare(s, end) > 0 }))...)
		req.After = end
	}
	return found, nil
}
