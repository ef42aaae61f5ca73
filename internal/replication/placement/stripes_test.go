package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
)

// setsOf returns a span's own holders, and then those of each stripe.
func setsOf(h *Holders, g cluster.GroupID, window int64) (sets [][]cluster.NodeID) {
	for stripe := range cluster.Stripe(1 + cluster.Stripes) {
		sets = append(sets, h.OfStripe(g, window, stripe))
	}
	return sets
}

func common(a, b []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(a), func(n cluster.NodeID) bool { return !slices.Contains(b, n) })
}

func distinct(sets ...[]cluster.NodeID) []cluster.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
}

// checkStripes fails unless each stripe spans the domains and all share two nodes. If apart, no node may have any of two spans in a row.
func checkStripes(t *testing.T, top *cluster.Topology, apart bool) {
	t.Helper()
	h := NewHolders(top)
	for _, g := range top.GroupIDs()[1:] {
		for w := -2 * h.together; w < 4*h.together; w += h.together {
			sets := setsOf(h, g, w)
			anchors := sets[0]
			for _, holders := range sets {
				checkCopies(t, top, holders)
				if anchors = common(anchors, holders); len(anchors) < 2 {
					t.Fatalf("group %d has window %d on %v", g, w, sets)
				}
			}
			if next := setsOf(h, g, w+h.together); apart && len(common(distinct(sets...), distinct(next...))) > 0 {
				t.Fatalf("group %d has window %d on %v, and the next span on %v", g, w, sets, next)
			}
		}
	}
}

func TestTwoSpansOfAGroupLieOnThreeCells(t *testing.T) {
	for _, c := range []struct{ nodes, domains, reach int }{
		{12, 3, 8}, {15, 3, 8}, {18, 3, 10}, {18, 1, 10}, {18, 2, 10}, {18, 18, 10}, {21, 3, 10}, {24, 4, 10}, {96, 3, 10}, {100, 7, 10}, {120, 3, 10},
	} {
		top := placedLayout(c.nodes, c.domains)
		checkStripes(t, top, true)
		h, copies := NewHolders(top), map[cluster.NodeID]float64{}
		for _, g := range top.GroupIDs()[1:] {
			stripes := slices.Concat(setsOf(h, g, 0)[1:], setsOf(h, g, cluster.SpanStep)[1:])
			if nodes := distinct(stripes...); len(nodes) != c.reach {
				t.Fatalf("%+v: group %d lies on %v", c, g, stripes)
			}
			for _, n := range slices.Concat(stripes...) {
				copies[n] += float64(c.nodes) / float64(len(top.Groups)*len(stripes)*cluster.Copies)
			}
		}
		var uneven error
		most := slices.Max(slices.Collect(maps.Values(copies)))
		if c.nodes%6 == 0 && most > 1.001 || most > 1.3 {
			uneven = fmt.Errorf("%+v: a node has %.2f times the mean", c, most)
		}
		if c.domains == 4 { // a trio lacks one of those
			knownbug.Expect(t, "anchors_spread_less_evenly", uneven, `.* has 1\.1[01] times the mean`)
		} else if uneven != nil {
			t.Error(uneven)
		}
	}
}

func TestStripesWaitForVersion8AndForCells(t *testing.T) {
	older := placedLayout(18, 3)
	older.ClusterVersion = cluster.Version7
	ref := &cluster.FileRef{Stage: cluster.Finished}
	for i, top := range []*cluster.Topology{older, layout(18, 3), placedLayout(9, 3), placedLayout(18, 3)} {
		l := NewLayout(top)
		if moves := !slices.Equal(l.Wanted(ref, 0, cluster.Extent{Last: top.SliceNanos - 1}, nil), l.Holders.Of(0, 0)); moves != (i == 3) {
			t.Errorf("in cluster %d, a finished slice leaves its span: %v", i, moves)
		}
	}
}

func TestALostNodesStripesMoveOnlyItsCopies(t *testing.T) {
	for _, nodes := range []int{12, 18, 96} {
		for _, state := range []cluster.NodeState{cluster.Dead, cluster.Draining} {
			top := placedLayout(nodes, 3)
			before, senders := NewHolders(top), []cluster.NodeID{}
			top = top.Next()
			top.Nodes[4].State = state
			checkStripes(t, top, true)
			after := NewHolders(top)
			for _, g := range top.GroupIDs()[1:] {
				for w := range int64(testWindows) {
					for stripe, was := range setsOf(before, g, w) {
						if now, kept := after.OfStripe(g, w, cluster.Stripe(stripe)), without(was, 5); len(common(kept, now)) != len(kept) {
							t.Fatalf("of %d nodes, a stripe went from %v to %v", nodes, was, now)
						} else if len(kept) < len(was) {
							senders = distinct(senders, kept)
						}
					}
				}
			}
			if len(senders) < 8 {
				t.Errorf("of %d nodes, only %v can send the copies", nodes, senders)
			}
		}
	}
}

func stripedShares(top *cluster.Topology, random *rand.Rand) (shares []Share) {
	for g := range top.Groups {
		size := 1 + random.Int64N(1<<uint(20+random.IntN(6)))
		for w := range int64(testWindows) {
			s := Share{Group: cluster.GroupID(g), Window: w, Bytes: random.Int64N(size)}
			for i := range s.Striped {
				s.Striped[i] = size * random.Int64N(3)
				s.Bytes += s.Striped[i]
			}
			shares = append(shares, s)
		}
	}
	return shares
}

// disksOf works out the loads by itself, and not as the balancer does.
func disksOf(top *cluster.Topology, shares []Share) (loads map[cluster.NodeID]float64, mean float64) {
	h, loads := NewHolders(top), map[cluster.NodeID]float64{}
	for _, s := range shares {
		for stripe, bytes := range append([]int64{s.Bytes - s.Striped[0] - s.Striped[1] - s.Striped[2]}, s.Striped[:]...) {
			for _, n := range h.OfStripe(s.Group, s.Window, cluster.Stripe(stripe)) {
				loads[n] += float64(bytes)
				mean += float64(bytes) / float64(len(h.nodes))
			}
		}
	}
	return loads, mean
}

func TestExceptionsEvenOutStripesAndKeepTheirAnchors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range [][2]int{{12, 3}, {15, 3}, {18, 3}, {18, 2}, {19, 19}, {21, 3}, {26, 5}, {96, 3}} {
		for _, dead := range []bool{false, true} {
			top := placedLayout(size[0], size[1]).Next()
			shares := stripedShares(top, random)
			if dead {
				top.Nodes[random.IntN(size[0])].State = cluster.Dead
			}
			for range 3 {
				top.Exceptions = Balance(top, shares, nil)
			}
			if again := Balance(top, shares, nil); fmt.Sprint(again) != fmt.Sprint(top.Exceptions) {
				t.Errorf("%v: the exceptions keep changing", size)
			}
			checkStripes(t, top, false)
			loads, mean := disksOf(top, shares)
			for n, load := range loads {
				if !dead && load > tooFull*mean {
					t.Errorf("%v: node %d has %.2f times the mean", size, n, load/mean)
				}
			}
		}
	}
}

func TestASmallDiskShedsOtherCellsStripes(t *testing.T) {
	top := placedLayout(24, 3).Next()
	shares := stripedShares(top, rand.New(rand.NewPCG(1, 3)))
	_, mean := disksOf(top, shares)
	top.Exceptions = Balance(top, shares, Rooms{4: int64(mean / 3), 5: int64(mean / 3), 6: int64(mean / 3)})
	if loads, _ := disksOf(top, shares); loads[5] > tooFull*fullEnough*mean/3 {
		t.Errorf("a disk for a third of the mean has %.2f of it", loads[5]/mean)
	}
	checkStripes(t, top, false)
}

// A stripe meets both the cell's half and the next one's, so a series that lies in one could otherwise never be parted.
func TestASpanThatConfinedASeriesHasNoStripes(t *testing.T) {
	top := placedLayout(18, 3).Next()
	home := NewHolders(top).Of(0, 0)
	for _, away := range []bool{true, false} {
		SendAway(top, []Share{{Confining: true}})
		SendAway(top, []Share{{}})
		if sets := setsOf(NewHolders(top), 0, 0); len(distinct(sets...)) != cluster.Copies || away != (len(common(sets[0], home)) == 0) {
			t.Errorf("the span began on %v, and lies on %v", home, sets)
		}
	}
}

// An exception may be older than the stripes beside it.
func TestNoStripeLiesWhereAnExceptionHasPutTheNextSpan(t *testing.T) {
	top := placedLayout(18, 3).Next()
	h := NewHolders(top)
	for _, stripe := range setsOf(h, 0, 0)[2:] {
		next, far := h.Of(0, cluster.SpanStep), except(stripe, h.Of(0, 0))[0]
		next[slices.IndexFunc(next, func(n cluster.NodeID) bool { return h.domain[n] == h.domain[far] })] = far
		top.Exceptions = []cluster.Exception{{Window: h.Pivot(cluster.SpanStep), Holders: next}}
		checkStripes(t, top, true)
	}
}

func TestExceptionsFromBeforeTheRiseGiveNoNodeTwoSpansInARow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for _, size := range [][2]int{{12, 3}, {18, 3}, {21, 3}, {36, 36}} {
		top := placedLayout(size[0], size[1]).Next()
		shares := stripedShares(top, random)
		top.ClusterVersion = cluster.Version7
		if top.Exceptions = Balance(top, shares, nil); len(top.Exceptions) == 0 {
			t.Fatalf("%v: the disks are even", size)
		}
		top.Raise(cluster.Version8)
		checkStripes(t, top, true)
		top.Exceptions = Balance(top, shares, nil)
		checkStripes(t, top, true)
	}
}
