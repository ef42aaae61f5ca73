package slice

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

func calculated(n int, value func(x float64) float64) field {
	f := field{make([]int64, n), make([]float64, n)}
	for i := range n {
		f.t[i], f.v[i] = int64(i), value(float64(i))
	}
	return f
}

func TestCalculatedSignalsShrink(t *testing.T) {
	const n = 100000
	r := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name  string
		value func(float64) float64
		most  float64 // bytes a value
	}{
		{"a day's cycle", func(x float64) float64 { return 20 + 7*math.Sin(x/13751) }, 0.8},
		{"through zero", func(x float64) float64 { return math.Sin(x / 2000) }, 1.8},
		{"two sines", func(x float64) float64 { return 50 + math.Sin(x/50) + 9*math.Sin(x/700) }, 2.3},
		{"a steady total", func(x float64) float64 { return 1e6 + x*math.Pi }, 0.5},
	} {
		f := calculated(n, c.value)
		run := openRun(t, fileOf(Version4, []field{f}), 0)
		if err := checkRun(r, run, f.t, f.v); err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		var reader Reader
		reader.Reset(&run)
		from, to, _ := reader.locate(unitID{}, unitsAt(0, n))
		size := float64(to-from) / n
		if t.Logf("%s: %.2f", c.name, size); size > c.most {
			t.Errorf("%s takes %.2f bytes a value, want at most %v", c.name, size, c.most)
		}
	}
}

func TestAnyCurveComesBack(t *testing.T) {
	used := 0
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 2))
		scale, level, pace := math.Ldexp(1, r.IntN(2)*(r.IntN(2080)-1070)), float64(r.IntN(3))*r.NormFloat64(), math.Exp(-12*r.Float64())
		noise, spikes := r.IntN(1+r.IntN(40)), float64(r.IntN(2))*r.Float64()*r.Float64()/10
		f := calculated(1+r.IntN(600), func(x float64) float64 {
			bits := math.Float64bits(scale*(level+math.Sin(pace*(x-100)))) + r.Uint64N(1<<noise)
			if r.Float64() < spikes {
				bits = r.Uint64() &^ (1 << 62) // finite
			}
			return math.Float64frombits(bits)
		})
		data, old := fileOf(Version4, []field{f}), fileOf(Version, []field{f})
		if err := checkRun(r, openRun(t, data, 0), f.t, f.v); err != nil || len(data) > len(old) {
			t.Fatalf("seed %d: %d bytes against %d (%v)", seed, len(data), len(old), err)
		}
		if len(data) < len(old) {
			used++
		}
	}
	if used < 400 {
		t.Errorf("only %d files used polynomials", used)
	}
}

// Charts search decimals and float32 values without decoding them, which polynomials would prevent.
func TestMeasuredSignalsKeepTheirForm(t *testing.T) {
	ramp := calculated(5000, func(x float64) float64 { return x * x })
	single := calculated(5000, func(x float64) float64 { return float64(float32(math.Sin(x / 1000))) })
	times, noise := slicetest.Make(rand.New(rand.NewPCG(1, 2)), "regular", "bits", 5000)
	fields := []field{ramp, single, {times, noise}}
	if old, data := fileOf(Version, fields), fileOf(Version4, fields); !bytes.Equal(old[:len(old)-footerSize], data[:len(data)-footerSize]) {
		t.Errorf("more than the footer differs, in %d bytes against %d", len(data), len(old))
	}
}

func BenchmarkCalculated(b *testing.B) {
	f := calculated(1<<16, func(x float64) float64 { return 20 + 7*math.Sin(x/13751) })
	for _, format := range []int{Version, Version4} {
		b.Run(fmt.Sprint("write/", format), func(b *testing.B) {
			for b.Loop() {
				fileOf(format, []field{f})
			}
		})
		b.Run(fmt.Sprint("read/", format), func(b *testing.B) {
			run := openRun(b, fileOf(format, []field{f}), 0)
			t, v := make([]int64, 0, 4096), make([]float64, 0, 4096)
			for b.Loop() {
				for i := 0; i < run.Len(); i += cap(t) {
					_, _, _ = run.AppendPoints(t, v, i, i+cap(t))
				}
			}
		})
	}
}
