package placement

import "github.com/shardline/shardline/internal/model/cluster"

// leastNodesForSpans is the smallest cluster in which a span's windows lie together. With fewer nodes, any two sets of
// holders meet, and it takes up to four to keep a series off each node.
const leastNodesForSpans = 2 * cluster.Copies

// windowsTogether returns how many windows in a row have the same holders.
func windowsTogether(t *cluster.Topology) int64 {
	if t.Has(cluster.Version7) && Members(t) >= leastNodesForSpans {
		return cluster.SpanStep
	}
	return 1
}

// Pivot returns the window whose holders a window has. The rule and the topology's exceptions know only those.
func (h *Holders) Pivot(window int64) int64 { return cluster.SpanAround(window, h.together).Pivot() }

// Before returns the latest window before this one that lies on the other side.
func (h *Holders) Before(window int64) int64 { return cluster.SpanAround(window, h.together).First - 1 }

// beside returns the pivots of the spans before and after each span that a pivot stands for.
func (h *Holders) beside(pivot int64) (pivots []int64) {
	for length := h.together; length <= cluster.WidestSpan; length *= cluster.SpanStep {
		span := cluster.SpanAround(pivot, length)
		if span.Pivot() != pivot || length > 1 && h.together == 1 {
			break
		}
		before, after := cluster.SpanAround(span.First-1, length), cluster.SpanAround(span.Last()+1, length)
		pivots = append(pivots, before.Pivot(), after.Pivot())
	}
	return pivots
}

// neighbours returns the holders of the spans beside a place, some of them more than once.
func (h *Holders) neighbours(at place) (nodes []cluster.NodeID) {
	for _, pivot := range h.beside(at.window) {
		nodes = append(nodes, h.byRule(place{group: at.group, window: pivot})...)
	}
	return nodes
}

// byPivot joins the shares that lie together.
func (h *Holders) byPivot(shares []Share) (joined []Share) {
	index := map[place]int{}
	for _, s := range shares {
		s.Window = h.Pivot(s.Window)
		if at, seen := index[place{group: s.Group, window: s.Window}]; seen {
			joined[at].Bytes += s.Bytes
			for i, bytes := range s.Striped {
				joined[at].Striped[i] += bytes
			}
			joined[at].Confining = joined[at].Confining || s.Confining
		} else {
			index[place{group: s.Group, window: s.Window}] = len(joined)
			joined = append(joined, s)
		}
	}
	return joined
}
