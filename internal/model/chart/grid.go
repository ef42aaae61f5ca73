package chart

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	// TileSteps is how many steps make a tile. Tiles, like steps, count from the epoch.
	TileSteps = 32
	// PageSteps is how many steps a page of a stored level covers. Pages too count from the epoch.
	PageSteps = 8 * TileSteps
	// TiledPoints is the fewest points of a chart that is widened to whole tiles, and not only to whole steps.
	TiledPoints = 200
)

// Ladder is the steps of the grid in nanoseconds, ascending. None is over twice the one before, and those from a minute
// to a day divide a week. Stored summaries depend on it, so it never changes.
var Ladder = func() (steps []uint64) {
	for decade := uint64(1); decade <= uint64(time.Second); decade *= 10 {
		steps = append(steps, decade, 2*decade, 3*decade, 5*decade)
	}
	for _, seconds := range []uint64{10, 15, 30} {
		steps = append(steps, seconds*uint64(time.Second))
	}
	for _, minutes := range []uint64{1, 2, 4, 7, 10, 15, 30, 60, 90, 180, 360, 720, 1440} {
		steps = append(steps, minutes*uint64(time.Minute))
	}
	for steps[len(steps)-1] < 1<<63 {
		steps = append(steps, 2*steps[len(steps)-1])
	}
	return steps
}()

// Grid is the range and the step of a chart on the grid.
type Grid struct {
	Start, End int64
	Step       uint64 // the widest are beyond int64
}

// GridOf returns the grid for a chart of [start, end) by lttb-time or m4. The step depends only on the range's length,
// so it holds still while a range slides. There is no grid for a single column across the epoch.
func GridOf(method Method, start, end int64, points int) (Grid, bool) {
	cells, tile := uint64(points), uint64(1)
	if method == LTTBTime {
		cells -= 2 // the first and last point come as well
	}
	if points >= TiledPoints {
		tile = TileSteps
	}
	i := slices.IndexFunc(Ladder, func(step uint64) bool {
		if cells == 1 {
			return uint64(end-1-start) <= step-1-Past(start, step)
		}
		// Wherever the range lies, it reaches into at most one tile more than would hold it.
		steps := (uint64(end-start)-1)/step + 1
		return (steps-1)/tile <= cells/tile-2
	})
	if i < 0 && cells > 1 { // over 2^63 ns, which still lie in the widest step on each side of the epoch
		i = len(Ladder) - 1
	}
	if i < 0 {
		return Grid{}, false
	}
	g := Grid{Start: math.MinInt64, End: math.MaxInt64, Step: Ladder[i]}
	over, width := bits.Mul64(g.Step, tile)
	if over != 0 {
		width = g.Step
	}
	if back := Past(start, width); back <= uint64(start-math.MinInt64) {
		g.Start = start - int64(back)
	}
	if on := (width - Past(end, width)) % width; on <= uint64(math.MaxInt64-end) {
		g.End = end + int64(on)
	}
	return g, true
}

// Past returns how long after a multiple of step a time lies.
func Past(t int64, step uint64) uint64 {
	if t < 0 {
		return step - 1 - uint64(-(t+1))%step
	}
	return uint64(t) % step
}
