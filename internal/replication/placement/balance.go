package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// Balancing begins when a disk holds tooFull times the mean, and aims at evenEnough, so that it has rests.
	tooFull, evenEnough = 1.15, 1.08
	// maxExceptions bounds the topology. A thousand nodes with 90 days need under a quarter of it.
	maxExceptions = 8192
	// A move is chosen from so many of a node's largest shares, and so many of the emptiest nodes that may take each.
	sharesTried, takersTried = 64, 8
	// windowWeight is how much an uneven window counts beside uneven disks. Short dashboards read only one or two.
	windowWeight = 4
	// largeShare is more than a disk reads in the time of a few calls. A stretch of smaller ones is repaired in seconds.
	largeShare = 8 << 20
)

// Share is the files of one group and one window, which lie together.
type Share struct {
	Group  cluster.GroupID
	Window int64
	Bytes  int64 // of one copy
	// Striped has the part of those bytes that lies by each stripe.
	Striped [cluster.Stripes]int64
	Apart   bool // if it shared its holders with earlier windows, those could have the whole of a series
	// Confining says that one of its holders in a cell has the whole of a long series.
	Confining bool
}

// Spread returns the topology's SharedBefore, lowered to each group's first window that is large or must lie apart. It
// never rises, so a window's files move for this once at most.
func Spread(t *cluster.Topology, shares []Share) []int64 {
	before := slices.Clone(t.SharedBefore)
	for _, s := range shares {
		if (s.Bytes >= largeShare || s.Apart) && int(s.Group) < len(before) {
			before[s.Group] = min(before[s.Group], max(s.Window, 0))
		}
	}
	return before
}

// Balance returns the exceptions that even out the active nodes' disks by moving few bytes, given all shares
// that have files. Exceptions for other shares are dropped. It changes nothing while a node is awaited.
func Balance(t *cluster.Topology, shares []Share, rooms Rooms) []cluster.Exception {
	if slices.ContainsFunc(t.Nodes, cluster.Node.IsAwaited) {
		return t.Exceptions
	}
	b := newBalancer(t, shares)
	b.heed(rooms)
	if b.cells != nil {
		b.recall()
	}
	if len(b.nodes) > b.copies && b.load[b.byLoad()[len(b.nodes)-1]] > tooFull*b.mean {
		b.even()
	}
	var exceptions []cluster.Exception
	for _, s := range b.spans {
		for _, at := range s.places() {
			if holders, ok := b.exceptions[at]; ok {
				exceptions = append(exceptions, cluster.Exception{Group: at.group, Window: at.window, Stripe: at.stripe, Holders: holders})
			}
		}
	}
	return exceptions
}

// balancer changes the exceptions of a Holders of its own.
type balancer struct {
	*Holders
	spans    []*weighed
	byPlace  map[place]*weighed
	held     [][]sized // by node
	load     []float64 // bytes, by node; see heed
	inWindow map[nodeWindow]float64
	mean     float64
	slack    float64 // how far past the mean a taker may be
}

// weighed is the shares of one pivot.
type weighed struct {
	place
	byStripe [1 + cluster.Stripes]float64 // bytes
}

// places returns the span's own, and those of its stripes that have files.
func (s *weighed) places() (places []place) {
	for stripe, bytes := range s.byStripe {
		if stripe == 0 || bytes > 0 {
			places = append(places, place{s.group, s.window, cluster.Stripe(stripe)})
		}
	}
	return places
}

// sized is all that one node has of a span. It moves as one, so each stripe keeps its anchors.
type sized struct {
	*weighed
	node  cluster.NodeID
	bytes float64
}

type nodeWindow struct {
	node   cluster.NodeID
	window int64
}

func newBalancer(t *cluster.Topology, shares []Share) *balancer {
	b := &balancer{
		Holders: NewHolders(t), held: make([][]sized, len(t.Nodes)+1), load: make([]float64, len(t.Nodes)+1),
		inWindow: map[nodeWindow]float64{}, byPlace: map[place]*weighed{},
	}
	for _, share := range b.byPivot(shares) {
		s := &weighed{place: place{group: share.Group, window: share.Window}}
		s.byStripe[0] = float64(share.Bytes)
		for i := 0; i < cluster.Stripes && b.isStriped(s.place); i++ {
			s.byStripe[0], s.byStripe[1+i] = s.byStripe[0]-float64(share.Striped[i]), float64(share.Striped[i])
		}
		b.spans, b.byPlace[s.place] = append(b.spans, s), s
		for _, part := range b.parts(s) {
			b.give(part)
			b.mean += part.bytes / float64(len(b.nodes))
		}
	}
	return b
}

// parts returns what each holder has of a span, by the present exceptions.
func (b *balancer) parts(s *weighed) (parts []sized) {
	for _, at := range s.places() {
		for _, n := range b.byRule(at) {
			i := slices.IndexFunc(parts, func(part sized) bool { return part.node == n })
			if i < 0 {
				i, parts = len(parts), append(parts, sized{weighed: s, node: n})
			}
			parts[i].bytes += s.byStripe[at.stripe]
		}
	}
	return parts
}

// bytesOn returns what a node has among some parts.
func bytesOn(parts []sized, n cluster.NodeID) float64 {
	if i := slices.IndexFunc(parts, func(part sized) bool { return part.node == n }); i >= 0 {
		return parts[i].bytes
	}
	return 0
}

func (b *balancer) give(s sized) {
	b.held[s.node] = append(b.held[s.node], s)
	b.load[s.node] += s.bytes
	b.inWindow[nodeWindow{s.node, s.window}] += s.bytes
}

// shift brings the loads from one division of a span to another.
func (b *balancer) shift(before, after []sized) {
	for _, s := range before {
		if !slices.Contains(after, s) {
			b.held[s.node] = slices.DeleteFunc(b.held[s.node], func(other sized) bool { return other == s })
			b.load[s.node] -= s.bytes
			b.inWindow[nodeWindow{s.node, s.window}] -= s.bytes
		}
	}
	for _, s := range after {
		if !slices.Contains(before, s) {
			b.give(s)
		}
	}
}

// byLoad returns the nodes, the emptiest first.
func (b *balancer) byLoad() []cluster.NodeID {
	return slices.SortedFunc(slices.Values(b.nodes), func(m, n cluster.NodeID) int {
		return cmp.Or(cmp.Compare(b.load[m], b.load[n]), cmp.Compare(m, n))
	})
}

// even takes from the fullest node that can give. Each move narrows the gap between two nodes, so it ends.
func (b *balancer) even() {
	stuck := map[cluster.NodeID]bool{}
	for len(b.exceptions) < maxExceptions {
		order := slices.DeleteFunc(b.byLoad(), func(n cluster.NodeID) bool { return stuck[n] })
		from := order[len(order)-1]
		if b.load[from] <= evenEnough*b.mean {
			return
		}
		if s, to := b.bestMove(from, order); to == 0 || !b.move(s, to) {
			stuck[from] = true
		}
	}
}

// bestMove finds the move that most lowers the sum of the squared loads, of whole disks and within the window.
func (b *balancer) bestMove(from cluster.NodeID, order []cluster.NodeID) (best sized, to cluster.NodeID) {
	slices.SortStableFunc(b.held[from], func(x, y sized) int { return cmp.Compare(y.bytes, x.bytes) })
	var bestGain float64
	tried := 0
	for _, s := range b.held[from] {
		if tried == sharesTried {
			break
		}
		if b.load[order[0]]+s.bytes >= b.load[from] || b.shared(s.group, s.window) {
			continue
		}
		tried++
		for _, n := range b.takers(s, order) {
			inWindow := b.inWindow[nodeWindow{from, s.window}] - b.inWindow[nodeWindow{n, s.window}] - s.bytes
			if gain := s.bytes * (b.load[from] - b.load[n] - s.bytes + float64(windowWeight*inWindow)); to == 0 || gain > bestGain {
				best, to, bestGain = s, n, gain
			}
		}
	}
	return best, to
}

// takers returns the emptiest nodes that may hold a node's part of a span. None has the group's span before or
// after, so that a series stays spread.
func (b *balancer) takers(s sized, order []cluster.NodeID) (takers []cluster.NodeID) {
	var others [][]cluster.NodeID
	for _, at := range s.places() {
		if holders := b.byRule(at); slices.Contains(holders, s.node) {
			others = append(others, without(holders, s.node))
		}
	}
	neighbours := b.neighbours(s.place)
	for _, pivot := range b.beside(s.window) {
		if span := b.byPlace[place{group: s.group, window: pivot}]; span != nil {
			for _, at := range span.places()[1:] {
				neighbours = append(neighbours, b.byRule(at)...)
			}
		}
	}
	for _, n := range order {
		if len(takers) == takersTried || b.load[n] >= b.mean+b.slack || b.load[n]+s.bytes >= b.load[s.node] {
			break
		}
		if !slices.Contains(neighbours, n) && !slices.ContainsFunc(others, func(beside []cluster.NodeID) bool { return !b.fits(beside, n) }) {
			takers = append(takers, n)
		}
	}
	return takers
}

// move also fixes the holders of any stripe whose stand-ins would follow, so that no other node's load changes.
// It does nothing, and reports false, if the span would then get other anchors.
func (b *balancer) move(s sized, to cluster.NodeID) bool {
	before, places := b.parts(s.weighed), s.places()
	wanted := make([][]cluster.NodeID, len(places))
	for i, at := range places {
		wanted[i] = b.byRule(at)
		if k := slices.Index(wanted[i], s.node); k >= 0 {
			wanted[i][k] = to
		}
	}
	former := b.exceptionsOf(s.weighed)
	for i, at := range places {
		if len(except(wanted[i], b.byRule(at))) > 0 {
			b.exceptions[at] = wanted[i]
		}
		if len(except(wanted[i], b.byRule(at))) > 0 {
			b.dropExceptions(s.weighed)
			maps.Copy(b.exceptions, former)
			return false
		}
	}
	b.shift(before, b.parts(s.weighed))
	return true
}

func (b *balancer) exceptionsOf(s *weighed) map[place][]cluster.NodeID {
	exceptions := map[place][]cluster.NodeID{}
	for _, at := range s.places() {
		if holders, ok := b.exceptions[at]; ok {
			exceptions[at] = holders
		}
	}
	return exceptions
}

func (b *balancer) dropExceptions(s *weighed) {
	for _, at := range s.places() {
		delete(b.exceptions, at)
	}
}

// recall ends the exceptions that the disks no longer need, so that their files return to their cells.
func (b *balancer) recall() {
	for _, s := range b.spans {
		exceptions := b.exceptionsOf(s)
		if len(exceptions) == 0 {
			continue
		}
		now := b.parts(s)
		b.dropExceptions(s)
		usual := b.parts(s)
		if slices.ContainsFunc(usual, func(part sized) bool {
			gain := part.bytes - bytesOn(now, part.node)
			return gain > 0 && b.load[part.node]+gain > evenEnough*b.mean
		}) {
			maps.Copy(b.exceptions, exceptions)
		} else {
			b.shift(now, usual)
		}
	}
}
