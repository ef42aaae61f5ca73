package fold_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// unevenFleet returns a group whose series each have a pace of their own, with many points on multiples of ten.
func unevenFleet(rng *rand.Rand) []fold.Series {
	all := make([]fold.Series, 2+rng.IntN(4))
	for i := range all {
		s, pace := &all[i], 1+rng.Int64N(12)
		s.Series = series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(i)})}
		for at := 5 * rng.Int64N(9); at < 300; at += 5 + 5*rng.Int64N(pace) {
			s.T, s.V = append(s.T, at), append(s.V, float64(rng.IntN(100)))
		}
	}
	for _, id := range []string{"x", "y"} { // side by side, which shows that the tag names devices
		s := fold.Series{Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": id})}}
		for at := int64(1000); at < 1300; at += 5 {
			s.T, s.V = append(s.T, at), append(s.V, 1)
		}
		all = slices.Concat(all, []fold.Series{s})
	}
	return all
}

func TestAGroupsWeightedMeanHasEveryLineThatCrossesTheWindow(t *testing.T) {
	for seed := range uint64(200) {
		all := unevenFleet(rand.New(rand.NewPCG(seed, 4)))
		area, covered := map[int64]float64{}, map[int64]float64{}
		for _, s := range all {
			for i := 1; i < len(s.T); i++ {
				slope := (s.V[i] - s.V[i-1]) / float64(s.T[i]-s.T[i-1])
				for at := s.T[i-1]; at < s.T[i]; at++ {
					area[at/10*10] += s.V[i-1] + slope*(float64(at-s.T[i-1])+0.5)
					covered[at/10*10]++
				}
			}
		}
		spec := fold.Spec{Windows: chart.Windows{Every: 10}, Reducers: []fold.Reducer{{Op: "time_weighted_mean"}}}
		for _, got := range local(t, spec, all...)[0].Columns[0] {
			if want := area[got.Window] / covered[got.Window]; math.Abs(got.V-want) > 1e-9 {
				t.Fatalf("seed %d: the window at %d is %v, want %v", seed, got.Window, got.V, want)
			}
		}
	}
}

func TestAGroupsIntegralIsTheSumOfItsSeries(t *testing.T) {
	spec := fold.Spec{Windows: chart.Windows{Every: 10}, Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}}
	for seed := range uint64(200) {
		all, want := unevenFleet(rand.New(rand.NewPCG(seed, 5))), map[int64]float64{}
		for _, s := range all {
			for _, v := range local(t, spec, s)[0].Columns[0] {
				if v.Window == s.T[len(s.T)-1] {
					t.Fatalf("seed %d: a series that ends at %d has a window from there", seed, v.Window)
				}
				want[v.Window] += v.V
			}
		}
		group := local(t, spec, all...)[0].Columns[0]
		for _, got := range group {
			if math.Abs(got.V-want[got.Window]) > 1e-9 || len(group) != len(want) {
				t.Fatalf("seed %d: the window at %d is %v, one of %d; want %v, one of %d", seed, got.Window, got.V, len(group), want[got.Window], len(want))
			}
		}
	}
}

func TestAGroupsIncreaseIsTheExactSumOfItsSeriesOwnRises(t *testing.T) {
	for seed := range uint64(50) {
		rng, want := rand.New(rand.NewPCG(seed, 11)), new(big.Rat)
		all := drawn("####  ####  ##", "    ##    ##")[:1+seed%2]
		for k, s := range all {
			for i := range s.V {
				if s.V[i] = 1e6*float64(k) + math.Exp(3*rng.NormFloat64()); i > 0 && s.V[i] > s.V[i-1] {
					want.Add(want, rat(s.V[i])).Sub(want, rat(s.V[i-1]))
				}
			}
		}
		got := local(t, fold.Spec{Reducers: []fold.Reducer{{Op: fold.Increase}}}, all...)[0].Columns[0][0].V
		if sum, _ := want.Float64(); got != sum {
			t.Errorf("seed %d, %d series: got %v, want %v", seed, len(all), got, sum)
		}
	}
}

func TestALineIsCutAtAWindowsEdgeWithNoRounding(t *testing.T) {
	line := fold.Series{Series: series.Series{Name: "a"}, T: []int64{0, 30}, V: []float64{-1, 1}}
	marks := fold.Series{Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": "1"})}, T: []int64{15}, V: []float64{0}}
	spec := fold.Spec{Windows: chart.Windows{Every: 10}, Reducers: []fold.Reducer{{Op: "time_weighted_mean"}}, Separate: true}
	var broken error
	if middle := local(t, spec, line, marks)[0].Columns[0][1].V; math.Abs(middle) > 1e-15 {
		t.Fatalf("the mean is %v", middle)
	} else if middle != 0 {
		broken = fmt.Errorf("the mean is %v, and not 0", middle)
	}
	knownbug.Expect(t, "integral_rounds_at_window_edges", broken, `the mean is -?[\d.]+e-17, and not 0`)
}
