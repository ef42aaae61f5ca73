package gateway

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/labels"
	"github.com/shardline/shardline/internal/query/wire"
)

// finds checks how many series a selector finds, and returns the cost and the wait.
func (n *testNode) finds(selector string, want int) (requests int, took time.Duration) {
	n.do(func() {
		began := n.w.Now()
		req := &chart.Request{Scope: chart.Scope{Selectors: []string{selector}, End: 10}, Method: chart.LTTB, Points: 5}
		answer, err := n.gateway.Chart(asAdmin, req)
		if err != nil || len(answer.Lines) != want {
			n.w.Failf("%s: got %+v and %v, want %d series", selector, answer, err, want)
			return
		}
		requests, took = answer.Cost.Requests, n.w.Now()-began
		answer.Release()
	})
	return requests, took
}

func labeledWorld(nodes int) *world {
	w := newWorld(1, nodes, 64)
	w.addWalks("power", 20, 0, 0, 10)
	w.labeled = slices.Clone(w.cut)
	return w
}

func TestSelectorSkipsOnlyGroupsKnownToLackItsLabels(t *testing.T) {
	for _, nodes := range []int{cluster.MostSmall, cluster.MostSmall + 1} {
		w := labeledWorld(nodes)
		ask := w.nodes[0].finds
		w.run(t, func() {
			ask(`power{id="3"}`, 1)
			w.Main().Sleep(labels.RefreshSpacing)
			if warm, _ := ask(`power{id="4"}`, 1); warm > 3 {
				w.Failf("got %d requests on %d nodes, want at most 3", warm, nodes)
			}
			ask(`power`, 20)
			ask(`{id=~"1|2|77"}`, 2)
			ask(`power{id!="1"}`, 19)
			ask(`power{site=""}`, 20)
			ask(`power{site=~"a|"}`, 20)
			ask(`{id=~"1.*"}`, 11)
			ask(`{id="77"}`, 0)
			// A device that is newer than the lists shows in the very next query, whether or not a refresh is due.
			for id := 20; id < 40; id++ {
				w.addWalks("power", 1, 0, 0, 10)
				g := cluster.HomeOf(w.stored[id].view.Series.Device, len(w.cut))
				w.cut[g]++
				w.labeled[g] = w.cut[g]
				ask(fmt.Sprintf(`{id="%d"}`, id), 1)
				w.Main().Sleep(time.Duration(id%3) * labels.RefreshSpacing)
			}
		})
	}
}

// A list that is fetched after a series was forgotten lacks its labels, although an older snapshot had it.
func TestAnExpiredTokenIsNotAnsweredFromNewerLabels(t *testing.T) {
	for _, nodes := range []int{3, cluster.MostSmall + 1} {
		w := labeledWorld(nodes)
		token := encodeToken(w.topo.ClusterID, snapshot{cut: w.cut})
		w.stored = slices.Delete(w.stored, 3, 4)
		for g := range w.cut {
			w.cut[g] += 1000
		}
		w.floor = slices.Min(w.cut)
		w.run(t, func() {
			w.nodes[0].finds(`power{id="3"}`, 0)
			w.Main().Sleep(labels.RefreshSpacing)
			w.nodes[0].do(func() {
				scope := chart.Scope{Selectors: []string{`power{id="3"}`}, End: 10, Snapshot: token}
				answer, err := w.nodes[0].gateway.Chart(asAdmin, &chart.Request{Scope: scope, Method: chart.LTTB, Points: 5})
				if !cluster.Is(err, cluster.SnapshotExpired) {
					w.Failf("on %d nodes got %+v and %v, want an expired snapshot", nodes, answer, err)
				}
			})
		})
	}
}

func TestNoGatewayOfALargeClusterAsksEveryGroup(t *testing.T) {
	w := labeledWorld(300)
	w.run(t, func() {
		for _, n := range w.nodes {
			if requests, _ := n.finds(`power{id="3"}`, 1); requests > 3 {
				w.Failf("the first query of node %d took %d requests, want at most 3", n.id, requests)
			}
		}
	})
}

func TestScoutsFetchTheirListsOnceBeforeAnyQuery(t *testing.T) {
	w := labeledWorld(100)
	w.run(t, func() {
		for _, n := range w.nodes {
			n.process.Go(func() { n.gateway.Run(asAdmin) })
		}
		w.Main().Sleep(time.Minute)
		want := len(w.topo.Groups[0].Replicas) * len(w.topo.Groups)
		if w.labelReads != want {
			w.Failf("%d lists were fetched, want each by each scout: %d", w.labelReads, want)
		}
		if requests, _ := w.nodes[0].finds(`power{id="3"}`, 1); requests > 3 || w.labelReads != want {
			w.Failf("the first query took %d requests, and %d more lists", requests, w.labelReads-want)
		}
	})
}

func TestABusyGatewayNeedsNoScout(t *testing.T) {
	w := labeledWorld(100)
	w.run(t, func() {
		var requests int
		for range 20 {
			requests, _ = w.nodes[0].finds(`power{id="3"}`, 1)
			w.Main().Sleep(100 * time.Millisecond)
		}
		if requests > 2 {
			w.Failf("its last query took %d requests, want one for the plan and one to itself", requests)
		}
	})
}

func TestAGroupGetsOnlyTheSelectorsThatMayMatchThere(t *testing.T) {
	for _, nodes := range []int{cluster.MostSmall, 200} {
		w := labeledWorld(nodes)
		req := &chart.Request{Scope: chart.Scope{End: 10}, Method: chart.LTTB, Points: 5}
		for id := range 200 {
			req.Selectors = append(req.Selectors, fmt.Sprintf(`power{id="%d"}`, id))
		}
		w.run(t, func() {
			w.nodes[0].finds(`power{id="3"}`, 1)
			w.Main().Sleep(labels.RefreshSpacing)
			w.nodes[0].do(func() {
				answer, err := w.nodes[0].gateway.Chart(asAdmin, req)
				if err != nil || len(answer.Lines) != 20 {
					w.Failf("got %+v and %v, want 20 series", answer, err)
					return
				}
				defer answer.Release()
				// All selectors take 3 KB, and would go to a dozen nodes.
				if answer.Cost.MovedBytes > 16<<10 {
					w.Failf("on %d nodes the chart cost %+v", nodes, answer.Cost)
				}
			})
		})
	}
}

func TestQueryOutlivesItsScouts(t *testing.T) {
	w := labeledWorld(100)
	scouts := w.topo.Groups[0].Replicas
	gateway := w.nodes[slices.IndexFunc(w.nodes, func(n *testNode) bool { return !slices.Contains(scouts, n.id) })]
	// The group must stay readable, so its scouts only stop scouting.
	w.run(t, func() {
		for dead, id := range scouts {
			node := w.nodes[id-1]
			node.endpoint.Handle(wire.ScoutMethod, func(ctx context.Context, _ cluster.NodeID, _ []byte) ([]byte, error) {
				return nil, node.process.Wait(ctx, nil, sched.Forever)
			})
			for range 10 {
				if requests, took := gateway.finds(`power{id="3"}`, 1); dead+1 < len(scouts) && (requests > 5 || took > time.Second) {
					w.Failf("with %d scouts stuck, got %d requests in %v", dead+1, requests, took)
				}
			}
		}
	})
}
