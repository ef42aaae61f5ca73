package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// oddColumn has long stretches of ordinary numbers, or of one special one.
func oddColumn(r *rand.Rand, n int) []float64 {
	special := []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), 5e-324, math.MaxFloat64, 1}
	column, kind := make([]float64, n), r.IntN(2*len(special))
	for i := range column {
		if r.IntN(20) == 0 {
			kind = r.IntN(2 * len(special))
		}
		if column[i] = r.NormFloat64(); kind < len(special) {
			column[i] = special[kind]
		}
	}
	return column
}

func TestColumnsEqualTheirRows(t *testing.T) {
	order := func(x, y float64) float64 { return float64(slices.Index([]bool{x < y, x > y, x == y}, true) + 1) }
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		a, b := oddColumn(r, n), oddColumn(r, n)
		check := func(columns func(dst, a, b []float64), row func(x, y float64) float64) {
			got := slices.Clone(a)
			columns(got, got, b)
			for i, x := range got {
				if want := row(a[i], b[i]); math.Float64bits(x) != math.Float64bits(want) && (!math.IsNaN(x) || !math.IsNaN(want)) {
					t.Fatalf("%v and %v give %v, want %v", a[i], b[i], x, want)
				}
			}
		}
		check(Add, func(x, y float64) float64 { return x + y })
		check(Subtract, func(x, y float64) float64 { return x - y })
		check(Multiply, func(x, y float64) float64 { return x * y })
		check(func(dst, a, b []float64) { Order(dst, a, b, &[4]float64{0, 1, 2, 3}) }, order)
		for _, passing := range []bool{true, false} {
			want := 0
			for want < n && (math.Abs(a[want]) <= math.MaxFloat64 && math.Abs(b[want]) > 0) == passing {
				want++
			}
			if got := Leading(a, b, passing); got != want {
				t.Fatalf("%d rows lead, want %d", got, want)
			}
		}
	})
}

func TestAlternatingTimesInterleaveInOrder(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		a, b, want := make([]int64, n+1), make([]int64, n), r.IntN(n+1)
		for i := range b {
			b[i] = a[i] + 1 + r.Int64N(3)
			a[i+1] = b[i] + 1 + r.Int64N(3)
		}
		got := make([]int64, 2*n)
		if Interleave(got, a[:n], b); !slices.Equal(got, slices.Sorted(slices.Values(slices.Concat(a[:n], b)))) {
			t.Fatalf("%v and %v give %v", a, b, got)
		}
		if want < n {
			b[want] = []int64{a[want], a[want+1], math.MinInt64, math.MaxInt64}[r.IntN(4)]
		}
		if got := Alternating(a, b); got != want {
			t.Fatalf("%d alternate, want %d", got, want)
		}
	})
}
