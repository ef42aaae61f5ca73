package chart_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// outagesOf charts a series with these intervals, in seconds, and returns the lengths of its outages.
func outagesOf(method chart.Method, intervals []float64) (found []float64) {
	t, v := []int64{0}, []float64{0}
	for i, length := range intervals {
		t, v = append(t, t[i]+1+int64(length*1e9)), append(v, math.Sin(float64(i)/50))
	}
	const points = 300
	end := t[len(t)-1] + 1
	line := chart.Line{RawPoints: int64(len(t)), Gaps: reference.Gaps(t, v, 0, end, chart.VisibleGap(0, end, points))}
	line.T, line.V = reference.Chart(method, t, v, 0, end, points)
	line.KeepOutages(chart.VisibleGap(0, end, points))
	for _, g := range line.Gaps {
		found = append(found, math.Round(float64(g.AfterT-g.BeforeT)/1e9))
	}
	return found
}

func TestOutagesAreFoundAndNeverInvented(t *testing.T) {
	for name, sensor := range map[string]struct {
		interval func(*rand.Rand) float64
		outage   float64
	}{
		"steady":        {func(*rand.Rand) float64 { return 1 }, 12},
		"jittered":      {func(r *rand.Rand) float64 { return 0.99 + r.Float64()/50 }, 12},
		"unsteady":      {func(r *rand.Rand) float64 { return 0.5 + r.Float64() }, 25},
		"missing a few": {func(r *rand.Rand) float64 { return float64(1 + r.IntN(100)/99) }, 12},
		"random":        {(*rand.Rand).ExpFloat64, 60},
		"dead time":     {func(r *rand.Rand) float64 { return 0.5 + r.ExpFloat64()/2 }, 60},
		"on change":     {func(r *rand.Rand) float64 { return math.Ceil(r.ExpFloat64()) }, 90},
	} {
		for seed := range uint64(3) {
			for _, n := range []int{40, 250, 400, 1000, 2500} {
				rng := rand.New(rand.NewPCG(seed, uint64(n)))
				intervals := make([]float64, n)
				for i := range intervals {
					intervals[i] = sensor.interval(rng)
				}
				method := []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4}[seed]
				if got := outagesOf(method, intervals); got != nil {
					t.Errorf("%s, %d intervals, %s: invented %v", name, n, method, got)
				}
				intervals[n/3] = sensor.outage
				if got := outagesOf(method, intervals); !slices.Equal(got, []float64{sensor.outage}) {
					t.Errorf("%s, %d intervals, %s: found %v", name, n, method, got)
				}
			}
		}
	}
}

// The picks cannot show that such a sensor is not random, but the lack of other gaps does.
func TestAnUnsteadySensorsOutageIsFoundOnceItIsThreePointsWide(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for n := 100; n <= 1280; n += 20 {
		intervals := make([]float64, n)
		for i := range intervals {
			intervals[i] = 0.7 + 0.6*rng.Float64()
		}
		intervals[n/3] = 13
		if got := outagesOf(chart.LTTBTime, intervals); !slices.Equal(got, []float64{13}) {
			t.Errorf("among %d intervals it found %v", n, got)
		}
	}
}

func TestOutagesOfShortAndChangingSeries(t *testing.T) {
	times := func(n int, intervals ...float64) []float64 { return slices.Repeat(intervals, n) }
	for name, c := range map[string]struct{ intervals, want []float64 }{
		"one interval":    {[]float64{190}, nil},
		"two intervals":   {[]float64{10, 190}, []float64{190}},
		"a lone point":    {[]float64{10, 10, 190, 300, 10}, []float64{190, 300}},
		"pairs":           {times(50, 0.001, 600), nil},
		"bursts":          {times(3, append(times(500, 0.001), 600)...), times(3, 600)},
		"slowed down":     {slices.Concat(times(2000, 1), times(20, 600)), nil},
		"slowed, and out": {slices.Concat(times(2000, 1), times(20, 600), []float64{9000}, times(5, 600)), []float64{9000}},
	} {
		if got := outagesOf(chart.LTTB, c.intervals); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestDropoutsDoNotHideAnOutage(t *testing.T) {
	onTime := func(n int) []float64 { return slices.Repeat([]float64{60}, n) }
	for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
		for _, n := range []int{4, 5, 8, 20, 60} {
			intervals := slices.Concat(onTime(n), []float64{290}, onTime(n), []float64{720}, onTime(n), []float64{1800}, onTime(n))
			if got := outagesOf(method, intervals); !slices.Equal(got, []float64{720, 1800}) {
				t.Errorf("%s, %d readings between the silences: found %v", method, n, got)
			}
		}
	}
}
