package gateway

import (
	"fmt"
	"sort"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// advice says what would fit in place of a chart that is over budget. lines is the sum of the groups' bills, and
// absent and scratch are what the gateway adds to it besides gaps.
func (q *query) advice(lines wire.Bill, absent, scratch int64) string {
	all, points := lines.Series, q.spec.Points
	fits := func(series int64, points int, bytes int64) bool {
		return bytes+absent+q.mostGapBytes(lines, series, points)+q.neighbourBytes(series) <= chart.BudgetBytes
	}
	fewerSeries := sort.Search(int(all), func(i int) bool {
		series := int64(i + 1)
		return !fits(series, points, series*(lines.Bytes/all+1)+scratch)
	})
	fewerPoints := sort.Search(min(points, chart.BudgetBytes), func(i int) bool {
		return !fits(all, i+1, lines.FixedBytes+int64(i+1)*(all*q.spec.BytesPerPoint()+scratchBytes))
	})
	advice := "a shorter range"
	if fewerSeries > 0 {
		advice = fmt.Sprintf("about %d of the series at a time", fewerSeries)
	}
	if fewerPoints >= q.spec.Method.MinPoints() {
		advice += fmt.Sprintf(", or points=%d,", fewerPoints)
	}
	return advice
}

// mostGapBytes bounds the price of gaps for some of a bill's series. Fewer series may each have more gaps.
func (q *query) mostGapBytes(lines wire.Bill, series int64, points int) int64 {
	// Off the grid, since with other points the picks may no longer show the gaps.
	spec := stitch.Spec{Start: q.spec.Start, End: q.spec.End, GapNanos: q.spec.GapNanos, MaxGaps: mostGaps(series, points)}
	all := max(1, lines.Series)
	raw := max(lines.RawPoints/all+1, gapAllowance/max(1, series)) // a bill leaves out those that levels stand in for
	return series * spec.GapBytes(raw, int(mostSlices(lines)/all)+1)
}

// mostSlices bounds the slices that a bill is for.
func mostSlices(b wire.Bill) int64 {
	cheapest := stitch.Spec{Method: chart.M4}
	return (b.FixedBytes - wire.SeriesBytes*b.Series) / cheapest.Bytes(0, 1)
}
