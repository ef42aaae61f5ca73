package gateway

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
)

// TestThreeTimesCapacity floods nodes that believe they have two cores each, whatever they really have.
func TestThreeTimesCapacity(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, machines, cores int // of each machine
		slowness               float64
		clients                int
		pause                  bool
	}{
		"6 gateways":               {nodes: 6, machines: 6, cores: 2, slowness: 1200, clients: 700},
		"6 gateways, one client":   {nodes: 6, machines: 6, cores: 2, slowness: 1200, clients: 1},
		"6 gateways, one paused":   {nodes: 6, machines: 6, cores: 2, slowness: 1200, clients: 700, pause: true},
		"6 gateways on 2 cores":    {nodes: 6, machines: 1, cores: 2, slowness: 300, clients: 700},
		"300 gateways on 16 cores": {nodes: 300, machines: 1, cores: 16, slowness: 800, clients: 700},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const lasting, settling = 9 * time.Second, 4 * time.Second
			w := newWorld(1, c.nodes, max(8, c.nodes/2))
			boards := max(8, c.nodes)
			for b := range boards {
				w.addWalks("b"+strconv.Itoa(b), 10, 1, 400, 0)
			}
			w.byName = map[series.Series]*stored{}
			for _, s := range w.stored {
				w.byName[s.view.Series] = s
			}
			machines := make([]*sim.Cores, c.machines)
			for i := range machines {
				machines[i] = sim.NewCores(c.cores)
				machines[i].Slowness = c.slowness
			}
			for i, n := range w.nodes {
				n.process.Cores, n.gateway.cfg.Caches.Runs.Limit = machines[i%len(machines)], 0
			}
			gateways := w.nodes
			var capacity float64
			var answers, refusals []time.Duration
			ask := func(n *testNode) {
				req, began := exactRequest(w, w.rng.IntN(boards)), w.Now()
				req.Client = strconv.Itoa(w.rng.IntN(c.clients))
				answer, err := n.gateway.Chart(asAdmin, req)
				switch {
				case cluster.Is(err, cluster.Overloaded):
					refusals = append(refusals, w.Now()-began)
				case err != nil:
					w.Failf("%v", err)
				default:
					answers = append(answers, w.Now()-began)
					answer.Release()
				}
			}
			var answered int
			w.run(t, func() {
				busy := func() (sum time.Duration) {
					for _, m := range machines {
						sum += m.Busy
					}
					return sum
				}
				each := time.Hour // the least, as a hedge adds to it
				for i := range max(len(w.nodes), 30) {
					before := busy()
					w.nodes[i%len(w.nodes)].mustChart(exactRequest(w, 0))
					w.Main().Sleep(100 * time.Millisecond)
					each = min(each, busy()-before)
				}
				capacity = float64(c.machines*c.cores) / each.Seconds()
				if c.pause {
					gateways, capacity = gateways[1:], capacity*float64(c.nodes-1)/float64(c.nodes)
				}
				for began, settled := w.Now(), false; w.Now() < began+lasting; {
					if !settled && w.Now() > began+settling {
						settled, answered = true, -len(answers)
						if c.pause {
							w.nodes[0].process.Pause()
						}
					}
					n := gateways[w.rng.IntN(len(gateways))]
					n.process.Go(func() { ask(n) })
					w.Main().Sleep(time.Duration(w.rng.ExpFloat64() / (3 * capacity) * float64(time.Second)))
				}
				answered += len(answers)
				w.nodes[0].process.Resume()
				w.checkIdle()
			})
			slices.Sort(answers)
			slices.Sort(refusals)
			share := float64(answered) / (lasting - settling).Seconds() / capacity
			t.Logf("%.0f%% of %.0f a second; p99 of answers %v; p99 of %d refusals %v",
				100*share, capacity, answers[len(answers)*99/100], len(refusals), refusals[len(refusals)*99/100])
			if share < 0.85 || refusals[len(refusals)*99/100] > time.Second {
				t.Fail()
			}
		})
	}
}

// exactRequest names the ten series of a board, so that only their groups are asked.
func exactRequest(w *world, board int) *chart.Request {
	req := request("", 100)
	req.Selectors, req.Start = nil, 0
	for _, s := range w.stored[10*board:][:10] {
		req.Exact = append(req.Exact, s.view.Series)
	}
	return req
}
