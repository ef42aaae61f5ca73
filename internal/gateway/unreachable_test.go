package gateway

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

func (w *world) wantNamed(err error, s *stored, times ...int64) {
	for _, t := range times {
		if !slices.ContainsFunc(cluster.AsError(err).Unreachable, func(g cluster.Gap) bool {
			return g.Series == s.view.Series.String() && g.Start <= t && t < g.End
		}) {
			w.Failf("%#v does not name %s at %d", err, s.view.Series, t)
		}
	}
}

func TestAnExportNamesTheLostRangesThatItDidNotComeTo(t *testing.T) {
	const perSlice = 90_000
	w := newWorld(1, 4, 1)
	w.addWalks("a", 4, 2, perSlice, 0)
	first, last := w.stored[0], w.stored[3]
	w.lost[first.view.Runs[0].File.ID], w.lost[last.view.Runs[1].File.ID] = true, true
	w.run(t, func() {
		_, err := w.nodes[0].exportAll(func() {})
		w.wantNamed(err, first, 0)
		w.wantNamed(err, last, perSlice)
	})
}

func TestAChartNamesItsLostNeighboursWhicheverPartFailsFirst(t *testing.T) {
	for _, lost := range [][]int64{{0, 2}, {0, 1, 2}} {
		w := newWorld(1, 4, 1)
		w.addWalks("a", 1, 3, 100, 0)
		s := w.stored[0]
		for _, run := range lost {
			w.lost[s.view.Runs[run].File.ID] = true
		}
		req := request("a", 10)
		req.Start, req.End, req.Neighbours = 100, 200, true
		w.run(t, func() {
			_, _, err := w.nodes[0].chart(req)
			w.wantNamed(err, s, 99, 200)
			if got := cluster.AsError(err).Unreachable; len(got) != len(lost) {
				w.Failf("got %v, want the chart's range apart from each side", got)
			}
		})
	}
}

// A series that is in neither list has been read to its end.
func TestAnErrorListsAsUncheckedOnlyTheSeriesThatAreUnfinished(t *testing.T) {
	w := newWorld(1, 4, 1)
	w.addWalks("a", 3, 3, 100, 0)
	broken := w.stored[1]
	w.lost[broken.view.Runs[1].File.ID] = true
	req := request("a", 10)
	req.Method, req.Start, req.End = chart.M4, 0, 300
	w.run(t, func() {
		_, _, err := w.nodes[0].chart(req)
		name := broken.view.Series.String()
		want := []cluster.Gap{{Series: name, Start: 0, End: 100}, {Series: name, Start: 200, End: 300}}
		if got := req.Unchecked(cluster.AsError(err)); !slices.Equal(got, want) {
			w.Failf("%#v leaves %v unchecked, want %v", err, got, want)
		}
	})
}

// A token lets a query do without the control group, but a client that asks afresh for what the error left out needs it.
func TestAnErrorNamesAllItsScopeWhileTheControlGroupIsDown(t *testing.T) {
	for down, wantAll := range []bool{false, false, true} {
		w := newWorld(1, 6, 1)
		w.topo.Groups[0].Replicas, w.topo.Control.Replicas = []cluster.NodeID{1, 2, 3}, []cluster.NodeID{4, 5, 6}
		w.addWalks("a", 1, 3, 100, 0)
		s := w.stored[0]
		w.lost[s.view.Runs[1].File.ID] = true
		req := request("a", 10)
		req.Start, req.End, req.Snapshot = 0, 300, encodeToken(w.topo.ClusterID, snapshot{cut: w.cut})
		w.run(t, func() {
			for _, n := range w.nodes[3 : 3+down] {
				n.endpoint.Kill()
				w.nodes[0].gateway.peers.Doubt(n.id)
			}
			_, _, charted := w.nodes[0].chart(req)
			var exported error
			w.nodes[0].do(func() {
				exported = w.nodes[0].gateway.Export(asAdmin, &req.Scope, func(string) error { return nil }, func(series.Series, []int64, []float64) error { return nil })
			})
			for _, err := range []error{charted, exported} {
				w.wantNamed(err, s, 100)
				if got := slices.Contains(cluster.AsError(err).Unreachable, cluster.Gap{Series: "a", End: 300}); got != wantAll {
					w.Failf("with %d of 3 voters down, got %#v", down, err)
				}
			}
		})
	}
}

func TestAnErrorNamesTheSelectorsAsAScopedReaderSentThem(t *testing.T) {
	w := newWorld(1, 4, 1)
	w.topo.Groups[0].Replicas = []cluster.NodeID{2, 3, 4}
	w.addWalks("a", 1, 1, 10, 0)
	readable, err := selector.NewSet([]string{`{secret=""}`})
	if err != nil {
		t.Fatal(err)
	}
	req := request("a", 10)
	w.run(t, func() {
		for _, n := range w.nodes[1:] {
			n.endpoint.Kill()
		}
		w.nodes[0].do(func() {
			_, err = w.nodes[0].gateway.Chart(access.With(asAdmin, &access.Caller{Readable: readable}), req)
		})
		if got := cluster.AsError(err).Unreachable; !slices.Equal(got, req.Whole()) {
			w.Failf("got %v, want %v", got, req.Whole())
		}
	})
}
