package placement

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func bytesByNode(top *cluster.Topology, shares []Share) map[cluster.NodeID]float64 {
	h, load := NewHolders(top), map[cluster.NodeID]float64{}
	for _, s := range shares {
		for _, n := range h.Of(s.Group, s.Window) {
			load[n] += float64(s.Bytes)
		}
	}
	return load
}

func TestSmallDisksTakeLessOnlyOnceTheyFill(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := []int{12, 18, 24, 48}[seed/2]
		top := []func(int, int) *cluster.Topology{layout, placedLayout}[seed%2](nodes, 3)
		shares := fleetShares(rng, top, 4000)
		var mean float64
		for _, bytes := range bytesByNode(top, shares) {
			mean += bytes / float64(nodes)
		}
		roomsOf := func(small float64) Rooms {
			rooms := Rooms{}
			for i, n := range top.Nodes {
				if rooms[n.ID] = int64(10 * mean); i < 3 {
					rooms[n.ID] = int64(small * mean)
				}
			}
			return rooms
		}
		if !reflect.DeepEqual(Balance(top, shares, roomsOf(2)), Balance(top, shares, nil)) {
			t.Errorf("seed %d: files leave disks that are half empty", seed)
		}
		rooms, even := roomsOf(0.5+rng.Float64()/2), top.Next()
		even.Exceptions = Balance(top, shares, rooms)
		for n, bytes := range bytesByNode(even, shares) {
			if fullness := bytes / float64(rooms[n]); fullness > tooFull*fullEnough {
				t.Errorf("seed %d: node %d of %d is %.2f full", seed, n, nodes, fullness)
			}
		}
		if !reflect.DeepEqual(Balance(even, shares, rooms), even.Exceptions) {
			t.Errorf("seed %d: the cluster is not at rest", seed)
		}
		h := NewHolders(even)
		for _, s := range shares {
			checkCopies(t, even, h.Of(s.Group, s.Window))
		}
	}
}
