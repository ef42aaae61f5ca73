package gateway

import (
	"context"
	"fmt"
	"sort"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// overBudget refuses a chart, and says what would fit in its place.
func (q *query) overBudget(ctx context.Context, b chartBill) error {
	file, all := wire.FileBytes(&q.spec), max(1, b.Series)
	each, travelling := (b.lines.Bytes-file*b.Files)/all+1, q.mostTravelBytes(2, b.lines.FixedBytes-wire.SeriesBytes*b.Series)
	fewerSeries := sort.Search(int(b.Series), func(i int) bool {
		series := int64(i + 1)
		files := min(b.Files, series*b.Runs/all+1)
		return !q.fits(b, series, q.spec.Points, series*each+file*files+travelling+b.scratch)
	})
	advice := "a shorter range"
	if fewerSeries > 0 {
		advice = fmt.Sprintf("about %d of the series at a time", fewerSeries)
	}
	if points := q.fewerPoints(ctx, b); points >= q.spec.Method.MinPoints() {
		advice += fmt.Sprintf(", or points=%d,", points)
	}
	return wire.OverBudget(b.Bytes, "%d series with points=%d need %.1f MiB, and a request may use %d MiB; %s would fit",
		b.Series, q.spec.Points, float64(b.Bytes)/(1<<20), chart.BudgetBytes>>20, advice)
}

// fits reports whether some of a bill's series are sure to fit, if their lines take so many bytes.
func (q *query) fits(b chartBill, series int64, points int, bytes int64) bool {
	return bytes+b.absent+q.mostGapBytes(b.lines, series, points)+q.neighbourBytes(series) <= chart.BudgetBytes
}

// mostTravelBytes is what advice sets aside for the unsealed points that travel with a part of the series. Their allowance is
// for the request, so fewer series may have as many. Each is charged so many times, and those of all series took at most billed.
func (q *query) mostTravelBytes(times, billed int64) int64 {
	price := times * stitch.PointBytes
	return max(travelPoints*price, min(leastTravelPoints*int64(len(q.cut))*price, billed, chart.BudgetBytes/2))
}

// mostPoints returns the most points that fit over the query's range.
func (q *query) mostPoints(b chartBill) int {
	return sort.Search(min(q.spec.Points, chart.BudgetBytes), func(i int) bool {
		return !q.fits(b, b.Series, i+1, b.lines.FixedBytes+int64(i+1)*(b.Series*q.spec.BytesPerPoint()+scratchBytes))
	})
}

// fewerPoints returns points that fit, or zero. On the grid fewer points widen the range, and only a plan tells what lies there.
func (q *query) fewerPoints(ctx context.Context, b chartBill) int {
	const mostPlans = 3
	points := q.mostPoints(b)
	if q.spec.Step == 0 {
		return points
	}
	scope, trial := *q.scope, *q
	trial.scope, trial.onlyPriced, trial.holding, trial.arena = &scope, true, nil, nil
	defer func() { q.used, q.replies = trial.used, trial.replies }()
	for plans := 0; points >= q.spec.Method.MinPoints(); plans++ {
		priced := trial.spec
		trial.spec.Points = points
		if trial.widen() != nil {
			return 0
		}
		if priced.Start <= trial.spec.Start && trial.spec.End <= priced.End {
			return points
		}
		if plans == mostPlans {
			return 0
		}
		groups, err := trial.askGroups(ctx, wire.ResolveRequest{Selectors: scope.Selectors}, scope.Exact, asking{})
		if err != nil {
			return 0
		}
		points = trial.mostPoints(trial.price(groups))
	}
	return 0
}

// mostGapBytes bounds the price of gaps for some of a bill's series. Fewer series may each have more gaps.
func (q *query) mostGapBytes(lines wire.Bill, series int64, points int) int64 {
	// Off the grid, since with other points the picks may no longer show the gaps.
	spec := stitch.Spec{Start: q.spec.Start, End: q.spec.End, GapNanos: q.spec.GapNanos, MaxGaps: mostGaps(series, points)}
	all := max(1, lines.Series)
	raw := max(lines.RawPoints/all+1, gapAllowance/max(1, series)) // a bill leaves out those that levels stand in for
	return series * spec.GapBytes(raw, int(q.mostPieces(lines)/all)+1)
}

// mostPieces bounds the pieces that a bill is for.
func (q *query) mostPieces(b wire.Bill) int64 {
	cheapest := stitch.Spec{Method: q.spec.Method}
	return (b.FixedBytes - wire.SeriesBytes*b.Series - wire.RunBytes*b.Runs - wire.FileBytes(&q.spec)*b.Files) / cheapest.Bytes(0, 1)
}
