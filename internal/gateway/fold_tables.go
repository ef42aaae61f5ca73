package gateway

import (
	"context"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// aggregateByFold answers what takes more than each series' stored summaries.
func (gw *Gateway) aggregateByFold(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error) {
	spec := fold.Spec{Windows: req.Windows, Reducers: fold.ReducersOf(req.Functions), By: req.By, Apart: !req.Grouped}
	answer, err := gw.Fold(ctx, &fold.Request{Scope: req.Scope, Spec: spec})
	if err != nil {
		return nil, err
	}
	out := &chart.Aggregates{Snapshot: answer.Snapshot, Start: req.Start, End: req.End, Functions: req.Functions, Cost: answer.Cost, Release: answer.Release}
	for k, row := range answer.Rows {
		from := int32(len(out.T))
		for i, first := range row.Columns[0] {
			w, columns := chart.Window{T: max(first.Window, req.Start)}, row.Columns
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

// foldHere is for a cluster that has nodes which cannot fold. It fetches the windows of each series, and merges them itself.
func (q *query) foldHere(ctx context.Context, plan *fold.Plan) (*fold.Answer, error) {
	if !plan.Stored() {
		return nil, cluster.Errorf(cluster.BadRequest,
			"conditions on values, and functions other than count, sum, mean, min, max, first, last and spread, work once every node has been upgraded")
	}
	of := q.spec.Aggregation
	of.Unrounded = true
	if of.Functions.Adds() {
		of.Functions |= chart.SetOf(chart.Count)
	}
	each, err := q.aggregate(ctx)
	if err != nil {
		return nil, err
	}
	collector, groupOf := fold.NewCollector(plan), plan.Grouper()
	var folder fold.Folder
	var total exact.Total
	folder.Reset(plan)
	for _, row := range each.Rows {
		folder.Begin(false)
		for i := int(row.From); i < int(row.To); i++ {
			w := each.At(of.Functions, i)
			w.T, _ = plan.Of(w.T)
			if of.Functions.Adds() {
				_, _ = total.Decode(each.Totals[each.TotalAt[i]:]) // this process encoded it
			}
			folder.Window(&w, &total)
		}
		folder.End()
		collector.Add(groupOf(row.Series), folder.Sheet())
	}
	rows, _ := collector.Rows() // likewise
	return &fold.Answer{Snapshot: each.Snapshot, Rows: rows, Cost: each.Cost, Release: each.Release}, nil
}
