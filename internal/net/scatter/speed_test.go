package scatter

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/sim"
)

// withReports calls f with a Session of node 1, which has heard the loads of nodes 2 to 4.
func withReports(t *testing.T, loads [7]liveness.Load, f func(*Session, *zones)) {
	t.Helper()
	w, z := sim.NewWorld(1), &zones{loads: loads}
	net := w.NewNetwork()
	var peers *liveness.Table
	for id := cluster.NodeID(4); id >= 1; id-- {
		peers = liveness.New(liveness.Config{Runtime: w.Main(), Net: net.Attach(id, w.Main()), Cores: 4, Load: func() liveness.Load { return z.loads[id] }})
	}
	err := w.Run(func() {
		for id := cluster.NodeID(2); id <= 4; id++ {
			_ = peers.Ping(context.Background(), id)
		}
		f(New(w.Main(), peers).NewSession(nil), z)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWorkGoesToTheCopyThatWillFinishFirst(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		load        liveness.Load // of node 2
		sites       Sites
		work        time.Duration // of all 100 tasks
		least, most int           // of them, on node 2
	}{
		"an older release":             {work: 6000 * ms, least: 32, most: 35},
		"it has twice the cores":       {load: liveness.Load{Cores: 8}, work: 6000 * ms, least: 48, most: 52},
		"half of its turns are stolen": {load: liveness.Load{Cores: 4, Stolen: 50}, work: 6000 * ms, least: 18, most: 21},
		"that, and the work is short":  {load: liveness.Load{Cores: 4, Stolen: 50}, work: 100 * ms},
		"it is warm, and a bit busy":   {load: liveness.Load{Work: 32 * ms}, sites: Sites{Last: 2}, work: ms, least: 100, most: 100},
		"it is warm, and very busy":    {load: liveness.Load{Work: 400 * ms}, sites: Sites{Last: 2}, work: ms},
		"that, and it has made copies": {load: liveness.Load{Work: 400 * ms}, sites: Sites{Last: 2, Copies: true}, work: ms, least: 100, most: 100},
	} {
		withReports(t, [7]liveness.Load{2: tc.load}, func(s *Session, z *zones) {
			tasks := make([]Task, 100)
			for i := range tasks {
				at := tc.sites
				at.Nodes, at.Near = []cluster.NodeID{2, 3, 4}, 3
				tasks[i] = Task{Sites: &at, Work: tc.work / 100}
			}
			if err := s.Run(context.Background(), z, tasks); err != nil || z.sent[2] < tc.least || z.sent[2] > tc.most {
				t.Errorf("%s: the nodes got %v tasks: %v", name, z.sent[2:5], err)
			}
		})
	}
}

func TestWorkIsNotJoinedOntoABusyOrSlowNode(t *testing.T) {
	for load, want := range map[liveness.Load]bool{{}: false, {Work: 20 * time.Millisecond}: false, {Work: 200 * time.Millisecond}: true, {Stolen: 50}: true} {
		withReports(t, [7]liveness.Load{2: load}, func(s *Session, _ *zones) {
			if got := s.Lags([]cluster.NodeID{2}, AnyOf([]cluster.NodeID{2, 3}), AnyOf([]cluster.NodeID{2, 4})); got != want {
				t.Errorf("at %+v: got %t", load, got)
			}
		})
	}
}
