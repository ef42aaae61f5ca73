package awkward

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Aggregation returns functions, and windows that have something to do with the times.
func Aggregation(rng *rand.Rand, t []int64) chart.Aggregation {
	var a chart.Aggregation
	a.Functions = oneOf(rng, chart.AllFunctions, 1+chart.Functions(rng.IntN(int(chart.AllFunctions))),
		chart.SetOf(chart.Last), chart.SetOf(chart.First), chart.SetOf(chart.First, chart.Last))
	part := int64(uint64(t[len(t)-1]-t[0])>>(1+rng.IntN(12))) | 1
	a.Every = oneOf(rng, 0, 0, 0, part, part, part, 1, math.MaxInt64)
	return a
}

// SameWindows reports whether a row has the wanted windows bit for bit, in the functions that were asked for.
func SameWindows(got *chart.Aggregates, row chart.Row, want []chart.Window) bool {
	var table chart.Table
	for i := range want {
		table.Append(got.Functions, &want[i])
	}
	same := slices.Equal(got.T[row.From:row.To], table.T)
	for f := range got.Functions.All() {
		switch {
		case f == chart.Count:
			same = same && slices.Equal(got.Count[row.From:row.To], table.Count)
		case f.Selects():
			same = same && Same(got.Times[f][row.From:row.To], got.Values[f][row.From:row.To], table.Times[f], table.Values[f])
		default:
			same = same && Same(nil, got.Values[f][row.From:row.To], nil, table.Values[f])
		}
	}
	return same
}

// SamePoint reports whether two points are both absent, or equal bit for bit.
func SamePoint(a, b *chart.Point) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.T == b.T && math.Float64bits(a.V) == math.Float64bits(b.V)
}
