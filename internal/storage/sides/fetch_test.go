package sides

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestTheNearestHolderBuildsLevels(t *testing.T) {
	topology := new(cluster.Topology)
	for i, domain := range []string{"a", "b", "c", "a", "d"} {
		topology.Nodes = append(topology.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Domain: domain})
	}
	for _, c := range []struct {
		self           cluster.NodeID
		holders, first []cluster.NodeID // first is those that are asked first for some slice
	}{
		{1, []cluster.NodeID{2, 4, 1}, []cluster.NodeID{1}},
		{1, []cluster.NodeID{2, 3, 4}, []cluster.NodeID{4}},
		{5, []cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 3}},
	} {
		first := map[cluster.NodeID]bool{}
		for checksum := range uint64(6) {
			order := builders(&cluster.FileRef{Holders: c.holders, Checksum: checksum}, c.self, topology)
			first[order[0]] = true
			if slices.Sort(order); !slices.Equal(order, slices.Sorted(slices.Values(c.holders))) {
				t.Errorf("node %d asks %v of the holders %v", c.self, order, c.holders)
			}
		}
		if got := slices.Sorted(maps.Keys(first)); !slices.Equal(got, c.first) {
			t.Errorf("of the holders %v, node %d first asks %v, want %v", c.holders, c.self, got, c.first)
		}
	}
}
