package scatter

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/sim"
)

func TestACoverAlwaysTakesTheNodeWithMostTasksLeft(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := 3 + rng.IntN(60)
		var c cover
		var left [][]int32
		for range rng.IntN(200) {
			var some []int32
			for _, node := range rng.Perm(nodes)[:1+rng.IntN(3)] {
				some = append(some, int32(node))
			}
			c.add(some)
			left = append(left, some)
		}
		for _, node := range c.solve(func(node int32) uint64 { return mix(seed, cluster.NodeID(node)) }) {
			counts := make([]int, nodes)
			for _, n := range slices.Concat(left...) {
				counts[n]++
			}
			if counts[node] == 0 || counts[node] < slices.Max(counts) {
				t.Fatalf("seed %d: took a node with %d tasks, beside one with %d", seed, counts[node], slices.Max(counts))
			}
			left = slices.DeleteFunc(left, func(some []int32) bool { return slices.Contains(some, node) })
		}
		if len(left) > 0 {
			t.Fatalf("seed %d: %d tasks have no node", seed, len(left))
		}
	}
}

// zones is six nodes, of which 1 and 4 are in the first domain, and so on. It counts the tasks that each is sent.
type zones struct {
	loads [7]liveness.Load
	sent  [7]int
}

func (z *zones) Withdraw(int32) bool { return false }

func (z *zones) Request(id cluster.NodeID, tasks []int32) func(context.Context) (*Reply, error) {
	z.sent[id] += len(tasks)
	return func(context.Context) (*Reply, error) { return &Reply{Accept: func(int) error { return nil }}, nil }
}

func TestARoundKeepsToFewNodesInItsOwnDomain(t *testing.T) {
	const ms = time.Millisecond
	spanning, abroad := [][]cluster.NodeID{{2, 3, 4}, {4, 5, 6}}, [][]cluster.NodeID{{2, 3}, {3, 5}, {6, 3}}
	cold := liveness.Load{Cold: true}
	for name, tc := range map[string]struct {
		copies [][]cluster.NodeID
		work   time.Duration // of all 60 tasks
		loads  [7]liveness.Load
		calls  int
		all    cluster.NodeID // gets every task
		none   cluster.NodeID
	}{
		"short work":                      {copies: spanning, work: 8 * ms, calls: 1, all: 4},
		"another domain has a better one": {copies: [][]cluster.NodeID{{1, 2, 3}, {2, 4, 6}}, work: 8 * ms, calls: 2, none: 2},
		"no copy in its domain":           {copies: abroad, work: 8 * ms, calls: 1, all: 3},
		"a passing queue":                 {copies: spanning, work: 4 * ms, loads: [7]liveness.Load{4: {Work: 5 * ms}}, calls: 1, all: 4},
		"a real queue":                    {copies: spanning, work: 4 * ms, loads: [7]liveness.Load{4: {Work: 40 * ms}}, calls: 2, none: 4},
		"long work":                       {copies: spanning, work: 300 * ms, calls: 5},
		"caches are missing":              {copies: spanning, work: 4 * ms, loads: [7]liveness.Load{1: cold}, calls: 5},
	} {
		w, topo := sim.NewWorld(1), &cluster.Topology{}
		for id := range cluster.NodeID(6) {
			topo.Nodes = append(topo.Nodes, cluster.Node{ID: id + 1, Domain: "abc"[id%3:][:1]})
		}
		net, z := w.NewNetwork(), &zones{loads: tc.loads}
		var peers *liveness.Table
		for id := cluster.NodeID(6); id >= 1; id-- {
			peers = liveness.New(liveness.Config{
				Runtime: w.Main(), Net: net.Attach(id, w.Main()),
				Load: func() liveness.Load { return z.loads[id] }, Topology: func() *cluster.Topology { return topo },
			})
		}
		err := w.Run(func() {
			for _, n := range topo.Nodes[1:] {
				_ = peers.Ping(context.Background(), n.ID)
			}
			tasks := make([]Task, 60)
			for i := range tasks {
				tasks[i] = Task{Sites: AnyOf(tc.copies[i%len(tc.copies)]), Work: tc.work / 60}
				tasks[i].Key = uint64(i + 1)
			}
			s := New(w.Main(), peers).NewSession(nil)
			if err := s.Run(context.Background(), z, tasks); err != nil || s.Calls != tc.calls || tc.all != 0 && z.sent[tc.all] != 60 || z.sent[tc.none] > 0 {
				w.Failf("the nodes got %v tasks in %d calls: %v", z.sent[1:], s.Calls, err)
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
