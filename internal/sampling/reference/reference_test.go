package reference

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/shareddata"
	"github.com/shardline/shardline/internal/model/chart"
)

func vector(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(shareddata.Path(t, "lttb-vectors/"+name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestGoLTTBVectors(t *testing.T) {
	var times []int64
	var values []float64
	for _, line := range strings.Fields(string(vector(t, "go-lttb_input.csv")))[1:] {
		var x int64
		var y float64
		if _, err := fmt.Sscanf(line, "%d,%g", &x, &y); err != nil {
			t.Fatal(err)
		}
		times, values = append(times, x), append(values, y)
	}
	var expected map[int][]int64
	if err := json.Unmarshal(vector(t, "go-lttb_expected.json"), &expected); err != nil || len(expected) == 0 {
		t.Fatal("no cases: ", err)
	}
	for m, want := range expected {
		if got, _ := Chart(chart.LTTB, times, values, 0, 5000, m); !slices.Equal(got, want) {
			t.Errorf("%d points: got %v, want %v", m, got, want)
		}
	}
}

func TestSmallVectors(t *testing.T) {
	var cases []struct {
		Name            string
		Threshold       int
		Input, Expected [][2]float64
	}
	if err := json.Unmarshal(vector(t, "small_cases.json"), &cases); err != nil || len(cases) == 0 {
		t.Fatal("no cases: ", err)
	}
	columns := func(points [][2]float64) (times []int64, values []float64) {
		slices.SortFunc(points, func(a, b [2]float64) int { return cmp.Compare(a[0], b[0]) })
		for _, p := range points {
			times, values = append(times, int64(p[0])), append(values, p[1])
		}
		return times, values
	}
	for _, c := range cases {
		times, values := columns(c.Input)
		wantT, wantV := columns(c.Expected)
		gotT, gotV := Chart(chart.LTTB, times, values, 0, math.MaxInt64, c.Threshold)
		if !slices.Equal(gotT, wantT) || !slices.Equal(gotV, wantV) {
			t.Errorf("%s: got %v %v, want %v %v", c.Name, gotT, gotV, wantT, wantV)
		}
	}
}

func TestByHand(t *testing.T) {
	times := []int64{-4, -3, -2, -1, 0, 1, 2, 3}
	values := []float64{1, 5, 0, 5, 2, 2, 9, 2}
	for _, c := range []struct {
		method     chart.Method
		start, end int64
		points     int
		want       []int64
	}{
		{chart.M4, -4, 4, 1, []int64{-4, -2, 2, 3}},
		{chart.M4, -4, 4, 2, []int64{-4, -3, -2, -1, 0, 2, 3}},
		{chart.M4, math.MinInt64, math.MaxInt64, 2, []int64{-4, -3, -2, -1, 0, 2, 3}},
		{chart.M4, 9, 10, 2, nil},
		{chart.LTTB, -3, 0, 3, []int64{-3, -2, -1}},
		{chart.LTTB, -4, 4, 3, []int64{-4, 2, 3}},
		{chart.LTTBTime, -4, 4, 4, []int64{-4, -3, 2, 3}},
		{chart.LTTBTime, math.MinInt64, math.MaxInt64, 4, []int64{-4, -3, 2, 3}},
	} {
		if got, _ := Chart(c.method, times, values, c.start, c.end, c.points); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// The integer form of the area must agree with the textbook's fractions.
func TestAgainstFractions(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	pool := []float64{0, 0.1, 0.2, 0.3, -1, 3e38, 5e-324, -math.MaxFloat64, 1e300}
	for range 300 {
		var times []int64
		var values []float64
		for i := range 20 {
			times = append(times, int64(i-10)<<59+rng.Int64N(3))
			values = append(values, pool[rng.IntN(len(pool))])
		}
		edges := countEdges(20, 3+rng.IntN(8))
		picks := lttb(times, values, edges)
		edges = append(edges, 20)
		for k := range len(edges) - 2 {
			x, y := new(big.Rat), new(big.Rat)
			for i := edges[k+1]; i < edges[k+2]; i++ {
				x.Add(x, big.NewRat(times[i], 1))
				y.Add(y, new(big.Rat).SetFloat64(values[i]))
			}
			count := big.NewRat(int64(edges[k+2]-edges[k+1]), 1)
			ax, ay := big.NewRat(times[picks[k]], 1), new(big.Rat).SetFloat64(values[picks[k]])
			x.Quo(x, count).Sub(x, ax)
			y.Quo(y, count).Sub(y, ay)
			best, want := big.NewRat(-1, 1), 0
			for i := edges[k]; i < edges[k+1]; i++ {
				px, py := big.NewRat(times[i], 1), new(big.Rat).SetFloat64(values[i])
				px.Sub(px, ax).Mul(px, y)
				py.Sub(py, ay).Mul(py, x)
				if px.Abs(px.Sub(px, py)).Cmp(best) > 0 {
					best, want = px, i
				}
			}
			if picks[k+1] != want {
				t.Fatalf("bucket %d of %v %v: got %d, want %d", k, times, values, picks[k+1], want)
			}
		}
	}
}

// This is the example that docs/internals/exactness.md draws.
func TestTwoStagesAloneAreWrong(t *testing.T) {
	times := []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	values := []float64{0, 1, 2, 3, 3, 4, 4, 6, 6, 6, 8, 9}
	// twoStages samples between each pair of edges, and returns the points kept and LTTB's pick from them.
	twoStages := func(method chart.Method, points int, edges ...int64) ([]int64, int64) {
		var keptT []int64
		var keptV []float64
		for i := range len(edges) - 1 {
			someT, someV := Chart(method, times, values, edges[i], edges[i+1], points)
			keptT, keptV = append(keptT, someT...), append(keptV, someV...)
		}
		picks, _ := Chart(chart.LTTB, keptT, keptV, 0, 12, 3)
		return keptT, picks[1]
	}
	check := func(name string, wantKept []int64, want int64, method chart.Method, points int, edges ...int64) {
		if kept, got := twoStages(method, points, edges...); got != want || !slices.Equal(kept, wantKept) {
			t.Errorf("%s: kept %v and picked %d, want %v and %d", name, kept, got, wantKept, want)
		}
	}
	check("raw", times, 9, chart.LTTB, 12, 0, 12)
	check("LTTB on each shard", []int64{0, 3, 5, 6, 7, 11}, 6, chart.LTTB, 3, 0, 6, 12)
	check("M4 of columns", []int64{0, 3, 4, 7, 8, 11}, 3, chart.M4, 3, 0, 12)
	check("M4 of each shard's share of the bucket", []int64{0, 1, 5, 6, 10, 11}, 6, chart.M4, 1, 0, 1, 6, 11, 12)
}
