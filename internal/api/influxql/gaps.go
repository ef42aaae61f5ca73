package influxql

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// Unless the query gives a length, a gap is a silence that is both wide on the chart and long for its sensor.
const (
	gapPoints    = 3 // times the range's length per point
	gapIntervals = 5 // times the series' median interval
)

// visibleGap returns the shortest silence that would show on a chart, or 0 if the range has no start.
func visibleGap(sel selection, now time.Time, points int) int64 {
	if sel.end == math.MaxInt64 {
		sel.end = now.UnixNano()
	}
	if sel.start == math.MinInt64 || sel.end <= sel.start {
		return 0
	}
	perPoint := uint64(sel.end-sel.start) / uint64(points)
	return int64(min(perPoint+1, math.MaxInt64/gapPoints)) * gapPoints
}

// unusualGaps drops the gaps that are only a slow sensor's ordinary pace. Such a sensor has few points in
// the range, so the line holds them all.
func unusualGaps(line *chart.Line) []chart.Gap {
	if len(line.Gaps) == 0 || len(line.T) < 2 || line.RawPoints > int64(len(line.T)) {
		return line.Gaps
	}
	intervals := make([]uint64, len(line.T)-1)
	for i := range intervals {
		intervals[i] = uint64(line.T[i+1] - line.T[i])
	}
	slices.Sort(intervals)
	median := intervals[(len(intervals)-1)/2]
	return slices.DeleteFunc(line.Gaps, func(g chart.Gap) bool { return uint64(g.AfterT-g.BeforeT)/gapIntervals <= median })
}

// withNulls returns a line's picks with a NaN in the middle of each gap.
func withNulls(line chart.Line) ([]int64, []float64) {
	if len(line.Gaps) == 0 {
		return line.T, line.V
	}
	t := make([]int64, 0, len(line.T)+len(line.Gaps))
	v := make([]float64, 0, cap(t))
	next := 0
	for _, gap := range line.Gaps {
		after, _ := slices.BinarySearch(line.T, gap.AfterT)
		t = append(append(t, line.T[next:after]...), gap.BeforeT+int64(uint64(gap.AfterT-gap.BeforeT)/2))
		v = append(append(v, line.V[next:after]...), math.NaN())
		next = after
	}
	return append(t, line.T[next:]...), append(v, line.V[next:]...)
}
