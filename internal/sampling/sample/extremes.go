package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

type extremes struct{ first, last, low, high Point }

func noExtremes() extremes {
	return extremes{Point{T: math.MaxInt64}, Point{T: math.MinInt64}, Point{V: math.Inf(1)}, Point{V: math.Inf(-1)}}
}

// extremes returns the M4 points of one or more points [i, j).
func (p *Part) extremes(i, j int) extremes {
	e, stretches := noExtremes(), p.cover(i, j, false)
	for k := range stretches {
		e.add(&stretches[k])
	}
	return e
}

// outline returns the outline of a stretch of a run, and which of its points [a, b) are the stretch's.
func (c *stretch) outline() (o *slice.Outline, a, b int) {
	if c.level == 0 {
		return c.leaf(c.i, c.j)
	}
	index, a, b := c.place()
	o, err := c.open().PageOutline(c.level, index)
	must(err)
	return o, o.Start(a), o.Start(b)
}

// add adds a stretch of whole nodes, or of points.
func (e *extremes) add(c *stretch) {
	if c.isLoose() {
		t, v := c.points(c.i, c.j)
		low, high := vector.Extremes(v)
		e.merge(Point{t[0], v[0]}, Point{t[len(t)-1], v[len(t)-1]}, Point{t[low], v[low]}, Point{t[high], v[high]})
		return
	}
	o, a, b := c.outline()
	low, high := o.Extremes(a, b)
	e.merge(Point{o.Time(a), o.Value(a)}, Point{o.Time(b - 1), o.Value(b - 1)}, Point{o.Time(low), o.Value(low)}, Point{o.Time(high), o.Value(high)})
}

func (e *extremes) merge(first, last, low, high Point) {
	if first.T <= e.first.T {
		e.first = first
	}
	if last.T >= e.last.T {
		e.last = last
	}
	if low.V < e.low.V || low.V == e.low.V && low.T < e.low.T {
		e.low = low
	}
	if high.V > e.high.V || high.V == e.high.V && high.T < e.high.T {
		e.high = high
	}
}

// isLevel reports whether all the points [i, j) have one value. It opens a leaf only if its node has another too.
func (p *Part) isLevel(i, j int, value float64) bool {
	only := func(v []float64) bool {
		low, high := vector.Extremes(v)
		return v[low] == value && v[high] == value
	}
	for _, c := range p.cover(i, j, true) {
		if c.level == 0 {
			if _, v := c.points(c.i, c.j); !only(v) {
				return false
			}
			continue
		}
		page, a, b := c.nodes()
		if only(page.V[page.Start(a):page.Start(b)]) {
			continue
		}
		if c.level > 1 || b-a > 2 && !only(page.V[page.Start(a+1):page.Start(b-1)]) {
			return false
		}
		for _, k := range [2]int{a, b - 1} {
			from, to := page.Covers(k)
			if only(page.V[page.Start(k):page.Start(k+1)]) {
				continue
			}
			if _, v := c.points(max(from, c.i), min(to, c.j)); !only(v) {
				return false
			}
		}
	}
	return true
}
