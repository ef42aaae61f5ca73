package rules

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// A series' trace keeps its results up to some time final. It is spent once those have all expired or been deleted.

const sweepEvery = 10 * time.Minute

// sweepTraces lets the series of dead devices leave the index after their results.
func (g *group) sweepTraces(ctx context.Context) {
	for sched.Sleep(ctx, g.Runtime, sweepEvery) == nil {
		for some := range slices.Chunk(g.State.Traces(math.MaxUint64, nil), batchSeries) {
			brief, cancel := g.Runtime.WithTimeout(ctx, callLimit)
			_ = g.dropSpent(brief, some) // the next sweep tries again
			if cancel(); sched.Sleep(ctx, g.Runtime, time.Second) != nil {
				return
			}
		}
	}
}

// dropSpentTracesOn comes before older results are stored, which would otherwise be final at once.
func (r *round) dropSpentTracesOn(ctx context.Context, batch []job) error {
	var traces []retention.Spared
	for _, j := range batch {
		traces = append(traces, slices.DeleteFunc(r.group.State.TracesOn(j.device), func(t retention.Spared) bool { return t.Value.T < j.From })...)
	}
	return r.group.dropSpent(ctx, traces)
}

// dropSpent spares all while a restore, a standby or a rename may yet bring their results.
func (g *group) dropSpent(ctx context.Context, traces []retention.Spared) error {
	if len(traces) == 0 {
		return nil
	}
	entry := &state.Bestow{Checked: g.State.Stats().Applied, Traces: true, Mirror: true}
	c, err := g.readCatalog(ctx)
	if err != nil || g.isIdle() || len(g.Control.Topology().Renames) > 0 {
		return err
	}
	results, last := make([][]series.Series, len(traces)), int64(math.MinInt64)
	for i, t := range traces {
		results[i], last = c.resultsOf(t.Series), max(last, t.Value.T)
	}
	names := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(results...)), series.Compare))
	e := evaluator{Service: g.Service, program: &program{caller: access.Unlimited}}
	firsts, err := e.ends(ctx, names, rule.Including(math.MinInt64, last), chart.First)
	if err != nil {
		return err
	}
	for i, t := range traces {
		if !slices.ContainsFunc(results[i], func(name series.Series) bool { first, has := firsts[name]; return has && first <= t.Value.T }) {
			entry.Values = append(entry.Values, t)
		}
	}
	if len(entry.Values) == 0 {
		return nil
	}
	return g.Commit(ctx, entry)
}

// resultsOf returns the series that any rule, even a deleted one, may have worked out from one.
func (c *catalog) resultsOf(source series.Series) (all []series.Series) {
	measurement := source.ValueOf(series.MeasurementLabel)
	for _, p := range c.programs {
		if p.Alert != nil {
			all = append(all, episodesOf(p.Name, source.Device))
		}
		for _, store := range claims(p) {
			for i := 0; i < len(store.Functions) && store.Measurement == measurement && series.Field(source.Name) == source.Name; i++ {
				all = append(all, series.Series{Name: source.Name + "_" + store.Functions[i], Device: movedTo(store.Into, source.Device)})
			}
		}
	}
	return all
}
