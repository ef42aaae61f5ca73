package reference

import (
	"math"
	"math/big"

	"github.com/shardline/shardline/internal/model/chart"
)

// Line is the points that a series has in a range, and what cuts the line through them.
type Line struct {
	T     []int64
	V     []float64
	Fails []bool  // the condition, of each point; it may be nil
	Ends  []int64 // the ascending times at which no value holds, as at the field's text and stale markers
	Hold  int64   // zero is no limit
}

// Area is what some lines have in one window.
type Area struct {
	Under *big.Rat // in value times nanoseconds
	Span  *big.Rat
}

// Areas returns those of the windows that some lines reach into, by their starts.
func Areas(windows chart.Windows, lines ...Line) map[int64]Area {
	areas := map[int64]Area{}
	for _, l := range lines {
		for i := 1; i < len(l.T); i++ {
			if l.joins(i-1, i) {
				addTrapezoids(areas, windows, chart.Point{T: l.T[i-1], V: l.V[i-1]}, chart.Point{T: l.T[i], V: l.V[i]})
			}
		}
	}
	return areas
}

func (l Line) joins(a, b int) bool {
	passes := l.Fails == nil || !l.Fails[a] && !l.Fails[b]
	near := l.Hold == 0 || difference(l.T[b], l.T[a]).Cmp(big.NewInt(l.Hold)) <= 0
	last := lastUpTo(l.Ends, l.T[b]-1)
	return passes && near && (last < 0 || l.Ends[last] <= l.T[a])
}

func addTrapezoids(areas map[int64]Area, windows chart.Windows, a, b chart.Point) {
	for from := a; from.T < b.T; {
		start, last := windows.Of(from.T)
		to := b
		if last < b.T {
			to = chart.Point{T: last + 1, V: valueAtEdge(a, b, last+1)}
		}
		area, known := areas[start]
		if !known {
			area = Area{new(big.Rat), new(big.Rat)}
			areas[start] = area
		}
		nanos := new(big.Rat).SetInt(difference(to.T, from.T))
		height := new(big.Rat).Add(new(big.Rat).SetFloat64(from.V), new(big.Rat).SetFloat64(to.V))
		area.Span.Add(area.Span, nanos)
		area.Under.Add(area.Under, height.Mul(height, nanos).Quo(height, big.NewRat(2, 1)))
		from = to
	}
}

// valueAtEdge is a + (b - a) * share, with the result of each operation rounded to the nearest float64.
func valueAtEdge(a, b chart.Point, edge int64) float64 {
	exact := func(x float64) *big.Rat { return new(big.Rat).SetFloat64(x) }
	rounded := func(x *big.Rat) float64 {
		nearest, _ := x.Float64()
		return nearest
	}
	part, whole := rounded(new(big.Rat).SetInt(difference(edge, a.T))), rounded(new(big.Rat).SetInt(difference(b.T, a.T)))
	share := rounded(new(big.Rat).Quo(exact(part), exact(whole)))
	product := func(x, y float64) *big.Rat { return exact(rounded(new(big.Rat).Mul(exact(x), exact(y)))) }
	if rise := rounded(new(big.Rat).Sub(exact(b.V), exact(a.V))); !math.IsInf(rise, 0) {
		if v := rounded(new(big.Rat).Add(exact(a.V), product(rise, share))); !math.IsInf(v, 0) {
			return v
		}
	}
	rest := rounded(new(big.Rat).Sub(big.NewRat(1, 1), exact(share)))
	return rounded(new(big.Rat).Add(product(a.V, rest), product(b.V, share)))
}

// Integral returns the area in some unit of time, rounded once.
func (a Area) Integral(unit int64) float64 {
	v, _ := new(big.Rat).Quo(a.Under, big.NewRat(unit, 1)).Float64()
	return v
}

// Mean returns that of the lines, rounded once.
func (a Area) Mean() float64 {
	v, _ := new(big.Rat).Quo(a.Under, a.Span).Float64()
	return v
}
