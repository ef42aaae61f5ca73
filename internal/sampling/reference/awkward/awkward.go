// Package awkward draws the series and requests on which samplers go wrong, for property tests.
package awkward

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Series returns n points, where n is at most a million.
func Series(rng *rand.Rand, n int) ([]int64, []float64) {
	t, v := Times(rng, n), make([]float64, n)
	value := shape(rng, n)
	for i := range v {
		if rng.IntN(2*n) == 0 {
			value = shape(rng, n)
		}
		v[i] = value(i)
	}
	return t, v
}

// Times returns n rising times: regular, jittered, gappy, negative, or spread over all of int64.
func Times(rng *rand.Rand, n int) []int64 {
	next, step := oneOf[int64](rng, 0, -int64(n), -1e15, 1.7e18), oneOf[uint64](rng, 1, 3, 1e9)
	jitter, gappy := oneOf(rng, 1, 1, step/100+1, step), rng.IntN(3) == 0
	if rng.IntN(5) == 0 {
		next, step, gappy = math.MinInt64, math.MaxUint64/uint64(n+1)/3*2, false
		jitter = oneOf(rng, 1, step/2)
	}
	t := make([]int64, n)
	for i := range t {
		t[i] = next
		next += int64(step + rng.Uint64N(jitter))
		if gappy && rng.IntN(40) == 0 {
			next += int64(step * rng.Uint64N(300))
		}
	}
	return t
}

func shape(rng *rand.Rand, n int) func(i int) float64 {
	level, scale := 0.0, oneOf(rng, 1, 1, 1, 1e300, 1e-320)
	return oneOf(rng,
		func(int) float64 { return 42.5 },
		func(int) float64 { return float64(rng.IntN(3)) * scale },
		func(int) float64 { return oneOf(rng, 0, math.Copysign(0, -1)) },
		func(int) float64 { return rng.NormFloat64() * scale },
		func(i int) float64 { return float64(i) / 10 },
		func(i int) float64 { return float64(i%2) * scale },
		func(i int) float64 { return float64(i % 7) },
		func(i int) float64 { return math.Sin(float64(i)*5/float64(n)) * scale },
		func(int) float64 { level += rng.NormFloat64(); return math.Round(level*100) / 100 },
		func(int) float64 { level += float64(rng.IntN(30) / 29); return level },
		func(int) float64 { return oneOf(rng, 20.1, 20.2, 20.3, 20.1, 20.2, 3e38, -math.MaxFloat64) },
		func(int) float64 { return math.Float64frombits(rng.Uint64N(4) | rng.Uint64()<<63) },
		func(int) float64 { return math.Float64frombits(rng.Uint64N(0x7ff<<52) | rng.Uint64()<<63) },
	)
}

// Request returns a valid request, without series, whose range has something to do with the times.
func Request(rng *rand.Rand, t []int64) *chart.Request {
	req := &chart.Request{Method: oneOf(rng, chart.LTTB, chart.LTTB, chart.LTTBTime, chart.M4)}
	req.Points = req.Method.MinPoints() + rng.IntN(1+len(t)>>rng.IntN(8))
	if rng.IntN(30) == 0 {
		req.Points = oneOf(rng, math.MaxInt, 1<<40, len(t)+4)
	}
	a, b := t[rng.IntN(len(t))], t[rng.IntN(len(t))]
	req.Start = oneOf(rng, t[0], t[0], min(a, b), min(a, b)+1, math.MinInt64)
	req.End = max(req.Start+1, oneOf(rng, t[len(t)-1]+1, t[len(t)-1]+1, max(a, b), max(a, b)+1, math.MaxInt64))
	if i := rng.IntN(2 * len(t)); i+1 < len(t) {
		req.GapNanos = max(1, t[i+1]-t[i]-rng.Int64N(2))
	}
	return req
}

// Same reports whether two runs of points are equal bit for bit.
func Same(t1 []int64, v1 []float64, t2 []int64, v2 []float64) bool {
	return slices.Equal(t1, t2) && slices.EqualFunc(v1, v2, func(a, b float64) bool {
		return math.Float64bits(a) == math.Float64bits(b)
	})
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
