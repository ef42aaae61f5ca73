package gateway

import (
	"fmt"
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	scratchBytes = 32        // for each chart point of the series that a core is working on
	gapAllowance = 256 << 10 // gaps in one answer, though each series may have as many as it has points
)

// class names a kind of query in the metrics.
type class string

const (
	panelClass     class = "panel"     // a few series
	dashboardClass class = "dashboard" // up to a few hundred
	historyClass   class = "history"   // the same, over very many raw points
	hugeClass      class = "huge"
	refreshClass   class = "refresh"
	listingClass   class = "listing"
	exportClass    class = "export"
)

func classOf(b wire.Bill, points int) class {
	switch shown := shownPoints(b, points); {
	case shown > 400e3 || b.Series > 2000 || shown > 50e3*b.Series:
		return hugeClass
	case shown <= 50e3:
		return panelClass
	case b.RawPoints > 300e6:
		return historyClass
	}
	return dashboardClass
}

// price completes the groups' bills and the spec's gap limit, and refuses a chart that is over budget.
func (q *query) price(groups []*groupPlan) (wire.Bill, error) {
	var total wire.Bill
	for _, g := range groups {
		total.Add(g.Bill)
	}
	if q.spec.GapNanos > 0 {
		q.spec.MaxGaps = max(min(q.spec.Points, math.MaxInt32), gapAllowance/int(max(1, total.Series)))
	}
	var gaps, longest int64
	for _, g := range groups {
		for i := range g.Series {
			raw, slices := g.Series[i].Size()
			gaps, longest = gaps+q.spec.GapBytes(raw, slices), max(longest, raw)
		}
	}
	absent := wire.SeriesBytes * max(0, int64(len(q.scope.Exact))-total.Series)
	total.Add(wire.Bill{Bytes: gaps + absent + scratchBytes*min(longest, int64(q.spec.Points)), FixedBytes: gaps + absent})
	if total.Bytes <= chart.BudgetBytes {
		return total, nil
	}
	advice := "a shorter range"
	if fit := total.Series * chart.BudgetBytes / total.Bytes; fit > 0 {
		advice = fmt.Sprintf("about %d of the series at a time", fit)
	}
	perPoint := total.Series*q.spec.BytesPerPoint() + scratchBytes
	if fit := (chart.BudgetBytes - total.FixedBytes) / perPoint; fit >= int64(q.spec.Method.MinPoints()) {
		advice += fmt.Sprintf(", or points=%d,", fit)
	}
	return total, wire.OverBudget(total.Bytes, "%d series with points=%d need %.1f MiB, and a request may use %d MiB; %s would fit",
		total.Series, q.spec.Points, float64(total.Bytes)/(1<<20), chart.BudgetBytes>>20, advice)
}

// spareBytes returns what a chart of many slices may reserve beyond its bill, to save rounds by guessing longer.
func spareBytes(b wire.Bill, method chart.Method) int64 {
	if method == chart.M4 || b.FixedBytes < 16<<10*b.Series {
		return 0
	}
	return min(8*b.FixedBytes, chart.BudgetBytes-b.Bytes, 16<<20)
}
