package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A burst on one farm would queue on the three holders of a span. So each stripe of the span keeps only one copy there,
// its anchor, and has the other two in the next two cells:
//
//	           own cell   next cell   the one after
//	stripe 1   A . .      . B .       . . C           A, B and C are the failure domains
//	stripe 2   . B .      . . C       A . .
//	stripe 3   . . C      A . .       . B .
//
// The anchor also has the span's other slices, so runs that overlap can still be merged on one node. The spans before and
// after lie on the other halves of those cells. With only two cells, the third copy stays in the span's own.

// orders are all in which a trio's nodes can take the stripes.
var orders = [...][cluster.Stripes]int{{1, 2, 0}, {2, 0, 1}, {0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {2, 1, 0}}

// HasStripes reports whether the slices of a group's window may lie by their stripes.
func (l *Layout) HasStripes(group cluster.GroupID, window int64) bool {
	return l.Holders.isStriped(place{group: group, window: l.Holders.Pivot(window)})
}

// StripeOf returns the stripe by which a file lies, or zero if it lies with its span. A slice that is not yet due in its
// stripe stays there if it was made there, which is for the sake of the runs that it overlaps.
func (l *Layout) StripeOf(ref *cluster.FileRef, window int64, e cluster.Extent) cluster.Stripe {
	if !l.HasStripes(ref.ID.Group, window) || ref.ID.Kind() != cluster.SliceFile {
		return 0
	}
	stripe := ref.SpanAt(window).StripeOf(e.FirstSeries, e.LastSeries)
	if stripe == 0 || ref.StripeAt(window, e, l.SliceNanos) != 0 {
		return stripe
	}
	strangers := func(to cluster.Stripe) int {
		return len(except(ref.Holders, l.Holders.byRule(place{ref.ID.Group, window, to})))
	}
	if toSpan := strangers(0); toSpan > 0 && strangers(stripe) < toSpan {
		return stripe
	}
	return 0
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

// deal gives each stripe one node of each half, so that as many as can span the domains.
func (h *Holders) deal(halves [cluster.Copies][]cluster.NodeID) (best [cluster.Stripes][cluster.Copies]cluster.NodeID) {
	most := -1
	for _, second := range orders {
		for _, third := range orders {
			var dealt [cluster.Stripes][cluster.Copies]cluster.NodeID
			sound := 0
			for s := range dealt {
				dealt[s] = [...]cluster.NodeID{halves[0][s], halves[1][second[s]], halves[2][third[s]]}
				if dealt[s][0] != dealt[s][2] && h.enough(dealt[s][:]) {
					sound++
				}
			}
			if sound == len(dealt) {
				return dealt
			}
			if sound > most {
				best, most = dealt, sound
			}
		}
	}
	return best
}

// inStripe returns the holders of a stripe, of which one is a holder of its span.
func (h *Holders) inStripe(at place) []cluster.NodeID {
	halves := h.reach(at.group, sideInCell(at))
	dealt := h.deal(halves)[at.stripe-1]
	own, wanted := h.inCell(place{group: at.group, window: at.window}), except(dealt[:], h.exceptedBeside(at))
	switch exception, ok := h.exceptions[at]; {
	case h.onReturn != nil:
		wanted = h.onReturn.byRule(at)
	case ok:
		wanted = exception
	case len(wanted) < len(dealt): // that copy stays with the span
		wanted = append(except(wanted, halves[0]), own...)
	}
	kept := h.take(nil, wanted)
	if len(own) > 0 && len(except(kept, own)) == len(kept) {
		// The anchor is lost or has given the span away. The node that has taken its place there does so here too.
		others, anchors := except(kept, halves[0]), slices.Concat(except(own, halves[0]), own)
		fitting := max(0, slices.IndexFunc(anchors, func(n cluster.NodeID) bool { return h.fits(others, n) }))
		wanted = slices.Concat(anchors[fitting:fitting+1], others)
	}
	return h.withStandIns(at, wanted)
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
