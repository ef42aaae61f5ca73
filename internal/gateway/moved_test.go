package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestAQueryFollowsReplicasThatMove(t *testing.T) {
	for _, ask := range []func(*testNode) error{
		func(n *testNode) error {
			_, _, err := n.chart(request("a", 100))
			return err
		},
		func(n *testNode) error {
			return n.aggregate(&chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}})
		},
	} {
		w := newWorld(1, 7, 1)
		w.topo.Groups[0].Replicas = []cluster.NodeID{2, 3, 4}
		w.addWalks("a", 1, 2, 500, 200_000)
		w.readsHeads = func(*home.Selection) error { // the query has its plan by now
			moved := *w.topo
			moved.Groups = []cluster.Group{{Replicas: []cluster.NodeID{5, 6, 7}}}
			w.topo, w.readsHeads = &moved, nil
			for _, n := range w.nodes[1:4] {
				n.drained = true
			}
			return cluster.Errorf(cluster.Unavailable, "the replica has stopped")
		}
		w.run(t, func() {
			if err := ask(w.nodes[0]); err != nil || w.readsHeads != nil {
				w.Failf("got %v; the replicas moved: %v", err, w.readsHeads == nil)
			}
			w.checkIdle()
		})
	}
}
