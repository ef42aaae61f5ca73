package reference

import (
	"math/big"

	"github.com/shardline/shardline/internal/model/chart"
)

// Aggregate returns every function of each window in [start, end) that has points. An every of zero makes one window.
func Aggregate(t []int64, v []float64, start, end, every int64) []chart.Window {
	t, v = Clip(t, v, start, end)
	startOf := func(at int64) int64 {
		if every == 0 {
			return start
		}
		x := big.NewInt(at)
		x.Sub(x, new(big.Int).Mod(x, big.NewInt(every)))
		if x.Cmp(big.NewInt(start)) < 0 {
			return start
		}
		return x.Int64()
	}
	var windows []chart.Window
	for i, j := 0, 0; i < len(t); i = j {
		w := chart.Window{T: startOf(t[i])}
		sum, low, high := new(big.Float).SetPrec(2200), i, i // wide enough never to round
		for ; j < len(t) && startOf(t[j]) == w.T; j++ {
			sum.Add(sum, big.NewFloat(v[j]))
			if v[j] < v[low] {
				low = j
			}
			if v[j] > v[high] {
				high = j
			}
		}
		w.Count = int64(j - i)
		total, _ := sum.Rat(nil)
		w.Results[chart.Sum].V, _ = total.Float64()
		w.Results[chart.Mean].V, _ = total.Quo(total, big.NewRat(w.Count, 1)).Float64()
		for f, k := range map[chart.Function]int{chart.Min: low, chart.Max: high, chart.First: i, chart.Last: j - 1} {
			w.Results[f] = chart.Point{T: t[k], V: v[k]}
		}
		windows = append(windows, w)
	}
	return windows
}

// Neighbours returns the last point before start and the first from end on. Either may be nil.
func Neighbours(t []int64, v []float64, start, end int64) (before, after *chart.Point) {
	for i := range t {
		if t[i] < start {
			before = &chart.Point{T: t[i], V: v[i]}
		} else if t[i] >= end {
			return before, &chart.Point{T: t[i], V: v[i]}
		}
	}
	return before, nil
}
