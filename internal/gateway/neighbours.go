package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// side is the time before a chart's range, or after it. Its nearest points are an aggregate: the last, or the first.
type side struct {
	nearest    chart.Function
	start, end int64
	groups     []*groupPlan
	fold       *folding // nil until it is planned
}

// aside runs f on a query about one side, which has this one's snapshot, permit and nodes.
func (q *query) aside(s *side, f func(*query) error) error {
	scope, sub := *q.scope, *q
	scope.Start, scope.End = s.start, s.end
	sub.scope, sub.holding, sub.replies, sub.resolved, sub.report = &scope, nil, nil, s.groups, nil
	sub.spec = stitch.Spec{Start: s.start, End: s.end, Aggregation: &chart.Aggregation{Functions: chart.SetOf(s.nearest)}}
	scope.Derived = nil
	if s.fold != nil {
		s.fold.q = &sub
	}
	err := f(&sub)
	q.used, q.diskUsed, q.waits = sub.used, sub.diskUsed, sub.waits
	q.permit, q.far, q.storeLost = sub.permit, sub.far, sub.storeLost
	q.unchecked, q.itemized = sub.unchecked, sub.itemized
	if err != nil {
		q.report = sub.report
	}
	return err
}

func (q *query) sideGroups() (groups []*groupPlan) {
	for _, s := range q.sides {
		groups = append(groups, s.groups...)
	}
	return groups
}

func (q *query) sidesOutOfReach() (gaps []cluster.Gap) {
	for i := range q.sides {
		_ = q.aside(&q.sides[i], func(sub *query) error {
			sub.report = q.report
			for _, h := range q.sides[i].fold.homes {
				gaps = append(gaps, q.sides[i].fold.missingOf(h)...)
			}
			return nil
		})
	}
	return gaps
}

// allTime names all that a chart with neighbours may need.
func (q *query) allTime() []cluster.Gap {
	scope := *q.scope
	scope.Start, scope.End = math.MinInt64, math.MaxInt64
	return scope.Whole()
}

// planSides plans the search for a chart's neighbours, and adds that to its bill.
func (q *query) planSides(ctx context.Context, bill *wire.Bill) error {
	q.sides = slices.DeleteFunc([]side{
		{nearest: chart.Last, start: math.MinInt64, end: q.spec.Start},
		{nearest: chart.First, start: q.spec.End, end: math.MaxInt64},
	}, func(s side) bool { return s.start >= s.end })
	lines := bill.Series
	for i := range q.sides {
		s := &q.sides[i]
		if err := q.planSide(ctx, s); err != nil {
			return err
		}
		bill.Bytes += s.fold.price.Bytes
		if s.nearest == chart.Last {
			bill.Bytes += wire.SeriesBytes * max(0, s.fold.series-lines)
		}
	}
	if bill.Bytes > chart.BudgetBytes {
		return wire.OverBudget(bill.Bytes, "with its neighbours the chart needs %.1f MiB, and a request may use %d MiB; fewer series or points would fit",
			float64(bill.Bytes)/(1<<20), chart.BudgetBytes>>20)
	}
	return nil
}

func (q *query) planSide(ctx context.Context, s *side) error {
	return q.aside(s, func(sub *query) error {
		plan, err := fold.NewPlan(&fold.Spec{Reducers: fold.ReducersOf(sub.spec.Aggregation.Functions), Apart: true})
		if err != nil {
			return err
		}
		s.fold = newFolding(sub, plan)
		s.fold.windowBytes = sub.spec.Aggregation.WindowBytes()
		err = s.fold.quote(ctx)
		s.groups = sub.resolved
		return err
	})
}

// addNeighbours gives sorted lines their neighbours, and adds the series that have only earlier points.
func (q *query) addNeighbours(ctx context.Context, out *lineBuffers) error {
	for i := range q.sides {
		s := &q.sides[i]
		var found *chart.Aggregates
		search := func(*query) (err error) {
			if err = s.fold.pass(ctx); err == nil {
				found, err = s.fold.table(chart.SetOf(s.nearest))
			}
			return err
		}
		err := q.untilDone(func() error { return q.aside(s, search) }, func() error { return q.planSide(ctx, s) })
		if err != nil {
			return err
		}
		sorted, points := len(out.lines), make([]chart.Point, len(found.Rows))
		for k, row := range found.Rows {
			points[k] = found.At(found.Functions, int(row.From)).Results[s.nearest]
			at, ok := slices.BinarySearchFunc(out.lines[:sorted], row.Series, func(l chart.Line, s series.Series) int {
				return series.Compare(l.Series, s)
			})
			switch {
			case ok && s.nearest == chart.First:
				out.lines[at].After = &points[k]
			case ok:
				out.lines[at].Before = &points[k]
			case s.nearest == chart.Last:
				out.lines, out.bytes = append(out.lines, chart.Line{Series: row.Series, Before: &points[k]}), out.bytes+wire.SeriesBytes
			}
		}
		out.lines = withExact(out.lines, nil)
	}
	return nil
}
