package gateway

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// aggregateByFold answers what takes more than each series' stored summaries.
func (gw *Gateway) aggregateByFold(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error) {
	spec := fold.Spec{Windows: req.Windows, Reducers: fold.ReducersOf(req.Functions), By: req.By, Apart: !req.Grouped, Holding: req.Holding, Bins: req.Bins}
	answer, err := gw.Fold(ctx, &fold.Request{Scope: req.Scope, Spec: spec})
	if err != nil {
		return nil, err
	}
	out := &chart.Aggregates{Snapshot: answer.Snapshot, Start: req.Start, End: req.End, Functions: req.Functions, Strings: answer.Strings, Cost: answer.Cost, Release: answer.Release}
	start := req.Start
	if out.Binned = req.Bins.Of != ""; out.Binned {
		start = math.MinInt64
	}
	for k, row := range answer.Rows {
		from := int32(len(out.T))
		for i, first := range row.Columns[0] {
			w, columns := chart.Window{T: max(first.Window, start)}, row.Columns
			for f := range req.Functions.All() {
				w.Results[f], columns = chart.Point{T: columns[0][i].T, V: columns[0][i].V}, columns[1:]
			}
			w.Count = int64(w.Results[chart.Count].V)
			out.Append(req.Functions, &w)
		}
		out.Rows, answer.Rows[k] = append(out.Rows, chart.Row{Series: row.Series, From: from, To: int32(len(out.T))}), fold.Row{}
	}
	named := req.Exact
	if req.Grouped {
		named = chart.Reduction{Keep: req.By, Others: chart.DropOthers}.Apply(nil, named)
	}
	out.Rows = withExactRows(out.Rows, named)
	return out, nil
}
