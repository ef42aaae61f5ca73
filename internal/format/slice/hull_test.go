package slice

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

// exactCorners returns the corners of the points' hull, with no rounding.
func exactCorners(t []int64, v []float64) (corners []int32) {
	const precision = 2200 // spans all of a float64's exponents, and a time
	rise := func(a, b, widthTo int32) *big.Float {
		height := new(big.Float).SetPrec(precision).Sub(big.NewFloat(v[b]), big.NewFloat(v[a]))
		return height.Mul(height, new(big.Float).SetUint64(uint64(t[widthTo]-t[a])))
	}
	for _, side := range []int{1, -1} {
		var path []int32
		for c := range int32(len(t)) {
			for n := len(path); n > 1 && rise(path[n-2], path[n-1], c).Cmp(rise(path[n-2], c, path[n-1])) != side; n-- {
				path = path[:n-1]
			}
			path = append(path, c)
		}
		corners = append(corners, path...)
	}
	slices.Sort(corners)
	return slices.Compact(corners)
}

func TestCornersHaveAllOfTheHull(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var h Huller
	check := func(shape string, ts []int64, vs []float64) {
		got := h.Corners(ts, vs)
		for _, corner := range exactCorners(ts, vs) {
			if _, ok := slices.BinarySearch(got, corner); !ok {
				t.Fatalf("%s: of %d points, %v lack corner %d", shape, len(ts), got, corner)
			}
		}
	}
	for _, times := range slicetest.TimeShapes {
		for _, values := range slicetest.ValueShapes {
			for _, n := range []int{1, 2, 3 + r.IntN(20), 20 + r.IntN(500)} {
				ts, vs := slicetest.Make(r, times.Name, values.Name, n)
				check(times.Name+" "+values.Name, ts, vs)
			}
		}
	}
	for range 1000 { // differences across zero are rounded by more than the points are off their line
		ts, vs := make([]int64, 3+r.IntN(12)), []float64(nil)
		at, slope := -r.Int64N(4e9), r.NormFloat64()
		for i := range ts {
			at += 1 + r.Int64N(2e9)
			ts[i], vs = at, append(vs, slope*float64(at))
		}
		check("a line", ts, vs)
	}
}
