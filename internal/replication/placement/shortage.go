package placement

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Shortage has the nodes that are short of space, with a higher number for a worse shortage. Unlike the topology, it is
// only what one node has heard.
type Shortage map[cluster.NodeID]uint8

// Around returns the layout that goes round the nodes of a shortage.
func (l *Layout) Around(short Shortage) *Layout {
	if maps.Equal(short, l.Holders.short) {
		return l
	}
	next, holders := *l, *l.Holders
	next.Holders, holders.short = &holders, short
	return &next
}

// Of returns the nodes that should hold a group's new files for a window. For a file that exists, see Layout.Wanted.
func (h *Holders) Of(group cluster.GroupID, window int64) []cluster.NodeID {
	return h.goRound(h.byRule(group, window), place{group, window}, nil)
}

// goRound gives a stand-in to each holder that is short of space, unless it is among those that have the file already.
// A stand-in has the file or else more space, and leaves the copies in as many domains.
func (h *Holders) goRound(holders []cluster.NodeID, at place, have []cluster.NodeID) []cluster.NodeID {
	for i, node := range holders {
		if h.short[node] == 0 || slices.Contains(have, node) {
			continue
		}
		others := without(holders, node)
		shortage := func(n cluster.NodeID) int {
			if slices.Contains(have, n) {
				return -1
			}
			return int(h.short[n])
		}
		for _, n := range rank(h.nodes, hash(uint64(at.group), uint64(at.window)), len(h.nodes)) {
			if shortage(n) < shortage(holders[i]) && h.fits(others, n) {
				holders[i] = n
			}
		}
	}
	return holders
}
