package gateway

import (
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/model/cluster"
)

// shortOfCache has each run read at its owner.
func (w *world) shortOfCache() {
	for _, n := range w.nodes {
		cache, _ := simplelru.NewLRU[cluster.FileID, bool](1, nil)
		n.disk = &testDisk{p: n.process, gate: gate.New(n.process, 8), cache: cache, misses: new(int)}
	}
}

func TestRecentRangeFromDiskTakesTwoRounds(t *testing.T) {
	w := newWorld(1, 9, 1)
	w.topo.Groups[0].Replicas = []cluster.NodeID{2, 3, 4}
	w.addWalks("a", 30, 2, 50_000, 600)
	for _, ref := range w.refs {
		ref.Holders = []cluster.NodeID{4, 5, 6}
	}
	w.shortOfCache()
	w.run(t, func() {
		if cost, _ := w.nodes[0].mustChart(request("a", 1500)); cost.Rounds != 2 || w.fetches > 0 || cost.MovedBytes > cost.ReservedBytes {
			w.Failf("%d files were fetched; cost %+v", w.fetches, cost)
		}
	})
}

func TestFewPiecesTakeFewRounds(t *testing.T) {
	for _, c := range []struct {
		slices      int
		version     cluster.Version
		wantsRounds int // with the resolve
	}{{2, cluster.Version8, 3}, {4, cluster.Version8, 4}, {2, cluster.Version7, 5}, {4, cluster.Version7, 5}} {
		const perSlice, head = 60_000, 200
		w, gateway := farFromGateway(16, c.slices, perSlice, head)
		w.topo.ClusterVersion = c.version
		w.run(t, func() {
			req := request("a", 400)
			req.Start = perSlice / 3
			if cost, _ := gateway.mustChart(req); cost.Rounds != c.wantsRounds || w.fetches > 0 || cost.MovedBytes > cost.ReservedBytes {
				w.Failf("%+v: %d files were fetched; cost %+v", c, w.fetches, cost)
			}
			w.checkIdle()
		})
	}
}

func TestLongBucketsAreSketchedOnlyWhereRoundsAreDear(t *testing.T) {
	for delay, rounds := range map[time.Duration]int{10 * time.Microsecond: 5, time.Millisecond: 4} {
		const perSlice = 40_000
		w, gateway := farFromGateway(16, 4, perSlice, 0)
		w.net.MinDelay, w.net.MaxDelay = delay, delay
		gateway.gateway.cfg.Caches.Runs.Limit = 0
		w.run(t, func() {
			req := request("a", 40)
			req.Start = perSlice / 3
			if cost := gateway.watch(req, 3); cost.Rounds != rounds {
				w.Failf("%v apart, the chart cost %+v", delay, cost)
			}
		})
	}
}
