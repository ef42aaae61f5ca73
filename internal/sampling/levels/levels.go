// Package levels sums up a run on the steps of the grid, so that a chart costs its pixels and not its points.
//
// A cell is the points of one step. A level has something of each cell, for one step: lttb-time's picks, the four
// points of m4, or the exact sum. Build writes a run's levels as pages, and Line, Extremes and Windows read them.
// docs/internals/grid.md has the bytes, and proves that a level never changes an answer.
package levels

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

const (
	// PageSteps is how many steps a page covers.
	PageSteps = chart.PageSteps
	// maxTime bounds the magnitude of the times in a run with levels, so that no edge of a page overflows.
	maxTime = 1 << 62
)

// ErrMalformed is the error of every reader of pages.
var ErrMalformed = errors.New("malformed page of a level")

// Kind is what a level has of each cell.
type Kind uint8

// The kinds.
const (
	Picks Kind = iota
	Extremes
	Sums
	numKinds
)

var (
	// steps are in minutes. Each serves the charts of that step.
	steps = [...]int64{1, 2, 4, 5, 7, 10, 15, 30, 60, 90, 180, 360, 720, day, 2 * day, 4 * day, 8 * day, 16 * day}
	// Extremes and sums merge, so these few also serve their multiples.
	mergingSteps = []int64{1, 5, 7, 30, 90, 360, 2 * day, 8 * day}
)

// Level names a kind and a step. The numbers are stored and sent, so a new format of pages takes new ones.
type Level uint8

const (
	day      = 24 * 60
	numSteps = len(steps)
	// Steps of over a day are wide. Their levels are numbered after all the others.
	narrowSteps = 14
	wideSteps   = numSteps - narrowSteps
	firstWide   = Level(numKinds) * narrowSteps
	// NumLevels is more than any Level but Raw.
	NumLevels = Level(numKinds) * Level(numSteps)
	// Raw has every point, in pages like those of a level with a step of a day. Only a joined run gets it.
	Raw Level = 255
)

func levelOf(kind Kind, step int) Level {
	if step >= narrowSteps {
		return firstWide + Level(int(kind)*wideSteps+step-narrowSteps)
	}
	return Level(int(kind)*narrowSteps + step)
}

// named undoes levelOf.
var named = func() (all [256]struct{ kind, step uint8 }) {
	for kind := range numKinds {
		for step := range steps {
			all[levelOf(kind, step)].kind, all[levelOf(kind, step)].step = uint8(kind), uint8(step)
		}
	}
	all[Raw].kind, all[Raw].step = uint8(numKinds), narrowSteps-1
	return all
}()

// Kind returns what the level has of each cell.
func (l Level) Kind() Kind { return Kind(named[l].kind) }

// Step returns the length of a cell, in nanoseconds.
func (l Level) Step() int64 { return steps[named[l].step] * int64(time.Minute) }

// As returns the level of another kind that has the same step.
func (l Level) As(kind Kind) Level { return levelOf(kind, int(named[l].step)) }

// Wide reports whether the step is over a day.
func (l Level) Wide() bool { return named[l].step >= narrowSteps }

// Page returns the number of the page that has a time.
func (l Level) Page(t int64) int64 { return floorDiv(t, l.Step()*PageSteps) }

// Coarse reports whether a chart of the level's step meets many files, and little of each.
func (l Level) Coarse() bool { return l.Step() >= int64(30*time.Minute) }

func (l Level) exists() bool {
	if l.Kind() == Picks {
		return slices.Contains(chart.Ladder, uint64(l.Step()))
	}
	return slices.Contains(mergingSteps, steps[named[l].step]) && (l.Kind() == Extremes || !l.Wide())
}

// ForChart returns the level that serves a chart on the grid, if there is one.
func ForChart(method chart.Method, step uint64, points int) (Level, bool) {
	const mostMerged = 4 // cells into one column; more would move more than m4 is billed
	if points < chart.TiledPoints || step == 0 {
		return 0, false
	}
	if method == chart.M4 {
		return coarsest(Extremes, func(s int64) bool { return step%uint64(s) == 0 && step/uint64(s) <= mostMerged })
	}
	return coarsest(Picks, func(s int64) bool { return step == uint64(s) })
}

// ForAggregation returns the level of sums whose cells no window cuts, if there is one. The extremes of the same
// step go with it.
func ForAggregation(of *chart.Aggregation) (Level, bool) {
	if of.OnlyEnds() { // the manifest nearly answers that
		return 0, false
	}
	return coarsest(Sums, func(s int64) bool {
		return of.Every%s == 0 && of.Offset%s == 0 && !slices.ContainsFunc(of.Edges, func(edge int64) bool { return edge%s != 0 })
	})
}

func coarsest(kind Kind, serves func(step int64) bool) (Level, bool) {
	for i := numSteps - 1; i >= 0; i-- {
		if l := levelOf(kind, i); serves(l.Step()) && l.exists() {
			return l, true
		}
	}
	return 0, false
}

// Rule says which runs get which levels. Its zero value is the usual one, and tests make it laxer.
type Rule struct {
	RunPoints int64 // the fewest in a run with levels; shorter runs travel as they are
	// CellPoints is the fewest that a cell of picks has on average. Extremes take twice as many and sums eight times,
	// since they are larger and save less.
	CellPoints  int64
	DensePoints int64 // see Dense
}

// LeastPoints returns the fewest points that a run with levels has.
func (r Rule) LeastPoints() int64 { return cmp.Or(r.RunPoints, 1024) }

func (r Rule) cellPoints() int64 { return cmp.Or(r.CellPoints, 16) }

// Has reports whether a run of so many points, from the time first to last, gets a level.
func (r Rule) Has(l Level, points, first, last int64) bool {
	const wideFactor = 8 // a window has so few wide cells that all are borders, which are large
	if points < r.LeastPoints() || l.Wide() && points < wideFactor*r.LeastPoints() || !InReach(first, last) {
		return false
	}
	each := r.cellPoints() * [numKinds]int64{1, 2, 8}[l.Kind()]
	return points/each > (last-first)/l.Step()
}

// InReach reports whether a run from the time first to last can have pages.
func InReach(first, last int64) bool { return first >= -maxTime && last < maxTime }

func floorDiv(t, step int64) int64 {
	q := t / step
	return q + (t-q*step)>>63
}

// Edge returns the first edge of a cell that is not before t.
func (l Level) Edge(t int64) int64 { return (floorDiv(t-1, l.Step()) + 1) * l.Step() }

func tileOf(key int64) int64 { return floorDiv(key, chart.TileSteps) }
func pageOf(key int64) int64 { return floorDiv(key, PageSteps) }
