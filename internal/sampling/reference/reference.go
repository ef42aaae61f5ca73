// Package reference spells out the sampling methods in big integers. It is slow and plain, shares no
// code with the real path, and exists only to check it.
package reference

import (
	"math"
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Chart returns the chart of the points in [start, end). The times must ascend and the values be finite.
func Chart(method chart.Method, t []int64, v []float64, start, end int64, points int) (outT []int64, outV []float64) {
	return OnGrid(method, t, v, chart.Grid{Start: start, End: end}, points)
}

// OnGrid is Chart for the range and the step of an answer. A step of zero means that it is not on the grid.
func OnGrid(method chart.Method, t []int64, v []float64, g chart.Grid, points int) (outT []int64, outV []float64) {
	start, end, step := g.Start, g.End, new(big.Int).SetUint64(g.Step)
	t, v = Clip(t, v, start, end)
	var picks []int
	switch {
	case method == chart.M4 && g.Step != 0:
		picks = m4(v, steps(t, 0, len(t), step))
	case method == chart.M4:
		picks = m4(v, columnEdges(t, start, end, points))
	case len(t) <= points:
		return slices.Clone(t), slices.Clone(v)
	case g.Step != 0:
		picks = lttb(t, v, steps(t, 1, len(t)-1, step))
	case method == chart.LTTBTime:
		picks = lttb(t, v, gridEdges(t, start, end, points))
	default:
		picks = lttb(t, v, countEdges(len(t), points))
	}
	for _, i := range picks {
		outT, outV = append(outT, t[i]), append(outV, v[i])
	}
	return outT, outV
}

// Pick returns the index of LTTB's pick from the bucket [1, split), where point 0 is the anchor and the
// points from split on are the next bucket. It can check a series that is too long to hold.
func Pick(t []int64, v []float64, split int) int { return walk(t, v, []int{1, split, len(t)})[1] }

// Clip returns the points in [start, end).
func Clip(t []int64, v []float64, start, end int64) ([]int64, []float64) {
	i, _ := slices.BinarySearch(t, start)
	j, _ := slices.BinarySearch(t, max(start, end))
	return t[i:j], v[i:j]
}

// Gaps returns the neighbouring points in [start, end) that are more than nanos apart.
func Gaps(t []int64, v []float64, start, end, nanos int64) []chart.Gap {
	t, v = Clip(t, v, start, end)
	var gaps []chart.Gap
	for i := 1; i < len(t); i++ {
		if difference(t[i], t[i-1]).Cmp(big.NewInt(nanos)) > 0 {
			gaps = append(gaps, chart.Gap{BeforeT: t[i-1], AfterT: t[i], BeforeV: v[i-1], AfterV: v[i]})
		}
	}
	return gaps
}

func difference(a, b int64) *big.Int {
	d := big.NewInt(a)
	return d.Sub(d, big.NewInt(b))
}

// countEdges returns the edges of m-2 buckets of nearly equal counts, which cover [1, n-1).
func countEdges(n, m int) []int {
	edges := make([]int, m-1)
	for i := range edges {
		e := big.NewInt(int64(i))
		e.Mul(e, big.NewInt(int64(n-2))).Div(e, big.NewInt(int64(m-2)))
		edges[i] = 1 + int(e.Int64())
	}
	return edges
}

// gridEdges returns the edges of the groups in [1, n-1) that share floor(t / step).
func gridEdges(t []int64, start, end int64, m int) []int {
	step := difference(end, start)
	step.Add(step, big.NewInt(int64(m-4))).Div(step, big.NewInt(int64(m-3)))
	return steps(t, 1, len(t)-1, step)
}

// steps returns the edges of the groups in [from, to) that share floor(t / step).
func steps(t []int64, from, to int, step *big.Int) []int {
	return groups(from, to, func(cell *big.Int, i int) {
		cell.Div(cell.SetInt64(t[i]), step) // rounds down, as step is positive
	})
}

// groups returns the edges of the runs of indexes in [from, to) that have the same key.
func groups(from, to int, setKey func(key *big.Int, i int)) []int {
	var edges []int
	key, previous := new(big.Int), new(big.Int)
	for i := from; i < to; i++ {
		setKey(key, i)
		if i == from || key.Cmp(previous) != 0 {
			edges = append(edges, i)
		}
		key, previous = previous, key
	}
	return append(edges, to)
}

func columnEdges(t []int64, start, end int64, m int) []int {
	origin, columns, span := big.NewInt(start), big.NewInt(int64(m)), difference(end, start)
	return groups(0, len(t), func(column *big.Int, i int) {
		column.SetInt64(t[i]).Sub(column, origin).Mul(column, columns).Div(column, span)
	})
}

func m4(v []float64, edges []int) []int {
	var picks []int
	for k := range len(edges) - 1 {
		first, last := edges[k], edges[k+1]-1
		low, high := first, first
		for i := first; i <= last; i++ {
			if v[i] < v[low] {
				low = i
			}
			if v[i] > v[high] {
				high = i
			}
		}
		picks = append(picks, first, min(low, high), max(low, high), last)
	}
	return slices.Compact(picks)
}

// lttb returns the first point, the pick from each bucket, and the last point, which is also the last
// bucket's next bucket.
func lttb(t []int64, v []float64, edges []int) []int {
	return append(walk(t, v, append(edges, len(t))), len(t)-1)
}

// walk returns the first point, and the pick from each bucket but the last.
//
// With anchor a, and a next bucket of c points whose sums are (st, sv), 2c times the area at p is
//
//	| (st - c*a.t) * (p.v - a.v) - (sv - c*a.v) * (p.t - a.t) |
//
// and that is an integer once all values are scaled by one power of two.
func walk(t []int64, v []float64, edges []int) []int {
	unit := lowestExponent(v)
	picks := []int{0}
	var at, av, dt, dv, pt, pv, left, right, area, best big.Int
	for k := range len(edges) - 2 {
		anchor := picks[len(picks)-1]
		at.SetInt64(t[anchor])
		scale(&av, v[anchor], unit)
		dt.SetInt64(0)
		dv.SetInt64(0)
		for i := edges[k+1]; i < edges[k+2]; i++ {
			dt.Add(&dt, pt.Sub(pt.SetInt64(t[i]), &at))
			dv.Add(&dv, pv.Sub(scale(&pv, v[i], unit), &av))
		}
		pick := edges[k]
		best.SetInt64(-1)
		for i := edges[k]; i < edges[k+1]; i++ {
			left.Mul(&dt, pv.Sub(scale(&pv, v[i], unit), &av))
			right.Mul(&dv, pt.Sub(pt.SetInt64(t[i]), &at))
			if area.Abs(area.Sub(&left, &right)).Cmp(&best) > 0 {
				pick = i
				best.Set(&area)
			}
		}
		picks = append(picks, pick)
	}
	return picks
}

// split returns the integers for which x = mantissa * 2^exponent.
func split(x float64) (mantissa int64, exponent int) {
	fraction, exponent := math.Frexp(x)
	return int64(fraction * (1 << 53)), exponent - 53
}

// lowestExponent returns a unit for which every value is a whole multiple of 2^unit.
func lowestExponent(v []float64) int {
	unit := 0
	for _, x := range v {
		_, exponent := split(x)
		unit = min(unit, exponent)
	}
	return unit
}

// scale sets z to x / 2^unit.
func scale(z *big.Int, x float64, unit int) *big.Int {
	mantissa, exponent := split(x)
	return z.Lsh(z.SetInt64(mantissa), uint(exponent-unit))
}
