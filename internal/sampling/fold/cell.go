package fold

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// cell is what is known of some points of a group in one window. Its Count is zero if only a line between two points
// reaches into the window.
type cell struct {
	chart.Window
	total   exact.Total
	squares exact.Total
	beyond  bool         // a square does not fit float64
	area    exact.Total  // twice that under the lines between each series' points, in value times nanoseconds
	span    exact.Int128 // of those lines
	angles  *direction   // nil until it is needed
	rounded bool         // its Results have the sum and the mean, in place of total
	values  bareValues
	items   []item
	tidied  int     // how many items there were when they were last put in order
	settled []Value // if not empty, what the histogram gave for each reducer; it is then gone
}

// item is a value of a histogram with its earliest time, or a point that is kept.
type item struct {
	chart.Point
	n int64
}

func (c *cell) reset(start int64) {
	c.T, c.Count, c.beyond, c.span, c.items, c.tidied, c.settled = start, 0, false, exact.Int128{}, c.items[:0], 0, c.settled[:0]
	c.rounded = false
	c.values.reset()
	c.total.Reset()
	c.squares.Reset()
	c.area.Reset()
	if c.angles != nil {
		c.angles.reset()
	}
}

// order returns the order of a plan's items, the best first. It is total, so no result depends on which came first.
func (p *Plan) order() func(a, b item) int {
	negative := func(a, b item) int { return cmp.Compare(math.Float64bits(a.V)>>63, math.Float64bits(b.V)>>63) }
	lowest := func(a, b item) int {
		switch {
		case a.V < b.V:
			return -1
		case a.V > b.V:
			return 1
		}
		return cmp.Or(cmp.Compare(a.T, b.T), negative(a, b))
	}
	switch p.kept.Op {
	case Top:
		return func(a, b item) int {
			a.V, b.V = -a.V, -b.V
			return lowest(a, b)
		}
	case Earliest:
		return func(a, b item) int { return cmp.Or(cmp.Compare(a.T, b.T), lowest(a, b)) }
	case Latest:
		return func(a, b item) int { return cmp.Or(cmp.Compare(b.T, a.T), lowest(a, b)) }
	}
	return lowest
}

// tidy sorts the items, and joins a histogram's equal values or drops the points that are not to be kept.
func (c *cell) tidy(p *Plan) {
	if len(c.items) == c.tidied {
		return
	}
	slices.SortFunc(c.items, p.order())
	if p.histogram {
		joined := c.items[:1]
		for _, it := range c.items[1:] {
			if last := &joined[len(joined)-1]; last.V == it.V {
				last.n += it.n
			} else {
				joined = append(joined, it)
			}
		}
		c.items = joined
	} else {
		c.items = c.items[:min(len(c.items), int(p.kept.Arg))]
	}
	c.tidied = len(c.items)
}

// tidyIfLong keeps the items within a few times of what they come to.
func (c *cell) tidyIfLong(p *Plan) {
	if len(c.items) > 2*c.tidied+BlockPoints {
		c.tidy(p)
	}
}

func (c *cell) addItems(p *Plan, t []int64, v []float64) {
	low, high := math.Inf(-1), math.Inf(1) // what may still be among the best
	if full := int(p.kept.Arg); full > 0 && c.tidied == full {
		switch worst := c.items[full-1]; p.kept.Op {
		case Top:
			low = worst.V
		case Bottom:
			high = worst.V
		case Earliest:
			return
		}
	}
	for i, x := range v {
		switch n := len(c.items); {
		case p.histogram && n > c.tidied && c.items[n-1].V == x:
			c.items[n-1].n++
		case x >= low && x <= high:
			c.items = append(c.items, item{chart.Point{T: t[i], V: x}, 1})
		}
	}
	c.tidyIfLong(p)
}

// addSquares adds each square as three products of 26-bit halves, which are exact unless they underflow.
func (c *cell) addSquares(v, scratch []float64) []float64 {
	n := len(v)
	scratch = slices.Grow(scratch[:0], 3*n)[:3*n]
	for i, x := range v {
		if math.Abs(x) >= 0x1p511 {
			c.beyond = true
			return scratch
		}
		high := math.Float64frombits((math.Float64bits(x) + 1<<26) &^ (1<<27 - 1))
		low := x - high
		scratch[i], scratch[n+i], scratch[2*n+i] = high*high, 2*high*low, low*low
	}
	c.squares.AddAll(scratch)
	return scratch
}

// addStep adds what the plan needs of the step from one point of the window to the next.
func (c *cell) addStep(p *Plan, a, b chart.Point) {
	if !p.rises() {
		c.addLine(a, b)
	} else if a.T != b.T {
		for _, term := range c.countRise(p, make([]float64, 0, 2), a.V, b.V) {
			c.area.Add(term)
		}
	}
}

// countRise counts a step unless it falls, and adds it to some terms of the area.
func (c *cell) countRise(p *Plan, terms []float64, from, to float64) []float64 {
	rounds := p.area == Rises
	if to < from || rounds && to-from > math.MaxFloat64 {
		return terms
	}
	c.span.Lo++
	switch last := len(terms) - 1; {
	case rounds:
		return append(terms, to-from)
	case last >= 0 && terms[last] == from: // the two cancel
		return append(terms[:last], to)
	}
	return append(terms, -from, to)
}

// addRises is addStep for each of a series' points.
func (c *cell) addRises(p *Plan, v, scratch []float64) []float64 {
	scratch = scratch[:0]
	for i := 1; i < len(v); i++ {
		scratch = c.countRise(p, scratch, v[i-1], v[i])
	}
	c.area.AddAll(scratch)
	return scratch
}

// addLine adds the trapezoid under two points of the window.
func (c *cell) addLine(a, b chart.Point) {
	for left := uint64(b.T - a.T); left > 0; {
		nanos := int64(min(left, math.MaxInt64))
		c.area.AddTimes(a.V, nanos)
		c.area.AddTimes(b.V, nanos)
		c.span, left = c.span.Add(exact.From64(nanos)), left-uint64(nanos)
	}
}

// addLines adds those between a series' points. Where they are evenly spaced, the values are added first.
func (c *cell) addLines(t []int64, v []float64, scratch *exact.Total) {
	for i := 0; i+1 < len(t); {
		step, j := t[i+1]-t[i], i+1
		for step > 0 && j+1 < len(t) && t[j+1]-t[j] == step {
			j++
		}
		if j == i+1 {
			c.addLine(chart.Point{T: t[i], V: v[i]}, chart.Point{T: t[j], V: v[j]})
		} else {
			scratch.Reset()
			scratch.AddAll(v[i:j])
			scratch.AddAll(v[i+1 : j+1])
			c.area.MergeTimes(scratch, step)
			c.span = c.span.Add(exact.Mul64(step, int64(j-i)))
		}
		i = j
	}
}
