package fold_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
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
		all := unevenFleet(rng)[:1+seed%2]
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

func TestALineIsRoundedOnlyAtEdgesAndInTheResult(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 13))
		var s fold.Series
		s.T, s.V = awkward.Series(rng, 2+rng.IntN(60))
		length := uint64(s.T[len(s.T)-1] - s.T[0])
		windows, unit := chart.Windows{Every: 1 + int64(length/(3+rng.Uint64N(200)))}, 1+rng.Int64N(1<<rng.IntN(40))
		areas := reference.Areas(windows, reference.Line{T: s.T, V: s.V})
		for _, got := range local(t, fold.Spec{Windows: windows, Reducers: []fold.Reducer{{Op: "time_weighted_mean"}}}, s)[0].Columns[0] {
			if area, has := areas[got.Window]; has && got.V != area.Mean() {
				t.Fatalf("seed %d: the mean is %+v, want %v", seed, got, area.Mean())
			}
		}
		integrals := local(t, fold.Spec{Windows: windows, Reducers: []fold.Reducer{{Op: fold.Integral, Arg: float64(unit)}}}, s)[0].Columns[0]
		for _, got := range integrals {
			if area, has := areas[got.Window]; has && got.V != area.Integral(unit) {
				t.Fatalf("seed %d: the integral is %+v, want %v", seed, got, area.Integral(unit))
			}
		}
		if len(s.T) > 1 && len(integrals) != len(areas) {
			t.Fatalf("seed %d: %d windows have an integral, want %d", seed, len(integrals), len(areas))
		}
	}
}

func TestALineThroughEndlessWindowsIsRefused(t *testing.T) {
	plan, _ := fold.NewPlan(&fold.Spec{Windows: chart.Windows{Every: 1}, Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}})
	if _, err := fold.Local(plan, []fold.Series{{T: []int64{0, 1e18}, V: []float64{1, 1}}}); !cluster.Is(err, cluster.OverBudget) {
		t.Errorf("got %v", err)
	}
}
