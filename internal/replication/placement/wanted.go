package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Wanted returns where a file of that window should be. All that moves files, or waits for them to move, goes by this.
// lacking are those of its holders that are known to have no sound copy.
func (l *Layout) Wanted(ref *cluster.FileRef, window int64, e cluster.Extent, lacking []cluster.NodeID) []cluster.NodeID {
	have, at := l.Having(ref, lacking), place{ref.ID.Group, window, l.StripeOf(ref, window, e)}
	wanted := l.wantedByRule(ref, at, len(have))
	if ref.Offloaded() {
		return wanted
	}
	return l.Holders.goRound(wanted, at, have, l.Holders.isInner(ref, window))
}

// Having returns those of a file's holders that are neither known to be lost nor to lack it.
func (l *Layout) Having(ref *cluster.FileRef, lacking []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(ref.Holders), func(n cluster.NodeID) bool { return !l.Serves(n) || slices.Contains(lacking, n) })
}

// HeedsLacking reports whether Wanted depends on what holders lack.
func (l *Layout) HeedsLacking() bool { return l.Holders.onReturn != nil || len(l.Holders.short) > 0 }

// wantedByRule returns the holders that a new file would get, but that an awaited node keeps its place while the file has enough
// other copies to outlast one more loss. And a change of label is about to rewrite nearly all files, so those that
// lie safely stay, unless it is held up.
func (l *Layout) wantedByRule(ref *cluster.FileRef, at place, copies int) []cluster.NodeID {
	h := l.Holders
	if l.Gathering() && l.Cells.Failure == "" && len(ref.Holders) == h.copies &&
		!slices.ContainsFunc(ref.Holders, func(n cluster.NodeID) bool { return !l.Node(n).Stores() }) && h.enough(ref.Holders) {
		return slices.Clone(ref.Holders)
	}
	wanted := h.byRule(at)
	if h.onReturn == nil || copies < l.DurableCopies() {
		return wanted
	}
	usual := h.onReturn.byRule(at)
	for _, n := range usual {
		if h.active[n] || !slices.Contains(ref.Holders, n) {
			continue
		}
		standIn := slices.IndexFunc(wanted, func(m cluster.NodeID) bool { return !slices.Contains(usual, m) && !slices.Contains(ref.Holders, m) })
		if len(wanted) < len(usual) {
			wanted = append(wanted, n)
		} else if standIn >= 0 {
			wanted[standIn] = n
		}
	}
	return wanted
}

// Serves reports whether a holder is not known to be lost. One that this topology lacks has only just joined.
func (l *Layout) Serves(node cluster.NodeID) bool {
	return int(node) > len(l.Nodes) || l.Nodes[node-1].State == cluster.Active || l.Nodes[node-1].State == cluster.Draining
}

// Beside returns the holders of a new slice, in a window whose slices lie on some nodes now. Those are the rule's, unless
// that would part the slice from the others, and the present ones can take it as safely.
func (l *Layout) Beside(present []cluster.NodeID, group cluster.GroupID, window int64, stripe cluster.Stripe) []cluster.NodeID {
	h := l.Holders
	wanted := h.Of(group, window)
	unfit := func(n cluster.NodeID) bool {
		return slices.Contains(wanted, n) || !slices.Contains(h.nodes, n) || h.short[n] > 0
	}
	if len(present) != len(wanted) || slices.ContainsFunc(present, unfit) || !h.enough(present) {
		return h.OfStripe(group, window, stripe)
	}
	return slices.Clone(present)
}
