package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Rooms is how many bytes of files each node could hold. One that is left out has no limit.
type Rooms map[cluster.NodeID]int64

// fullEnough is how full a small disk gets before it takes less than the others. Until then reads spread evenly.
const fullEnough = 0.6

// fairShares divides some bytes equally between nodes, but fills no disk past fullEnough, or past the whole cluster's
// fullness if that is more. It returns the bytes of the nodes that are so held back, and of each other.
func (r Rooms) fairShares(nodes []cluster.NodeID, bytes float64) (fair map[cluster.NodeID]float64, level float64) {
	room := func(n cluster.NodeID) float64 {
		if known, ok := r[n]; ok {
			return float64(known)
		}
		return bytes / fullEnough
	}
	var all float64
	for _, n := range nodes {
		all += room(n)
	}
	fullness, fair := max(fullEnough, bytes/max(1, all)), map[cluster.NodeID]float64{}
	smallestFirst := slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.NodeID) int { return cmp.Compare(room(a), room(b)) })
	for i, n := range smallestFirst {
		level = bytes / float64(len(nodes)-i)
		if fullness*room(n) >= level {
			break
		}
		fair[n] = float64(fullness * room(n))
		bytes -= fair[n]
	}
	return fair, level
}

// heed makes each small disk look so much fuller that it is too full when it has tooFull times its fair share.
func (b *balancer) heed(rooms Rooms) {
	fair, level := rooms.fairShares(b.nodes, b.mean*float64(len(b.nodes)))
	if len(fair) == 0 {
		return
	}
	b.mean, b.slack = level, (evenEnough-1)*level // the holders of the neighbouring spans cannot take their part
	for n, bytes := range fair {
		b.load[n] += float64(tooFull * (level - bytes))
	}
}
