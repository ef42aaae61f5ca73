package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
)

// wholeOnOneNode names the nodes that hold all of a group's first 24 windows.
func wholeOnOneNode(domains ...string) error {
	nodes := make([]cluster.Node, len(domains))
	for i := range nodes {
		nodes[i].Domain = domains[i]
	}
	h := NewHolders(NewTopology(1, nodes, DefaultGroups(len(nodes)), DefaultSlice))
	always := h.Of(0, 0)
	for w := range int64(24) {
		always = slices.DeleteFunc(always, func(n cluster.NodeID) bool { return !slices.Contains(h.Of(0, w), n) })
	}
	if len(always) > 0 {
		return fmt.Errorf("the nodes %v hold every window", always)
	}
	return nil
}

func TestNoNodeHoldsAWholeSeriesInUnevenDomains(t *testing.T) {
	if err := wholeOnOneNode("a", "a", "b", "b", "c", "c"); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "whole_series_uneven_domains", wholeOnOneNode("a", "a", "a", "b", "b", "c"), `the nodes \[6\] hold every window`)
}

func TestNoNodeOfThreeHoldsAWholeSeries(t *testing.T) {
	knownbug.Expect(t, "whole_series_uneven_domains", wholeOnOneNode("a", "b", "c"), `the nodes \[\d \d \d\] hold every window`)
}
