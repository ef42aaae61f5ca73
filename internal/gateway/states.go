package gateway

import (
	"context"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
)

const statesClass class = "states"

// mostStateBytes is what states may take where every point could begin one, and those would not fit.
const mostStateBytes = 32 << 20

// States returns the whole answer or an error.
func (gw *Gateway) States(ctx context.Context, req *chart.StatesRequest) (*chart.States, error) {
	switch {
	case req.Empty():
		return nil, gw.metrics.failed(ctx, cluster.Errorf(cluster.BadRequest, "series: name at least one"))
	case req.Hold < 0 || req.MinLength < 0:
		return nil, gw.metrics.failed(ctx, cluster.Errorf(cluster.BadRequest, "hold and min_length: must not be negative"))
	case req.Windows != nil:
		return gw.durations(ctx, req)
	}
	return serve(ctx, gw, &req.Scope, func(ctx context.Context, q *query) (*chart.States, error) {
		q.class = statesClass
		return q.states(ctx, req)
	})
}

func (q *query) states(ctx context.Context, req *chart.StatesRequest) (*chart.States, error) {
	if err := q.admit(ctx); err != nil {
		return nil, err
	}
	s, cost, err := q.planStates(ctx, req.Hold)
	if cluster.Is(err, cluster.OverBudget) {
		q.learn()
	}
	if err == nil {
		err = q.reserve(ctx, cost, func() {})
	}
	if err != nil {
		return nil, err
	}
	answer, err := s.findStates(ctx, req, cost.Bytes-s.bytes)
	if err != nil {
		return nil, err
	}
	var shown [][]float64
	for _, row := range answer.Rows {
		if series.IsText(row.Series.Name) {
			shown = append(shown, answer.V[row.From:row.To])
		}
	}
	if answer.Strings, err = q.showStrings(ctx, shown...); err != nil {
		return nil, err
	}
	answer.Rows = withExactRows(answer.Rows, q.scope.Exact)
	answer.Release = sync.OnceFunc(q.handOver(int64(len(answer.V)+len(answer.Rows)+1)*wire.StateBytes+q.words.bytes(), encodingTime(2*len(answer.V))))
	answer.Snapshot, answer.Cost = q.token(), q.spent()
	return answer, nil
}

func (q *query) planStates(ctx context.Context, hold int64) (*scanning, admission.Cost, error) {
	items := q.derivedItems()
	if len(q.scope.Selectors)+len(q.scope.Exact) > 0 {
		items = append(items, scan.OfStored(q.scope, new(fold.Spec)))
	}
	for _, it := range items {
		it.Holds, it.Hold = true, hold
	}
	s, err := q.planScan(ctx, items, q.spec.End-1)
	if err != nil {
		return nil, admission.Cost{}, err
	}
	q.resolved = s.groups
	states := int64(1)
	for _, span := range s.spans() {
		states += span.MostStates()
	}
	cost := admission.Cost{Cores: requestTime + wire.WorkTime(s.work), Bytes: s.bytes + min(states*wire.StateBytes, mostStateBytes)}
	what := fmt.Sprintf("the states of %d series", len(s.lines))
	if cost.Bytes > chart.BudgetBytes {
		return nil, cost, wire.OverBudget(cost.Bytes, "%s need %.1f MiB, and a request may use %d MiB; about %s of the series would fit",
			what, float64(cost.Bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes-mostStateBytes, s.bytes))
	}
	err = q.checkTime(what, cost)
	if text := s.text(); err == nil && len(text.exact) > 0 {
		err = q.priceStrings(ctx, text, nil, true, &cost)
	}
	return s, cost, err
}

func (s *scanning) findStates(ctx context.Context, req *chart.StatesRequest, allowance int64) (*chart.States, error) {
	spans := s.spans()
	if err := s.carry(ctx, spans); err != nil {
		return nil, err
	}
	carried, err := s.heldInto(ctx, req.Start)
	if err != nil {
		return nil, err
	}
	results, count := make([]*wire.Scanned, len(spans)), 0
	err = s.run(ctx, &wire.ScanRequest{Op: wire.ScanStates, MinLength: req.MinLength, Allowance: allowance}, wholePass(spans), func(i int, result *wire.Scanned) error {
		if results[i], count = result, count+len(result.V); int64(count)*wire.StateBytes > allowance {
			return wire.TooManyStates(allowance)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	out := &chart.States{Start: req.Start, End: req.End, From: make([]int64, 0, count), To: make([]int64, 0, count), V: make([]float64, 0, count)}
	for _, l := range s.lines {
		chain, all := derive.Chain{Hold: l.Item.Hold, Tail: carried[l.Line]}, derive.States{MinLength: req.MinLength}
		for k, span := range l.spans {
			all.Add(chain.Enter(span.First, span.Last, results[k].Trace()))
			all.Add(&derive.Held{First: results[k].First, Last: results[k].Last, V: results[k].V})
			results[k] = nil
		}
		all.End()
		for _, last := range all.Last {
			out.To = append(out.To, last+1)
		}
		out.From, out.V, results = append(out.From, all.First...), append(out.V, all.V...), results[len(l.spans):]
		out.AddRow(l.Series)
	}
	return out, nil
}

// durations answers with the time in each state for each window, which is a fold.
func (gw *Gateway) durations(ctx context.Context, req *chart.StatesRequest) (*chart.States, error) {
	spec := fold.Spec{Windows: *req.Windows, Reducers: []fold.Reducer{{Op: fold.Durations}}, Apart: true, Holding: chart.Holding{Previous: true, Hold: req.Hold}}
	answer, err := gw.Fold(ctx, &fold.Request{Scope: req.Scope, Spec: spec})
	if err != nil {
		return nil, err
	}
	out := &chart.States{Snapshot: answer.Snapshot, Start: req.Start, End: req.End, Windowed: true, Strings: answer.Strings, Cost: answer.Cost, Release: answer.Release}
	for k, row := range answer.Rows {
		for _, state := range row.Columns[0] {
			out.From, out.To, out.V = append(out.From, max(state.Window, req.Start)), append(out.To, state.T), append(out.V, state.V)
		}
		out.AddRow(row.Series)
		answer.Rows[k] = fold.Row{}
	}
	out.Rows = withExactRows(out.Rows, req.Exact)
	return out, nil
}
