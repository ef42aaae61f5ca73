package scan

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

func TestANodeBorrowsASlowInputOnlyIfOneAloneHasAll(t *testing.T) {
	fast := []cluster.NodeID{1, 2, 3}
	for _, c := range []struct{ slow, near []cluster.NodeID }{
		{[]cluster.NodeID{1, 2, 3}, fast},
		{[]cluster.NodeID{1, 2, 6}, fast[:2]}, // another stripe of the span
		{[]cluster.NodeID{1, 5, 6}, fast},
	} {
		g := &Group{Files: []cluster.FileRef{{Holders: fast}, {Holders: c.slow}}}
		at := sitesOf([][]*Source{
			{{Segment: &wire.Segment{Count: 8000}, group: g, runs: []uint32{0}}},
			{{Segment: &wire.Segment{Count: 1000}, group: g, runs: []uint32{1}}},
		})
		if !slices.Equal(at.NearNodes(), c.near) {
			t.Errorf("with the slow input on %v, the near nodes are %v, want %v", c.slow, at.NearNodes(), c.near)
		}
	}
}
