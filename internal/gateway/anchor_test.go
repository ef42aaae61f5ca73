package gateway

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

// A holder of the late points would have to copy the whole long run.
func TestTheHoldersOfTheLargestRunComeNextAfterItsAnchor(t *testing.T) {
	g := &groupPlan{GroupPlan: wire.GroupPlan{Files: []cluster.FileRef{
		{Size: 100, Holders: []cluster.NodeID{1, 2, 3}},
		{Size: 1 << 20, Holders: []cluster.NodeID{9, 2, 13}},
	}}}
	at := g.sitesOf(&wire.Segment{Runs: 2}, []uint32{0, 1})
	if !slices.Equal(at.Nodes, []cluster.NodeID{2, 9, 13, 1, 3}) || at.Near != 1 || at.Best != 3 {
		t.Errorf("the sites are %+v", at)
	}
}
