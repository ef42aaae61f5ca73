package placement

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// fleetShares deals devices to groups at random, and gives them 13 times as many windows as lie together.
func fleetShares(rng *rand.Rand, top *cluster.Topology, devices int) (shares []Share) {
	sizes := make([]int64, len(top.Groups))
	for range devices {
		sizes[rng.IntN(len(sizes))] += 60e6 + rng.Int64N(30e6)
	}
	for g, size := range sizes {
		for w := int64(0); w < 13*windowsTogether(top) && size > 0; w++ {
			shares = append(shares, Share{Group: cluster.GroupID(g), Window: 2900 + w, Bytes: size})
		}
	}
	return shares
}

func balanced(top *cluster.Topology, shares []Share) *cluster.Topology {
	top = top.Next()
	top.Exceptions = Balance(top, shares, nil)
	return top
}

func TestFullestDiskIsNearTheMean(t *testing.T) {
	checkFullestDisk(t, oldLayout)
	checkFullestDisk(t, layout)
}

func checkFullestDisk(t *testing.T, born func(nodes, domains int) *cluster.Topology) {
	for _, size := range [][2]int{{16, 40}, {16, 640}, {48, 40}, {100, 40}, {100, 4000}, {300, 750}, {1000, 2500}, {1000, 40_000}} {
		top := born(size[0], min(size[0], 50))
		shares := fleetShares(rand.New(rand.NewPCG(1, 0)), top, size[1])
		even := balanced(top, shares)
		before, after := NewHolders(top), NewHolders(even)
		load, total, moved := make([]float64, size[0]+1), 0.0, 0.0
		for _, s := range shares {
			holders := after.Of(s.Group, s.Window)
			checkCopies(t, even, holders)
			for _, n := range holders {
				load[n] += float64(s.Bytes)
				total += float64(s.Bytes)
				if !slices.Contains(before.Of(s.Group, s.Window), n) {
					moved += float64(s.Bytes)
				}
				if slices.Contains(after.Of(s.Group, s.Window+windowsTogether(top)), n) {
					t.Errorf("%v: node %d holds %+v and the next span", size, n, s)
				}
			}
		}
		if fullest := slices.Max(load) * float64(size[0]) / total; fullest > tooFull || moved > 0.15*total {
			t.Errorf("%v: the fullest disk has %.2f of the mean after moving %.0f%%", size, fullest, 100*moved/total)
		}
		if !reflect.DeepEqual(Balance(even, shares, nil), even.Exceptions) {
			t.Errorf("%v: a balanced cluster is not at rest", size)
		}
		if left := Balance(even, nil, nil); len(left) > 0 {
			t.Errorf("%v: %d exceptions outlive their files", size, len(left))
		}
	}
}

func TestExceptionsKeepCopiesApartAsMembersChange(t *testing.T) {
	exceptions := 0
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		top := layout(1+rng.IntN(20), 1+rng.IntN(6))
		shares := fleetShares(rng, top, 1+rng.IntN(5))
		for range 5 {
			top = balanced(top, shares).Next()
			exceptions += len(top.Exceptions)
			if n := &top.Nodes[rng.IntN(len(top.Nodes))]; rng.IntN(2) == 0 {
				n.State = cluster.NodeState(rng.IntN(4))
			} else {
				n.Domain = top.Nodes[rng.IntN(len(top.Nodes))].Domain
			}
			h := NewHolders(top)
			for _, s := range shares {
				checkCopies(t, top, h.Of(s.Group, s.Window))
			}
		}
	}
	if exceptions == 0 {
		t.Error("no cluster had an exception")
	}
}
