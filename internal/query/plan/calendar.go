package plan

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Interval is GROUP BY time(every, offset). Its zero value is no such clause.
type Interval struct {
	Every, Offset time.Duration
	Inherited     bool // by a subquery
}

// divide returns the windows of [start, end). release gives back their memory. An error of the calendar begins with what.
func divide(ctx context.Context, prepare Prepare, c chart.Calendar, start, end int64, what string) (w chart.Windows, release func(), err error) {
	var wrong error
	release, err = prepare(ctx, c.Bytes(start, end), func() { w, wrong = c.Windows(start, end) })
	if wrong != nil {
		release()
		return w, nil, refuse("%s: %v", what, wrong)
	}
	return w, release, err
}

// Windows divides a scope's range by a calendar. Where the range is open it first finds the points' ends, and pins the scope to
// that snapshot. release gives back the windows' memory.
func Windows(ctx context.Context, store Store, prepare Prepare, scope *chart.Scope, c chart.Calendar) (_ chart.Windows, release func(), _ error) {
	start, end := scope.Start, scope.End
	if !c.Even() && (start == math.MinInt64 || end == math.MaxInt64) {
		ends, err := store.Fold(ctx, &fold.Request{Scope: *scope, Spec: fold.Spec{Reducers: fold.ReducersOf(chart.SetOf(chart.First, chart.Last))}})
		if err != nil {
			return chart.Windows{}, nil, err
		}
		ends.Release()
		if scope.Snapshot = ends.Snapshot; len(ends.Rows) == 0 {
			return chart.Windows{}, func() {}, nil
		}
		start, end = end, start
		for _, row := range ends.Rows {
			start, end = min(start, row.Columns[0][0].T), max(end, min(row.Columns[1][0].T, math.MaxInt64-1)+1)
		}
	}
	return divide(ctx, prepare, c, start, end, "every")
}
