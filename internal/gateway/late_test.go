package gateway

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/storage/home"
)

// addLate stores series in equal slices on random holders. The points that isLate picks are unsealed.
func (w *world) addLate(count, slices, perSlice int, isLate func(i int) bool) {
	for range count {
		t, v := make([]int64, slices*perSlice), make([]float64, slices*perSlice)
		for i := range t {
			t[i], v[i] = int64(i+1), float64(w.rng.IntN(100))
		}
		w.add("a", t, v, func(i int) int {
			if isLate(i) {
				return -1
			}
			return i / perSlice
		}, func(int) []cluster.NodeID { return w.someNodes() })
	}
}

func TestLatePointsGoToTheSlices(t *testing.T) {
	w := newWorld(1, 16, 1)
	w.addLate(200, 4, 500, func(i int) bool { return i%5 == 1 || i%5 == 2 })
	w.run(t, func() {
		cost, _ := w.nodes[0].mustChart(request("a", 300))
		if w.fetches > 0 || cost.MovedBytes > chart.BudgetBytes {
			w.Failf("a chart fetched %d files and moved %d bytes", w.fetches, cost.MovedBytes)
		}
		for _, n := range w.nodes[1:] {
			if copied := n.gateway.cfg.Caches.Runs.Size(); copied > 0 {
				w.Failf("node %d copied %d bytes of runs", n.id, copied)
			}
		}
		w.nodes[1].do(func() {
			req := &chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}}
			if _, err := w.nodes[1].gateway.Aggregate(asAdmin, req); err != nil || w.fetches > 0 {
				w.Failf("an aggregate fetched %d files and got %v", w.fetches, err)
			}
		})
	})
}

func TestTooManyLatePointsToCarry(t *testing.T) {
	w := newWorld(1, 16, 1)
	w.addLate(20, 2, 30_000, func(i int) bool { return i%10 != 0 })
	w.run(t, w.chartByCopyingRuns)
}

func worldOfRunsApart() *world {
	w := newWorld(1, 16, 1)
	for range 20 {
		times, values := make([]int64, 20_000), make([]float64, 20_000)
		for i := range times {
			times[i], values[i] = int64(i+1), w.rng.Float64()
		}
		w.add("a", times, values, func(i int) int { return i % 2 }, func(file int) []cluster.NodeID { return [][]cluster.NodeID{{2, 3, 4}, {5, 6, 7}}[file] })
	}
	return w
}

func TestAFoldOfRunsThatShareNoHolder(t *testing.T) {
	w := worldOfRunsApart()
	req := &chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.TimeWeightedMean)}}
	w.run(t, func() {
		w.nodes[0].do(func() {
			if _, err := w.nodes[0].gateway.Aggregate(asAdmin, req); err != nil {
				w.Failf("%v", err)
			}
		})
		checked := &fold.Request{Scope: req.Scope, Spec: fold.Spec{Apart: true, Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}}}
		if _, err := w.nodes[8].fold(checked); err != nil || w.fetches > 0 {
			w.Failf("%d whole files were fetched, and it got %v", w.fetches, err)
		}
	})
}

func TestOfRunsThatShareNoHolderTheSmallerMoves(t *testing.T) {
	w := newWorld(1, 16, 1)
	for k := range 20 {
		times, values := make([]int64, 20_000), make([]float64, 20_000)
		for i := range times {
			times[i], values[i] = int64(i+1), w.rng.Float64()
		}
		w.add("a", times, values, func(i int) int { return (min((i+k)%100, 1) + k) % 2 }, func(file int) []cluster.NodeID { return [][]cluster.NodeID{{2, 3, 4}, {5, 6, 7}}[file] })
	}
	w.run(t, func() {
		large := max(w.refs[0].Size, w.refs[1].Size)
		if cost, _ := w.nodes[0].mustChart(request("a", 30)); cost.MovedBytes > large {
			w.Failf("it moved %d bytes, and one large run has %d", cost.MovedBytes, large)
		}
	})
}

func TestOverlappingRunsThatShareNoHolder(t *testing.T) {
	w := worldOfRunsApart()
	w.run(t, func() {
		w.nodes[1].process.Pause()
		w.nodes[4].process.Pause()
		w.chartByCopyingRuns()
	})
}

// chartByCopyingRuns wants an answer that states all that crossed the network.
func (w *world) chartByCopyingRuns() {
	cost, took := w.nodes[0].mustChart(request("a", 300))
	if w.fetches+w.sealsAsked > 0 || cost.MovedBytes < int64(w.net.Replied)*9/10 || took > time.Second {
		w.Failf("%d files were fetched, %d seals asked for, and %d bytes of %d stated, in %v", w.fetches, w.sealsAsked, cost.MovedBytes, w.net.Replied, took)
	}
}

// The chart's own points take most of its bill, so its late ones cannot be carried. Its run can be copied, though.
func TestAChartWaitsForNoSealThatItCanDoWithout(t *testing.T) {
	const count = 1_000_000
	times, values := make([]int64, count), make([]float64, count)
	for i := range times {
		times[i], values[i] = int64(i+1), float64(i%101)
	}
	w := newWorld(1, 6, 1)
	w.topo.Groups[0].Replicas = []cluster.NodeID{1, 2, 3}
	w.add("a", times, values, func(i int) int { return -(i % 2) }, func(int) []cluster.NodeID { return []cluster.NodeID{4, 5, 6} })
	w.run(t, func() {
		if _, took := w.nodes[0].mustChart(request("a", count)); w.sealsAsked != 0 || took > time.Second {
			w.Failf("%d seals were asked for, and the chart took %v", w.sealsAsked, took)
		}
		w.checkBudgetKept()
	})
}

func TestLatePointsDoNotGetTheLargestDashboardRefused(t *testing.T) {
	w := newWorld(1, 3, 40)
	w.addLate(200, 400, 5, func(i int) bool { return i%5 == 1 || i%5 == 3 })
	w.run(t, func() {
		req := request("a", 1500)
		req.Timeout = chart.MaxTimeout
		if cost, _ := w.nodes[0].mustChart(req); cost.MovedBytes > chart.BudgetBytes {
			w.Failf("it moved %d bytes", cost.MovedBytes)
		}
	})
}

func TestRowsBetweenSlicesDoNotGetADashboardRefused(t *testing.T) {
	w := newWorld(1, 3, 40)
	w.addLate(200, 400, 5, func(i int) bool { return i%50 == 4 })
	w.run(t, func() {
		req := request("a", 1500)
		req.Timeout = chart.MaxTimeout
		if cost, _ := w.nodes[0].mustChart(req); cost.MovedBytes > chart.BudgetBytes {
			w.Failf("it moved %d bytes", cost.MovedBytes)
		}
	})
}

func TestWhatARefusalProposesFits(t *testing.T) {
	const count = 200
	w := newWorld(5, 3, 1)
	w.addWalks("a", count, 1, 10, 0)
	for _, s := range w.stored { // only the manifest is read
		run := &s.view.Runs[0]
		run.Last, run.Count = 1<<40-1, 20_000
	}
	priced := func(method chart.Method, series, points int, gap int64) (err error) {
		req := request("a", points)
		req.Selectors = nil
		for _, s := range w.stored[:series] {
			req.Exact = append(req.Exact, s.view.Series)
		}
		w.nodes[0].do(func() {
			q, _ := w.nodes[0].gateway.begin(asAdmin, &req.Scope)
			defer q.end()
			q.cut, q.spec.Method, q.spec.Points, q.spec.GapNanos = w.cut, method, points, gap
			_, _, err = q.plan(asAdmin)
		})
		return err
	}
	proposal := regexp.MustCompile(`about (\d+) of the series at a time, or points=(\d+),`)
	w.run(t, func() {
		for _, method := range []chart.Method{chart.LTTB, chart.M4} {
			for _, gap := range []int64{0, 1, 1 << 27, 1 << 32} {
				for _, points := range []int{15_000, math.MaxInt} {
					err := priced(method, count, points, gap)
					found := proposal.FindStringSubmatch(fmt.Sprint(err))
					if found == nil {
						w.Failf("%s, gaps of %d: got %v", method, gap, err)
						return
					}
					fewerSeries, _ := strconv.Atoi(found[1])
					fewerPoints, _ := strconv.Atoi(found[2])
					a, b := priced(method, fewerSeries, points, gap), priced(method, count, fewerPoints, gap)
					if a != nil || b != nil || fewerPoints < 1000 || fewerSeries < 20 {
						w.Failf("%s, gaps of %d: after %v, got %v and %v", method, gap, err, a, b)
					}
				}
			}
		}
	})
}

// chartAllGaps charts a series that has so many gaps.
func chartAllGaps(t *testing.T, gaps int) (w *world, refusal error) {
	t.Helper()
	w = newWorld(1, 3, 1)
	times := make([]int64, gaps+1)
	for i := range times {
		times[i] = int64(2*i + 1)
	}
	w.add("a", times, make([]float64, len(times)), func(int) int { return 0 }, func(int) []cluster.NodeID { return []cluster.NodeID{2, 3} })
	req := request("a", 100)
	req.GapNanos = 1
	w.run(t, func() { _, _, refusal = w.nodes[0].chart(req) })
	return w, refusal
}

func TestGapsThatFitTheBudgetAreNeverRefused(t *testing.T) {
	if _, err := chartAllGaps(t, 1_000_000); err != nil {
		t.Error(err)
	}
}

func TestGapsAreRefusedBeforeReading(t *testing.T) {
	w, refusal := chartAllGaps(t, 1<<20)
	if !cluster.Is(refusal, cluster.OverBudget) {
		t.Fatalf("got %v", refusal)
	}
	var broken error
	if w.sliceReads > 0 {
		broken = fmt.Errorf("after %d reads: %w", w.sliceReads, refusal)
	}
	knownbug.Expect(t, "known_k29_budget_not_kept", broken, `after 1 reads: gaps: .*`)
}

// No manifest tells this series from one with a single long gap, so the holders must count.
func TestTooManyGapsAreRefusedBeforeAnyMoves(t *testing.T) {
	w, refusal := chartAllGaps(t, 1<<20)
	if !cluster.Is(refusal, cluster.OverBudget) || w.net.Crossed > 16<<10 || w.sliceReads > 2 {
		t.Errorf("got %v, after %d reads and %d bytes", refusal, w.sliceReads, w.net.Crossed)
	}
}

func TestASealDoesNotGetATokenRefused(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addLate(200, 600, 1, func(int) bool { return false })
	for _, s := range w.stored {
		s.kept, s.view = new(s.view), home.View{ID: s.view.ID, Series: s.view.Series, T: s.t, V: s.v}
	}
	w.run(t, func() { w.nodes[0].mustChart(request("a", 500)) })
}

func TestASealDoesNotGetATokenWithNeighboursRefused(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addLate(200, 450, 1, func(int) bool { return false })
	for _, s := range w.stored {
		s.kept, s.view = new(s.view), home.View{ID: s.view.ID, Series: s.view.Series, T: s.t, V: s.v}
	}
	for range 38_000 {
		w.add("a", []int64{-5}, []float64{1}, func(int) int { return -1 }, nil)
	}
	w.run(t, func() {
		req := request("a", 500)
		req.Start, req.End, req.Neighbours = 0, 1000, true
		w.nodes[0].do(func() {
			answer, err := w.nodes[0].gateway.Chart(asAdmin, req)
			if err != nil || len(answer.Lines) != len(w.stored) {
				w.Failf("not every series has its line: %v", err)
				return
			}
			answer.Release()
		})
	})
}
