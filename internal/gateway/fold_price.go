package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// quote finds the fold's price and cost.
func (f *folding) quote(ctx context.Context) (err error) {
	all := &quotes{groups: map[uint64]quotedGroup{}}
	if f.scan, err = f.q.planScanFold(ctx, f.plan); err == nil && !f.plan.Carries() {
		err = f.askQuotes(ctx, all)
	}
	if err == nil && f.scan != nil {
		err = all.add(f.scan.quote())
		f.scan.noteLone(all)
	}
	if err != nil {
		return err
	}
	f.charge(all)
	what := fmt.Sprintf("%d series with about %d points, in %d groups with up to %d windows in all,", f.series, f.price.Points, f.price.Groups, f.price.Windows)
	if f.cost.Bytes > chart.BudgetBytes {
		return wire.OverBudget(f.cost.Bytes, "%s need %.1f MiB, and a request may use %d MiB; %s", what, float64(f.cost.Bytes)/(1<<20), chart.BudgetBytes>>20, f.advice())
	}
	if err = f.q.checkTime(what, f.cost); err == nil && all.text {
		err = f.priceStrings(ctx, &f.cost, f.price.Windows*int64(len(f.plan.Reducers))+f.price.Kept)
	}
	return err
}

// advice says what would fit the budget.
func (f *folding) advice() string {
	if fit := chart.BudgetBytes * 19 / 20 / (f.cost.Bytes/max(1, f.series) + 1 + fold.TableRowBytes); f.plan.Apart && f.plan.Stored() && fit > 0 {
		return fmt.Sprintf("about %d of the series at a time, or longer windows or a shorter range, would fit", fit)
	}
	less := "longer windows or fewer groups"
	if f.price.ItemBytes > f.price.Bytes {
		less = "fewer series, or a function that needs no single points, such as mean"
	}
	return fmt.Sprintf("about %s of the range would fit, or %s", share(chart.BudgetBytes, f.cost.Bytes), less)
}

// quotes is the sum of the home groups' quotes.
type quotes struct {
	groups                      map[uint64]quotedGroup // by wire.GroupHash
	apart                       fold.Price             // of the groups that their homes have priced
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
	all.text, all.series = all.text || quote.Text, all.series+quote.Apart.Groups
	all.apart.Merge(fold.Price(quote.Apart))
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

// charge adds up the quotes, and notes the groups that have one series.
func (f *folding) charge(all *quotes) {
	f.series, f.price = all.series, all.apart
	for _, g := range all.groups {
		f.price.Add(f.plan, g.size, g.series == 1)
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
	if f.windowBytes > 0 {
		f.price.AddTable(f.plan, f.windowBytes)
	} else {
		f.price.AddRows(f.plan)
	}
	f.price.Bytes += all.bytes + int64(len(f.q.scope.Exact))*fold.TableRowBytes
	var bytes int64
	bytes, f.allowance = f.price.Total(f.plan)
	f.cost = admission.Cost{Cores: requestTime + time.Duration(f.encodedPoints())*pointTime + wire.WorkTime(all.work), Bytes: max(bytes, wire.SeriesBytes)}
}

// share spells a fraction below one, erring low.
func share(part, of int64) string {
	if percent := 95 * float64(part) / float64(of); percent >= 10 {
		return fmt.Sprintf("%d%%", int(percent))
	}
	return fmt.Sprintf("1/%d", int(1.05*float64(of)/float64(part))+1)
}
