package chartjson

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// plainValue is the slow way to write what appendValues writes.
func plainValue(v float64) string {
	switch abs := math.Abs(v); {
	case v == 0 && math.Signbit(v):
		return "-0.0"
	case v == 0 || abs >= 1e-7 && abs < 1e15:
		return strconv.FormatFloat(v, 'f', -1, 64)
	}
	digits, exponent, _ := strings.Cut(strconv.FormatFloat(v, 'e', -1, 64), "e")
	n, _ := strconv.Atoi(exponent)
	return digits + "e" + strconv.Itoa(n)
}

func checkValues(t *testing.T, values ...float64) {
	t.Helper()
	for _, text := range [][]byte{appendValues(nil, values), appendValuesSingly(nil, values)} {
		for i, got := range strings.Split(string(text), ",")[:len(values)] {
			if want := plainValue(values[i]); got != want {
				t.Fatalf("%x: got %s, want %s", values[i], got, want)
			}
		}
	}
}

func TestRareValuesAmongUsualOnes(t *testing.T) {
	values := draw(shapes[0].next, 50_000)
	rare := []float64{3e38, math.Copysign(0, -1), -1e-7}
	for i, gap := 0, 1; i < len(values); i, gap = i+gap, gap+1 {
		values[i] = rare[gap%len(rare)]
	}
	checkValues(t, values...)
}

var shapes = []struct {
	name string
	next func(*rand.Rand) float64
}{
	{"decimal", func(r *rand.Rand) float64 { return math.Round(r.NormFloat64()*500) / 100 }},
	{"integer", func(r *rand.Rand) float64 { return float64(r.IntN(3000)) }},
	{"float32", func(r *rand.Rand) float64 { return float64(float32(20 + 5*r.NormFloat64())) }},
	{"float64", func(r *rand.Rand) float64 { return 20 + 5*r.NormFloat64() }},
	{"any-decimal", func(r *rand.Rand) float64 { return float64(r.Int64()>>r.IntN(64)) / math.Pow10(r.IntN(23)) }},
	{"any-bits", func(r *rand.Rand) float64 { return math.Float64frombits(r.Uint64N(0x7ff<<52) | r.Uint64()<<63) }},
}

func draw(next func(*rand.Rand) float64, n int) []float64 {
	rng, values := rand.New(rand.NewPCG(1, 2)), make([]float64, n)
	for i := range values {
		values[i] = next(rng)
	}
	return values
}

func TestValuesEqualStrconv(t *testing.T) {
	for _, shape := range shapes {
		checkValues(t, draw(shape.next, 500_000)...)
	}
	around := func(v float64) { checkValues(t, 0.25, v, -v, math.Nextafter(v, 0), math.Nextafter(v, math.MaxFloat64)) }
	for e := -1074; e <= 1023; e++ {
		around(math.Ldexp(1, e))
	}
	for e := -324; e <= 308; e++ {
		around(math.Pow10(e))
	}
	for n := range uint64(2000) {
		around(math.Float64frombits(n))
	}
	around(math.MaxFloat64)
}

func FuzzNumbers(f *testing.F) {
	for _, t := range []int64{math.MinInt64, -1, 0, 1e18 - 1, 1e18, 1.7e18, 1.71e18 - 1, math.MaxInt64} {
		f.Add(t, int64(1.7e18+1), 0.001, 99999999.0)
	}
	f.Fuzz(func(t *testing.T, t0, t1 int64, v0, v1 float64) {
		if got, want := string(appendTimes(nil, []int64{t0, t1, t0})), fmt.Sprintf("%d,%d,%d,", t0, t1, t0); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
		if v0*0 == 0 && v1*0 == 0 {
			checkValues(t, v0, v1, v0)
		}
	})
}

func TestChunksMakeTheWholeAnswer(t *testing.T) {
	type gap struct {
		T [2]int64
		V [2]float64
	}
	type line struct {
		Name      string
		Labels    map[string]string
		RawPoints int64 `json:"raw_points"`
		T         []int64
		V         []float64
		Gaps      []gap
	}
	type body struct {
		Snapshot   string
		Start, End int64
		Series     []line
	}
	sizes := []int{0, 1, 2, 1500, chunkNumbers/2 - 4, chunkNumbers - 6, 3 * chunkNumbers}
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		answer, want := chart.Answer{Snapshot: "s", Start: -1, End: 2}, body{"s", -1, 2, []line{}}
		for range seed % 6 {
			n := sizes[rng.IntN(len(sizes))] + rng.IntN(2)
			l := line{"<a\"\n\x00é>", map[string]string{"k": "{", "z": `\`}, int64(n), make([]int64, n), draw(shapes[0].next, n), []gap{}}
			for i := range l.T {
				l.T[i] = rng.Int64()
			}
			out := chart.Line{Series: series.Series{Name: l.Name, Device: series.NewDevice(l.Labels)}, RawPoints: int64(n), T: l.T, V: l.V}
			for range rng.IntN(9) {
				l.Gaps = append(l.Gaps, gap{[2]int64{1, 2}, [2]float64{3, 4.5}})
				out.Gaps = append(out.Gaps, chart.Gap{BeforeT: 1, AfterT: 2, BeforeV: 3, AfterV: 4.5})
			}
			answer.Lines, want.Series = append(answer.Lines, out), append(want.Series, l)
		}
		var text []byte
		for _, chunk := range Split(&answer, true) {
			text = append(text, chunk.Append(nil)...)
		}
		var got body
		if err := json.Unmarshal(text, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: %v in %.200s", seed, err, text)
		}
	}
}

func BenchmarkNumbers(b *testing.B) {
	const n = 1 << 15
	var buf []byte
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				buf = buf[:0]
				f()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/number")
		})
	}
	for _, shape := range shapes {
		values := draw(shape.next, n)
		run(shape.name, func() { buf = appendValues(buf, values) })
		run(shape.name+"/strconv", func() {
			for _, v := range values {
				buf = append(strconv.AppendFloat(buf, v, 'g', -1, 64), ',')
			}
		})
	}
	for _, jitter := range []int64{1, 1e6} {
		times := make([]int64, n)
		for i := range times {
			times[i] = 1.7e18 + int64(i)*57e9 + int64(i*i)%jitter
		}
		run(fmt.Sprint("times-jitter-", jitter), func() { buf = appendTimes(buf, times) })
		run(fmt.Sprint("times-jitter-", jitter, "/strconv"), func() {
			for _, t := range times {
				buf = append(strconv.AppendInt(buf, t, 10), ',')
			}
		})
	}
}
