package rules

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// liveStatistics stores the windows that have just ended. Nothing is likely to be stored there, so it does not look first.
func (r *round) liveStatistics(ctx context.Context) error {
	due := rule.Span{From: r.watch.Due, To: r.horizon}
	if r.report.LiveFrom = r.horizon; due.Empty() {
		return nil
	}
	devices, err := r.group.State.WatchedDevices(r.Name)
	if err != nil {
		return err
	}
	marks := make([]rule.Mark, len(devices))
	for i, device := range devices {
		marks[i] = rule.Mark{Device: device, Span: due}
	}
	return r.inBatches(ctx, r.storing, marks, min(mostSpread, time.Duration(r.Store.Every/2)), func(ctx context.Context, batch []job) error {
		results, err := r.statistics(ctx, batch)
		if err != nil {
			return err
		}
		return r.store(ctx, results, !r.mayBeStored())
	})
}

func (r *round) olderStatistics(ctx context.Context, batch []job) error {
	return r.recordStatistics(ctx, batch, false)
}

func (r *round) recordStatistics(ctx context.Context, batch []job, isHistory bool) error {
	results, err := r.statistics(ctx, batch)
	if err != nil {
		return err
	}
	for i := range results {
		results[i].adopts = isHistory && r.spec.IsCurrent() && !r.Adopted
	}
	// An earlier definition may have stored shorter windows within those that have yet to end.
	for i := 0; i < len(results) && r.horizon < r.Changed; i++ {
		if source := &results[i].source; source.To == r.horizon {
			source.To = min(r.Changed, rule.Shift(r.horizon, 2*r.Store.Every))
		}
	}
	return r.record(ctx, results)
}

// statistics returns a result for each series and function of a batch, even if it has no points.
func (e *evaluator) statistics(ctx context.Context, batch []job) ([]result, error) {
	what := e.Store.Aggregation()
	functions := slices.Collect(what.Functions.All())
	sources := seriesOf(batch)
	results, places := make([]result, 0, len(sources)*len(functions)), make(map[series.Series]int, len(sources))
	outputNames := map[string][]string{} // devices share them
	for _, j := range batch {
		into := movedTo(e.Store.Into, j.device)
		for i, name := range j.names {
			if outputNames[name] == nil {
				for _, f := range functions {
					outputNames[name] = append(outputNames[name], name+"_"+f.String())
				}
			}
			places[series.Series{Name: name, Device: j.device}] = len(results)
			for _, output := range outputNames[name] {
				results = append(results, result{series: series.Series{Name: output, Device: into}, source: job{j.Span, j.device, j.names[i : i+1]}})
			}
		}
	}
	return results, e.aggregate(ctx, sources, hull(batch), what, func(a *chart.Aggregates, row chart.Row) {
		own, n := results[places[row.Series]:], int(row.To-row.From)
		points := make([]chart.Point, n*len(functions))
		for k, f := range functions {
			out := &own[k]
			out.points = points[k*n : k*n : (k+1)*n]
			for i := row.From; i < row.To; i++ {
				point := chart.Point{T: a.T[i]}
				if f == chart.Count {
					point.V = float64(a.Count[i])
				} else {
					point.V = a.Values[f][i]
				}
				if out.source.From <= point.T && point.T < out.source.To && !math.IsInf(point.V, 0) && !math.IsNaN(point.V) {
					out.points = append(out.points, point)
				}
			}
		}
	})
}
