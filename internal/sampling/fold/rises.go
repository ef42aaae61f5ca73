package fold

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Under a condition that names another series, an Increase counts a rise if the condition held from the earlier reading up
// to the later. The later need not pass: it is then no point, but its window has the rise. A condition on the counter alone only
// picks its valid readings, and cuts nothing.

// Counter says which field the stretch is of, for a plan with a condition. Without it, every field is another series.
func (f *Folder) Counter(name string) {
	f.cutsRises = f.plan.CutsRises() && slices.ContainsFunc(f.plan.Operands, func(o Operand) bool { return o.Field != "" && o.Field != name })
}

// Readings is Points for a counter whose condition has been applied. A value that is NaN stands for a time at which that
// stops holding. failed then has the reading of that time, or NaN.
func (f *Folder) Readings(t []int64, v, failed []float64) {
	for from := 0; from < len(t); from++ {
		n := f.unbroken(t[from:], v[from:])
		f.add(t[from:from+n], v[from:from+n])
		if from += n; from < len(t) {
			f.stopRise(chart.Point{T: t[from], V: failed[from]})
		}
	}
}

// stopRise counts the rise up to a reading that fails the condition, and none from there on.
func (f *Folder) stopRise(at chart.Point) {
	switch {
	case f.isCut || math.IsNaN(at.V):
	case f.cells == 0:
		f.parts = append(f.parts, Ends{at, at})
	default:
		f.reach(at)
		f.ends.Last = at
	}
	f.Cut(at.T)
}

// hasRise reports whether a window counts a rise, as it may without a point.
func (c *cell) hasRise(p *Plan) bool { return p.area == Increase && c.span.Lo > 0 }
