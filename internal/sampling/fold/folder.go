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
	pause Pause
	steps stepCounts // of the lines that it has drawn
	ends  Ends       // of its latest part
	parts []Ends     // the earlier ones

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
type Ends struct {
	First, Last chart.Point
	Steps       []byte // in a stretch's last part: the encoded stepCounts of all its parts
}

// Reset forgets any group, and takes a plan.
func (f *Folder) Reset(p *Plan) {
	f.plan, f.merged, f.sheets, f.bounds = p, nil, f.sheets[:0], f.bounds[:0]
}

// Begin starts a stretch of a series, and drops one that was not ended. lone says that the group has no other points from its
// first to its last.
func (f *Folder) Begin(lone bool) {
	f.pause = Pause{}
	f.steps.reset()
	f.out, f.cells, f.lone, f.parts = sheetWriter{data: f.out.data[:0]}, 0, lone, f.parts[:0]
	f.cell.reset(0)
}

// Pause is the shortest step at which a series is cut, in nanoseconds. Zero stands for none.
type Pause struct {
	Nanos uint64
	Early uint64 // for steps that begin before Until; only a gateway of 0.6.0 asks for it
	Until int64
}

// CutAt ends a part of the stretch at each pause. See Collector.Suspects.
func (f *Folder) CutAt(p Pause) { f.pause = p }

func (f *Folder) pauses(from, to int64) bool {
	p, step := &f.pause, uint64(to-from)
	return p.Nanos > 0 && step >= p.Nanos || p.Early > 0 && step >= p.Early && from < p.Until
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
			}
		}
		t, v = f.t, f.v
	}
	for len(t) > 0 {
		f.reach(chart.Point{T: t[0], V: v[0]}, len(t) == 1)
		n, found := slices.BinarySearch(t, f.last)
		if found {
			n++
		}
		for i, cuts := 1, f.pause != (Pause{}); cuts && i < n; i++ {
			if f.pauses(t[i-1], t[i]) {
				n = i
			}
		}
		f.addTo(&f.cell, t[:n], v[:n])
		t, v = t[n:], v[n:]
	}
}

// leavesLine reports whether only the Collector can draw the line to a point of a later window. That is so for one that passes
// through windows where other series may have points, and for one whose area is dropped if it ends the series.
func (f *Folder) leavesLine(next chart.Point, mayBeLast bool) bool {
	p := f.plan
	if !p.Bridges() && (p.area != Integral || !mayBeLast) {
		return false
	}
	start, _ := p.Of(next.T)
	return start > f.last+1 && (p.Bridges() || start == next.T)
}

// reach makes the cell that of the next point, and draws the line to it.
func (f *Folder) reach(next chart.Point, mayBeLast bool) {
	p, c, from := f.plan, &f.cell, f.ends.Last
	cut := f.cells > 0 && (f.pauses(from.T, next.T) || next.T > f.last && f.leavesLine(next, mayBeLast))
	if cut {
		f.parts = append(f.parts, f.ends)
	}
	if cut || f.cells == 0 {
		f.ends.First, from = next, next
	}
	if p.area != "" {
		f.steps.add(next.T-from.T, 1)
	}
	if f.cells > 0 && next.T > f.last {
		if !cut && p.area != "" {
			leaves, enters := p.cut(from, next)
			c.addStep(p, from, leaves)
			from = enters
		}
		if f.lone && p.settles && f.cells > 1 {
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
	if p.area != "" {
		c.addStep(p, from, next)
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
	if p.rises() {
		f.spare = c.addRises(p, t, v, f.spare, &f.steps)
	} else if p.area != "" {
		c.addLines(t, v, &f.sum, &f.steps)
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
	f.bounds = append(f.bounds, len(f.sheets))
	// Merging once the others are half the merged sheet keeps the time linear, and the memory near that of the result.
	if len(f.merged)+len(f.bounds) > 1 && len(f.sheets) > len(f.merged)/2+32<<10 {
		f.merge()
	}
	f.out.data = f.out.data[:0]
	if f.cells > 0 && f.plan.area != "" {
		last := f.ends
		if f.plan.area != Rises && !f.plan.Apart && f.pause == (Pause{}) { // a gateway of 0.6.0 needs those of an Increase too
			last.Steps = f.steps.append(nil)
		}
		f.parts = append(f.parts, last)
	}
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
	return cap(f.merged) + cap(f.sheets) + cap(f.cell.values.own) + cap(f.out.data) + EndsBytes*cap(f.parts) + valueBytes*(cap(f.cell.items)+cap(f.merger.cell.items))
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
