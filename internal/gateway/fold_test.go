package gateway

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/storage/paged"
	"github.com/shardline/shardline/internal/storage/sides"
)

// fold asks for a fold of bare names, and holds it to that of their series in one place.
func (n *testNode) fold(req *fold.Request) (cost chart.Cost, err error) {
	n.w.topo.Metadata = &cluster.Metadata{DeviceLabels: []string{"id"}}
	n.do(func() {
		var all []fold.Series
		for _, s := range n.w.stored {
			if slices.Contains(req.Selectors, s.view.Series.Name) {
				all = append(all, fold.Series{Series: s.view.Series, T: s.t, V: s.v})
			}
		}
		req.Spec = awkward.WithinBudget(req.Spec, all, req.Start, req.End)
		var got *fold.Answer
		if got, err = n.gateway.Fold(asAdmin, req); err != nil {
			return
		}
		defer got.Release()
		if want, refusal := awkward.FoldRange(req.Spec, all, req.Start, req.End); refusal != nil || !awkward.SameRows(got.Rows, want) {
			n.w.Failf("%+v:\n got %.2000v\nwant %.2000v", req, got.Rows, want)
		}
		cost = got.Cost
	})
	return cost, err
}

// addTwin gives a series' device another field, at most of the same times, in files of its own.
func (w *world) addTwin(of *stored, name string) {
	var t []int64
	var v []float64
	for i := range of.t {
		if w.rng.IntN(5) > 0 {
			t, v = append(t, of.t[i]), append(v, of.v[w.rng.IntN(len(of.v))])
		}
	}
	perFile := 1 + len(t)/(1+w.rng.IntN(5))
	twin := w.add(name, t, v, func(i int) int { return min(i/perFile, 3*w.rng.IntN(50)-1) }, func(int) []cluster.NodeID { return w.someNodes() })
	twin.view.Series.Device = of.view.Series.Device
}

func TestFoldsHaveTheSameBitsOnAnyClusterWhileNodesFail(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		first := w.addAwkward("a")
		times, values, value := slices.Clone(first.t), slices.Clone(first.v), first.v[w.rng.IntN(len(first.v))]
		w.addTwin(first, "b")
		for range w.rng.IntN(4) {
			if w.rng.IntN(2) == 0 {
				w.addAwkward([]string{"a", "b"}[w.rng.IntN(2)])
			} else {
				w.add("a", slices.Clone(first.t), slices.Clone(first.v), func(i int) int { return i%3 - 1 }, func(int) []cluster.NodeID { return w.someNodes() })
			}
		}
		for _, s := range w.stored {
			if w.rng.IntN(4) == 0 {
				w.erase(s)
			}
		}
		for range 2 {
			w.add("c", slices.Clone(times), slices.Clone(values), func(i int) int { return i%3 - 1 }, func(int) []cluster.NodeID { return w.someNodes() })
		}
		err := w.Run(func() {
			w.breakOneSoon()
			for range 5 {
				req := &fold.Request{Scope: awkward.Request(w.rng, times).Scope}
				req.Selectors, req.Spec = []string{"a", "b"}, awkward.Fold(w.rng, awkward.Aggregation(w.rng, times).Windows, []string{"id"}, []string{"b", "a"}, value)
				if _, err := w.nodes[0].fold(req); err != nil {
					w.Failf("%+v: %v", req, err)
				}
			}
			total := &fold.Request{Scope: awkward.Request(w.rng, times).Scope}
			total.Selectors, total.Reducers = []string{"c"}, [][]fold.Reducer{{{Op: fold.Integral, Arg: 1e9}}, {{Op: "time_weighted_mean"}}}[seed%2]
			if _, err := w.nodes[0].fold(total); err != nil {
				w.Failf("%+v: %v", total, err)
			}
			w.mend()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestFoldsArePricedBeforeAnyRead(t *testing.T) {
	w := newWorld(1, 6, 4)
	w.addWalks("a", 4, 5, 120_000, 500)
	request := func(every int64, apart bool, reducers ...fold.Reducer) *fold.Request {
		return &fold.Request{
			Scope: chart.Scope{Selectors: []string{"a"}, Start: math.MinInt64, End: math.MaxInt64},
			Spec:  fold.Spec{Windows: chart.Windows{Every: every}, Apart: apart, Reducers: reducers},
		}
	}
	w.run(t, func() {
		hasty := request(1000, true, fold.Reducer{Op: fold.Median})
		hasty.Timeout = 10 * time.Millisecond
		for advice, req := range map[string]*fold.Request{
			"longer windows":        request(1, true, fold.Reducer{Op: "sum"}),
			"no single points":      request(0, false, fold.Reducer{Op: fold.Median}),
			"a request may take 12": hasty,
		} {
			if _, err := w.nodes[0].fold(req); !cluster.Is(err, cluster.OverBudget) || !strings.Contains(err.Error(), advice) || w.sliceReads > 0 {
				w.Failf("%v gave %v, after %d reads", req.Reducers, err, w.sliceReads)
			}
		}
		// The medians of one series are taken where the points lie, and few distinct values take little room.
		for _, req := range []*fold.Request{request(1000, true, fold.Reducer{Op: fold.Median}), request(0, false, fold.Reducer{Op: fold.Distinct})} {
			if cost, err := w.nodes[0].fold(req); err != nil || cost.MovedBytes > 1<<20 {
				w.Failf("%v gave %v, and moved %d bytes", req.Reducers, err, cost.MovedBytes)
			}
		}
		if _, err := w.nodes[0].fold(request(0, false, fold.Reducer{Op: fold.Earliest, Arg: 1 << 30})); !cluster.Is(err, cluster.OverBudget) {
			w.Failf("all points gave %v", err)
		}
		lost := w.stored[3].view.Runs[2]
		w.lost[lost.File.ID] = true
		want := []cluster.Gap{{Series: "a", Start: lost.First, End: lost.Last + 1}}
		if _, err := w.nodes[0].fold(request(0, false, fold.Reducer{Op: "mean"})); err == nil || !slices.Equal(cluster.AsError(err).Unreachable, want) {
			w.Failf("with a lost file: got %v, want %v", err, want)
		}
		w.checkIdle()
	})
}

func TestAFoldThatFindsTooManyValuesIsRefused(t *testing.T) {
	w := newWorld(1, 3, 1)
	times, values := make([]int64, 2_000_000), make([]float64, 2_000_000)
	for i := range times {
		times[i], values[i] = int64(i)<<32, float64(i)
	}
	w.add("a", times, values, func(i int) int { return i / 200_000 }, func(int) []cluster.NodeID { return w.someNodes() })
	w.run(t, func() {
		req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a"}, End: math.MaxInt64}, Spec: fold.Spec{Reducers: []fold.Reducer{{Op: fold.Distinct}}}}
		if _, err := w.nodes[0].fold(req); !cluster.Is(err, cluster.OverBudget) || !strings.Contains(err.Error(), "values found") {
			w.Failf("got %v", err)
		}
		w.checkIdle()
	})
}

func TestAFoldsQuoteEndsOnceItIsSureToBeRefused(t *testing.T) {
	// Unsealed points that lie inside a run travel with it, for an integral. Each series has over half of the budget.
	const points = 1 << 20
	w := newWorld(1, 3, 1)
	times, values := make([]int64, points), make([]float64, points)
	for i := range times {
		times[i] = int64(i+1) << 32
	}
	endsSealed := func(i int) int { return -min(1, i%(points-1)) }
	for range 2 {
		w.add("a", times, values, endsSealed, func(int) []cluster.NodeID { return w.someNodes() })
	}
	w.run(t, func() {
		req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a"}, End: math.MaxInt64}, Spec: fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}}}
		if _, err := w.nodes[0].fold(req); !cluster.Is(err, cluster.OverBudget) || !strings.Contains(err.Error(), "alone needs") {
			w.Failf("got %v", err)
		}
		w.nodes[0].do(func() {
			ask := &wire.FoldRequest{Spec: wire.FoldSpecOf(&req.Spec), End: req.End, Quote: true, Selectors: req.Selectors, Homes: []wire.FoldAsk{{}}}
			reply, _, err := w.nodes[0].gateway.cfg.Endpoint.Call(asAdmin, w.topo.Groups[0].Replicas[0], wire.FoldMethod, wire.Encode(ask))
			if err != nil || reply.Results[0].Err == nil || reply.Results[0].Err.Code != cluster.OverBudget {
				w.Failf("the home replica did not stop by itself: %+v, %v", reply, err)
			}
		})
		w.checkIdle()
	})
}

func TestAFoldKeepsNoQuotesOfMillionsOfGroups(t *testing.T) {
	const homes, each = 16, 150_000
	all, quote := &quotes{groups: map[uint64]quotedGroup{}}, &wire.Quote{Groups: make([]wire.QuotedGroup, each)}
	var err error
	for home := 0; home < homes && err == nil; home++ {
		for i := range quote.Groups {
			quote.Groups[i] = wire.QuotedGroup{Hash: uint64(home*each + i), Series: 1, Size: wire.FoldSize{Points: 1, Stretches: 1, Sheets: 1, Cells: 1}}
		}
		err = all.add(quote)
	}
	if fit := int(chart.BudgetBytes / fold.LeastBytes(1, 1)); !cluster.Is(err, cluster.OverBudget) || len(all.groups) != fit+1 {
		t.Errorf("got %v after %d groups, want a refusal after %d", err, len(all.groups), fit+1)
	}
}

// lostSides may claim to have every side file, but can read none.
type lostSides struct{ w *world }

func (lostSides) Rule() levels.Rule { return levels.Rule{} }
func (s lostSides) Fewest(*cluster.FileRef, levels.Level) int64 {
	if s.w.claimsLevels {
		return 0
	}
	return math.MaxInt64
}

func (lostSides) Read(context.Context, paged.Task, *sides.Reader, []*cluster.FileRef, uint32, levels.Level, int64, int64, func(int, int64, []byte)) {
}

func TestAFoldTakesFromTheSlicesWhatItsLevelsLack(t *testing.T) {
	w := newWorld(1, 4, 2)
	w.addWalks("a", 5, 3, 2000, 100)
	w.claimsLevels = true
	w.run(t, func() {
		req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a"}, End: math.MaxInt64}, Spec: fold.Spec{Reducers: fold.ReducersOf(chart.AllFunctions)}}
		if _, err := w.nodes[0].fold(req); err != nil {
			w.Failf("%v", err)
		}
	})
}
