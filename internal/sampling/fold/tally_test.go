package fold_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// Stretches of every length go through one Folder, so its tally is widened, closed and mixed with ordinary sheets.
func TestTalliedStretchesEqualReference(t *testing.T) {
	tallied, others := 0, 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 9))
		times, values := awkward.Series(rng, 2+rng.IntN(2000))
		times, values = reference.Clip(times, values, math.MinInt64, math.MaxInt64)
		if len(times) < 2 {
			continue
		}
		of := awkward.Aggregation(rng, times)
		of.Every = int64(max(1, min(uint64(times[len(times)-1]-times[0])/uint64(1+rng.IntN(len(times))), math.MaxInt64)))
		plan, err := fold.NewPlan(&fold.Spec{Windows: of.Windows, Reducers: fold.ReducersOf(of.Functions)})
		if err != nil {
			t.Fatal(err)
		}
		var folder fold.Folder
		folder.Reset(plan)
		for _, s := range deal(rng, times, values, 1+rng.IntN(8)) {
			for len(s.T) > 0 {
				n := min(len(s.T), 1+rng.IntN(2*len(s.T)))
				if folder.Begin(false); plan.Tallies(s.T[0], s.T[n-1], int64(n)) {
					folder.Tally(s.T[0], s.T[n-1])
					tallied++
				} else {
					others++
				}
				folder.Points(s.T[:n/2], s.V[:n/2], 0, nil)
				folder.Points(s.T[n/2:n], s.V[n/2:n], 0, nil)
				folder.End()
				s.T, s.V = s.T[n:], s.V[n:]
			}
		}
		collector := fold.NewCollector(plan)
		collector.Add(collector.Group(series.Series{Name: "a"}), folder.Sheet())
		rows, err := collector.Rows()
		if err != nil {
			t.Fatal(err)
		}
		want := reference.Aggregate(times, values, math.MinInt64, math.MaxInt64, of.Every)
		for k, f := range slices.Collect(of.Functions.All()) {
			if !slices.EqualFunc(rows[0].Columns[k], want, func(got fold.Value, w chart.Window) bool {
				w.Results[chart.Count].V = float64(w.Count)
				return got.Window == w.T && awkward.SamePoint(&chart.Point{T: got.T, V: got.V}, &w.Results[f])
			}) {
				t.Fatalf("seed %d: %v is wrong", seed, f)
			}
		}
	}
	if tallied < 300 || others < 100 {
		t.Errorf("%d stretches were tallied and %d were not, which tests too little", tallied, others)
	}
}
