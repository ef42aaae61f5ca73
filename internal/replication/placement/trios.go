package placement

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Where devices are placed by a label, the nodes form trios that span the failure domains. Two trios in a row are a cell,
// and an odd one joins the last cell. A group has its windows on its own trio and the next of its cell, and its
// replicas on one half of those: see sidesInCell.
//
// A dead node keeps its place, and its copies go to stand-ins all over the cluster. Handing them to one node would
// make that the only taker of a repair. Nodes in no trio are stand-ins too, and take exceptions.

// leastTrios make two cells. With one, a cell would be the cluster.
const leastTrios = 4

// cellOf returns the cell of one of so many trios.
func cellOf(trio, trios int) int { return min(trio/2, trios/2-1) }

// nextTrio returns the next of the same cell.
func nextTrio(trio, trios int) int {
	if cell := cellOf(trio, trios); trio+1 == trios || cellOf(trio+1, trios) != cell {
		return 2 * cell
	}
	return trio + 1
}

// CellCount returns how many cells a cluster has, or zero.
func CellCount(t *cluster.Topology) int {
	if t.Cells == nil {
		return 0
	}
	return len(t.Cells.Trios) / 2
}

// CellOf returns a group's cell, or zero if there are none.
func CellOf(t *cluster.Topology, group cluster.GroupID) int {
	if CellCount(t) == 0 {
		return 0
	}
	return cellOf(int(t.Cells.TrioOf[group]), len(t.Cells.Trios))
}

// CellOfNode returns a node's cell, or -1.
func CellOfNode(t *cluster.Topology, node cluster.NodeID) int {
	if t.Cells != nil {
		for i, trio := range t.Cells.Trios {
			if slices.Contains(trio, node) {
				return cellOf(i, len(t.Cells.Trios))
			}
		}
	}
	return -1
}

// trioOf returns where a group's replicas belong, or nil if they may be anywhere.
func trioOf(t *cluster.Topology, domain domains, group cluster.GroupID) []cluster.NodeID {
	if CellCount(t) == 0 || group == cluster.ControlGroup {
		return nil
	}
	return sidesInCell(t.Cells, domain, group, false)[0]
}

// FormCells makes the trios of an unpublished topology follow its nodes, with few changes, and reports whether there were any.
func FormCells(t *cluster.Topology) bool {
	if t.Cells == nil {
		return false
	}
	old := *t.Cells
	trios := formTrios(t)
	// The last trios take the places of those that have ended, so that the other cells stay as they are.
	places := make([]int, len(trios))
	for i := range places {
		places[i] = i
	}
	for i := len(trios) - 1; i >= 0; i-- {
		if last := len(trios) - 1; trios[i] == nil {
			trios[i], places[i] = trios[last], places[last]
			trios, places = trios[:last], places[:last]
		}
	}
	t.Cells.Trios, t.Cells.TrioOf = nil, nil
	if len(trios) >= leastTrios && len(trios) <= len(t.Groups) && t.Cells.PlaceBy != "" {
		t.Cells.Trios, t.Cells.TrioOf = trios, seatGroups(old.TrioOf, places, len(t.Groups))
	}
	return len(old.Trios)+len(t.Cells.Trios) > 0 && !reflect.DeepEqual(old, *t.Cells)
}

// former forms trios.
type former struct {
	domain domains
	spread int
	free   []cluster.NodeID
}

// formTrios returns the old trios in their places, or nil for those that have ended, and then the new ones.
func formTrios(t *cluster.Topology) (trios [][]cluster.NodeID) {
	f := former{domain: domainsOf(t), free: activeNodes(t)}
	for _, trio := range t.Cells.Trios {
		f.free = slices.DeleteFunc(f.free, func(n cluster.NodeID) bool { return slices.Contains(trio, n) })
		trios = append(trios, slices.DeleteFunc(slices.Clone(trio), func(n cluster.NodeID) bool {
			return !t.Stores(n) && t.Node(n).State != cluster.Dead
		}))
	}
	f.spread = f.domain.span(append(slices.Concat(trios...), f.free...))
	for i, trio := range trios {
		for !f.canSpan(trio) { // the cluster has gained a domain
			at := slices.IndexFunc(trio, func(n cluster.NodeID) bool { return f.domain.count(trio, n) > 1 })
			f.free = append(f.free, trio[at])
			trio = slices.Delete(trio, at, at+1)
		}
		trios[i] = trio
	}
	short := func(trio []cluster.NodeID) bool { return trio != nil && len(trio) < cluster.Copies }
	for {
		for i, trio := range trios {
			if short(trio) {
				trios[i] = f.fill(trio, trios)
			}
		}
		at := slices.IndexFunc(trios, short)
		if at < 0 {
			break
		}
		f.free, trios[at] = append(f.free, trios[at]...), nil // its nodes may complete the others
	}
	for len(f.free) >= cluster.Copies {
		tried := slices.Clone(trios)
		for i := range trios {
			tried[i] = slices.Clone(trios[i])
		}
		trio := f.fill(nil, tried)
		if len(trio) < cluster.Copies {
			break
		}
		trios = append(tried, trio)
	}
	return trios
}

// canSpan reports whether further nodes could give a trio all the domains that it needs.
func (f *former) canSpan(trio []cluster.NodeID) bool {
	return f.domain.span(trio)+cluster.Copies-len(trio) >= f.spread
}

// fill adds free nodes to a trio, from the domains that have the most of them. If none fits, it takes a node from
// another trio in which one does.
func (f *former) fill(trio []cluster.NodeID, others [][]cluster.NodeID) []cluster.NodeID {
	fits := func(n cluster.NodeID) bool { return f.canSpan(append(slices.Clip(trio), n)) }
	for len(trio) < cluster.Copies {
		plenty := make([]int, len(f.domain))
		for _, n := range f.free {
			plenty[f.domain[n]]++
		}
		slices.SortFunc(f.free, func(m, n cluster.NodeID) int {
			return cmp.Or(cmp.Compare(plenty[f.domain[n]], plenty[f.domain[m]]), cmp.Compare(m, n))
		})
		at := slices.IndexFunc(f.free, fits)
		if at < 0 {
			if at = f.exchange(others, fits); at < 0 {
				break
			}
		}
		trio = append(trio, f.free[at])
		f.free = slices.Delete(f.free, at, at+1)
	}
	return trio
}

// exchange frees a wanted node of a whole trio, and returns its place in free, or -1.
func (f *former) exchange(trios [][]cluster.NodeID, wanted func(cluster.NodeID) bool) int {
	for _, trio := range trios {
		for i, n := range trio {
			if len(trio) < cluster.Copies || !wanted(n) {
				continue
			}
			if at := slices.IndexFunc(f.free, func(m cluster.NodeID) bool { return f.canSpan(append(without(trio, n), m)) }); at >= 0 {
				trio[i], f.free[at] = f.free[at], n
				return at
			}
		}
	}
	return -1
}

// seatGroups gives each trio as many groups as any other, give or take one. places has each trio's former number.
// Groups that follow each other stay together where they can, as they tend to have the same label's values.
func seatGroups(old []uint16, places []int, groups int) []uint16 {
	seats, counts := make([]uint16, groups), make([]int, len(places))
	least, spare := groups/len(places), groups%len(places)
	var unseated []int
	for g := range seats {
		trio := -1
		if g < len(old) {
			trio = slices.Index(places, int(old[g]))
		}
		if trio < 0 || counts[trio] > least || counts[trio] == least && spare == 0 {
			unseated = append(unseated, g)
			continue
		}
		if counts[trio] == least {
			spare--
		}
		seats[g] = uint16(trio)
		counts[trio]++
	}
	for trio, count := range counts {
		wanted := least
		if count <= least && spare > 0 {
			wanted, spare = least+1, spare-1
		}
		for ; count < wanted; count++ {
			seats[unseated[0]], unseated = uint16(trio), unseated[1:]
		}
	}
	return seats
}

// sidesInCell returns a group's trio and the next, with some nodes exchanged. So four nodes share files with each, and
// can send them after its loss, while two nodes still have all files of the cell.
// A busy group's nodes also leave their other groups to different neighbours. Each trio makes the same exchanges, so all
// nodes have as many replicas.
func sidesInCell(cells *cluster.Cells, domain domains, group cluster.GroupID, away bool) [2][]cluster.NodeID {
	trio := int(cells.TrioOf[group])
	if away {
		trio = awayTrio(trio, len(cells.Trios))
	}
	return exchanged(cells.Trios[trio], cells.Trios[nextTrio(trio, len(cells.Trios))], domain, seatOf(cells, group))
}

// seatOf returns a group's number among those of its trio.
func seatOf(cells *cluster.Cells, group cluster.GroupID) (seat int) {
	for _, other := range cells.TrioOf[:group] {
		if other == cells.TrioOf[group] {
			seat++
		}
	}
	return seat
}

// exchanged returns two trios after the exchanges of a seat.
func exchanged(own, next []cluster.NodeID, domain domains, seat int) [2][]cluster.NodeID {
	own, next = slices.Clone(own), slices.Clone(next)
	for i, n := range own { // nodes of one domain face each other
		if j := slices.IndexFunc(next, func(m cluster.NodeID) bool { return domain[m] == domain[n] }); j >= 0 && domain[next[i]] != domain[n] {
			next[i], next[j] = next[j], next[i]
		}
	}
	for i := 1; i < len(own); i++ {
		if spans := domain.span(own) + domain.span(next); seat>>i&1 != 0 {
			if own[i], next[i] = next[i], own[i]; domain.span(own)+domain.span(next) < spans {
				own[i], next[i] = next[i], own[i]
			}
		}
	}
	return [2][]cluster.NodeID{own, next}
}

// sideInCell returns the half of its cell on which a pivot lies.
func sideInCell(at place) uint64 { return (uint64(at.window) ^ uint64(at.group)) & 1 }

// inCell returns the holders of a group's pivot.
func (h *Holders) inCell(at place) []cluster.NodeID {
	if h.onReturn != nil {
		return h.withStandIns(at, h.onReturn.byRule(at))
	}
	return h.withStandIns(at, slices.Concat(h.exceptions[at], sidesInCell(h.cells, h.domain, at.group, h.away[at])[sideInCell(at)]))
}

// take adds the first of some nodes that are active and fit, until there are enough.
func (h *Holders) take(chosen, nodes []cluster.NodeID) []cluster.NodeID {
	for chosen = slices.Grow(chosen, h.copies-len(chosen)); len(chosen) < h.copies; {
		at := slices.IndexFunc(nodes, func(n cluster.NodeID) bool { return h.active[n] && h.fits(chosen, n) })
		if at < 0 {
			break
		}
		chosen = append(chosen, nodes[at])
	}
	return chosen
}

// withStandIns returns those of the wanted nodes that can serve, and others for the rest. The stand-ins of one side
// are never the holders or the stand-ins of the other, while there are any others.
func (h *Holders) withStandIns(at place, wanted []cluster.NodeID) []cluster.NodeID {
	chosen := h.take(nil, wanted)
	if len(chosen) == h.copies {
		return chosen
	}
	h.split.Do(h.drawSides)
	side, seed := sideInCell(at), hash(uint64(at.group), uint64(at.window))+uint64(at.stripe)
	opposite, outside := sidesInCell(h.cells, h.domain, at.group, h.away[at])[1-side], rank(h.sides[at.group][side], seed, len(h.nodes))
	if h.striping {
		ours, theirs := h.reach(at.group, side), h.reach(at.group, 1-side)
		opposite, outside = slices.Concat(opposite, slices.Concat(theirs[:]...)), slices.Concat(outside, slices.Concat(ours[:]...))
	}
	if chosen = h.take(chosen, slices.Concat(wanted, except(outside, opposite))); len(chosen) < h.copies {
		chosen = h.take(chosen, slices.Concat(wanted, rank(h.nodes, seed, len(h.nodes))))
	}
	return chosen
}

// gather moves a replica to its group's trio.
func (p *planner) gather(id cluster.GroupID) bool {
	g, trio := p.t.Group(id), trioOf(p.t, p.domain, id)
	if len(g.Leaving) > 0 || trio == nil {
		return false
	}
	for _, old := range slices.Backward(g.Replicas) {
		if slices.Contains(trio, old) {
			continue
		}
		keep := without(g.Replicas, old)
		if n := p.best(id, keep); slices.Contains(trio, n) && p.domain.span(append(keep, n)) >= p.domain.span(g.Replicas) {
			return p.replace(id, old, n)
		}
	}
	return false
}
