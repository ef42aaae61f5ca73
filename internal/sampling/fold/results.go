package fold

import (
	"math"
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// appendResults appends what reducer i gives for a whole window that has points, or in which a value holds.
func (c *cell) appendResults(dst []Value, p *Plan, i int) []Value {
	c.tidy(p)
	switch p.Reducers[i].Op {
	case Distinct, Top, Bottom, Earliest, Latest, Cuts:
		dst = slices.Grow(dst, len(c.items))
		for _, it := range c.items {
			dst = append(dst, Value{c.T, it.T, it.V})
		}
	case Durations:
		for _, it := range c.items {
			dst = append(dst, Value{c.T, it.n, it.V})
		}
	default:
		if one := c.result(p, i); !math.IsNaN(one.V) {
			dst = append(dst, Value{c.T, one.T, one.V})
		}
	}
	return dst
}

// result is for a tidy cell, and a reducer that gives one value at most. NaN stands for none.
func (c *cell) result(p *Plan, i int) (one chart.Point) {
	switch r := p.Reducers[i]; r.Op {
	case "count", "sum", "mean", "min", "max", "first", "last":
		return c.stored(p.functions[i])
	case Spread:
		one.V = c.Results[chart.Max].V - c.Results[chart.Min].V
	case Stddev:
		one.V = c.stddev()
	case MeanAngle:
		one.V = c.direction().degrees(c.Count)
	case Integral:
		one = chart.Point{T: c.Results[chart.Last].T, V: c.integral(int64(r.Arg))}
	case weightedMean:
		one.V = c.weightedMean()
	case Increase, Rises:
		if one.V = c.area.Quotient(1); r.Op == Rises && c.span.Lo == 0 {
			one.V = math.NaN()
		}
	default:
		if len(c.settled) > 0 {
			return chart.Point{T: c.settled[i].T, V: c.settled[i].V}
		}
		return c.rank(p, r)
	}
	return one
}

func (c *cell) stored(f chart.Function) chart.Point {
	switch {
	case f == chart.Count:
		return chart.Point{V: float64(c.Count)}
	case c.rounded:
		return c.Results[f]
	case f == chart.Sum:
		return chart.Point{V: c.total.Quotient(1)}
	case c.Count == 0:
		return chart.Point{V: math.Inf(1)}
	case f == chart.Mean:
		return chart.Point{V: c.total.Quotient(c.Count)}
	default:
		return c.Results[f]
	}
}

// settle replaces the histogram of a whole window with its results.
func (c *cell) settle(p *Plan) {
	c.tidy(p)
	for _, r := range p.Reducers {
		one := c.rank(p, r)
		c.settled = append(c.settled, Value{c.T, one.T, one.V})
	}
	c.items, c.tidied = c.items[:0], 0
	c.values.reset()
}

// rank returns what a tidy histogram gives, or the bare values, or NaN.
func (c *cell) rank(p *Plan, r Reducer) chart.Point {
	if c.Count == 0 {
		return chart.Point{V: math.Inf(1)}
	}
	nearest := func(percent float64) float64 { return math.Floor(float64(c.Count)*percent/100 + 0.5) }
	if percent := percents[r.Op]; percent > 0 {
		return c.nth(p, max(1, int64(nearest(percent))))
	}
	switch r.Op {
	case Median:
		low, high := c.nth(p, (c.Count+1)/2).V, c.nth(p, c.Count/2+1).V
		if math.IsInf(high-low, 0) {
			return chart.Point{V: (low + high) / 2}
		}
		return chart.Point{V: low + float64((high-low)/2)}
	case Percentile:
		if n := nearest(r.Arg); n >= 1 && n <= float64(c.Count) {
			return c.nth(p, int64(n))
		}
	case CountDistinct:
		return chart.Point{V: float64(len(c.items))}
	case Mode: // the earliest on a tie, or as in InfluxDB the lowest if none repeats
		best := item{Point: chart.Point{V: math.NaN()}}
		for _, it := range c.items {
			if it.n > best.n || it.n == best.n && it.n > 1 && it.T < best.T {
				best = it
			}
		}
		return best.Point
	}
	return chart.Point{V: math.NaN()}
}

// nth counts from one.
func (c *cell) nth(p *Plan, n int64) chart.Point {
	if p.ranked {
		return chart.Point{V: c.values.nth(n)}
	}
	for _, it := range c.items {
		if n -= it.n; n <= 0 {
			return it.Point
		}
	}
	return chart.Point{V: math.NaN()}
}

// stddev is the root of (n Σv² - (Σv)²) / (n (n-1)), in which nothing cancels as nothing has been rounded.
func (c *cell) stddev() float64 {
	if c.Count < 2 || c.beyond {
		return math.Inf(1)
	}
	var sum, squares big.Int
	n := big.NewInt(c.Count)
	sumScale, scale := 2*(c.total.Big(&sum)-1074), c.squares.Big(&squares)-1074
	least := min(sumScale, scale)
	squares.Lsh(squares.Mul(&squares, n), uint(scale-least))
	squares.Sub(&squares, sum.Lsh(sum.Mul(&sum, &sum), uint(sumScale-least)))
	return math.Sqrt(max(0, quotient(&squares, least, n.Mul(n, big.NewInt(c.Count-1)))))
}

func (c *cell) integral(unit int64) float64 {
	if unit < 1<<62 {
		return c.area.Quotient(2 * unit)
	}
	return c.area.Quotient(unit) / 2
}

// has reports whether a window gives a reducer anything. As in InfluxDB, a point on its start gives no Integral by itself.
func (c *cell) has(p *Plan, r Reducer) bool {
	if r.Op == Integral {
		return c.span != exact.Int128{} || c.Count > 0 && c.Results[chart.Last].T > c.T
	}
	return c.Count > 0 || p.Previous || r.Op == Increase && c.hasRise(p)
}

// weightedMean is the plain mean if no line has any length, as with a lone point.
func (c *cell) weightedMean() float64 {
	switch nanos := c.span.Lo; {
	case c.span.Hi == 0 && nanos == 0:
		return c.total.Quotient(c.Count)
	case c.span.Hi == 0 && nanos < 1<<62:
		return c.area.Quotient(int64(2 * nanos))
	}
	var area, span big.Int
	scale := c.area.Big(&area) - 1074 - 1
	return quotient(&area, scale, c.span.Big(&span))
}

// quotient returns a * 2^scale / b.
func quotient(a *big.Int, scale int, b *big.Int) float64 {
	q := new(big.Float).SetPrec(53).Quo(new(big.Float).SetInt(a), new(big.Float).SetInt(b))
	x, _ := q.SetMantExp(q, scale).Float64()
	return x
}
