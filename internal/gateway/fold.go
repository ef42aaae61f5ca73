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
	case len(req.Selectors)+len(req.Exact) == 0:
		return nil, gw.metrics.failed(ctx, cluster.Errorf(cluster.BadRequest, "series: name at least one"))
	}
	q, err := gw.begin(&req.Scope)
	if err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	defer q.end()
	q.class, q.spec.Aggregation = foldClass, &chart.Aggregation{Windows: req.Windows, Functions: plan.Functions}
	q.detail = fmt.Sprint(req.Reducers, req.By, req.Apart, req.Where)
	limited, cancel := gw.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	run := q.fold
	if !q.topo.Has(cluster.Release4) {
		run = q.foldHere
	}
	answer, err := run(limited, plan)
	if err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	gw.metrics.answered(q)
	return answer, nil
}

func (q *query) fold(ctx context.Context, plan *fold.Plan) (*fold.Answer, error) {
	if err := q.admit(ctx); err != nil {
		return nil, err
	}
	f := &folding{q: q, plan: plan, collector: fold.NewCollector(plan)}
	if err := f.askQuotes(ctx); err != nil {
		return nil, err
	}
	cost, values, err := f.price()
	if err != nil {
		q.learn()
		return nil, err
	}
	if err := q.reserve(ctx, cost, func() {}); err != nil {
		return nil, err
	}
	if err := f.askHomes(ctx); err != nil {
		return nil, err
	}
	if err := f.askHolders(ctx); err != nil {
		return nil, err
	}
	rows, err := f.collector.Rows()
	if err != nil {
		return nil, err
	}
	release := sync.OnceFunc(q.handOver(cost.Bytes, encodingTime(values)))
	return &fold.Answer{Snapshot: q.token(), Rows: rows, Cost: q.spent(), Release: release}, nil
}

// price adds up the quotes, and notes the groups that have one series. It refuses a fold that is too large or too long.
func (f *folding) price() (cost admission.Cost, values int, err error) {
	type whole struct {
		size   fold.Size
		series int64
	}
	groups := map[uint64]whole{}
	var price fold.Price
	var work, series int64
	for _, h := range f.homes {
		price.Bytes, work = price.Bytes+h.quote.Bytes, work+h.quote.Work+h.quote.Away
		for _, part := range h.quote.Groups {
			g := groups[part.Hash]
			g.size.Add(fold.Size(part.Size))
			g.series, series = g.series+part.Series, series+part.Series
			groups[part.Hash] = g
		}
	}
	for _, g := range groups {
		price.Add(f.plan, g.size, g.series == 1)
	}
	for _, h := range f.homes {
		for _, part := range h.quote.Groups {
			if f.plan.Settles() && groups[part.Hash].series == 1 {
				h.ask.Lone = append(h.ask.Lone, part.Hash)
			}
		}
		slices.Sort(h.ask.Lone)
		h.quote.Groups = nil
	}
	cost.Bytes, f.allowance = price.Total(f.plan)
	values = int(price.Windows) * len(f.plan.Reducers)
	cost.Cores, cost.Bytes = requestTime+time.Duration(values)*pointTime+wire.WorkTime(work), max(cost.Bytes, wire.SeriesBytes)

	what := fmt.Sprintf("%d series with about %d points, in %d groups with up to %d windows in all,", series, price.Points, price.Groups, price.Windows)
	if cost.Bytes > chart.BudgetBytes {
		less := "longer windows or fewer groups"
		if price.ItemBytes > price.Bytes {
			less = "fewer series, or a function that needs no single points, such as mean"
		}
		return cost, 0, wire.OverBudget(cost.Bytes, "%s need %.1f MiB, and a request may use %d MiB; about %s of the range would fit, or %s",
			what, float64(cost.Bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes, cost.Bytes), less)
	}
	cores := max(2, f.q.gw.cfg.Cores/2) * len(f.q.topo.Nodes) // half the cluster, if the other nodes are like this one
	if most := f.q.timeout() * time.Duration(cores); cost.Cores > most {
		return cost, 0, wire.OverBudget(cost.Bytes, "%s need about %v of a core, and with its timeout a request may take %v on this cluster; about %s of the range or of the series would fit",
			what, cost.Cores.Round(time.Millisecond), most, share(int64(most), int64(cost.Cores)))
	}
	return cost, values, nil
}

// share spells a fraction below one, erring low.
func share(part, of int64) string {
	if percent := 95 * float64(part) / float64(of); percent >= 10 {
		return fmt.Sprintf("%d%%", int(percent))
	}
	return fmt.Sprintf("1/%d", int(1.05*float64(of)/float64(part))+1)
}
