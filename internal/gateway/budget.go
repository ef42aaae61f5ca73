package gateway

import (
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	scratchBytes = 32        // for each chart point of the series that a core is working on
	gapAllowance = 256 << 10 // gaps in one answer, though each series may have as many as it has points
	everyGap     = math.MaxInt32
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

// chartBill is what a chart is charged, with the parts that advice needs.
type chartBill struct {
	wire.Bill
	lines           wire.Bill // the sum of the groups' bills
	absent, scratch int64     // what the gateway adds besides gaps
}

// price completes the groups' bills and the spec's gap limit.
func (q *query) price(groups []*groupPlan) chartBill {
	total := sumBills(groups)
	if q.spec.GapNanos > 0 && q.spec.MaxGaps != everyGap {
		q.spec.MaxGaps = mostGaps(total.Series, q.spec.Points)
	}
	var gaps, longest int64
	for _, g := range groups {
		for i := range g.Series {
			raw, pieces := g.Series[i].Size()
			gaps, longest = gaps+q.spec.GapBytes(raw, pieces), max(longest, raw)
		}
		if b := g.Bill; g.dropped() {
			gaps, longest = gaps+b.Series*q.spec.GapBytes(b.RawPoints/b.Series, int(q.mostPieces(b)/b.Series)), max(longest, b.RawPoints/b.Series)
		}
	}
	absent := wire.SeriesBytes * max(0, int64(len(q.scope.Exact))-total.Series)
	b := chartBill{Bill: total, lines: total, absent: absent, scratch: scratchBytes * min(longest, int64(q.spec.Points))}
	b.Add(wire.Bill{Bytes: gaps + absent + b.scratch, FixedBytes: gaps + absent})
	return b
}

// allowEveryGap lifts the limit on gaps, which only reading can check, if the budget has room for as many as there can be.
// It adds them to the chart's final bill.
func (q *query) allowEveryGap(groups []*groupPlan, bill *wire.Bill) {
	if q.spec.GapNanos == 0 {
		return
	}
	limited := q.price(groups).Bytes
	limit := q.spec.MaxGaps
	q.spec.MaxGaps = everyGap
	if more := q.price(groups).Bytes - limited; bill.Bytes+more <= chart.BudgetBytes {
		bill.Bytes += more
	} else {
		q.spec.MaxGaps = limit
	}
}

// mostGaps returns how many gaps each series of any chart may have.
func mostGaps(series int64, points int) int {
	return max(min(points, math.MaxInt32), gapAllowance/int(max(1, series)))
}

// unspent returns how much of the budget the plans leave.
func (q *query) unspent(groups []*groupPlan) int64 {
	total := sumBills(groups)
	if q.spec.Method != "" {
		total = q.price(groups).Bill
	}
	return chart.BudgetBytes - q.billed - total.Bytes - q.neighbourBytes(total.Series)
}

// neighbourBytes is about the most that a chart's neighbours add to its bill.
func (q *query) neighbourBytes(series int64) int64 {
	if !q.neighbours {
		return 0
	}
	return wire.SeriesBytes * series
}
