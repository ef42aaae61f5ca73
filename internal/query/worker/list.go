package worker

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

// listNames returns an encoded groupPlan with the names that a listing asks a group for, in order.
func listNames(req *wire.ResolveRequest, views []home.View) []byte {
	names := make([]series.Series, len(views))
	for i := range views {
		names[i] = views[i].Series
	}
	r := req.Reduce
	names = chart.Reduction{DropName: r.DropName, Keep: r.Keep, Others: chart.Others(r.Others)}.Apply(names[:0], names)
	// Sorting all would be slow, so the first are kept in a list that is pruned whenever it has doubled.
	first, pruned := names[:0], false
	for _, s := range names {
		if !wire.IsAfter(s, req.After) || pruned && wire.IsAfter(s, first[req.Names-1]) {
			continue
		}
		if first = append(first, s); len(first)/2 >= req.Names {
			first, pruned = wire.SortedSet(first)[:req.Names], true
		}
	}
	first = wire.SortedSet(first)
	plan := wire.GroupPlan{Series: make([]wire.SeriesPlan, min(len(first), req.Names))}
	for i := range plan.Series {
		plan.Series[i].Series = first[i]
	}
	plan.Bill.Series = int64(len(plan.Series))
	data, _ := plan.MarshalMsg(nil) // cannot fail
	return data
}
