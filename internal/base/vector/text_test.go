package vector

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var textVectors = flag.Int("text-vectors", 40_000, "random vectors of each kind to hold to strconv")

func skipWithoutText(tb testing.TB) {
	tb.Helper()
	if !WritesText() {
		tb.Skip("the processor lacks the instructions")
	}
}

// checkValuesText holds one vector to strconv, and to the rule of which values are taken.
func checkValuesText(t *testing.T, values []float64) {
	t.Helper()
	var want strings.Builder
	for _, v := range values {
		want.WriteString(strconv.FormatFloat(v, 'f', -1, 64) + ",")
	}
	if slices.ContainsFunc(values, func(v float64) bool {
		taken := math.Float64bits(v) == 0 || math.Abs(v) >= 0x1p-20 && math.Abs(v) < 1e15
		return !taken
	}) {
		want.Reset()
	}
	room := len(values) * TextBytes
	dst := make([]byte, room+1)
	if _, bytes := ValuesText(dst[:room], values); string(dst[:bytes]) != want.String() || dst[room] != 0 {
		t.Fatalf("%x:\n got %s\nwant %s", values, dst[:bytes], want.String())
	}
}

func TestValuesTextEqualsStrconv(t *testing.T) {
	skipWithoutText(t)
	r := rand.New(rand.NewPCG(1, 2))
	anyBits := func() float64 { return math.Ldexp(1+float64(r.Uint64()>>12)/(1<<52), r.IntN(69)-20) }
	kinds := []func() float64{
		anyBits,
		func() float64 { return float64(float32(anyBits())) },
		func() float64 { return math.Float64frombits(math.Float64bits(anyBits()) &^ (1<<r.IntN(53) - 1)) }, // these have ties
		func() float64 { return float64(r.Int64N(1e15)>>r.IntN(50)) / math.Pow10(r.IntN(7)) },
		func() float64 {
			return float64(r.Int64N(1.1e4)>>r.IntN(14)*1e4+r.Int64N(1e4)*int64(math.Pow10(r.IntN(5)))%1e4) / 1e4
		},
		func() float64 {
			return math.Nextafter(float64(1+r.Int64N(1e9)>>r.IntN(30))/math.Pow10(r.IntN(7)), float64(r.IntN(2))*1e20)
		},
	}
	values := make([]float64, TextLanes)
	for _, next := range kinds {
		for range *textVectors {
			for i := range values {
				if values[i] = next(); values[i] != 0 && r.IntN(2) == 0 {
					values[i] = -values[i]
				}
			}
			checkValuesText(t, values)
		}
	}
	edges := []float64{math.Copysign(0, -1), math.Inf(1), math.NaN()}
	for e := -30; e <= 60; e++ {
		edges = append(edges, math.Ldexp(1, e), math.Pow10(e))
	}
	for i, v := range edges {
		for _, near := range []float64{v, -v, math.Nextafter(v, 0), math.Nextafter(v, math.Inf(1))} {
			values := [][]float64{{0, 1, 10, 0.5}, {0, 100.25, -3, 7}}[i%2]
			values[i/2%TextLanes] = near
			checkValuesText(t, values)
		}
	}
}

func FuzzValuesText(f *testing.F) {
	skipWithoutText(f)
	f.Add(0.1, 999999999999999.9)
	f.Fuzz(func(t *testing.T, a, b float64) { checkValuesText(t, []float64{a, b, 0, a}) })
}

func TestTimesTextEqualsStrconv(t *testing.T) {
	skipWithoutText(t)
	r := rand.New(rand.NewPCG(3, 4))
	for range *textVectors {
		base, unit := (100+r.Int64N(822))*1e16, int64(math.Pow10(r.IntN(17)))
		at := base + r.Int64N(1e16)
		times, want := []int64{at, at - at%unit, max(base, at-at%unit-1), base + r.Int64N(2)*(1e16-1)}, []byte(nil)
		for _, at := range times {
			want = append(strconv.AppendInt(want, at, 10), ',')
		}
		times = append(times, times...)
		times[TextLanes+r.IntN(TextLanes)] = []int64{base - 1, base + 1e16, math.MinInt64, math.MaxInt64}[r.IntN(4)]
		dst := make([]byte, len(times)*TextBytes)
		if numbers, bytes := TimesText(dst, times); numbers != TextLanes || !slices.Equal(dst[:bytes], want) {
			t.Fatalf("%d of %d: got %s", numbers, times, dst[:bytes])
		}
	}
	for at, taken := range map[int64]int{math.MinInt64: 0, 1e18 - 1: 0, 1e18: TextLanes, math.MaxInt64: TextLanes} {
		times := append(slices.Repeat([]int64{at}, 2*TextLanes-1), math.MinInt64)
		dst, want := make([]byte, len(times)*TextBytes), strings.Repeat(strconv.FormatInt(at, 10)+",", taken)
		if numbers, bytes := TimesText(dst, times); numbers != taken || string(dst[:bytes]) != want {
			t.Errorf("%d of %d: got %s", numbers, times, dst[:bytes])
		}
	}
}
