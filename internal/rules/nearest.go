package rules

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// probe asks for a series' last point before a time, or its first from that time on.
type probe struct {
	series series.Series
	t      int64
}

// nearest returns the point of each probe, or nil. One query mostly answers all.
func (e *evaluator) nearest(ctx context.Context, as *access.Caller, probes []probe, end chart.Function) ([]*chart.Point, error) {
	asker := evaluator{Service: e.Service, program: &program{Rule: e.Rule, caller: as}}
	points, left := make([]*chart.Point, len(probes)), make([]int, len(probes))
	for i := range left {
		left[i] = i
	}
	spanOf := func(p probe) rule.Span {
		if end == chart.Last {
			return rule.Span{From: math.MinInt64, To: p.t}
		}
		return rule.Span{From: p.t, To: math.MaxInt64}
	}
	for len(left) > 0 {
		all, names, found := rule.Span{}, []series.Series{}, map[series.Series]*chart.Point{}
		for _, i := range left {
			all, names = all.Join(spanOf(probes[i])), append(names, probes[i].series)
		}
		slices.SortFunc(names, series.Compare)
		err := asker.aggregate(ctx, slices.Compact(names), all, chart.Aggregation{Functions: chart.SetOf(end)}, func(a *chart.Aggregates, row chart.Row) {
			found[row.Series] = &chart.Point{T: a.Times[end][row.From], V: a.Values[end][row.From]}
		})
		if err != nil {
			return nil, err
		}
		left = slices.DeleteFunc(left, func(i int) bool {
			points[i] = found[probes[i].series]
			return points[i] == nil || times{spanOf(probes[i])}.has(points[i].T)
		})
	}
	return points, nil
}
