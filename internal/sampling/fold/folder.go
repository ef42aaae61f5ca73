package fold

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
)

// BlockPoints is how many points are best given to a Folder at a time.
const BlockPoints = 4096

// Folder makes the sheet of one group at a time, from one stretch of a series after another. Reuse avoids allocation.
type Folder struct {
	plan *Plan

	// The stretch.
	out   sheetWriter
	cell  cell
	last  int64 // the last time of the cell's window
	cells int   // that it has begun
	lone  bool
	hold  int64  // that limits its lines
	ends  Ends   // of its latest part
	parts []Ends // the earlier ones
	isCut bool   // since its last point
	cutAt int64

	cutsRises bool // see Counter

	tally    tally
	tallying bool // the stretch's points go there

	// The group's earlier stretches: one sheet of those that have been merged, and the others' sheets with their ends.
	merged []byte
	sheets []byte
	bounds []int
	merger merger

	evaluator formula.Evaluator
	operands  [][]float64
	passed    []float64
	t         []int64
	v, spare  []float64
	sum       exact.Total
}

// Ends is the first and last point of a stretch, or of a part of it. The lines between them are drawn by the Collector.
// If their values are NaN, they are a time that no line crosses.
type Ends struct{ First, Last chart.Point }

// Reset forgets any group, and takes a plan.
func (f *Folder) Reset(p *Plan) {
	f.plan, f.merged, f.sheets, f.bounds = p, nil, f.sheets[:0], f.bounds[:0]
	f.tally.lasts = f.tally.lasts[:0]
}

// Begin starts a stretch of a series, and drops one that was not ended. lone says that the group has no other points from its
// first to its last.
func (f *Folder) Begin(lone bool) {
	f.hold, f.isCut, f.tallying = 0, false, false
	f.Counter("")
	f.out, f.cells, f.lone, f.parts = sheetWriter{data: f.out.data[:0]}, 0, lone, f.parts[:0]
	f.cell.reset(0)
}

// Tally says that the stretch lies in [first, last], and that the plan Tallies it. It must then come by Points, and cannot be dropped.
func (f *Folder) Tally(first, last int64) {
	t := &f.tally
	if f.tallying = true; t.covers(first, last) {
		return
	}
	if n := int64(len(t.lasts)); n > 0 {
		from, to := min(first, t.first), max(last, t.lasts[n-1])
		most := min(2*f.plan.Touched(first, last, tallyWindows), tallyWindows)
		if f.plan.Touched(from, to, most+1) <= most { // the next series may reach as far as either
			first, last = from, to
		}
	}
	f.closeTally()
	t.cover(f.plan, first, last)
}

func (f *Folder) closeTally() {
	if len(f.tally.lasts) > 0 {
		f.sheets = f.tally.appendSheet(f.sheets, f.plan, &f.sum)
		f.bounds = append(f.bounds, len(f.sheets))
	}
}

// LimitLines says how far apart two points of the stretch may lie for a line to join them. Zero is no limit.
func (f *Folder) LimitLines(hold int64) { f.hold = hold }

// Cut ends the stretch's line at a time after its points so far, and before the next. It is for a plan that CutsLines or CutsRises.
func (f *Folder) Cut(t int64) {
	if f.isCut {
		return
	}
	if f.plan.FindsCuts() {
		f.add([]int64{t}, []float64{0})
	}
	f.isCut, f.cutAt = true, t
}

// Window adds the stretch's next window, for a plan that is Stored. outer says that it may be the first or the last.
func (f *Folder) Window(w *chart.Window, total *exact.Total, outer bool) {
	if f.lone && !outer {
		f.out.rounded(f.plan, w, total)
	} else {
		f.out.summary(f.plan, w, total)
	}
}

// Column gives the values of a field at some times, or NaN where it has none. They last until it is asked for that field again.
type Column func(operand int, t []int64) []float64

var truths = [2][]float64{{0}, {1}}

// Points adds those of the stretch's next points for which the plan's condition holds. tests is from Plan.Tests.
// If the plan CutsLines, a value that is NaN stands for a Cut.
func (f *Folder) Points(t []int64, v []float64, tests uint32, column Column) {
	if p := f.plan; len(p.Where) > 0 && len(t) > 0 {
		f.operands = f.operands[:0]
		for i, o := range p.Operands {
			values := truths[tests>>i&1]
			if o.Field != "" {
				values = column(i, t)
			}
			f.operands = append(f.operands, values)
		}
		f.passed, f.t, f.v = f.evaluator.Append(f.passed[:0], p.Where, f.operands, len(t)), f.t[:0], f.v[:0]
		for i, holds := range f.passed {
			if holds == 1 {
				f.t, f.v = append(f.t, t[i]), append(f.v, v[i])
			} else if p.CutsLines() || f.cutsRises {
				f.t, f.v = append(f.t, t[i]), append(f.v, math.NaN())
			}
		}
		if f.cutsRises {
			f.Readings(t, f.v, v)
			return
		}
		t, v = f.t, f.v
	}
	if f.tallying {
		f.tally.add(f.plan, t, v)
		return
	}
	if !f.plan.CutsLines() {
		f.add(t, v)
		return
	}
	for len(t) > 0 {
		n := f.unbroken(t, v)
		switch {
		case n == 0:
			f.Cut(t[0])
			n = 1
		case f.plan.FindsCuts():
			f.isCut = false
		default:
			f.add(t[:n], v[:n])
		}
		t, v = t[n:], v[n:]
	}
}

// unbroken returns how many of the first points are joined by lines.
func (f *Folder) unbroken(t []int64, v []float64) int {
	for i, x := range v {
		if math.IsNaN(x) || i > 0 && !withinHold(t[i-1], t[i], f.hold) {
			return i
		}
	}
	return len(v)
}

// add takes points that are unbroken.
func (f *Folder) add(t []int64, v []float64) {
	for len(t) > 0 {
		f.reach(chart.Point{T: t[0], V: v[0]})
		n, found := slices.BinarySearch(t, f.last)
		if found {
			n++
		}
		f.addTo(&f.cell, t[:n], v[:n])
		t, v = t[n:], v[n:]
	}
}

// passesWindows reports whether the line to the next point counts in windows before that one's. Only the Collector can draw it.
func (f *Folder) passesWindows(next chart.Point) bool {
	if next.T <= f.last || !f.plan.Bridges() {
		return false
	}
	start, _ := f.plan.Of(next.T)
	return start > f.last+1
}

// reach makes the cell that of the next point, and draws the line to it, if there is one.
func (f *Folder) reach(next chart.Point) {
	p, c, from := f.plan, &f.cell, f.ends.Last
	draws := p.area != "" && f.cells > 0 && !f.isCut && joins(from, next, f.hold)
	switch {
	case f.cells == 0:
		f.reportCut()
		f.ends.First = next
	case draws && f.passesWindows(next):
		f.parts = append(f.parts, f.ends)
		f.ends.First, draws = next, false
	}
	f.isCut = false
	if f.cells > 0 && next.T > f.last {
		if draws {
			leaves, enters := p.atEdges(from, next)
			c.addStep(p, from, leaves)
			from = enters
		}
		if f.lone && p.settles && f.cells > 1 && c.Count > 0 {
			c.settle(p)
		}
		f.out.cell(p, c)
	}
	if f.cells == 0 || next.T > f.last {
		var start int64
		start, f.last = p.Of(next.T)
		c.reset(start)
		f.cells++
	}
	if draws {
		c.addStep(p, from, next)
	}
}

// reportCut tells the Collector of one that lies before the stretch's first point, or after its last.
func (f *Folder) reportCut() {
	if f.isCut && f.plan.area != "" {
		f.parts = append(f.parts, Ends{cutAt(f.cutAt), cutAt(f.cutAt)})
	}
}

// addTo takes points of a cell's window.
func (f *Folder) addTo(c *cell, t []int64, v []float64) {
	p := f.plan
	at := func(i int) chart.Point { return chart.Point{T: t[i], V: v[i]} }
	w := chart.Window{Count: int64(len(t))}
	w.Results[chart.First], w.Results[chart.Last], f.ends.Last = at(0), at(len(t)-1), at(len(t)-1)
	if p.Functions.Has(chart.Min) || p.Functions.Has(chart.Max) {
		low, high := vector.Extremes(v)
		w.Results[chart.Min], w.Results[chart.Max] = at(low), at(high)
	}
	c.Merge(&w)
	if p.Functions.Adds() {
		c.total.AddAll(v)
	}
	if p.squares {
		f.spare = c.addSquares(v, f.spare)
	}
	if p.angles {
		f.spare = c.direction().add(v, f.spare)
	}
	if p.rises() {
		f.spare = c.addRises(p, v, f.spare)
	} else if p.area != "" {
		c.addLines(t, v, &f.sum)
	}
	if p.ranked {
		c.values.add(t, v)
	}
	if p.hasItems() {
		c.addItems(p, t, v)
	}
}

// End adds the stretch to its group. It returns the ends that the Collector needs, which last until Begin.
func (f *Folder) End() []Ends {
	if f.cells > 0 {
		f.out.cell(f.plan, &f.cell)
	}
	if len(f.sheets) == 0 {
		f.sheets, f.out.data = f.out.data, f.sheets
	} else {
		f.sheets = append(f.sheets, f.out.data...)
	}
	if !f.tallying {
		f.bounds = append(f.bounds, len(f.sheets))
	}
	// Merging once the others are half the merged sheet keeps the time linear, and the memory near that of the result.
	if len(f.merged)+len(f.bounds) > 1 && len(f.sheets) > len(f.merged)/2+32<<10 {
		f.merge()
	}
	f.out.data = f.out.data[:0]
	if f.cells > 0 && f.plan.area != "" {
		f.parts = append(f.parts, f.ends)
	}
	f.reportCut()
	return f.parts
}

func (f *Folder) merge() {
	sheets, from := [][]byte{f.merged}, 0
	for _, to := range f.bounds {
		sheets, from = append(sheets, f.sheets[from:to]), to
	}
	out := sheetWriter{data: make([]byte, 0, len(f.merged)+len(f.sheets))}
	_ = f.merger.each(f.plan, sheets, func(c *cell) { out.cell(f.plan, c) }) // it wrote them itself
	f.merged, f.sheets, f.bounds = out.data, f.sheets[:0], f.bounds[:0]
	clear(f.merger.readers)
	f.merger.cell.values.reset()
}

// Sheet returns that of the stretches since the last call.
func (f *Folder) Sheet() []byte {
	f.closeTally()
	if len(f.bounds) > 1 || len(f.merged) > 0 && len(f.sheets) > 0 {
		f.merge()
	}
	sheet := f.merged
	if 2*len(sheet) <= cap(sheet) {
		sheet = slices.Concat(sheet, f.sheets)
	}
	f.Reset(f.plan)
	return sheet
}

// Bytes returns about the least that the group's sheet will take.
func (f *Folder) Bytes() int64 {
	size := max(len(f.out.data), f.cell.tidied*itemBytes, len(f.cell.values.own), len(f.merged))
	if len(f.bounds) > 0 {
		size = max(size, f.bounds[0])
	}
	return int64(size + len(f.parts)*EndsBytes)
}

// ScratchBytes returns about how much memory the Folder keeps.
func (f *Folder) ScratchBytes() int {
	return f.tally.bytes() + cap(f.merged) + cap(f.sheets) + cap(f.cell.values.own) + cap(f.out.data) + EndsBytes*cap(f.parts) + valueBytes*(cap(f.cell.items)+cap(f.merger.cell.items))
}

// Align appends to dst the values that a series has at some times, or NaN.
func Align(dst []float64, at, t []int64, v []float64) []float64 {
	k := 0
	for _, time := range at {
		for k < len(t) && t[k] < time {
			k++
		}
		if k < len(t) && t[k] == time {
			dst = append(dst, v[k])
		} else {
			dst = append(dst, math.NaN())
		}
	}
	return dst
}
