package gateway

import (
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// aggregate asks for aggregates of bare names and checks them against the reference.
func (n *testNode) aggregate(req *chart.AggregateRequest) (err error) {
	n.do(func() {
		var got *chart.Aggregates
		got, err = n.gateway.Aggregate(asAdmin, req)
		if err != nil {
			return
		}
		defer got.Release()
		want := map[series.Series][]chart.Window{}
		for _, s := range req.Exact {
			want[s] = nil
		}
		for _, s := range n.w.stored {
			windows := reference.Aggregate(s.t, s.v, req.Start, req.End, req.Every)
			if len(windows) > 0 && (slices.Contains(req.Selectors, s.view.Series.Name) || slices.Contains(req.Exact, s.view.Series)) {
				want[s.view.Series] = windows
			}
		}
		if len(got.Rows) != len(want) {
			n.w.Failf("%+v: got %d rows, want %d", req, len(got.Rows), len(want))
		}
		for i, row := range got.Rows {
			if !awkward.SameWindows(got, row, want[row.Series]) || i > 0 && series.Compare(got.Rows[i-1].Series, row.Series) >= 0 {
				n.w.Failf("%+v: %v is wrong or out of order", req, row)
			}
		}
	})
	return err
}

// erase hides a span of one of a series' runs.
func (w *world) erase(s *stored) {
	if len(s.view.Runs) == 0 {
		return
	}
	run := s.view.Runs[w.rng.IntN(len(s.view.Runs))]
	a, b := s.t[w.rng.IntN(len(s.t))], []int64{run.First, run.Last}[w.rng.IntN(2)]
	hole := manifest.Hole{File: run.File.ID, First: min(a, b), Last: max(a, b)}
	stored, _ := w.files[run.File.ID].Run(s.view.ID)
	times, _, _ := stored.AppendPoints(nil, nil, 0, stored.Len())
	for _, t := range times {
		if i, _ := slices.BinarySearch(s.t, t); hole.First <= t && t <= hole.Last {
			s.t, s.v = slices.Delete(s.t, i, i+1), slices.Delete(s.v, i, i+1)
		}
	}
	s.view.Hidden = manifest.Holes{hole}
}

func (n *testNode) checkNeighbours(req *chart.Request) {
	n.do(func() {
		got, err := n.gateway.Chart(asAdmin, req)
		if err != nil {
			n.w.Failf("%+v: %v", req, err)
			return
		}
		defer got.Release()
		for _, s := range n.w.stored {
			before, after := reference.Neighbours(s.t, s.v, req.Start, req.End)
			t, v := reference.Chart(req.Method, s.t, s.v, req.Start, req.End, req.Points)
			comes := slices.Contains(req.Exact, s.view.Series) || slices.Contains(req.Selectors, s.view.Series.Name) && (before != nil || len(t) > 0)
			i := slices.IndexFunc(got.Lines, func(l chart.Line) bool { return l.Series == s.view.Series })
			if i >= 0 != comes || comes && (!awkward.SamePoint(got.Lines[i].Before, before) ||
				!awkward.SamePoint(got.Lines[i].After, after) || !awkward.Same(got.Lines[i].T, got.Lines[i].V, t, v)) {
				n.w.Failf("%+v: %v is wrong; want %v and %v around it", req, s.view.Series, before, after)
			}
		}
	})
}

func TestAggregatesAndNeighboursEqualReferenceWhileNodesFail(t *testing.T) {
	for seed := range uint64(400) {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		var times [][]int64
		for range 1 + w.rng.IntN(4) {
			s := w.addAwkward([]string{"a", "b"}[w.rng.IntN(2)])
			times = append(times, slices.Clone(s.t))
			if w.rng.IntN(3) == 0 {
				w.erase(s)
			}
		}
		err := w.Run(func() {
			w.breakOneSoon()
			for range 5 {
				i := w.rng.IntN(len(w.stored))
				req := awkward.Request(w.rng, times[i])
				req.Selectors, req.Neighbours = []string{"a", "a", "nothing"}[w.rng.IntN(3):], true
				req.Exact = []series.Series{w.stored[i].view.Series, {Name: "absent"}, w.stored[i].view.Series}[w.rng.IntN(4):]
				if err := w.nodes[0].aggregate(&chart.AggregateRequest{Scope: req.Scope, Aggregation: awkward.Aggregation(w.rng, times[i])}); err != nil {
					w.Failf("%v", err)
				}
				w.nodes[0].checkNeighbours(req)
			}
			w.mend()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAggregatesReadOnlyWhatTheyNeed(t *testing.T) {
	w := newWorld(1, 6, 4)
	w.addWalks("a", 20, 30, 3000, 500)
	ask := func(functions chart.Functions, every int64) error {
		return w.nodes[0].aggregate(&chart.AggregateRequest{
			Scope:       chart.Scope{Selectors: []string{"a"}, Start: math.MinInt64, End: math.MaxInt64},
			Aggregation: chart.Aggregation{Functions: functions, Windows: chart.Windows{Every: every}},
		})
	}
	w.run(t, func() {
		if err := ask(chart.SetOf(chart.Last), 0); err != nil || w.sliceReads > 0 {
			w.Failf("the last values of live series: %v, after %d reads", err, w.sliceReads)
		}
		if err := ask(chart.AllFunctions, 1); !cluster.Is(err, cluster.OverBudget) || w.sliceReads > 0 {
			w.Failf("a window for each point: %v, after %d reads", err, w.sliceReads)
		}
		if err := ask(chart.SetOf(chart.First), 0); err != nil || w.sliceReads != 20 {
			w.Failf("the first values: %v, after %d reads", err, w.sliceReads)
		}
		lost := w.stored[3].view.Runs[7]
		w.lost[lost.File.ID] = true
		want := []cluster.Gap{{Series: w.stored[3].view.Series.String(), Start: lost.First, End: lost.Last + 1}}
		if err := ask(chart.SetOf(chart.Mean), 0); err == nil || !slices.Equal(cluster.AsError(err).Unreachable, want) {
			w.Failf("with a lost file: got %v, want %v", err, want)
		}
		w.checkIdle()
	})
}
