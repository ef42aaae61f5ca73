package placement

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func commonHolders(h *Holders, group cluster.GroupID, windows ...int64) []cluster.NodeID {
	common := h.Of(group, windows[0])
	for _, w := range windows {
		common = slices.DeleteFunc(common, func(n cluster.NodeID) bool { return !slices.Contains(h.Of(group, w), n) })
	}
	return common
}

func TestASpanLiesTogetherAndApartFromTheNext(t *testing.T) {
	for _, size := range [][2]int{{6, 6}, {6, 3}, {7, 7}, {12, 3}, {18, 3}, {48, 48}} {
		for _, top := range []*cluster.Topology{layout(size[0], size[1]), placedLayout(size[0], size[1])} {
			h := NewHolders(top)
			for g := range cluster.GroupID(16) {
				for w := int64(-300); w < 300; w += cluster.SpanStep {
					if common := commonHolders(h, g, w, w+1, w+2, w+3); len(common) != cluster.Copies {
						t.Fatalf("%v: the four windows of group %d from %d have only %v in common", size, g, w, common)
					}
					for _, length := range []int64{4, 16, 64} {
						span, next := cluster.SpanAround(w, length), cluster.SpanAround(w+length, length)
						if !span.Has(span.Pivot()) {
							t.Fatalf("%v has its pivot at %d", span, span.Pivot())
						}
						if common := commonHolders(h, g, span.Pivot(), next.Pivot()); len(common) > 0 {
							t.Fatalf("%v: %v hold both %v and %v of group %d", size, common, span, next, g)
						}
					}
				}
			}
		}
	}
}

func TestTheRiseLeavesAWindowOfEachSpanInPlace(t *testing.T) {
	for _, nodes := range []int{3, 5, 6, 48} {
		old := oldLayout(nodes, nodes)
		risen := old.Next()
		risen.Exceptions = []cluster.Exception{{Group: 0, Window: 0, Holders: NewHolders(old).Of(0, 5)}}
		risen.Raise(cluster.Version7)
		before, after := NewHolders(old), NewHolders(risen)
		for first := int64(0); first < 100; first += cluster.SpanStep {
			stay := 0
			for w := first; w < first+cluster.SpanStep; w++ {
				if slices.Equal(before.Of(0, w), after.Of(0, w)) {
					stay++
				}
			}
			if stay == 0 || nodes < leastNodesForSpans && stay < cluster.SpanStep {
				t.Fatalf("of %d nodes, %d of the four windows from %d keep their holders", nodes, stay, first)
			}
		}
	}
}
