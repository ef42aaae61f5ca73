package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
)

// List returns the first limit series of the scope, past its After. A scope that names no series has all.
func (gw *Gateway) List(ctx context.Context, scope *chart.Scope, limit int) (*chart.Listing, error) {
	if limit <= 0 {
		return nil, cluster.Errorf(cluster.BadRequest, "limit: must be positive")
	}
	return serve(ctx, gw, scope, func(ctx context.Context, q *query) (*chart.Listing, error) {
		q.class, q.limit = listingClass, limit
		if err := q.admit(ctx); err != nil {
			return nil, err
		}
		l := q.newLister(cmp.Or(scope.After, new(chart.Place)).Series, limit)
		if err := l.run(ctx); err != nil {
			return nil, err
		}
		gw.costs.correct(q.kind, listCost(l.peak+l.peak/8+1), 0)
		q.permit.Finish()
		return &chart.Listing{Snapshot: q.token(), Series: l.names(), Release: q.handOver(l.kept, 0)}, nil
	})
}

// Series is List for a caller that soon drops the names. It returns the snapshot's token too.
func (gw *Gateway) Series(ctx context.Context, scope *chart.Scope, limit int) (string, []series.Series, error) {
	found, err := gw.List(ctx, scope, limit)
	if err != nil {
		return "", nil, err
	}
	found.Release()
	return found.Snapshot, found.Series, nil
}

func listCost(bytes int64) admission.Cost {
	return admission.Cost{Cores: requestTime, Bytes: min(bytes, chart.BudgetBytes)}
}

// lister finds the first names of a scope, in rounds. Devices spread evenly, so each group is asked for little more than
// its share, and all are asked again if one had too many.
type lister struct {
	q     *query
	req   wire.ResolveRequest // of the next round
	exact []series.Series     // sorted, and after req.After
	limit int

	found []series.Series // all up to req.After
	ended bool            // there are no others
	kept  int64           // the memory of found
	peak  int64           // the same, with that of a round
}

// newLister begins after a name, if that is not zero.
func (q *query) newLister(after series.Series, limit int) *lister {
	const spareNames = 64 << 10 // of all groups together, to save rounds
	scope, groups := q.scope, len(q.topo.Groups)
	return &lister{
		q: q, limit: limit,
		exact: wire.SortedSet(slices.DeleteFunc(slices.Clone(scope.Exact), func(s series.Series) bool { return !wire.IsAfter(s, after) })),
		req: wire.ResolveRequest{
			All: len(scope.Selectors)+len(scope.Exact) == 0, Selectors: scope.Selectors, After: after, Spared: scope.Spared,
			Reduce: wire.Reduction{DropName: scope.Reduce.DropName, Keep: scope.Reduce.Keep, Others: uint8(scope.Reduce.Others), Types: scope.Reduce.Types},
			Names:  min(limit, max(min(1024, spareNames/groups), min(limit, 1<<30)/groups/4*5)),
		},
	}
}

// firstRound returns the most memory that it may take.
func (l *lister) firstRound() int64 {
	return int64(len(l.q.topo.Groups)) * int64(l.req.Names) * wire.UsualNameBytes
}

func (l *lister) lacksNames() bool { return !l.ended && len(l.found) < l.limit }

func (l *lister) names() []series.Series { return l.found[:min(len(l.found), l.limit)] }

// run is for an admitted query. It has the memory that listings like it took, and reserves more if it must.
func (l *lister) run(ctx context.Context) error {
	need := l.q.cost.Bytes
	if need == 0 { // no listing like it has been seen
		need = l.firstRound()
	}
	for ; l.lacksNames(); need = l.peak + l.kept {
		if l.kept > chart.BudgetBytes {
			return wire.OverBudget(l.kept, "the first %d names take over the %d MiB that a request may use; ask for fewer", len(l.found), chart.BudgetBytes>>20)
		}
		if cost := listCost(need); cost.Bytes > l.q.cost.Bytes {
			if err := l.q.reserve(ctx, cost, nil); err != nil {
				return err
			}
		}
		if err := l.round(ctx); err != nil {
			return err
		}
	}
	return nil
}

// round finds at least one more name, or the end.
func (l *lister) round(ctx context.Context) error {
	var groups []*groupPlan
	if l.req.All || len(l.req.Selectors) > 0 {
		var err error
		groups, err = l.q.resolve(ctx, l.req, nil)
		if err != nil {
			return err
		}
		wire.Recycle(l.q.replies) // the names are copies
		l.q.replies, l.q.resolved = nil, nil
	}
	var end series.Series // some full group may have more past this than it sent
	full, count, bytes := 0, len(l.exact), l.kept
	for _, g := range groups {
		if _, isFull := wire.FirstNames(g.Names, l.req.Names); isFull {
			if last := g.Names[len(g.Names)-1]; full == 0 || series.Compare(last, end) < 0 {
				end = last
			}
			full++
		}
		count += len(g.Names)
		for _, s := range g.Names {
			bytes += wire.NameBytes(s)
		}
	}
	from := len(l.found)
	l.found, l.ended, l.peak = slices.Grow(l.found, count), full == 0, max(l.peak, bytes)
	l.exact = l.take(l.exact, end)
	for _, g := range groups {
		l.take(g.Names, end)
	}
	l.found = l.found[:from+len(wire.SortedSet(l.found[from:]))]
	for _, s := range l.found[from:] {
		l.kept += wire.NameBytes(s) / 2
	}
	// Only the full groups will send more than they did.
	l.req.After, l.req.Names = end, max(l.req.Names, min(4*l.req.Names, l.limit, min(l.limit, 1<<29)*2/max(1, full)))
	return nil
}

// take adds the sorted names up to end, or all if there are no others. It returns the rest.
func (l *lister) take(names []series.Series, end series.Series) []series.Series {
	n, found := slices.BinarySearchFunc(names, end, series.Compare)
	if l.ended {
		n = len(names)
	} else if found {
		n++
	}
	l.found = append(l.found, names[:n]...)
	return names[n:]
}
