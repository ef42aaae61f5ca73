package placement

import (
	"cmp"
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
	Apart  bool  // if it shared its holders with earlier windows, those could have the whole of a series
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
	for _, s := range b.shares {
		if holders, ok := b.exceptions[s.place]; ok {
			exceptions = append(exceptions, cluster.Exception{Group: s.group, Window: s.window, Holders: holders})
		}
	}
	return exceptions
}

// balancer changes the exceptions of a Holders of its own.
type balancer struct {
	*Holders
	shares   []sized
	held     [][]sized // by node
	load     []float64 // bytes, by node; see heed
	inWindow map[nodeWindow]float64
	mean     float64
	slack    float64 // how far past the mean a taker may be
}

type sized struct {
	place
	bytes float64
}

type nodeWindow struct {
	node   cluster.NodeID
	window int64
}

func newBalancer(t *cluster.Topology, shares []Share) *balancer {
	b := &balancer{
		Holders: NewHolders(t), held: make([][]sized, len(t.Nodes)+1), load: make([]float64, len(t.Nodes)+1),
		inWindow: map[nodeWindow]float64{},
	}
	for _, share := range b.byPivot(shares) {
		s := sized{place{share.Group, share.Window}, float64(share.Bytes)}
		b.shares = append(b.shares, s)
		for _, n := range b.Of(s.group, s.window) {
			b.give(n, s)
			b.mean += s.bytes / float64(len(b.nodes))
		}
	}
	return b
}

func (b *balancer) give(n cluster.NodeID, s sized) {
	b.held[n] = append(b.held[n], s)
	b.load[n] += s.bytes
	b.inWindow[nodeWindow{n, s.window}] += s.bytes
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
		if s, to := b.bestMove(from, order); to != 0 {
			b.move(s, from, to)
		} else {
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
		for _, n := range b.takers(s, from, order) {
			inWindow := b.inWindow[nodeWindow{from, s.window}] - b.inWindow[nodeWindow{n, s.window}] - s.bytes
			if gain := s.bytes * (b.load[from] - b.load[n] - s.bytes + float64(windowWeight*inWindow)); to == 0 || gain > bestGain {
				best, to, bestGain = s, n, gain
			}
		}
	}
	return best, to
}

// takers returns the emptiest nodes that may hold from's copy of a share. None has the group's span before or
// after, so that a series stays spread.
func (b *balancer) takers(s sized, from cluster.NodeID, order []cluster.NodeID) (takers []cluster.NodeID) {
	others := slices.DeleteFunc(b.Of(s.group, s.window), func(n cluster.NodeID) bool { return n == from })
	neighbours := b.neighbours(s.place)
	for _, n := range order {
		if len(takers) == takersTried || b.load[n] >= b.mean+b.slack || b.load[n]+s.bytes >= b.load[from] {
			break
		}
		if b.fits(others, n) && !slices.Contains(neighbours, n) {
			takers = append(takers, n)
		}
	}
	return takers
}

func (b *balancer) move(s sized, from, to cluster.NodeID) {
	holders := b.Of(s.group, s.window)
	holders[slices.Index(holders, from)] = to
	b.exceptions[s.place] = holders
	b.held[from] = slices.DeleteFunc(b.held[from], func(other sized) bool { return other == s })
	b.load[from] -= s.bytes
	b.inWindow[nodeWindow{from, s.window}] -= s.bytes
	b.give(to, s)
}
