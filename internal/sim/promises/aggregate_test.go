package promises

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sim"
)

// checkAggregates holds some aggregates of a snapshot to its raw points.
func (r *rig) checkAggregates(m *sim.Machine, token string, raw []chart.Line) {
	w, req := r.World, chart.AggregateRequest{Scope: r.newChart().Scope}
	req.Snapshot, req.Selectors, req.Exact = token, nil, r.ledger.series
	req.Functions = []chart.Functions{chart.AllFunctions, chart.SetOf(chart.Last), chart.SetOf(chart.First)}[w.Rand.IntN(3)]
	if w.Chance(0.4) {
		req.Every = int64(w.Between(time.Second, history))
	}
	r.checkAggregate(m, req, raw)
}

// checkFold holds a fold to that of the raw points in one place, or says why it got none. Selectors must match all of them.
func (r *rig) checkFold(m *sim.Machine, of chart.AggregateRequest, raw []chart.Line) error {
	var all, whole []fold.Series
	var fields, labels []string
	value := 0.0
	for _, line := range raw {
		if of.Selectors == nil && !slices.Contains(of.Exact, line.Series) {
			continue
		}
		whole = append(whole, fold.Series{Series: line.Series, T: line.T, V: line.V})
		if t, v := reference.Clip(line.T, line.V, of.Start, of.End); len(t) > 0 {
			all, fields, value = append(all, fold.Series{Series: line.Series, T: t, V: v}), append(fields, line.Series.Name), v[len(v)/2]
		}
	}
	if len(all) == 0 {
		return errors.New("the range has no point to fold")
	}
	for label := range series.Labels(all[0].Device) {
		labels = append(labels, label)
	}
	req := fold.Request{Scope: of.Scope, Spec: awkward.Fold(r.World.Rand, of.Windows, labels, fields, value)}
	req.Spec = awkward.WithinBudget(req.Spec, whole, req.Start, req.End)
	err := r.compareFold(m, req, whole)
	if cluster.Is(err, cluster.BadRequest) { // its series are not known to be separate devices, so they are compared alone
		r.Counts["folds refused"]++
		req.Apart, req.By = true, nil
		return r.compareFold(m, req, whole)
	}
	if err != nil {
		return err
	}
	r.Counts["folds checked"]++
	merged := req
	merged.Apart = false
	if req.Apart && awkward.IsMergedTotal(merged.Spec) { // few folds are totals, so each is also compared merged
		return r.compareFold(m, merged, whole)
	}
	return nil
}

// compareFold fails the run at a wrong answer or a wrong refusal, and returns the request's error.
func (r *rig) compareFold(m *sim.Machine, req fold.Request, whole []fold.Series) error {
	return r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) error {
		want, failure := awkward.FoldRange(req.Spec, whole, req.Start, req.End)
		refused := awkward.IsRefused(req.Spec, (*cluster.Metadata)(nil).LabelsOfDevices(), whole, req.Start, req.End)
		got, err := n.Query.Fold(ctx, &req)
		if cluster.Is(err, cluster.BadRequest) && !refused {
			r.World.Failf("the fold %+v was refused: %v", req, err)
		}
		if err != nil {
			return err
		}
		defer got.Release()
		if refused || failure != nil || !awkward.SameRows(got.Rows, want) {
			r.World.Failf("the fold %+v is\n%v, but in one place\n%v, %v", req, got.Rows, want, failure)
		}
		if awkward.IsMergedTotal(req.Spec) {
			r.Counts["merged totals checked"]++
		}
		return nil
	})
}

func (r *rig) checkAggregate(m *sim.Machine, req chart.AggregateRequest, raw []chart.Line) {
	w := r.World
	err := r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) error {
		got, err := n.Query.Aggregate(ctx, &req)
		if err != nil {
			return err
		}
		defer got.Release()
		if len(got.Rows) != len(req.Exact) {
			w.Failf("the aggregates %+v have %d series", req, len(got.Rows))
		}
		for _, row := range got.Rows {
			var all chart.Line
			if i := slices.IndexFunc(raw, func(l chart.Line) bool { return l.Series == row.Series }); i >= 0 {
				all = raw[i]
			}
			if want := reference.Aggregate(all.T, all.V, req.Start, req.End, req.Every); !awkward.SameWindows(got, row, want) {
				w.Failf("the aggregates %+v of %v are wrong: the reference gives %v", req, row.Series, want)
			}
		}
		return nil
	})
	if err == nil {
		r.Counts["aggregates checked"]++
	}
}
