package fold

import (
	"math"
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// appendResults appends what reducer i gives for a whole window that has points, or in which a value holds.
func (c *cell) appendResults(dst []Value, p *Plan, i int) []Value {
	r, one := p.Reducers[i], chart.Point{}
	c.tidy(p)
	switch r.Op {
	case Spread:
		one.V = c.Results[chart.Max].V - c.Results[chart.Min].V
	case Stddev:
		one.V = c.stddev()
	case Integral:
		one = chart.Point{T: c.Results[chart.Last].T, V: c.area.Quotient(int64(r.Arg)) / 2}
	case weightedMean:
		one.V = c.weightedMean()
	case Median, Percentile, Mode, CountDistinct:
		if len(c.settled) > 0 {
			one = chart.Point{T: c.settled[i].T, V: c.settled[i].V}
		} else {
			one = c.rank(r)
		}
	case Distinct, Top, Bottom, Earliest, Latest:
		dst = slices.Grow(dst, len(c.items))
		for _, it := range c.items {
			dst = append(dst, Value{c.T, it.T, it.V})
		}
		return dst
	case Durations:
		for _, it := range c.items {
			dst = append(dst, Value{c.T, it.n, it.V})
		}
		return dst
	default:
		one = c.stored(r.Op)
	}
	if math.IsNaN(one.V) {
		return dst
	}
	return append(dst, Value{c.T, one.T, one.V})
}

func (c *cell) stored(op Op) chart.Point {
	switch f, _ := chart.ParseFunction(string(op)); {
	case f == chart.Count:
		return chart.Point{V: float64(c.Count)}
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
		one := c.rank(r)
		c.settled = append(c.settled, Value{c.T, one.T, one.V})
	}
	c.items, c.tidied = c.items[:0], 0
}

// rank returns what a tidy histogram gives, or NaN.
func (c *cell) rank(r Reducer) chart.Point {
	switch r.Op {
	case Median:
		low, high := c.nth((c.Count+1)/2).V, c.nth(c.Count/2+1).V
		if math.IsInf(high-low, 0) {
			return chart.Point{V: (low + high) / 2}
		}
		return chart.Point{V: low + float64((high-low)/2)}
	case Percentile:
		if n := math.Floor(float64(c.Count)*r.Arg/100 + 0.5); n >= 1 && n <= float64(c.Count) {
			return c.nth(int64(n))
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
func (c *cell) nth(n int64) chart.Point {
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
