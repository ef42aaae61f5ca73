package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Aggregate returns the whole answer or an error. It is a fold whose rows share one table.
func (gw *Gateway) Aggregate(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error) {
	first, named := req.Aggregation, req.Exact
	if req.Each != 0 {
		first.Functions = req.Each
	}
	if req.Grouped {
		named = chart.Reduction{Keep: req.By, Others: chart.DropOthers}.Apply(nil, named)
	}
	spec := fold.Spec{Windows: req.Windows, Reducers: fold.ReducersOf(first.Functions), By: req.By, Apart: !req.Grouped || req.Each != 0, Holding: req.Holding, Bins: req.Bins}
	spec.Untimed, spec.Each = true, req.Each != 0
	spec.Where, spec.Fields = req.Where, req.Fields
	for _, in := range req.Inputs {
		if in.Text.Op != "" {
			in.Field += series.TextMark
		}
		spec.Operands = append(spec.Operands, fold.Operand{Field: in.Field, Text: in.Text})
	}
	var tied ties
	answer, err := serveFold(ctx, gw, &req.Scope, spec, func(ctx context.Context, f *folding) (*chart.Aggregates, error) {
		if f.windowBytes = first.WindowBytes(); req.Each != 0 {
			f.windowBytes += fold.AcrossBytes
		}
		if err := f.run(ctx); err != nil {
			return nil, err
		}
		out, err := f.table(first.Functions)
		if err == nil && req.Each != 0 {
			err = fold.Across(out, req.Functions, req.By)
		}
		if err == nil {
			out.Strings, err = f.spellTable(ctx, out)
		}
		if err != nil {
			return nil, err
		}
		if f.mayTie() {
			tied = f.tiesOf(f.plan.PicksOfTable(out))
		}
		out.Rows = withExactRows(out.Rows, named)
		out.Release, out.Snapshot, out.Cost = f.handOver(), f.q.token(), f.q.spent()
		return out, nil
	})
	if err == nil {
		err = gw.breakTies(ctx, tied, &answer.Strings, &answer.Release)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// table returns the collector's rows, in no order.
func (f *folding) table(functions chart.Functions) (*chart.Aggregates, error) {
	scope := f.q.scope
	out := &chart.Aggregates{Start: scope.Start, End: scope.End, Functions: functions, Binned: f.plan.Binned()}
	out.Rows = make([]chart.Row, 0, int(f.price.Groups)+len(scope.Exact))
	out.Grow(functions, int(f.price.Windows))
	if f.received > chart.BudgetBytes/8 {
		f.q.replies = nil // so that each can go once its rows are made
	}
	if f.plan.HasCoverage() && !f.plan.Apart {
		f.collector.SetMembers(f.scan.members())
	}
	return out, f.collector.Table(out)
}

// withExactRows sorts rows, and adds an empty one for each exact series that has none.
func withExactRows(rows []chart.Row, exact []series.Series) []chart.Row {
	byText := map[series.Series]bool{} // the fields that have come as text, though it was not named
	for i := 0; i < len(rows) && len(exact) > 0; i++ {
		if s := rows[i].Series; series.IsText(s.Name) {
			byText[s.Numbers()] = true
		}
	}
	for _, s := range exact {
		if series.IsText(s.Name) {
			delete(byText, s.Numbers())
		}
	}
	for _, s := range exact {
		if !byText[s] {
			rows = append(rows, chart.Row{Series: s})
		}
	}
	sortRows(rows)
	return slices.CompactFunc(rows, func(a, b chart.Row) bool { return a.Series == b.Series })
}
