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
	return h.OfStripe(group, window, 0)
}

// goRound gives a stand-in to each holder that is short of space, unless it is among those that have the file already.
// A stand-in has the file or else more space, and leaves the copies in as many domains.
//
// A series must stay spread, so a holder of the span before or after stands in only if two holders are short. With one,
// a file can be made without it. But it may take the slices of an inner window of a span: it then still lacks one of any five in a row.
func (h *Holders) goRound(holders []cluster.NodeID, at place, have []cluster.NodeID, inner bool) []cluster.NodeID {
	if h.countShort(holders) == 0 {
		return holders
	}
	apart, neighbours := h.standIns(at)
	if h.replaceShort(holders, have, apart); inner || h.countShort(holders) > 1 {
		h.replaceShort(holders, have, neighbours)
	}
	return holders
}

// isInner reports whether a file is a slice of just one window, which has the same holders as the one before and the one after.
func (h *Holders) isInner(ref *cluster.FileRef, window int64) bool {
	span := cluster.SpanAround(window, h.together)
	return ref.ID.Kind() == cluster.SliceFile && ref.Span == 0 && span.First < window && window < span.Last()
}

func (h *Holders) countShort(nodes []cluster.NodeID) (count int) {
	for _, node := range nodes {
		count += min(1, int(h.short[node]))
	}
	return count
}

func (h *Holders) replaceShort(holders, have, standIns []cluster.NodeID) {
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
		for _, n := range standIns {
			if shortage(n) < shortage(holders[i]) && h.fits(others, n) {
				holders[i] = n
			}
		}
	}
}

// standIns returns all nodes, best first, with those of the window's own side before the others. The neighbours hold the span
// before or after it, and take turns.
func (h *Holders) standIns(at place) (apart, neighbours []cluster.NodeID) {
	h.split.Do(h.drawSides)
	at.window = h.Pivot(at.window)
	side := uint64(at.window) & 1
	if h.cells != nil {
		side = sideInCell(at)
	}
	if neighbours = h.neighbours(at); h.striping {
		theirs := h.reach(at.group, 1-side)
		neighbours = append(neighbours, slices.DeleteFunc(slices.Concat(theirs[:]...), func(n cluster.NodeID) bool { return !h.active[n] })...)
	}
	slices.Sort(neighbours)
	neighbours = slices.Compact(neighbours)
	sides, seed := h.sides[at.group], hash(uint64(at.group), uint64(at.window))
	nodes := slices.Concat(rank(sides[side], seed, len(h.nodes)), rank(sides[1-side], seed, len(h.nodes)))
	nodes = except(nodes, neighbours)
	turn := uint64(at.window) / 2 % uint64(len(neighbours))
	return nodes, slices.Concat(neighbours[turn:], neighbours[:turn])
}
