package holder

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// nearestInputs puts those of some nodes first that would have to fetch least for a merge.
func nearestInputs(m *manifest.Merge, nodes []cluster.NodeID) []cluster.NodeID {
	lacking := func(node cluster.NodeID) (bytes int64) {
		for _, input := range m.Inputs {
			if !input.Offloaded() && !slices.Contains(input.Holders, node) {
				bytes += input.Size
			}
		}
		return bytes
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.NodeID) int { return cmp.Compare(lacking(a), lacking(b)) })
}
