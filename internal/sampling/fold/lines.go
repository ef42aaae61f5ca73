package fold

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// groupLines is what a group's lines mean for windows that are known only once its sheets are merged.
type groupLines struct {
	ahead, open []bridge // those ahead are in the order of their starts
	// ended counts the series whose last point lies on a window's start. As in InfluxDB, they have no Integral there.
	ended map[int64]int64
}

// bridge is a line that passes through whole windows.
type bridge struct{ from, to chart.Point }

func (g *collected) sortEnds() {
	slices.SortFunc(g.ends, func(a, b seriesEnds) int {
		return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.First.T, b.First.T))
	})
}

// drawAll appends a sheet for each series, with the lines between its stretches. Those must be in order.
func (l *groupLines) drawAll(p *Plan, c *cell, ends []seriesEnds, sheets [][]byte) [][]byte {
	var out sheetWriter
	for i, e := range ends {
		final := i+1 == len(ends) || ends[i+1].series != e.series
		ended := final && l.noteEnd(p, e.Last.T)
		if i > 0 && ends[i-1].series == e.series {
			l.draw(p, c, &out, bridge{ends[i-1].Last, e.First}, ended && e.First.T == e.Last.T)
		}
		if final {
			sheets, out = append(sheets, out.data), sheetWriter{}
		}
	}
	slices.SortFunc(l.ahead, func(a, b bridge) int { return cmp.Compare(a.from.T, b.from.T) })
	return sheets
}

// noteEnd reports whether the window of a series' last point has no Integral of it.
func (l *groupLines) noteEnd(p *Plan, last int64) bool {
	if start, _ := p.Of(last); p.area != Integral || p.Single() || start != last {
		return false
	}
	if l.ended == nil {
		l.ended = map[int64]int64{}
	}
	l.ended[last]++
	return true
}

// draw writes a line's parts in the windows of its two points, or only in that of the first.
func (l *groupLines) draw(p *Plan, c *cell, out *sheetWriter, line bridge, onlyFirst bool) {
	from := line.from
	start, last := p.Of(from.T)
	c.reset(start)
	if line.to.T > last {
		leaves, enters := p.cut(from, line.to)
		c.addStep(p, from, leaves)
		out.cell(p, c)
		if p.Bridges() && leaves.T < enters.T {
			l.ahead = append(l.ahead, line)
		}
		start, _ = p.Of(line.to.T)
		c.reset(start)
		from = enters
	}
	if !onlyFirst {
		c.addStep(p, from, line.to)
		out.cell(p, c)
	}
}

// bridge adds the lines that pass through a window. Windows must come in order.
func (l *groupLines) bridge(p *Plan, c *cell) {
	for len(l.ahead) > 0 && l.ahead[0].from.T < c.T {
		l.open, l.ahead = append(l.open, l.ahead[0]), l.ahead[1:]
	}
	if len(l.open) == 0 {
		return
	}
	_, last := p.Of(c.T)
	l.open = slices.DeleteFunc(l.open, func(b bridge) bool { return b.to.T <= last })
	for _, b := range l.open {
		c.addLine(between(b.from, b.to, c.T), between(b.from, b.to, last+1))
	}
}
