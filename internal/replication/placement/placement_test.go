package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
)

// layout makes a cluster whose nodes are dealt out to so many domains.
func layout(nodes, domains int) *cluster.Topology {
	return layoutAt(cluster.NewestVersion, nodes, domains)
}

// oldLayout returns a cluster at version 6, all of whose windows are large.
func oldLayout(nodes, domains int) *cluster.Topology {
	t := layoutAt(cluster.Version6, nodes, domains)
	t.SharedBefore = nil
	return t
}

func layoutAt(version cluster.Version, nodes, domains int) *cluster.Topology {
	list := make([]cluster.Node, nodes)
	for i := range list {
		list[i].Domain, list[i].Newest = fmt.Sprint(i%domains), version
	}
	return NewTopology(1, list, DefaultGroups(nodes), DefaultSlice)
}

func grow(t *cluster.Topology, domain string) *cluster.Topology {
	t = t.Next()
	t.Nodes = append(t.Nodes, cluster.Node{ID: cluster.NodeID(len(t.Nodes) + 1), Domain: domain})
	return t
}

func checkCopies(t *testing.T, top *cluster.Topology, nodes []cluster.NodeID) {
	t.Helper()
	active, d := activeNodes(top), domainsOf(top)
	distinct := slices.Compact(slices.Sorted(slices.Values(nodes)))
	if len(nodes) != min(cluster.Copies, len(active)) || len(distinct) != len(nodes) || d.span(nodes) != d.span(active) ||
		slices.ContainsFunc(nodes, func(n cluster.NodeID) bool { return !slices.Contains(active, n) }) {
		t.Fatalf("copies on %v, in a cluster of %v", nodes, top.Nodes)
	}
}

// settle completes each move at once, and returns how many there were.
func settle(t *testing.T, top *cluster.Topology) (moves int) {
	for round := 0; Rebalance(top, nil, nil, 2, func(cluster.GroupID) bool { return true }); round++ {
		started, limited := 0, 0
		for _, id := range top.GroupIDs() {
			for _, n := range top.Group(id).Leaving {
				if started++; !top.Node(n).Gone() { // those are paced by Rebuilds
					limited++
				}
			}
			top.SetGroup(id, cluster.Group{Replicas: top.Group(id).Replicas})
		}
		moves += started
		if limited > 2 || round > 1000 {
			t.Fatalf("round %d started %d moves", round, started)
		}
	}
	return moves
}

func TestAnyClusterGetsSeparateCopies(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		domains := 1 + rng.IntN(6)
		top := layout(1+rng.IntN(10), domains)
		for range 5 {
			top = top.Next()
			if rng.IntN(2) == 0 && len(activeNodes(top)) > cluster.Copies {
				top.Nodes[rng.IntN(len(top.Nodes))].State = cluster.NodeState(rng.IntN(3))
			} else {
				top = grow(top, fmt.Sprint(rng.IntN(domains+1)))
			}
			settle(t, top)
			for _, g := range top.Groups {
				checkCopies(t, top, g.Replicas)
			}
			checkVoters(t, top)
			h := NewHolders(top)
			for g := range cluster.GroupID(len(top.Groups)) {
				checkCopies(t, top, h.Of(g, rng.Int64N(100)-50))
			}
		}
	}
}

func TestReplicasAndLeadersAreEven(t *testing.T) {
	for _, size := range [][2]int{{3, 3}, {4, 4}, {6, 6}, {6, 3}, {7, 7}, {48, 48}, {100, 5}, {1000, 50}} {
		top := layout(size[0], size[1])
		replicas, leads := make([]int, size[0]), make([]int, size[0])
		for _, id := range top.GroupIDs() {
			leads[top.Group(id).Replicas[0]-1]++
			for _, n := range top.Group(id).Replicas {
				replicas[n-1]++
			}
		}
		for _, n := range top.Spared() {
			replicas[n-1] += slices.Max(replicas) - 1 // so that only one is even
		}
		if slices.Max(replicas)-slices.Min(replicas) > 1 || slices.Max(leads)-slices.Min(leads) > 2 {
			t.Errorf("%v: replicas %v, leads %v", size, replicas, leads)
		}
		if Rebalance(top, nil, nil, 100, func(cluster.GroupID) bool { return true }) {
			t.Errorf("%v: a new cluster is not at rest", size)
		}
	}
}

func TestNodesHaveFewPartners(t *testing.T) {
	for _, nodes := range []int{6, 7, 48, 100, 300} {
		top, pairs := layout(nodes, nodes), map[[2]cluster.NodeID]bool{}
		for _, g := range top.Groups {
			for i, n := range g.Replicas {
				m := g.Replicas[(i+1)%cluster.Copies]
				pairs[[2]cluster.NodeID{min(n, m), max(n, m)}] = true
			}
		}
		partners := 2 * float64(len(pairs)) / float64(nodes)
		t.Logf("%d nodes have %.1f partners each", nodes, partners)
		if partners > 5 {
			t.Error("want at most 5")
		}
	}
}

func TestNewNodeTakesOnlyItsShareOfReplicas(t *testing.T) {
	top := grow(layout(6, 6), "new")
	if moves, share := settle(t, top), (16*3+5)/7; moves != share {
		t.Errorf("%d moves, want %d", moves, share)
	}
}

func TestNoNodeHoldsEveryWindow(t *testing.T) {
	for _, size := range [][2]int{{4, 4}, {5, 5}, {6, 6}, {6, 3}, {7, 7}, {9, 3}, {17, 3}, {17, 17}, {48, 48}, {1000, 50}} {
		run, small, grown := 2, layoutAt(cluster.Version6, size[0], size[1]), layoutAt(cluster.Version6, size[0], size[1])
		if size[0] < 6 {
			run = 4
		}
		for g := range grown.SharedBefore {
			grown.SharedBefore[g] = int64(3 * g)
		}
		for _, top := range []*cluster.Topology{oldLayout(size[0], size[1]), small, grown, layout(size[0], size[1])} {
			h := NewHolders(top)
			if h.together > 1 {
				run = cluster.SpanStep + 1
			}
			for g := range cluster.GroupID(16) {
				for first := int64(-4); first < 2*stretch+4; first++ {
					always := h.Of(g, first)
					for w := range int64(run) {
						always = slices.DeleteFunc(always, func(n cluster.NodeID) bool { return !slices.Contains(h.Of(g, first+w), n) })
					}
					if len(always) > 0 {
						t.Fatalf("%v: %v hold %d windows of group %d from %d", size, always, run, g, first)
					}
				}
			}
		}
	}
}

func TestSmallWindowsShareHoldersUntilOneIsLarge(t *testing.T) {
	const first = 100 * stretch
	top := layoutAt(cluster.Version6, 1000, 50)
	nodesOf := func(group cluster.GroupID, from, to int64) int {
		h, seen := NewHolders(top), map[cluster.NodeID]bool{}
		for w := from; w < to; w++ {
			checkCopies(t, top, h.Of(group, w))
			for _, n := range h.Of(group, w) {
				seen[n] = true
			}
		}
		return len(seen)
	}
	var shares []Share
	for w := range int64(26) {
		shares = append(shares, Share{Group: 1, Window: first + w, Bytes: largeShare - 1}, Share{Group: 2, Window: first + w, Bytes: largeShare * (w / 13)})
	}
	top.SharedBefore = Spread(top, shares)
	if small, early, late := nodesOf(1, first, first+26), nodesOf(2, first, first+13), nodesOf(2, first+13, first+26); small != 6 || early != 6 || late < 35 {
		t.Errorf("a small group is on %d nodes, and one that grew on %d and then %d; want 6, 6 and nearly 39", small, early, late)
	}
	if again := Spread(top, nil); !slices.Equal(again, top.SharedBefore) {
		t.Error("windows share holders again once the large ones have expired")
	}
	for _, e := range Balance(top, shares, nil) {
		if e.Group == 1 {
			t.Errorf("the small window %d is taken from its neighbours", e.Window)
		}
	}
}

// busiest returns the most files that one node has of one window.
func busiest(top *cluster.Topology, h *Holders, window int64) int {
	load := make([]int, len(top.Nodes)+1)
	for g := range cluster.GroupID(len(top.Groups)) {
		for _, n := range h.Of(g, window) {
			load[n]++
		}
	}
	return slices.Max(load)
}

// moved returns the share of copies that are on other nodes after a change, over 26 windows.
func moved(before, after *cluster.Topology) float64 {
	a, b, count := NewHolders(before), NewHolders(after), 0
	for g := range cluster.GroupID(len(before.Groups)) {
		for w := range int64(26) {
			count += len(slices.DeleteFunc(b.Of(g, w), func(n cluster.NodeID) bool { return slices.Contains(a.Of(g, w), n) }))
		}
	}
	return float64(count) / float64(len(before.Groups)*26*cluster.Copies)
}

func TestHoldersAreEvenAndStable(t *testing.T) {
	for _, nodes := range []int{6, 12, 24, 48, 300, 1000} {
		top := layout(nodes, min(nodes, 50))
		h, most := NewHolders(top), 0
		for w := range int64(26) {
			most = max(most, busiest(top, h, w))
		}
		dead := top.Next()
		dead.Nodes[1].State = cluster.Dead
		mean := float64(len(top.Groups)*cluster.Copies) / float64(nodes)
		onJoin, onDeath := moved(top, grow(top, "new"))*float64(nodes+1), moved(top, dead)*float64(nodes)
		t.Logf("%d nodes: busiest %d of mean %.1f; a join moves %.2f shares, a death %.2f", nodes, most, mean, onJoin, onDeath)
		const limit = 2
		if float64(most) > max(1.5*mean, mean+2) || onJoin > limit || onDeath > limit {
			t.Errorf("%d nodes are uneven or unstable", nodes)
		}
	}
}

// The holders repeat after 256 windows, or 64 spans of four. So many trios drawn by chance cover 277 and 142 nodes.
func TestHistorySpreadsOverTheWholeCluster(t *testing.T) {
	for least, top := range map[int]*cluster.Topology{265: oldLayout(300, 50), 135: layout(300, 50)} {
		h, seen := NewHolders(top), map[cluster.NodeID]bool{}
		for w := range int64(301) {
			for _, n := range h.Of(5, w) {
				seen[n] = true
			}
		}
		if len(seen) < least {
			t.Errorf("at version %d, history is on %d of 300 nodes", top.InUse(), len(seen))
		}
	}
}

// Below version 7, an upgrade moves no file in a cluster of up to 128 nodes. The digest is from release 0.1.0.
func TestHoldersAreThoseOfTheFirstRelease(t *testing.T) {
	digest := xxhash.New()
	for _, size := range [][2]int{{1, 1}, {3, 3}, {6, 6}, {7, 2}, {48, 48}, {100, 5}, {128, 50}} {
		top := oldLayout(size[0], size[1])
		h := NewHolders(top)
		for g := range cluster.GroupID(len(top.Groups)) {
			for w := range int64(40) {
				fmt.Fprint(digest, h.Of(g, w))
			}
		}
	}
	if got := digest.Sum64(); got != 0xd7cb67bb2390d45f {
		t.Errorf("the holders have digest %#x", got)
	}
}

func BenchmarkFirstAnswerFor1000Nodes(b *testing.B) {
	top := layout(1000, 50)
	for b.Loop() {
		NewHolders(top).Of(0, 0)
	}
}
