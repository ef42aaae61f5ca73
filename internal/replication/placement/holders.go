// Package placement decides which nodes hold which replicas and files. It does no I/O.
package placement

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// cycle is how many windows pass before the holders repeat. It is even, so that the sides keep alternating.
	cycle = 256
	// stretch is how many small windows in a row have two sets of holders between them, one for each side.
	stretch = 32
	// mostNodesUnshared is the largest cluster whose small windows lie like others. A long chart calls all its nodes anyway,
	// and a side that is too small must borrow from another node for each window.
	mostNodesUnshared = 16
	// shortList is how many of a side's best nodes nearly always have a file's holders among them.
	shortList = 12
)

// Holders answers where files belong under one topology. It is safe for concurrent use.
//
// Each group splits the nodes into two sides: one for even windows and one for odd. Within a side, a hash with
// the window ranks the nodes, and those that already have their share of that window are passed over. The hashes
// depend on node IDs alone, so a change of members moves few files. They know nothing of sizes, so the topology
// may list exceptions: see Balance.
//
// From Version7 on, the four windows of a span all lie where one of them would: see Pivot. Before that, a stretch of
// small windows counts as one on each side, until it has a large window, or a series that lies on one side only: see Spread.
//
// In a cluster that has cells, the sides only supply stand-ins: see inCell and inStripe.
//
// Nothing is found by this rule: manifests name the holders. Files that lie elsewhere are moved in time.
type Holders struct {
	*draw

	active       []bool // by node
	together     int64  // windows
	exceptions   map[place][]cluster.NodeID
	sharedBefore []int64
	cells        *cluster.Cells // nil unless it has trios
	away         map[place]bool
	striping     bool
	unstriped    map[place]bool
	onReturn     *Holders // as if the awaited nodes were back; nil if there are none
	short        Shortage
}

// draw is the part that depends only on the nodes and on the number of groups. It is dear in a large cluster.
type draw struct {
	groups  int
	nodes   []cluster.NodeID // the active ones
	domain  domains
	copies  int
	spread  int // how many domains the copies must span
	split   sync.Once
	sides   [][2][]cluster.NodeID
	windows [cycle]struct {
		once    sync.Once
		holders []cluster.NodeID // copies of them for each group
	}
}

type place struct {
	group  cluster.GroupID
	window int64
	stripe cluster.Stripe
}

// NewHolders prepares the answers for a topology.
func NewHolders(t *cluster.Topology) *Holders { return holdersAfter(nil, t) }

// drawAfter returns a topology's draw, which may be one that former has made.
func drawAfter(former *Holders, t *cluster.Topology) *draw {
	d := &draw{groups: len(t.Groups), nodes: activeNodes(t), domain: domainsOf(t)}
	for ; former != nil; former = former.onReturn {
		if former.groups == d.groups && slices.Equal(former.nodes, d.nodes) && slices.Equal(former.domain, d.domain) {
			return former.draw
		}
	}
	d.copies, d.spread = min(cluster.Copies, len(d.nodes)), d.domain.span(d.nodes)
	return d
}

func holdersAfter(former *Holders, t *cluster.Topology) *Holders {
	h := &Holders{draw: drawAfter(former, t), together: windowsTogether(t), sharedBefore: t.SharedBefore}
	if CellCount(t) > 0 {
		h.cells, h.away = t.Cells, placesOf(t.Cells.Away)
		h.striping, h.unstriped = t.Has(cluster.Version8), placesOf(t.Cells.Unstriped)
	}
	h.active, h.exceptions = make([]bool, len(h.domain)), make(map[place][]cluster.NodeID, len(t.Exceptions))
	for _, n := range h.nodes {
		h.active[n] = true
	}
	for _, e := range t.Exceptions {
		h.exceptions[place{e.Group, e.Window, e.Stripe}] = e.Holders
	}
	if slices.ContainsFunc(t.Nodes, cluster.Node.IsAwaited) {
		back := t.Next()
		for i, n := range back.Nodes {
			if n.IsAwaited() {
				back.Nodes[i].State = cluster.Active
			}
		}
		h.onReturn = holdersAfter(former, back)
	}
	return h
}

func placesOf(windows []cluster.GroupWindow) map[place]bool {
	places := map[place]bool{}
	for _, w := range windows {
		places[place{group: w.Group, window: w.Window}] = true
	}
	return places
}

// All returns the nodes that Of chooses from. Do not change it.
func (h *Holders) All() []cluster.NodeID { return h.nodes }

// byRule returns the active nodes, in different domains, that should hold a group's files for a window.
// With too few domains, the copies span all that there are. While nodes are awaited, only they have stand-ins.
func (h *Holders) byRule(at place) []cluster.NodeID {
	if at.window = h.Pivot(at.window); at.stripe != 0 && h.isStriped(at) {
		return h.inStripe(at)
	}
	if at.stripe = 0; h.cells != nil {
		return h.inCell(at)
	}
	group, window := at.group, at.window
	h.split.Do(h.drawSides)
	phase := uint64(window) % cycle
	if h.shared(group, window) {
		phase = uint64(window/stretch*2+window%2) % cycle
	}
	w := &h.windows[phase]
	w.once.Do(func() { w.holders = h.place(phase) })
	usual := w.holders[int(group)*h.copies:][:h.copies]
	exception, ok := h.exceptions[at]
	if h.onReturn != nil {
		exception, ok = h.onReturn.Of(group, window), true
	}
	if !ok {
		return slices.Clone(usual)
	}
	// The usual holders stand in for those that can no longer serve. They span enough domains, so one always fits.
	wanted, chosen := slices.Concat(exception, usual), make([]cluster.NodeID, 0, h.copies)
	for range h.copies {
		chosen = append(chosen, wanted[slices.IndexFunc(wanted, func(n cluster.NodeID) bool { return h.active[n] && h.fits(chosen, n) })])
	}
	return chosen
}

func (h *Holders) shared(group cluster.GroupID, window int64) bool {
	return h.cells == nil && len(h.nodes) > mostNodesUnshared && int(group) < len(h.sharedBefore) && window >= 0 && window < h.sharedBefore[group]
}

func (h *Holders) drawSides() {
	for g := range h.groups {
		h.sides = append(h.sides, h.sidesOf(uint64(g)))
	}
}

// divide keeps the order of the nodes.
func divide(nodes []cluster.NodeID, group uint64) (sides [2][]cluster.NodeID) {
	sides[0], sides[1] = make([]cluster.NodeID, 0, len(nodes)/2+8), make([]cluster.NodeID, 0, len(nodes)/2+8)
	for _, n := range nodes {
		// Nodes come in pairs that take opposite sides, and so do groups. That evens out small clusters exactly.
		side := (hash(group/2, uint64(n+1)/2) ^ group ^ uint64(n)) & 1
		sides[side] = append(sides[side], n)
	}
	return sides
}

func (h *Holders) sidesOf(group uint64) [2][]cluster.NodeID {
	// The order counts only where a side must borrow.
	if sides := divide(h.nodes, group); h.enough(sides[0]) && h.enough(sides[1]) {
		return sides
	}
	sides := divide(rank(h.nodes, hash(group, 0), len(h.nodes)), group)
	for side := range sides {
		mine, other := &sides[side], &sides[1-side]
		for i := len(*other) - 1; i >= 0 && !h.enough(*mine); i-- {
			n := (*other)[i]
			rest := slices.Delete(slices.Clone(*other), i, i+1)
			if h.fits(*mine, n) && h.enough(rest) || h.domain.has(rest, n) && !h.domain.has(*mine, n) {
				*mine, *other = append(*mine, n), rest
			}
		}
	}
	return sides
}

// enough reports whether the nodes can take all the copies of a file.
func (h *Holders) enough(nodes []cluster.NodeID) bool {
	return len(nodes) >= h.copies && h.domain.span(nodes) >= h.spread
}

// fits reports whether n may take a copy beside chosen.
func (h *Holders) fits(chosen []cluster.NodeID, n cluster.NodeID) bool {
	return !slices.Contains(chosen, n) && (!h.domain.has(chosen, n) || h.domain.span(chosen) >= h.spread)
}

// place chooses the holders of every group for one window.
func (h *Holders) place(phase uint64) []cluster.NodeID {
	all := make([]cluster.NodeID, 0, h.groups*h.copies)
	load := make([]int, len(h.domain))
	// One more than the rounded mean. With no slack, one change of members would ripple through all groups.
	share := (h.groups*h.copies+len(h.nodes)/2)/max(1, len(h.nodes)) + 1
	for g, sides := range h.sides {
		side, seed, other := sides[phase&1], hash(uint64(g), phase+1), sides[1-phase&1]
		// A side that is too small borrows, from another node each time.
		turn := int(phase/2) % max(1, len(other))
		chosen := all[len(all):]
		take := func(nodes []cluster.NodeID, limit int) {
			for _, n := range nodes {
				if len(chosen) == h.copies {
					return
				}
				if load[n] < limit && h.fits(chosen, n) {
					chosen = append(chosen, n)
					load[n]++
				}
			}
		}
		own := rank(side, seed, shortList)
		take(own, share)
		if len(chosen) < h.copies {
			tried := len(own)
			own = rank(side, seed, len(side))
			take(own[tried:], share)
		}
		// The second round takes nodes that fit only once every domain has a copy.
		for range 2 {
			take(own, cap(all))
			take(other[turn:], cap(all))
			take(other[:turn], cap(all))
		}
		all = append(all, chosen...)
	}
	return all
}

// rank orders the nodes by their hash with seed, and returns about the first count of them, or all.
func rank(nodes []cluster.NodeID, seed uint64, count int) []cluster.NodeID {
	// Hashes are uniform, so about count of them fall under this. Only those need sorting.
	limit := uint64(count) << 32 / uint64(max(1, len(nodes)))
	keys := make([]uint64, 0, min(len(nodes), 2*count))
	for _, n := range nodes {
		if key := hash(seed, uint64(n)) << 32; key>>32 < limit {
			keys = append(keys, key|uint64(n))
		}
	}
	slices.Sort(keys)
	ranked := make([]cluster.NodeID, len(keys))
	for i, key := range keys {
		ranked[i] = cluster.NodeID(key)
	}
	return ranked
}

// hash mixes two numbers with SplitMix64's finalizer. Changing it would move every file.
func hash(a, b uint64) uint64 {
	x := (a+1)*0x9e3779b97f4a7c15 ^ (b+1)*0xd1b54a32d192ed03
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
