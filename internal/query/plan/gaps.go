package plan

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// visibleGap returns the shortest silence that would show on a chart, or 0 if the range has no start.
func visibleGap(req chart.Request, now time.Time) int64 {
	if req.End == math.MaxInt64 {
		req.End = now.UnixNano()
	}
	if req.Start == math.MinInt64 || req.End <= req.Start {
		return 0
	}
	return req.VisibleGap()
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
