package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

const foldClass class = "fold"

// Fold returns the whole answer or an error. The series of a group are merged where they lie, so only groups cross the network.
func (gw *Gateway) Fold(ctx context.Context, req *fold.Request) (*fold.Answer, error) {
	plan, err := fold.NewPlan(&req.Spec)
	switch {
	case err != nil:
		return nil, gw.metrics.failed(ctx, cluster.Errorf(cluster.BadRequest, "functions: %v", err))
	case req.Empty():
		return nil, gw.metrics.failed(ctx, cluster.Errorf(cluster.BadRequest, "series: name at least one"))
	}
	return serve(ctx, gw, &req.Scope, func(ctx context.Context, q *query) (*fold.Answer, error) {
		q.class, q.spec.Aggregation = foldClass, &chart.Aggregation{Windows: req.Windows, Functions: plan.Functions}
		q.detail = fmt.Sprint(req.Reducers, req.By, req.Apart, req.Where, req.Previous, req.Bins)
		return q.fold(ctx, plan)
	})
}

func (q *query) fold(ctx context.Context, plan *fold.Plan) (*fold.Answer, error) {
	if err := q.admit(ctx); err != nil {
		return nil, err
	}
	if plan.Where.HasBitwise() {
		if err := q.checkScan(); err != nil {
			return nil, err
		}
	}
	f := &folding{q: q, plan: plan, collector: fold.NewCollector(plan)}
	f.keepSealed = q.scope.Snapshot != ""
	cost, values, err := f.quote(ctx)
	if f.keepSealed && cluster.Is(err, cluster.OverBudget) && cluster.AsError(err).NeededBytes > 0 { // a seal must not get a token refused
		f.keepSealed, f.homes = false, nil
		cost, values, err = f.quote(ctx)
	}
	if cluster.Is(err, cluster.OverBudget) {
		q.learn()
	}
	if err != nil {
		return nil, err
	}
	if err := q.reserve(ctx, cost, func() {}); err != nil {
		return nil, err
	}
	if err := f.pass(ctx); err != nil {
		return nil, err
	}
	if err := f.passAgain(ctx, &cost); err != nil {
		return nil, err
	}
	if plan.Binned() && f.collector.TooManyBins() {
		return nil, wire.TooManyValues(fold.OpenBytes)
	}
	rows, err := f.collector.Rows()
	if err != nil {
		return nil, err
	}
	book, err := f.spell(ctx, rows)
	if err != nil {
		return nil, err
	}
	release := sync.OnceFunc(q.handOver(cost.Bytes, encodingTime(values)))
	return &fold.Answer{Snapshot: q.token(), Rows: rows, Strings: book, Cost: q.spent(), Release: release}, nil
}

// passAgain is for series that may take turns. Only the first pass tells what their pauses cost. An older node counts no steps.
func (f *folding) passAgain(ctx context.Context, cost *admission.Cost) error {
	if !f.plan.MayTakeTurns() || !f.q.topo.Has(cluster.Release6) {
		return nil
	}
	pauses, moreEnds := f.collector.Suspects()
	if len(pauses) == 0 {
		return nil
	}
	if cost.Bytes += moreEnds*fold.PauseBytes + f.series*fold.SuspectBytes; cost.Bytes > chart.BudgetBytes {
		return wire.OverBudget(cost.Bytes, "%d series may take turns, and their %d pauses need %.1f MiB; about %s of the range would fit, or groups of one series",
			len(pauses), moreEnds, float64(cost.Bytes)/(1<<20), share(chart.BudgetBytes, cost.Bytes))
	}
	if err := f.q.reserve(ctx, *cost, func() {}); err != nil {
		return err
	}
	if f.tellPauses(pauses); f.scan != nil {
		f.scan.pauses = pauses
	}
	return f.pass(ctx)
}

// quote returns the fold's cost, and how many values its answer may have.
func (f *folding) quote(ctx context.Context) (cost admission.Cost, values int, err error) {
	all := &quotes{groups: map[uint64]quotedGroup{}}
	if f.scan, err = f.q.planScanFold(ctx, f.plan); err == nil && !f.plan.Carries() {
		err = f.askQuotes(ctx, all)
	}
	if err == nil && f.scan != nil {
		err = all.add(f.scan.quote())
		f.scan.noteLone(all)
	}
	if err != nil {
		return cost, 0, err
	}
	f.series = all.series
	return f.price(ctx, all)
}

// quotes is the sum of the home groups' quotes.
type quotes struct {
	groups                      map[uint64]quotedGroup // by wire.GroupHash
	bytes, work, series, sheets int64
	text                        bool
}

type quotedGroup struct {
	size   fold.Size
	series int64
}

// add refuses a fold as soon as it is sure to be too large, as no memory has been reserved for it yet.
func (all *quotes) add(quote *wire.Quote) error {
	all.bytes, all.work = all.bytes+quote.Bytes, all.work+quote.Work+quote.Away
	all.text = all.text || quote.Text
	for _, part := range quote.Groups {
		g := all.groups[part.Hash]
		g.size.Add(fold.Size(part.Size))
		g.series += part.Series
		all.groups[part.Hash] = g
		all.series, all.sheets = all.series+part.Series, all.sheets+part.Size.Sheets
		if all.bytes+fold.LeastBytes(int64(len(all.groups)), all.sheets) > chart.BudgetBytes {
			return wire.TooLargeToPrice()
		}
	}
	return nil
}

// price notes the groups that have one series. It refuses a fold that is too large or too long.
func (f *folding) price(ctx context.Context, all *quotes) (cost admission.Cost, values int, err error) {
	price := fold.Price{Bytes: all.bytes}
	for _, g := range all.groups {
		price.Add(f.plan, g.size, g.series == 1)
		all.work += f.plan.BridgeWork(g.size, g.series)
	}
	for _, h := range f.homes {
		for _, part := range h.quote.Groups {
			if f.plan.Settles() && all.groups[part.Hash].series == 1 {
				h.ask.Lone = append(h.ask.Lone, part.Hash)
			}
		}
		slices.Sort(h.ask.Lone)
		h.quote.Groups = nil
	}
	cost.Bytes, f.allowance = price.Total(f.plan)
	values = int(price.Windows) * len(f.plan.Reducers)
	cost.Cores, cost.Bytes = requestTime+time.Duration(values)*pointTime+wire.WorkTime(all.work), max(cost.Bytes, wire.SeriesBytes)

	what := fmt.Sprintf("%d series with about %d points, in %d groups with up to %d windows in all,", all.series, price.Points, price.Groups, price.Windows)
	if cost.Bytes > chart.BudgetBytes {
		less := "longer windows or fewer groups"
		if price.ItemBytes > price.Bytes {
			less = "fewer series, or a function that needs no single points, such as mean"
		}
		return cost, 0, wire.OverBudget(cost.Bytes, "%s need %.1f MiB, and a request may use %d MiB; about %s of the range would fit, or %s",
			what, float64(cost.Bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes, cost.Bytes), less)
	}
	if err = f.q.checkTime(what, cost); err == nil && all.text {
		err = f.priceStrings(ctx, &cost, int64(values)+price.Kept)
	}
	return cost, values, err
}

// share spells a fraction below one, erring low.
func share(part, of int64) string {
	if percent := 95 * float64(part) / float64(of); percent >= 10 {
		return fmt.Sprintf("%d%%", int(percent))
	}
	return fmt.Sprintf("1/%d", int(1.05*float64(of)/float64(part))+1)
}
