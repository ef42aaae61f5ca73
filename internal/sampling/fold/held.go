package fold

import (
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
		// A regular series has many more of one length in the window, whose values can be added first.
		n := i
		for n < len(v) && last[n] <= f.last && last[n]-first[n] == last[i]-first[i] {
			n++
		}
		if n > i+2 && !p.histogram {
			f.sum.Reset()
			f.sum.AddAll(v[i:n])
			f.sum.Merge(&f.sum)
			nanos := last[i] - first[i] + 1
			c.area.MergeTimes(&f.sum, nanos)
			c.span, i = c.span.Add(exact.Mul64(nanos, int64(n-i))), n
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
