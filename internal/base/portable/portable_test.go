package portable

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

var functions = []struct {
	name         string
	ours, theirs func(x, y float64) float64
	slack        float64 // in units of the last place, mostly for package math
}{
	{"exp", one(Exp), one(math.Exp), 2},
	{"log", one(Log), one(math.Log), 2},
	{"sin", one(Sin), one(math.Sin), 64},
	{"cos", one(Cos), one(math.Cos), 64},
	{"tan", one(Tan), one(math.Tan), 1e5},
	{"atan", one(Atan), one(math.Atan), 2},
	{"asin", one(Asin), one(math.Asin), 64},
	{"acos", one(Acos), one(math.Acos), 1e4},
	{"atan2", Atan2, func(y, x float64) float64 { return math.Copysign(math.Atan2(y, x), y) }, 4},
	{"pow", Pow, math.Pow, 1e3},
}

func one(f func(float64) float64) func(x, y float64) float64 {
	return func(x, _ float64) float64 { return f(x) }
}

// The digest is what holds other processors to the same bits.
func TestCloseToPackageMathAndTheSameEverywhere(t *testing.T) {
	rng, digest := rand.New(rand.NewPCG(1, 2)), fnv.New64a()
	draw := func() float64 {
		special := []float64{0, 1, 2, 0.5, 3, 10, math.Inf(1), math.MaxFloat64}
		x := math.Ldexp(rng.Float64(), []int{0, 1, 4, 9, rng.IntN(2000) - 1000}[rng.IntN(5)])
		if rng.IntN(10) == 0 {
			x = special[rng.IntN(len(special))]
		}
		return math.Copysign(x, float64(rng.IntN(3))-0.5)
	}
	for _, f := range functions {
		for range 5000 {
			x, y := draw(), draw()
			got, want := f.ours(x, y), f.theirs(x, y)
			scale := math.Abs(want)
			if f.name == "sin" || f.name == "cos" {
				scale = 1
			}
			if got != want && math.IsNaN(got) != math.IsNaN(want) || math.Abs(got-want) > f.slack*scale*0x1p-52+1e-307 {
				t.Errorf("%s(%v, %v) is %v, want %v", f.name, x, y, got, want)
			}
			_, _ = digest.Write(strconv.AppendFloat(nil, got, 'g', -1, 64))
		}
	}
	if got, want := digest.Sum64(), uint64(0x88c91e9f06e22aa3); got != want {
		t.Errorf("the digest is %#x, want %#x", got, want)
	}
}

func TestWholeResultsAreExact(t *testing.T) {
	for base := 2.0; base < 40; base++ {
		for n, power := 1.0, base; power < 1<<53; n, power = n+1, power*base {
			if Pow(base, n) != power || LogBase(power, base) != n || base == 10 && Log10(power) != n || base == 2 && Log2(power) != n {
				t.Errorf("%v^%v is %v, and its logarithm %v", base, n, Pow(base, n), LogBase(power, base))
			}
		}
	}
	if Exp(0) != 1 || Exp(1) != math.E || Sin(math.Pi/2) != 1 || Cos(math.Pi) != -1 || Asin(1) != math.Pi/2 || Acos(-1) != math.Pi || Sin(1e22) != -0.8522008497671888 {
		t.Error("a well-known value is wrong")
	}
}
