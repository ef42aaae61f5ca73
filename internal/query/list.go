package query

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// Series returns the snapshot's token, and the first limit series of the scope in series.Compare order.
// A scope that names no series has all. It reads no slice, so a series whose points in one slice lie on
// both sides of the range is listed too.
func (e *Engine) Series(ctx context.Context, scope *chart.Scope, limit int) (string, []series.Series, error) {
	if limit <= 0 {
		return "", nil, cluster.Errorf(cluster.BadRequest, "limit: must be positive")
	}
	q, err := e.begin(scope)
	if err != nil {
		return "", nil, e.metrics.failed(ctx, err)
	}
	defer q.end()
	q.class = listing
	limited, cancel := e.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	if err := q.admit(limited); err != nil {
		return "", nil, e.metrics.failed(ctx, err)
	}
	found, err := q.list(limited, series.Series{}, limit)
	if err != nil {
		return "", nil, e.metrics.failed(ctx, err)
	}
	q.finish()
	e.metrics.answered(q)
	return q.token(), found, nil
}

// list returns the first limit series of the scope that come after the given one, if it is not zero.
func (q *query) list(ctx context.Context, after series.Series, limit int) ([]series.Series, error) {
	found := slices.DeleteFunc(slices.Clone(q.scope.Exact), func(s series.Series) bool { return !isAfter(s, after) })
	if all := len(q.scope.Selectors)+len(q.scope.Exact) == 0; all || len(q.scope.Selectors) > 0 {
		const nameBytes = 256
		bytes := min(chart.BudgetBytes, int64(min(limit, maxSeries*4))*nameBytes)
		if err := q.reserve(ctx, bytes, func() {}); err != nil {
			return nil, err
		}
		defer q.memory.release(q.flow(), bytes)
		reduce := wireReduction{q.scope.Reduce.DropName, q.scope.Reduce.Keep, uint8(q.scope.Reduce.Others)}
		matches, err := q.listMatches(ctx, resolveRequest{All: all, Selectors: q.scope.Selectors, After: after, Reduce: reduce}, limit)
		if err != nil {
			return nil, err
		}
		found = append(found, matches...)
	}
	found = sortedSet(found)
	return found[:min(limit, len(found))], nil
}

// listMatches returns at least the first limit matches, or all. Devices spread evenly, so each group is
// asked for little more than its share, and all are asked again if one had too many.
func (q *query) listMatches(ctx context.Context, req resolveRequest, limit int) ([]series.Series, error) {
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
			for i := range g.Series {
				some = append(some, g.Series[i].Series)
			}
			if last := some[len(some)-1]; len(g.Series) == req.Names && (!cut || series.Compare(last, end) < 0) {
				end, cut = last, true
			}
		}
		if !cut {
			return append(found, some...), nil
		}
		found = append(found, sortedSet(slices.DeleteFunc(some, func(s series.Series) bool { return series.Compare(s, end) > 0 }))...)
		req.After = end
	}
	return found, nil
}

// listNames returns an encoded groupPlan with the names that a listing asks a group for, in order.
func listNames(req *resolveRequest, views []home.View) []byte {
	names := make([]series.Series, len(views))
	for i := range views {
		names[i] = views[i].Series
	}
	r := req.Reduce
	names = chart.Reduction{DropName: r.DropName, Keep: r.Keep, Others: chart.Others(r.Others)}.Apply(names[:0], names)
	// Sorting all would be slow, so the first are kept in a list that is pruned whenever it has doubled.
	first, pruned := names[:0], false
	for _, s := range names {
		if !isAfter(s, req.After) || pruned && isAfter(s, first[req.Names-1]) {
			continue
		}
		if first = append(first, s); len(first)/2 >= req.Names {
			first, pruned = sortedSet(first)[:req.Names], true
		}
	}
	first = sortedSet(first)
	plan := groupPlan{Series: make([]seriesPlan, min(len(first), req.Names))}
	for i := range plan.Series {
		plan.Series[i].Series = first[i]
	}
	plan.Bill.Series = int64(len(plan.Series))
	data, _ := plan.MarshalMsg(nil) // cannot fail
	return data
}

// isAfter reports whether s comes after mark. Everything is after the zero Series.
func isAfter(s, mark series.Series) bool {
	return mark == series.Series{} || series.Compare(s, mark) > 0
}

func sortedSet(all []series.Series) []series.Series {
	slices.SortFunc(all, series.Compare)
	return slices.Compact(all)
}
