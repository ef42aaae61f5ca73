package fold

import (
	"sort"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// Held adds to the stretch the values that hold in some spans, which follow the earlier ones and include their last times.
// It is for a plan that is Previous, and for a stretch that gets no Points.
func (f *Folder) Held(first, last []int64, v []float64) {
	p, c := f.plan, &f.cell
	for i := 0; i < len(v); {
		for from := first[i]; ; from = f.last + 1 {
			if f.cells == 0 || from > f.last {
				f.enterHeld(from)
			}
			if c.hold(p, from, min(last[i], f.last), v[i]); last[i] <= f.last {
				break
			}
		}
		i++
		n := i + sort.Search(len(v)-i, func(k int) bool { return last[i+k] > f.last })
		if n > i && !p.histogram { // these lie wholly in the window
			f.sum.Reset()
			c.span = c.span.Add(exact.Int128{Lo: f.sum.AddHeld(v[i:n], first[i:], last[i:])})
			c.area.MergeTimes(&f.sum, 2)
			i = n
		}
		for ; i < n; i++ {
			c.hold(p, first[i], last[i], v[i])
		}
	}
}

func (f *Folder) enterHeld(t int64) {
	if f.cells > 0 {
		f.out.cell(f.plan, &f.cell)
	}
	var start int64
	start, f.last = f.plan.Of(t)
	f.cell.reset(start)
	f.cells++
}

// hold adds a value that holds in a span of the window.
func (c *cell) hold(p *Plan, first, last int64, v float64) {
	if !p.histogram {
		c.addLine(chart.Point{T: first, V: v}, chart.Point{T: last + 1, V: v})
		return
	}
	if n := len(c.items); n == c.tidied || c.items[n-1].V != v {
		c.tidyIfLong(p)
		c.items = append(c.items, item{Point: chart.Point{T: first, V: v + 0}}) // which makes 0 of -0
	}
	c.items[len(c.items)-1].n += last - first + 1
}
