package fold

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// A line joins two neighbouring points of a series if both pass the condition, they lie within the hold, and nothing between
// them ends the first one's value. Each window gets the part of it that lies between the window's edges.
//
// A Folder draws the lines within a stretch. The Collector draws those between stretches, and those through whole windows.

// cutAt returns the mark of a time that no line crosses. It is no point.
func cutAt(t int64) chart.Point { return chart.Point{T: t, V: math.NaN()} }

// joins reports whether a line leads from one point to its next neighbour. A hold of zero is no limit.
func joins(a, b chart.Point, hold int64) bool {
	return !math.IsNaN(a.V) && !math.IsNaN(b.V) && withinHold(a.T, b.T, hold)
}

func withinHold(from, to, hold int64) bool { return hold == 0 || uint64(to-from) <= uint64(hold) }

// between returns the point of the line from a to b at a window's edge. This is the only rounding before that of the result:
// each operation is on float64, and depends only on the two points and the edge.
func between(a, b chart.Point, t int64) chart.Point {
	share := float64(uint64(t-a.T)) / float64(uint64(b.T-a.T))
	v := a.V + float64((b.V-a.V)*share)
	if math.IsNaN(v - v) { // the difference overflowed
		v = float64(a.V*(1-share)) + float64(b.V*share)
	}
	return chart.Point{T: t, V: v}
}

// atEdges returns where the line from a to b leaves a's window, and where it enters b's, which is a later one.
// A rise counts wholly in b's.
func (p *Plan) atEdges(a, b chart.Point) (leaves, enters chart.Point) {
	if p.rises() {
		return a, a
	}
	_, last := p.Of(a.T)
	first, _ := p.Of(b.T)
	return between(a, b, last+1), between(a, b, first)
}

// groupLines is the lines of a group that pass through whole windows.
type groupLines struct {
	ahead, open []bridge // those ahead are in the order of their starts
}

// bridge is one such line.
type bridge struct{ from, to chart.Point }

// drawAll appends a sheet for each series, with the lines between its stretches.
func (l *groupLines) drawAll(p *Plan, c *cell, ends []seriesEnds, sheets [][]byte) [][]byte {
	slices.SortFunc(ends, func(a, b seriesEnds) int {
		return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.First.T, b.First.T), cmp.Compare(b.First.V, a.First.V)) // a cut comes last
	})
	var out sheetWriter
	for i, e := range ends {
		if i > 0 && ends[i-1].series == e.series && joins(ends[i-1].Last, e.First, e.hold) {
			l.draw(p, c, &out, bridge{ends[i-1].Last, e.First})
		}
		if i+1 == len(ends) || ends[i+1].series != e.series {
			sheets, out = append(sheets, out.data), sheetWriter{}
		}
	}
	slices.SortFunc(l.ahead, func(a, b bridge) int { return cmp.Compare(a.from.T, b.from.T) })
	return sheets
}

// draw writes a line's parts in the windows of its two points.
func (l *groupLines) draw(p *Plan, c *cell, out *sheetWriter, line bridge) {
	from := line.from
	start, last := p.Of(from.T)
	c.reset(start)
	if line.to.T > last {
		leaves, enters := p.atEdges(from, line.to)
		c.addStep(p, from, leaves)
		out.cell(p, c)
		if p.Bridges() && leaves.T < enters.T {
			l.ahead = append(l.ahead, line)
		}
		start, _ = p.Of(line.to.T)
		c.reset(start)
		from = enters
	}
	c.addStep(p, from, line.to)
	out.cell(p, c)
}

// bridge adds the lines that pass through a window, and reports whether there are any. Windows must come in order.
func (l *groupLines) bridge(p *Plan, c *cell) bool {
	for len(l.ahead) > 0 && l.ahead[0].from.T < c.T {
		l.open, l.ahead = append(l.open, l.ahead[0]), l.ahead[1:]
	}
	if len(l.open) == 0 {
		return false
	}
	_, last := p.Of(c.T)
	l.open = slices.DeleteFunc(l.open, func(b bridge) bool { return b.to.T <= last })
	for _, b := range l.open {
		c.addLine(between(b.from, b.to, c.T), between(b.from, b.to, last+1))
	}
	return len(l.open) > 0
}

// emptyWindows yields the cells of the windows between two that have points, if lines pass through them.
func (l *groupLines) emptyWindows(p *Plan, c *cell, after, before int64) func(yield func(*cell) bool) {
	return func(yield func(*cell) bool) {
		for _, last := p.Of(after); last+1 < before; _, last = p.Of(last + 1) {
			c.reset(last + 1)
			if !l.bridge(p, c) || !yield(c) {
				return
			}
		}
	}
}
