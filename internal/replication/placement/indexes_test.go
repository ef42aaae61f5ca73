package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// fullnessOf is the plain model: each group's index against the share of its poorest live replica.
func fullnessOf(top *cluster.Topology, x *Indexes) []float64 {
	all := make([]float64, len(top.Groups))
	for g, group := range top.Groups {
		for _, n := range group.Replicas {
			if !top.Node(n).Gone() {
				all[g] = max(all[g], float64(x.Bytes[cluster.GroupID(g)])*float64(HomeReplicasOn(top, n)+1)/float64(x.Memory[n]))
			}
		}
	}
	return all
}

func settleWithin(top *cluster.Topology, x *Indexes) {
	for Rebalance(top, x, nil, 2, anyGroup) {
		for _, id := range top.GroupIDs() {
			top.SetGroup(id, cluster.Group{Replicas: top.Group(id).Replicas})
		}
	}
}

func TestNoRebuildOverfillsAnIndex(t *testing.T) {
	held, whole := 0, 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := 4 + rng.IntN(12)
		top := layout(nodes, []int{3, nodes}[rng.IntN(2)])
		x := &Indexes{Bytes: map[cluster.GroupID]int64{}, Memory: map[cluster.NodeID]int64{}}
		for _, n := range top.Nodes {
			x.Memory[n.ID] = int64(1e6 * (HomeReplicasOn(top, n.ID) + 1) * (1 + rng.IntN(5)/4))
		}
		level := 0.2 + 0.8*rng.Float64()
		for g := range cluster.GroupID(len(top.Groups)) {
			x.Bytes[g] = int64(1e6 * level * (0.8 + 0.2*rng.Float64()))
		}
		before, lost := fullnessOf(top, x), rng.Perm(nodes)[:1+rng.IntN(nodes/3)]
		for _, i := range lost {
			top.Nodes[i].State = []cluster.NodeState{cluster.Dead, cluster.Draining}[seed%2]
		}
		settleWithin(top, x)
		for g, after := range fullnessOf(top, x) {
			if after > max(fullest, before[g]) {
				t.Fatalf("seed %d: group %d went from %.2f to %.2f", seed, g, before[g], after)
			}
		}
		lacking := 0
		for _, group := range top.Groups {
			lacking += cluster.Copies
			for _, n := range group.Replicas {
				if top.Stores(n) {
					lacking--
				}
			}
		}
		if got := Unplaced(top, x); got != lacking || lacking > 0 && level < 0.4 {
			t.Fatalf("seed %d: at %.2f, %d replicas are lacking, and %d are reported", seed, level, lacking, got)
		}
		held, whole = held+min(lacking, 1), whole+1-min(lacking, 1)
		for _, i := range lost {
			top.Nodes[i].State = cluster.Active
		}
		settleWithin(top, nil)
		for _, group := range top.Groups {
			checkCopies(t, top, group.Replicas)
		}
	}
	if held < 50 || whole < 50 {
		t.Errorf("%d rebuilds were held back, and %d whole", held, whole)
	}
}
