package fold_test

import (
	"cmp"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

func local(t *testing.T, spec fold.Spec, all ...fold.Series) []fold.Row {
	t.Helper()
	plan, err := fold.NewPlan(&spec)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := fold.Local(plan, all)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

// deal gives each point to one of some series of a group.
func deal(rng *rand.Rand, t []int64, v []float64, n int) []fold.Series {
	all := make([]fold.Series, n)
	for i := range all {
		all[i].Series = series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(i)})}
	}
	for i := range t {
		s := &all[rng.IntN(n)]
		s.T, s.V = append(s.T, t[i]), append(s.V, v[i])
	}
	return all
}

func TestStoredFunctionsOfAGroupEqualReference(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 1))
		times, values := awkward.Series(rng, 1+rng.IntN(2000))
		of := awkward.Aggregation(rng, times)
		times, values = reference.Clip(times, values, math.MinInt64, math.MaxInt64)
		want := reference.Aggregate(times, values, math.MinInt64, math.MaxInt64, of.Every)
		for _, row := range local(t, fold.Spec{Windows: of.Windows, Reducers: fold.ReducersOf(of.Functions)}, deal(rng, times, values, 1+rng.IntN(40))...) {
			for k, f := range slices.Collect(of.Functions.All()) {
				if !slices.EqualFunc(row.Columns[k], want, func(got fold.Value, w chart.Window) bool {
					w.Results[chart.Count].V = float64(w.Count)
					return got.Window == w.T && awkward.SamePoint(&chart.Point{T: got.T, V: got.V}, &w.Results[f])
				}) {
					t.Fatalf("seed %d: %v is wrong", seed, f)
				}
			}
		}
	}
}

func rat(v float64) *big.Rat { return new(big.Rat).SetFloat64(v) }

func TestSpreadAndRankEqualPlainVersions(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 2))
		n, offset, levels := 2+rng.IntN(1<<rng.IntN(15)), []float64{0, 1e15, -3e-9}[rng.IntN(3)], 1+rng.IntN(1<<rng.IntN(16))
		times, values, points := make([]int64, n), make([]float64, n), make([]chart.Point, n)
		sum, squares, area := new(big.Rat), new(big.Rat), new(big.Rat)
		for i := range times {
			values[i] = offset + float64(rng.IntN(levels))/10
			if i > 0 {
				times[i] = times[i-1] + 1000 + int64(rng.IntN(8)/7*rng.IntN(1e6))
				line := new(big.Rat).Add(rat(values[i]), rat(values[i-1]))
				area.Add(area, line.Mul(line, big.NewRat(times[i]-times[i-1], 2)))
			}
			points[i] = chart.Point{T: times[i], V: values[i]}
			sum.Add(sum, rat(values[i]))
			squares.Add(squares, new(big.Rat).Mul(rat(values[i]), rat(values[i])))
		}
		squares.Sub(squares, sum.Mul(sum, sum).Quo(sum, rat(float64(n))))
		variance, _ := squares.Quo(squares, rat(float64(n-1))).Float64()
		integral, _ := new(big.Rat).Quo(area, rat(1e9)).Float64()
		weighted, _ := area.Quo(area, rat(float64(times[n-1]))).Float64()
		sorted := slices.Sorted(slices.Values(values))
		low, high := sorted[(n-1)/2], sorted[n/2]
		slices.SortStableFunc(points, func(a, b chart.Point) int { return cmp.Compare(b.V, a.V) })

		for r, want := range map[fold.Reducer]float64{
			{Op: fold.Stddev}: math.Sqrt(variance), {Op: fold.Median}: low + float64((high-low)/2), {Op: fold.Percentile, Arg: 90}: sorted[(9*n+5)/10-1],
			{Op: fold.CountDistinct}: float64(len(slices.Compact(slices.Clone(sorted)))), {Op: fold.Integral, Arg: 1e9}: integral, {Op: "time_weighted_mean"}: weighted,
		} {
			members := 1 + rng.IntN(9)
			if r.Op == fold.Integral || r.Op == "time_weighted_mean" {
				members = 1
			}
			if got := local(t, fold.Spec{Reducers: []fold.Reducer{r}}, deal(rng, times, values, members)...)[0].Columns[0][0].V; got != want {
				t.Errorf("seed %d: %v is %v, want %v", seed, r, got, want)
			}
		}
		top := local(t, fold.Spec{Reducers: []fold.Reducer{{Op: fold.Top, Arg: 7}}}, deal(rng, times, values, 3)...)[0].Columns[0]
		if !slices.EqualFunc(top, points[:min(n, 7)], func(a fold.Value, b chart.Point) bool { return a.T == b.T && a.V == b.V }) {
			t.Errorf("seed %d: the top is %v", seed, top)
		}
	}
}

func TestLinesAcrossWindows(t *testing.T) {
	s := fold.Series{T: []int64{0, 5, 35, 38}, V: []float64{2, 0, 30, 30}}
	for r, want := range map[fold.Reducer][]float64{
		{Op: fold.Integral, Arg: 1}: {5 + 12.5, 100, 200, 137.5 + 90},
		{Op: "time_weighted_mean"}:  {(5 + 12.5) / 10, (137.5 + 90) / 8}, // which has no empty windows
	} {
		got := local(t, fold.Spec{Windows: chart.Windows{Every: 10}, Reducers: []fold.Reducer{r}}, s)[0].Columns[0]
		if !slices.EqualFunc(got, want, func(got fold.Value, want float64) bool { return got.V == want }) || got[len(got)-1].Window != 30 {
			t.Errorf("%v gave %v, want %v", r, got, want)
		}
	}
}

func FuzzSheets(f *testing.F) {
	spec := func(seed uint64) *fold.Plan {
		s := awkward.Fold(rand.New(rand.NewPCG(seed, 3)), chart.Windows{Every: 10}, []string{"id"}, []string{"a"}, 0)
		s.Where = nil
		plan, _ := fold.NewPlan(&s)
		return plan
	}
	for seed := range uint64(20) {
		var folder fold.Folder
		folder.Reset(spec(seed))
		folder.Begin(true)
		folder.Points([]int64{1, 2, 15, 22, 23}, []float64{1, 1e300, 3, -4, 0}, 0, nil)
		folder.End()
		f.Add(seed, folder.Sheet())
	}
	f.Fuzz(func(_ *testing.T, seed uint64, sheet []byte) {
		c := fold.NewCollector(spec(seed))
		c.Add(c.Group(series.Series{}), sheet)
		c.Add(c.Group(series.Series{}), sheet[:len(sheet)/2])
		_, _ = c.Rows() // it must not panic
	})
}

// Zeros tie, so the earliest gives its sign.
func TestAPercentileHasTheSameBitsWithItsTimeAndWithout(t *testing.T) {
	for seed := range uint64(200) {
		rng, times, values := rand.New(rand.NewPCG(seed, 9)), []int64{}, []float64{}
		for i := range 1 + rng.Int64N(1500) {
			times, values = append(times, i-700), append(values, []float64{-1, math.Copysign(0, -1), 1, 0}[rng.IntN(3+int(seed%2))])
		}
		all := deal(rng, times, values, 1+rng.IntN(5))
		spec := fold.Spec{Windows: chart.Windows{Every: rng.Int64N(3) * 7}, Reducers: []fold.Reducer{{Op: fold.Percentile, Arg: 50}}}
		want := local(t, spec, all...)[0].Columns[0]
		spec.Untimed = true
		if !slices.EqualFunc(local(t, spec, all...)[0].Columns[0], want, func(a, b fold.Value) bool { return math.Float64bits(a.V) == math.Float64bits(b.V) }) {
			t.Fatalf("seed %d: they differ", seed)
		}
	}
}
