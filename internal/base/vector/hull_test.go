package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPeelDropsLevelAndInnerPoints(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		from, x := new(Path), 0.0
		for i := range n + 2 {
			x += float64(1 + r.IntN(3))
			from.X, from.Y, from.Index = append(from.X, x), append(from.Y, float64(r.IntN(4))), append(from.Index, int32(7*i))
		}
		side := float64(2*r.IntN(2) - 1)
		want := []int{0}
		for i := 1; i <= n; i++ {
			x, y := from.X[i-1:], from.Y[i-1:]
			out := ((y[1]-y[0])*(x[2]-x[0]) - (y[2]-y[0])*(x[1]-x[0])) * side
			if out >= 0 && (y[0] != y[1] || y[1] != y[2]) {
				want = append(want, i)
			}
		}
		var got, kept Path
		for _, i := range append(want, n+1) {
			kept.X, kept.Y, kept.Index = append(kept.X, from.X[i]), append(kept.Y, from.Y[i]), append(kept.Index, from.Index[i])
		}
		if got.Peel(from, side*0x1p-40); !slices.Equal(got.X, kept.X) || !slices.Equal(got.Y, kept.Y) || !slices.Equal(got.Index, kept.Index) {
			t.Fatalf("side %v of %v: got %v, want %v", side, from, got, kept)
		}
	})
}
