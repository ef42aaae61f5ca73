package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestNoStandInHoldsAWholeSeries(t *testing.T) {
	checkStandIns(t, cluster.Version6, 1)
	checkStandIns(t, cluster.Version7, cluster.SpanStep)
}

// checkStandIns takes how many windows lie together from six nodes on.
func checkStandIns(t *testing.T, version cluster.Version, together int64) {
	for nodes := 4; nodes <= 20; nodes++ {
		var members []cluster.Node
		for i := range nodes {
			name := fmt.Sprint("n", i)
			members = append(members, cluster.Node{Name: name, Addr: name, Domain: name, Newest: version})
		}
		inARow := together + 1
		if nodes < 6 {
			inARow = 4
		}
		for _, label := range []string{"", "farm"} {
			layout := NewLayout(NewPlacedTopology(1, members, 16, time.Hour, label))
			for _, short := range layout.Holders.All() {
				around := layout.Around(Shortage{short: 1})
				h := around.Holders
				for group := range cluster.GroupID(16) {
					repaired := func(window int64) []cluster.NodeID {
						ref := &cluster.FileRef{ID: cluster.FileID{Group: group}, Holders: without(h.Of(group, window), short)}
						return around.Wanted(ref, window, cluster.Extent{}, nil)
					}
					for window := range int64(40) {
						common := repaired(window)
						inner := nodes >= 6 && together > 1 && (window%together == 1 || window%together == 2)
						if nodes >= 8 && slices.Contains(h.Of(group, window), short) || inner && slices.Contains(common, short) {
							t.Fatalf("of %d nodes, the short one holds window %d", nodes, window)
						}
						for next := window + 1; next < window+inARow; next++ {
							common = slices.DeleteFunc(common, func(n cluster.NodeID) bool { return !slices.Contains(repaired(next), n) })
						}
						if len(common) > 0 {
							t.Fatalf("of %d nodes by %q with %d short, %v hold %d windows of group %d from %d on", nodes, label, short, common, inARow, group, window)
						}
					}
				}
			}
		}
	}
}
