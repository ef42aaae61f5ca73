package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// watch asks for a chart again and again, and returns the cost of the last.
func (n *testNode) watch(req *chart.Request, times int) (cost chart.Cost) {
	for range times {
		cost, _ = n.mustChart(req)
		n.w.Main().Sleep(time.Second)
	}
	return cost
}

// farFromGateway stores walks of which node 1 has no file and no replica.
func farFromGateway(count, slices, perSlice, head int) (*world, *testNode) {
	w := newWorld(1, 12, 1)
	w.topo.Groups[0].Replicas = []cluster.NodeID{2, 3, 4}
	w.addWalks("a", count, slices, perSlice, head)
	for i, ref := range w.refs {
		ref.Holders = [][]cluster.NodeID{{5, 6, 7}, {8, 9, 10}}[i%2]
	}
	return w, w.nodes[0]
}

func TestPopularChartIsSampledAtItsGateway(t *testing.T) {
	w, gateway := farFromGateway(10, 2, 8000, 1500)
	w.run(t, func() {
		req := request("a", 500)
		if first := gateway.watch(req, 1); first.Nodes < 3 || gateway.gateway.cfg.Caches.Runs.Size() > 0 {
			w.Failf("one look cost %+v and copied %d bytes", first, gateway.gateway.cfg.Caches.Runs.Size())
		}
		// A look costs a little over a third of the runs' price.
		if gateway.watch(req, 1); gateway.gateway.cfg.Caches.Runs.Size() > 0 {
			w.Failf("%d bytes were copied before that had paid", gateway.gateway.cfg.Caches.Runs.Size())
		}
		gateway.watch(req, 2)
		reads := w.sliceReads
		// One call fetches the plan with the heads, and the other is to the gateway itself.
		if cost := gateway.watch(req, 1); cost.Requests != 2 || w.sliceReads > reads || w.fetches > 0 {
			w.Failf("a popular chart cost %+v, %d reads and %d fetches", cost, w.sliceReads-reads, w.fetches)
		}
		w.checkIdle()
	})
}

func TestLongRunsAreNotCopiedForAFewCharts(t *testing.T) {
	w, gateway := farFromGateway(1, 4, 50_000, 0)
	w.run(t, func() {
		gateway.watch(request("a", 100), 20)
		if gateway.gateway.cfg.Caches.Runs.Size() > 0 {
			w.Failf("%d bytes were copied", gateway.gateway.cfg.Caches.Runs.Size())
		}
	})
}

func TestCopiesStayWithinTheirLimit(t *testing.T) {
	w, gateway := farFromGateway(60, 1, 1000, 0)
	c := gateway.gateway.cfg.Caches.Runs
	c.Limit = 48 << 10
	w.run(t, func() {
		for range 10 {
			gateway.watch(request("a", 300), 1)
			if c.Size() > c.Limit {
				w.Failf("the copies take %d bytes", c.Size())
			}
		}
		if c.Size() < c.Limit/2 || w.fetches > 0 {
			w.Failf("the copies take %d bytes, and %d files were fetched", c.Size(), w.fetches)
		}
		c.Cold = func() bool { return true }
		gateway.watch(request("a", 300), 1)
		if c.Size() > c.Limit/32 {
			w.Failf("a cold node's copies take %d bytes", c.Size())
		}
	})
}

func TestCopiesReplaceOnlyThoseThatAreNoLongerUsed(t *testing.T) {
	w, gateway := farFromGateway(60, 1, 1000, 0)
	w.addWalks("b", 1, 1, 1000, 0)
	w.refs[len(w.refs)-1].Holders = []cluster.NodeID{5, 6, 7}
	c := gateway.gateway.cfg.Caches.Runs
	c.Limit = 48 << 10
	w.run(t, func() {
		gateway.watch(request("a", 300), 10)
		fetched := c.Fetched()
		if gateway.watch(request("a", 300), 20); c.Fetched() > fetched {
			w.Failf("a dashboard that does not fit went on to copy %d bytes", c.Fetched()-fetched)
		}
		gateway.watch(request("b", 300), 10)
		reads := w.sliceReads
		if gateway.watch(request("b", 300), 1); w.sliceReads > reads {
			w.Failf("a series that is popular now was not copied")
		}
	})
}

func TestDamagedCopyIsDropped(t *testing.T) {
	w, gateway := farFromGateway(1, 1, 1000, 0)
	s := w.stored[0]
	var b slice.Builder
	b.Add(s.view.ID, s.t, s.v)
	data := b.Finish()
	data[100] ^= 1
	c := gateway.gateway.cfg.Caches.Runs
	c.Keep(w.refs[0], s.view.ID, data)
	w.run(t, func() {
		if cost := gateway.watch(request("a", 2000), 1); cost.Hedges == 0 || c.Size() > 0 {
			w.Failf("the chart cost %+v, and left %d bytes", cost, c.Size())
		}
	})
}

func TestABugInATaskFailsOnlyItsQuery(t *testing.T) {
	w, gateway := farFromGateway(1, 1, 1000, 0)
	w.run(t, func() {
		for _, buggy := range []bool{true, false} {
			for _, n := range w.nodes {
				n.buggy = buggy
			}
			_, _, err := gateway.chart(request("a", 100))
			if failed := err != nil && strings.Contains(err.Error(), "a bug in sampling"); failed != buggy || !buggy && err != nil {
				w.Failf("buggy is %v, and the error %v", buggy, err)
			}
		}
	})
}

func TestCopiesGetNoQueryRefused(t *testing.T) {
	w, gateway := farFromGateway(340, 2, 1000, 1500)
	w.run(t, func() {
		// The heads would add 16 MB to its bill.
		if cost := gateway.watch(request("a", 2600), 5); cost.ReservedBytes < chart.BudgetBytes*3/4 || len(gateway.gateway.cfg.Caches.Heads.Spans(0)) == 0 {
			w.Failf("the chart did not come near the budget with its heads wanted: %+v", cost)
		}
	})
}

func TestPopularChartsEqualReferenceWhileNodesFail(t *testing.T) {
	copied := 0
	for seed := range uint64(100) {
		w := newWorld(seed, 4+int(seed%6), 1+int(seed%3))
		s := w.addAwkward("a")
		w.addAwkward("a")
		gateway := w.nodes[0]
		gateway.gateway.cfg.Caches.Runs.Limit >>= w.rng.IntN(14)
		err := w.Run(func() {
			for i, failAt := 0, w.rng.IntN(12); i < 12; i++ {
				if i == failAt {
					w.breakNode(w.nodes[1+w.rng.IntN(len(w.nodes)-1)])
				}
				req := awkward.Request(w.rng, s.t)
				req.Selectors = []string{"a"}
				gateway.mustChart(req)
			}
			for _, n := range w.nodes {
				n.process.Resume()
			}
			w.net.Heal()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if gateway.gateway.cfg.Caches.Runs.Size() > 0 {
			copied++
		}
	}
	if copied < 40 {
		t.Errorf("only %d gateways made copies", copied)
	}
}

func TestCopiesThatNoChartUsesAreDropped(t *testing.T) {
	w, gateway := farFromGateway(10, 2, 8000, 0)
	w.addWalks("b", 1, 0, 0, 10)
	c := gateway.gateway.cfg.Caches.Runs
	w.run(t, func() {
		gateway.watch(request("a", 500), 5)
		size, fetched := c.Size(), c.Fetched()
		for range 3 {
			w.Main().Sleep(6 * time.Minute)
			gateway.watch(request("a", 500), 1)
		}
		if size == 0 || c.Size() != size || c.Fetched() != fetched {
			w.Failf("copies in use went from %d to %d bytes, and %d were fetched again", size, c.Size(), c.Fetched()-fetched)
		}
		w.Main().Sleep(11 * time.Minute)
		if gateway.watch(request("b", 500), 1); c.Size() > 0 {
			w.Failf("%d bytes of idle copies are left", c.Size())
		}
	})
}

// Without its copy of a run, the gateway would fetch that run's whole file, which can have a thousand times the bytes.
func TestCopiesOutlastTheChartsThatCountOnThem(t *testing.T) {
	w, gateway := farFromGateway(10, 2, 8000, 0)
	c := gateway.gateway.cfg.Caches.Runs
	w.run(t, func() {
		gateway.watch(request("a", 500), 5)
		w.addWalks("b", 1, 2, 8000, 0)
		w.refs[len(w.refs)-2].Holders, w.refs[len(w.refs)-1].Holders = []cluster.NodeID{5, 6, 7}, []cluster.NodeID{8, 9, 10}
		c.Drop([]*cache.Copy{c.Find(w.stored[0].view.Runs[0].File, w.stored[0].view.ID)}) // so that this series takes several rounds
		for _, n := range w.nodes {
			n.diskWait = 200 * time.Millisecond
		}
		both := request("a", 500)
		both.Selectors = append(both.Selectors, "b")
		w.Main().Go(func() {
			w.Main().Sleep(100 * time.Millisecond)
			c.Limit = 1
			gateway.mustChart(request("b", 500))
		})
		gateway.watch(both, 1)
		if gateway.watch(request("b", 500), 1); w.fetches > 0 || c.Size() > 0 {
			w.Failf("%d files were fetched, and %d bytes of copies are left", w.fetches, c.Size())
		}
	})
}
