// Package slicetest makes seeded signals of every shape that storage and sampling must cope with.
package slicetest

import (
	"math"
	"math/rand/v2"
)

const (
	epoch  = 1_700_000_000_000_000_000
	second = 1_000_000_000
)

// Values is a named way to fill a column of values.
type Values struct {
	Name string
	Fill func(r *rand.Rand, v []float64)
}

// Times is a named way to fill a column of rising times, all below math.MaxInt64.
type Times struct {
	Name string
	Fill func(r *rand.Rand, t []int64)
}

// Make returns n points of the named shapes.
func Make(r *rand.Rand, times, values string, n int) ([]int64, []float64) {
	t, v := make([]int64, n), make([]float64, n)
	for _, s := range TimeShapes {
		if s.Name == times {
			s.Fill(r, t)
		}
	}
	for _, s := range ValueShapes {
		if s.Name == values {
			s.Fill(r, v)
		}
	}
	return t, v
}

// TimeShapes lists the shapes of time.
var TimeShapes = []Times{
	{"regular", steps(epoch, func(*rand.Rand) int64 { return second })},
	{"jittered", jitter(1_000_000, 41)},
	{"nanojitter", jitter(1, 5_000_000)},
	{"deadband", steps(epoch, func(r *rand.Rand) int64 { return (1 + int64(r.ExpFloat64()*20)) * second })},
	{"outages", steps(epoch, func(r *rand.Rand) int64 {
		if r.IntN(5000) == 0 {
			return (2 + r.Int64N(20000)) * second
		}
		return second
	})},
	{"negative", steps(-500, func(r *rand.Rand) int64 { return 1 + r.Int64N(2) })},
	{"vast", func(r *rand.Rand, t []int64) {
		step := math.MaxUint64 / uint64(len(t)+1)
		for i := range t {
			t[i] = math.MinInt64 + int64(uint64(i)*step+r.Uint64N(step)*uint64(min(i, 1)))
		}
	}},
	{"islands", func(r *rand.Rand, t []int64) {
		cut := r.IntN(len(t) + 1)
		for i := range t {
			t[i] = math.MinInt64 + int64(i)
			if i >= cut {
				t[i] = math.MaxInt64 - int64(len(t)-i)
			}
		}
	}},
}

func steps(start int64, step func(*rand.Rand) int64) func(*rand.Rand, []int64) {
	return func(r *rand.Rand, t []int64) {
		at := start
		for i := range t {
			t[i] = at
			at += step(r)
		}
	}
}

func jitter(unit, choices int64) func(*rand.Rand, []int64) {
	return func(r *rand.Rand, t []int64) {
		for i := range t {
			t[i] = epoch + int64(i)*second + r.Int64N(choices)*unit
		}
	}
}

// ValueShapes lists the shapes of value.
var ValueShapes = []Values{
	{"walk", walk(func(_ *rand.Rand, x float64) float64 { return cents(x) })},
	{"float32", walk(func(_ *rand.Rand, x float64) float64 { return float64(float32(x)) })},
	{"narrowed", walk(func(_ *rand.Rand, x float64) float64 { return float64(float32(cents(x))) })},
	{"float64", walk(func(_ *rand.Rand, x float64) float64 { return x })},
	{"integers", walk(func(_ *rand.Rand, x float64) float64 { return math.Round(x * 10) })},
	{"signed", walk(func(_ *rand.Rand, x float64) float64 { return cents(x - 50) })},
	{"sentinels", walk(func(r *rand.Rand, x float64) float64 {
		if r.IntN(1000) == 0 {
			return 3e38
		}
		return cents(x)
	})},
	{"noise", each(func(r *rand.Rand, _ int) float64 { return cents(r.NormFloat64() * 3) })},
	{"flat", each(func(*rand.Rand, int) float64 { return 21.7 })},
	{"steps", drift(func(r *rand.Rand, x float64) float64 {
		if r.IntN(3000) == 0 {
			return float64(r.IntN(5))
		}
		return x
	})},
	{"counter", drift(func(r *rand.Rand, x float64) float64 { return cents(x + r.Float64()*2) })},
	{"ramp", each(func(_ *rand.Rand, i int) float64 { return float64(3 * i) })},
	{"decimalramp", each(func(_ *rand.Rand, i int) float64 { return float64(i) / 10 })},
	{"floatramp", each(func(_ *rand.Rand, i int) float64 { return float64(i) * 0.1 })},
	{"sawtooth", each(func(_ *rand.Rand, i int) float64 { return float64(i%3600) / 10 })},
	{"arc", each(func(_ *rand.Rand, i int) float64 { return 100 * math.Sin(float64(i)/13751) })},
	{"bits", each(func(r *rand.Rand, _ int) float64 {
		for {
			if b := r.Uint64(); b>>52&0x7ff != 0x7ff {
				return math.Float64frombits(b)
			}
		}
	})},
	{"binary", oneOf(0, 1)},
	{"tenths", oneOf(0.1, 0.2, 0.3)},
	{"zeros", oneOf(0, math.Copysign(0, -1))},
	{"subnormal", each(func(r *rand.Rand, _ int) float64 { return float64(r.IntN(41)-20) * 5e-324 })},
	{"huge", each(func(r *rand.Rand, _ int) float64 { return (2*r.Float64() - 1) * math.MaxFloat64 })},
	{"extremes", oneOf(math.MaxFloat64, -math.MaxFloat64, 5e-324, -5e-324, 0, 1, 1e300, 1e-300)},
	{"ulps", each(func(r *rand.Rand, _ int) float64 { return 1e9 + float64(r.IntN(4))*0x1p-23 })},
}

func cents(x float64) float64 { return math.Round(x*100) / 100 }

// walk is a mean-reverting walk with a time constant of 600 points and deviation 5, plus 0.1 of noise.
func walk(round func(*rand.Rand, float64) float64) func(*rand.Rand, []float64) {
	return func(r *rand.Rand, v []float64) {
		x := 5 * r.NormFloat64()
		for i := range v {
			x += -x/600 + 5*math.Sqrt(2.0/600)*r.NormFloat64()
			v[i] = round(r, 50+x+0.1*r.NormFloat64())
		}
	}
}

func each(f func(r *rand.Rand, i int) float64) func(*rand.Rand, []float64) {
	return func(r *rand.Rand, v []float64) {
		for i := range v {
			v[i] = f(r, i)
		}
	}
}

func drift(next func(r *rand.Rand, x float64) float64) func(*rand.Rand, []float64) {
	return func(r *rand.Rand, v []float64) {
		for i := 1; i < len(v); i++ {
			v[i] = next(r, v[i-1])
		}
	}
}

func oneOf(choices ...float64) func(*rand.Rand, []float64) {
	return each(func(r *rand.Rand, _ int) float64 { return choices[r.IntN(len(choices))] })
}
