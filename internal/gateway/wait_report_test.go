package gateway

import (
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAnAnswerSaysWhereItWaited(t *testing.T) {
	w := newWorld(8, 3, 4)
	w.addWalks("cold", 1, 1, 100, 0)
	for _, n := range w.nodes {
		n.diskWait = time.Second
	}
	w.run(t, func() {
		if cost, _ := w.nodes[0].mustChart(request("cold", 10)); cost.Waits.Admission > 0 || cost.Longest.Node == "" || cost.Longest.Took != time.Second {
			w.Failf("it cost %+v", cost)
		}
	})
}

func TestAnAnswersWaitsAddUpAndNameTheirCauses(t *testing.T) {
	const long = 200 * time.Millisecond
	for name, c := range map[string]struct {
		cause func(*world)
		part  func(chart.Waits) time.Duration
	}{
		"snapshot": {func(w *world) { w.leaderlessTil = w.Now() + long }, func(w chart.Waits) time.Duration { return w.Snapshot }},
		"links":    {func(w *world) { w.net.MinDelay, w.net.MaxDelay = long, long }, func(w chart.Waits) time.Duration { return w.Transit }},
		"disks": {func(w *world) {
			for _, n := range w.nodes {
				cache, _ := simplelru.NewLRU[cluster.FileID, bool](1, nil)
				n.disk = &testDisk{p: n.process, gate: gate.New(n.process, 1), cache: cache, each: long, misses: new(int)}
			}
		}, func(w chart.Waits) time.Duration { return w.Disk }},
	} {
		w := newWorld(8, 6, 4)
		w.addWalks("cold", 20, 1, 100, 0)
		w.run(t, func() {
			c.cause(w)
			began := w.Now()
			cost, _ := w.nodes[0].mustChart(request("cold", 10))
			if total := cost.Waits.Total(); total < long || total > w.Now()-began || c.part(cost.Waits) < total*8/10 {
				w.Failf("%s: it took %v, and says %+v", name, w.Now()-began, cost.Waits)
			}
		})
	}
}
