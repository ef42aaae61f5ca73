package compact

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/shareddata"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// roundTrip returns the encoding, once it has decoded to the same bits.
func roundTrip(tb testing.TB, origin int64, t []int64, v []float64) Points {
	tb.Helper()
	data := AppendPoints(nil, origin, t, v)
	p, rest, err := CutPoints(data)
	if err != nil || len(rest) > 0 || p.Len() != len(t) {
		tb.Fatalf("%d points were cut as %d, with %d bytes left: %v", len(t), p.Len(), len(rest), err)
	}
	if gotT, gotV := p.AppendTo(nil, nil, origin); !awkward.Same(gotT, gotV, t, v) {
		tb.Fatalf("got %v %v\nwant %v %v", gotT, gotV, t, v)
	}
	return p
}

// sensorValues returns readings of one kind, with some of another among them.
func sensorValues(rng *rand.Rand, n int) []float64 {
	kind := func() func() float64 {
		power, width, base := math.Pow10(rng.IntN(17)), rng.IntN(62), rng.Int64()>>rng.IntN(64)
		decimal := func() float64 { return float64(base-rng.Int64N(1<<width)) / power }
		kinds := []func() float64{
			decimal,
			func() float64 { return float64(float32(decimal())) },
			func() float64 { return math.Float64frombits(rng.Uint64() &^ (1 << 62)) },
			func() float64 { return math.Copysign(0, -1) },
			func() float64 { return 3e38 },
		}
		return kinds[rng.IntN(len(kinds))]
	}
	usual, odd, every := kind(), kind(), 1<<rng.IntN(12)
	v := make([]float64, n)
	for i := range v {
		v[i] = usual()
		if rng.IntN(every) == 0 {
			v[i] = odd()
		}
	}
	return v
}

func TestEveryTierKeepsEveryBitInTheSameBytes(t *testing.T) {
	defer vector.Limit(vector.AVX512)
	for seed := range uint64(6000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		times, values := awkward.Series(rng, 1+rng.IntN(1<<rng.IntN(11)))
		if seed%3 > 0 {
			values = sensorValues(rng, len(times))
		}
		origin := []int64{0, times[0], math.MinInt64, rng.Int64()}[rng.IntN(4)]
		vector.Limit(vector.Portable)
		want := roundTrip(t, origin, times, values)
		for _, tier := range []vector.Tier{vector.AVX2, vector.AVX512} {
			vector.Limit(tier)
			if got := roundTrip(t, origin, times, values); !bytes.Equal(got, want) {
				t.Fatalf("seed %d, tier %d:\n got %x\nwant %x", seed, tier, got, want)
			}
		}
		if _, _, err := CutPoints(want[:rng.IntN(len(want))]); err == nil {
			t.Fatalf("seed %d: points that were cut short were accepted", seed)
		}
	}
}

func FuzzPoints(f *testing.F) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 1))
		times := awkward.Times(rng, 1+rng.IntN(300))
		f.Add([]byte(AppendPoints(nil, 0, times, sensorValues(rng, len(times)))))
		f.Add([]byte(minuteCuts.AppendLine(nil, 0, times, sensorValues(rng, len(times)))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, _, err := CutPoints(data); err == nil {
			times, values := p.AppendTo(nil, nil, 0)
			roundTrip(t, 0, times, values)
		}
	})
}

type line struct {
	t []int64
	v []float64
}

const fleetEnd = int64(1_800_000_000 * time.Second)

func fleetCharts(tb testing.TB, name string, length time.Duration) (lines []line) {
	f, err := fleet.New(name, 1, 1)
	if err != nil {
		tb.Fatal(err)
	}
	for i := range f.Len() {
		t, v := f.Append(nil, nil, i, fleetEnd-int64(length), fleetEnd)
		t, v = reference.Chart(chart.LTTB, t, v, fleetEnd-int64(length), fleetEnd, chart.DefaultPoints)
		lines = append(lines, line{t, v})
	}
	return lines
}

func bytesPerPoint(tb testing.TB, lines []line) float64 {
	size, points := 0, 0
	for _, l := range lines {
		size, points = size+len(roundTrip(tb, 0, l.t, l.v)), points+len(l.t)
	}
	return float64(size) / float64(points)
}

func TestSizes(t *testing.T) {
	for name, most := range map[string]float64{"walk": 2.5, "sentinel": 2.7, "counter": 2, "mixed": 4.5} {
		if got := bytesPerPoint(t, fleetCharts(t, name, 2*time.Hour)); got > most {
			t.Errorf("%s takes %.2f bytes a point, want at most %v", name, got, most)
		}
	}
}

func BenchmarkFleets(b *testing.B) {
	for _, name := range []string{"walk", "jitter", "sentinel", "scada", "mixed", "bits"} {
		for _, days := range []float64{1.0 / 24, 1, 90} {
			if days > 1 && (name == "scada" || name == "mixed") {
				days = 7
			}
			b.Run(fmt.Sprintf("%s/%.0fh", name, 24*days), func(b *testing.B) {
				measure(b, fleetCharts(b, name, time.Duration(24*days)*time.Hour))
			})
		}
	}
}

func BenchmarkTiers(b *testing.B) {
	defer vector.Limit(vector.AVX512)
	lines := fleetCharts(b, "walk", time.Hour)
	for tier := vector.Portable; tier <= vector.AVX512 && vector.Limit(tier) == tier; tier++ {
		b.Run(fmt.Sprint(tier), func(b *testing.B) { measure(b, lines) })
	}
}

func BenchmarkRealSeries(b *testing.B) {
	for _, name := range []string{
		"falkensee_wind_speed_3min", "falkensee_wind_direction_3min", "falkensee_pressure_3min", "falkensee_temperature_3min",
		"nist_spindle_temperature", "nist_auto_seconds", "nist_z_position",
	} {
		b.Run(name, func(b *testing.B) {
			all := readSeries(b, shareddata.Path(b, "long/"+name+".csv.gz"))
			var lines []line
			for n := len(all.t); n > 2000; n /= 4 {
				t, v := reference.Chart(chart.LTTB, all.t[:n], all.v[:n], math.MinInt64, math.MaxInt64, chart.DefaultPoints)
				lines = append(lines, line{t, v})
			}
			measure(b, lines)
		})
	}
}

func readSeries(tb testing.TB, path string) (l line) {
	check := func(err error) {
		if err != nil {
			tb.Fatal(err)
		}
	}
	packed, err := os.ReadFile(path)
	check(err)
	text, err := gzip.NewReader(bytes.NewReader(packed))
	check(err)
	rows, err := csv.NewReader(text).ReadAll()
	check(err)
	for _, row := range rows[1:] {
		t, err := strconv.ParseInt(row[0], 10, 64)
		check(err)
		v, err := strconv.ParseFloat(row[1], 64)
		check(err)
		l.t, l.v = append(l.t, t), append(l.v, v)
	}
	return l
}

func measure(b *testing.B, lines []line) {
	var (
		data               Points
		into               line
		points             int
		encoding, decoding time.Duration
	)
	for b.Loop() {
		for _, l := range lines {
			began := time.Now()
			data = AppendPoints(data[:0], 0, l.t, l.v)
			encoded := time.Now()
			into.t, into.v = data.AppendTo(into.t[:0], into.v[:0], 0)
			points, encoding, decoding = points+len(l.t), encoding+encoded.Sub(began), decoding+time.Since(encoded)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(bytesPerPoint(b, lines), "B/point")
	b.ReportMetric(float64(encoding)/float64(points), "encode-ns/point")
	b.ReportMetric(float64(decoding)/float64(points), "decode-ns/point")
}
