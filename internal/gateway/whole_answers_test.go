package gateway

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// replicasDisagree has a slow node 1, to which a seal makes group 0 look over budget, so that it drops the plans of
// group 1 too. Node 2, which lacks the seal, answers for group 0 before it, and node 3 for group 1 after it.
func replicasDisagree() *world {
	w := newWorld(1, 3, 2)
	w.topo.Groups[0].Replicas, w.topo.Groups[1].Replicas = []cluster.NodeID{1, 2}, []cluster.NodeID{1, 3}
	w.addLate(8, 1, 10, func(int) bool { return false })
	for _, s := range w.stored {
		if cluster.HomeOf(s.view.Series.Device, 2) != 0 {
			continue
		}
		s.kept = &home.View{ID: s.view.ID, Series: s.view.Series}
		for i := range int64(400_000) { // only the manifest is read
			s.kept.Runs = append(s.kept.Runs, home.Run{File: s.view.Runs[0].File, First: 2*i + 1, Last: 2*i + 2, Count: 2})
		}
	}
	w.nodes[0].scanTime, w.nodes[1].unsealed, w.nodes[2].scanTime = 300*time.Millisecond, true, time.Second
	return w
}

func TestAChartMissesNoSeriesWhosePlanWasDropped(t *testing.T) {
	w := replicasDisagree()
	w.run(t, func() { w.nodes[0].mustChart(request("a", 100)) })
}

func TestAnAggregateMissesNoSeriesWhosePlanWasDropped(t *testing.T) {
	w := replicasDisagree()
	w.run(t, func() {
		w.nodes[0].do(func() {
			req := &chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}}
			answer, err := w.nodes[0].gateway.Aggregate(asAdmin, req)
			if err != nil {
				w.Failf("%v", err)
			} else if len(answer.Rows) != len(w.stored) {
				w.Failf("got %d rows, want %d", len(answer.Rows), len(w.stored))
			}
		})
	})
}

func TestASealDoesNotGetAFoldRefused(t *testing.T) {
	w := newWorld(1, 3, 1)
	w.addLate(8, 1, 10, func(int) bool { return false })
	for _, s := range w.stored { // the holes stand in for whatever makes the kept runs dear
		s.kept, s.view = new(s.view), home.View{ID: s.view.ID, Series: s.view.Series, T: s.t, V: s.v}
		for i := range int64(300_000) {
			s.kept.Hidden = append(s.kept.Hidden, manifest.Hole{File: s.kept.Runs[0].File.ID, First: 1<<33 + i, Last: 1<<33 + i})
		}
	}
	w.run(t, func() {
		req := &chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}, Grouped: true}
		req.Snapshot = encodeToken(w.topo.ClusterID, snapshot{cut: w.cut})
		w.nodes[0].do(func() {
			if _, err := w.nodes[0].gateway.Aggregate(asAdmin, req); err != nil {
				w.Failf("%v", err)
			}
		})
	})
}
