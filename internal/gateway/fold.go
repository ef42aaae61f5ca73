package gateway

import (
	"context"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

const (
	foldClass      class = "fold"
	aggregateClass class = "aggregate" // a fold of each series' stored summaries
)

// Fold returns the whole answer or an error. The series of a group are merged where they lie, so only groups cross the network.
func (gw *Gateway) Fold(ctx context.Context, req *fold.Request) (*fold.Answer, error) {
	var tied ties
	answer, err := serveFold(ctx, gw, &req.Scope, req.Spec, func(ctx context.Context, f *folding) (*fold.Answer, error) {
		if err := f.run(ctx); err != nil {
			return nil, err
		}
		rows, err := f.collector.Rows()
		if err != nil {
			return nil, err
		}
		book, err := f.spellRows(ctx, rows)
		if err != nil {
			return nil, err
		}
		if f.mayTie() {
			tied = f.tiesOf(f.plan.PicksOfRows(rows))
		}
		return &fold.Answer{Release: f.handOver(), Snapshot: f.q.token(), Rows: rows, Strings: book, Cost: f.q.spent(), Metadata: f.q.metadata}, nil
	})
	if err == nil {
		err = gw.breakTies(ctx, tied, &answer.Strings, &answer.Release)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

func serveFold[Answer any](ctx context.Context, gw *Gateway, scope *chart.Scope, spec fold.Spec, answer func(context.Context, *folding) (*Answer, error)) (*Answer, error) {
	return serve(ctx, gw, scope, func(ctx context.Context, q *query) (*Answer, error) {
		cuts, err := q.hadAlready(ctx, cluster.Version7)
		if err != nil {
			return nil, err
		}
		spec.Uncut = !cuts
		plan, err := fold.NewPlan(&spec)
		switch {
		case err != nil:
			return nil, cluster.Errorf(cluster.BadRequest, "functions: %v", err)
		case scope.Empty():
			return nil, cluster.Errorf(cluster.BadRequest, "series: name at least one")
		case plan.HasCoverage() && !cuts:
			return nil, cluster.Errorf(cluster.BadRequest, "functions: coverage needs cluster version %d: finish the upgrade first", cluster.Version7)
		case plan.HasAngles() && !cuts:
			return nil, cluster.Errorf(cluster.BadRequest, "functions: mean_angle needs cluster version %d: finish the upgrade first", cluster.Version7)
		}
		if err := checkLinesCanBeCut(plan); err != nil {
			return nil, err
		}
		if q.class = foldClass; plan.Apart && plan.Stored() {
			q.class = aggregateClass
		}
		q.spec.Aggregation = &chart.Aggregation{Windows: spec.Windows, Functions: plan.Functions}
		q.detail = fmt.Sprint(spec.Reducers, spec.By, spec.Apart, spec.Where, spec.Previous, spec.Bins)
		return answer(ctx, newFolding(q, plan))
	})
}

func newFolding(q *query, plan *fold.Plan) *folding {
	return &folding{q: q, plan: plan, collector: fold.NewCollector(plan), keepSealed: (q.scope.Snapshot != "" || q.restarts > 0) && !q.fetchSealed}
}

// run leaves the collector with all that it needs.
func (f *folding) run(ctx context.Context) error {
	q := f.q
	if err := q.admit(ctx); err != nil {
		return err
	}
	f.plan.UncutRises = !q.has(cluster.Version8)
	listed, err := f.checkStored(ctx)
	if err != nil || f.plan.FindsCuts() && f.plan.Uncut { // nothing cuts a line yet
		return err
	}
	err = f.quote(ctx)
	if f.keepSealed && cluster.Is(err, cluster.OverBudget) && cluster.AsError(err).NeededBytes > 0 { // a seal must not get a token refused
		f.keepSealed, f.homes, q.sealsUnfit = false, nil, true
		err = f.quote(ctx)
	}
	if cluster.Is(err, cluster.OverBudget) {
		q.learnOverBudget()
	}
	if err == nil {
		err = q.reserve(ctx, f.cost, f.dropResults)
	}
	if err == nil {
		f.collector.Expect(&f.price)
		err = f.pass(ctx)
	}
	if err == nil {
		err = f.checkScanned(ctx, listed)
	}
	if err == nil && f.plan.Binned() && f.collector.TooManyBins() {
		return wire.TooManyValues(fold.OpenBytes)
	}
	return err
}

// handOver returns the Release of the answer.
func (f *folding) handOver() func() {
	m := f.q.gw.metrics
	for _, h := range f.homes {
		m.fromLevels.Add(float64(h.quote.FromLevels))
		m.fromBoth.Add(float64(h.quote.FromBoth))
		m.fromSlices.Add(float64(h.quote.FromSlices))
	}
	return sync.OnceFunc(f.q.handOver(max(f.cost.Bytes, f.q.words.bytes()), encodingTime(f.encodedPoints())))
}

// encodedPoints returns how many points of a chart take as long to send as the answer.
func (f *folding) encodedPoints() int {
	return int(f.price.Windows)*len(f.plan.Reducers) + 16*int(f.price.Groups)
}
