package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const someTime = 1_750_000_000 * second

func mustNew(tb testing.TB, name string) *Fleet {
	tb.Helper()
	f, err := New(name, 0, 1)
	if err != nil {
		tb.Fatal(err)
	}
	return f
}

func TestPiecesEqualTheWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range Kinds() {
		f := mustNew(t, name)
		for i := range f.Fields() {
			end := someTime + 20_000*f.sensor(i).period
			wantT, wantV := f.Append(nil, nil, i, someTime, end)
			var gotT []int64
			var gotV []float64
			for at := someTime; at < end; {
				next := min(end, at+random.Int64N(f.sensor(i).period<<random.IntN(12)))
				gotT, gotV = f.Append(gotT, gotV, i, at, next)
				at = next
			}
			if len(wantT) == 0 || !slices.Equal(gotT, wantT) || !slices.Equal(gotV, wantV) {
				t.Fatalf("%s series %d: %d points in pieces differ from %d at once", name, i, len(gotT), len(wantT))
			}
			if !slices.IsSorted(wantT) || len(slices.Compact(gotT)) != len(wantT) {
				t.Fatalf("%s series %d: times do not ascend", name, i)
			}
			if index, ok := f.Index(f.Series(i)); !ok || index != i {
				t.Fatalf("%s series %d: Index = %d, %v", name, i, index, ok)
			}
		}
	}
}

// Stored data is checked against the generator, possibly on another machine, so its bits must not drift.
func TestBitsAreFixed(t *testing.T) {
	for want, names := range map[uint64][]string{
		0x58d52f08d803f7d2: {"scada", "wide", "thin", "fast", "walk", "counter", "ramp", "flat", "arc", "bits", "sentinel", "jitter", "sparse"},
		0xfc81005ffcd42205: {"mix", "lines", "tenminute", "subnormal"},
		0xb1a90b23696adf08: {"mixed"},
		0xdb3535c3a6ce3092: {"uneven"},
		0x0fe9822ca5a6203b: {"plant"},
	} {
		var sum uint64
		for _, name := range names {
			f := mustNew(t, name)
			for i := range f.Fields() {
				times, values := f.Append(nil, nil, i, someTime, someTime+day/8)
				for k, v := range values {
					sum = hash(sum^math.Float64bits(v), times[k])
				}
			}
		}
		if sum != want {
			t.Errorf("checksum of %v = %#x, want %#x", names, sum, want)
		}
	}
}

func TestWalkHasItsStatistics(t *testing.T) {
	_, v := mustNew(t, "walk").Append(nil, nil, 0, someTime, someTime+90*day)
	meanSquare := func(of func(i int) float64) float64 {
		sum := 0.0
		for i := 600; i < len(v); i++ {
			sum += of(i) * of(i)
		}
		return sum / float64(len(v)-600)
	}
	for _, lag := range []int{1, 600} {
		got := meanSquare(func(i int) float64 { return v[i] - v[i-lag] })
		if want := 2*25*(1-math.Exp(-float64(lag)/600)) + 2*0.01; math.Abs(got/want-1) > 0.03 {
			t.Errorf("mean square change over %d s = %g, want %g", lag, got, want)
		}
	}
	if got := math.Sqrt(meanSquare(func(i int) float64 { return v[i] - walkMean })); math.Abs(got-5) > 0.1 {
		t.Errorf("deviation = %g, want 5", got)
	}
}

func TestTurbines(t *testing.T) {
	f := mustNew(t, "scada")
	if f.Fields() != 60 || math.Abs(f.DeviceRate()/60-1.25) > 0.01 {
		t.Errorf("%d sensors at %g points/s, want 60 at 75", f.Fields(), f.DeviceRate())
	}
	energy := slices.IndexFunc(f.sensors, func(s sensor) bool { return s.name == "energy" })
	_, v := f.Append(nil, nil, energy, someTime, someTime+60*day)
	if !slices.IsSorted(v) {
		t.Error("the energy counter falls")
	}
	if lost := 1 - float64(len(v))/(60*86400); lost <= 0 || lost > 0.02 {
		t.Errorf("outages take %g of the time, want a little", lost)
	}
}

func TestMixedTurbines(t *testing.T) {
	f := mustNew(t, "mixed")
	points, singles, counts := 0, 0, map[int]bool{}
	for i := range f.Fields() {
		times, values := f.Append(nil, nil, i, someTime, someTime+day)
		points, counts[len(times)] = points+len(times), true
		if f.sensor(i).format == single {
			singles += len(times)
		}
		if name := f.sensor(i).name; (name == "energy" || name == "run_seconds") && !slices.IsSorted(values) {
			t.Errorf("the counter %s falls", name)
		}
	}
	if rate := float64(points) / 86400; f.Fields() != 60 || math.Abs(rate-75) > 2 || math.Abs(f.DeviceRate()-75) > 0.2 {
		t.Errorf("%d sensors give %g points/s and promise %g, want 60 at 75", f.Fields(), rate, f.DeviceRate())
	}
	if len(counts) < 58 || singles < points*6/10 {
		t.Errorf("%d different rates, and %d float32 of %d points; want a rate each, and mostly float32", len(counts), singles, points)
	}
	text, n := new(LineWriter).Append(nil, f, 0, someTime, someTime+10*minute)
	if lines := strings.Count(string(text), "\n"); lines < n*9/10 {
		t.Errorf("%d points take %d lines, want mostly one point a line", n, lines)
	}
}

func TestALineHasOneJitteredTimeForAllItsFields(t *testing.T) {
	f := mustNew(t, "lines")
	text, points := new(LineWriter).Append(nil, f, 0, someTime, someTime+minute)
	if lines := strings.Count(string(text), "\n"); lines == 0 || points != 60*lines {
		t.Errorf("%d points take %d lines, want 60 a line", points, lines)
	}
	first, _ := f.Append(nil, nil, 0, someTime, someTime+minute)
	other, _ := f.Append(nil, nil, f.Fields(), someTime, someTime+minute)
	if slices.Equal(first, other) || !slices.ContainsFunc(first, func(at int64) bool { return at%1000 != 0 }) {
		t.Errorf("times %v: want each device's own, in nanoseconds", first[:3])
	}
}

func TestSine(t *testing.T) {
	const period = 1009
	for tick := range int64(2 * period) {
		if got, want := sine(tick, period), math.Sin(2*math.Pi*float64(tick)/period); math.Abs(got-want) > 1e-14 {
			t.Fatalf("sine(%d) = %v, want %v", tick, got, want)
		}
	}
}

func TestLinesHoldEveryPoint(t *testing.T) {
	for _, name := range Kinds() {
		f := mustNew(t, name)
		text, count := new(LineWriter).Append(nil, f, 0, someTime, someTime+10*minute)
		times, values := map[string][]int64{}, map[string][]float64{}
		for line := range strings.Lines(string(text)) {
			parts := strings.Fields(line)
			at, _ := strconv.ParseInt(parts[2], 10, 64)
			for field := range strings.SplitSeq(parts[1], ",") {
				key, number, _ := strings.Cut(field, "=")
				v, _ := strconv.ParseFloat(strings.TrimSuffix(number, "i"), 64)
				times[key], values[key] = append(times[key], at), append(values[key], v)
				count--
			}
		}
		for i, s := range f.sensors {
			wantT, wantV := f.Append(nil, nil, i, someTime, someTime+10*minute)
			if count != 0 || !slices.Equal(times[s.name], wantT) || !slices.Equal(values[s.name], wantV) {
				t.Fatalf("%s: the lines of %s differ from its points", name, s.name)
			}
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	for _, name := range Kinds() {
		b.Run(name, func(b *testing.B) {
			f, points := mustNew(b, name), 0
			var t []int64
			var v []float64
			for b.Loop() {
				for i := range f.Fields() {
					t, v = f.Append(t[:0], v[:0], i, someTime, someTime+day)
					points += len(t)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(points), "ns/point")
		})
	}
}

func BenchmarkLines(b *testing.B) {
	for _, name := range []string{"wide", "thin", "mixed"} {
		b.Run(name, func(b *testing.B) {
			f, w, points := mustNew(b, name), new(LineWriter), 0
			var text []byte
			for device := 0; b.Loop(); device++ {
				var n int
				text, n = w.Append(text[:0], f, device%40_000, someTime, someTime+800*millisecond)
				points += n
			}
			b.ReportMetric(float64(b.Elapsed())/float64(points), "ns/point")
		})
	}
}
