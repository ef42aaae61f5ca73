package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A burst on one farm would queue on the three holders of a span. So only two of them, its anchors, have all of it. The
// third copy of each stripe lies in another cell:
//
//	           own cell   next cell   the one after
//	stripe 1   A B C      . . .       . . .           A, B and C are the failure domains
//	stripe 2   A B .      . . C       . . .
//	stripe 3   A B .      . . .       . . C
//
// A formula may take any of a span's series, and runs that overlap are merged on one node. Both need a node with all
// the slices, also while one is down. The spans before and after lie on the other halves of those cells, and the
// domains take turns. With only two cells, the third stripe stays in the span's own.

// StripeOf returns the stripe by which a file lies, or zero if it lies with its span.
func (l *Layout) StripeOf(ref *cluster.FileRef, window int64, e cluster.Extent) cluster.Stripe {
	if !l.Holders.isStriped(place{group: ref.ID.Group, window: l.Holders.Pivot(window)}) {
		return 0
	}
	return ref.StripeAt(window, e, l.SliceNanos)
}

// OfStripe is Of for the files of one stripe.
func (h *Holders) OfStripe(group cluster.GroupID, window int64, stripe cluster.Stripe) []cluster.NodeID {
	at := place{group, window, stripe}
	return h.goRound(h.byRule(at), at, nil, false)
}

// isStriped takes a place whose window is a pivot. A span that has confined a series has no stripes, since those meet
// the holders of all others on its side.
func (h *Holders) isStriped(at place) bool {
	at.stripe = 0
	return h.striping && !h.away[at] && !h.unstriped[at]
}

// reach returns one half of each of the cells in which a group's stripes lie, its own first.
func (h *Holders) reach(group cluster.GroupID, side uint64) (halves [cluster.Copies][]cluster.NodeID) {
	own, trios, seat := int(h.cells.TrioOf[group]), len(h.cells.Trios), seatOf(h.cells, group)
	pairs := append(make([]int, 0, 2*cluster.Copies), own, nextTrio(own, trios))
	for trio := (own + 1) % trios; trio != own && len(pairs) < cap(pairs); trio = (trio + 1) % trios {
		if trio != pairs[1] {
			pairs = append(pairs, trio)
		}
	}
	for i := range halves {
		if halves[i] = halves[0]; 2*i+1 < len(pairs) {
			halves[i] = exchanged(h.cells.Trios[pairs[2*i]], h.cells.Trios[pairs[2*i+1]], h.domain, seat)[side]
		}
	}
	return halves
}

// inTurn orders a half of a cell, beginning with the node that has the third copies of a window.
func (h *Holders) inTurn(half []cluster.NodeID, window int64) []cluster.NodeID {
	sorted := slices.SortedFunc(slices.Values(half), func(m, n cluster.NodeID) int {
		return cmp.Or(cmp.Compare(h.domain[m], h.domain[n]), cmp.Compare(m, n))
	})
	const lasts = 2 * cluster.SpanStep // a span on each side, so that the disks are even after each turn
	turn := uint64(cluster.SpanAround(window, lasts).First/lasts) % uint64(len(sorted))
	return slices.Concat(sorted[turn:], sorted[:turn])
}

// third returns which of a span's holders is no anchor. A node that has taken another's place has taken its part too.
func (h *Holders) third(span place, own, usual []cluster.NodeID) cluster.NodeID {
	third := h.inTurn(usual, span.window)[0]
	if exception := h.exceptions[span]; len(exception) == len(usual) && !slices.Contains(exception, third) {
		if excepted := exception[slices.Index(usual, third)]; !slices.Contains(usual, excepted) {
			third, usual = excepted, exception
		}
	}
	if slices.Contains(own, third) {
		return third
	}
	others := slices.Concat(except(own, usual), own)
	return others[max(0, slices.IndexFunc(others, func(n cluster.NodeID) bool { return h.domain[n] == h.domain[third] }))]
}

// inStripe returns the holders of a stripe.
func (h *Holders) inStripe(at place) []cluster.NodeID {
	span := place{group: at.group, window: at.window}
	own, halves := h.inCell(span), h.reach(at.group, sideInCell(at))
	if len(own) < cluster.Copies {
		return own
	}
	third := h.third(span, own, halves[0])
	far := except(h.inTurn(halves[at.stripe-1], at.window), slices.Concat(own, halves[0], h.exceptedBeside(at)))
	if h.onReturn != nil {
		far = h.onReturn.byRule(at)
	}
	holders := h.take(without(own, third), slices.Concat(h.exceptions[at], far))
	lost := func(n cluster.NodeID) bool {
		return !h.active[n] && !slices.Contains(halves[0], n) && h.fits(holders, n)
	}
	if len(holders) < len(own) && slices.ContainsFunc(far, lost) { // its copies go all over the cluster
		return h.withStandIns(at, holders)
	}
	return h.take(holders, []cluster.NodeID{third})
}

// exceptedBeside returns the nodes to which exceptions give the spans before and after a place.
func (h *Holders) exceptedBeside(at place) (nodes []cluster.NodeID) {
	if len(h.exceptions) == 0 {
		return nil
	}
	for _, pivot := range h.beside(at.window) {
		for stripe := range cluster.Stripe(1 + cluster.Stripes) {
			nodes = append(nodes, h.exceptions[place{at.group, pivot, stripe}]...)
		}
	}
	return nodes
}

// except returns a new list of the nodes that are not among some.
func except(nodes, some []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.NodeID) bool { return slices.Contains(some, n) })
}
