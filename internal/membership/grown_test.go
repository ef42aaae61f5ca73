package membership

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
)

// Release 0.5.0 has no sites, and did not record whether a directory had run alone.
func TestADirectoryThatMayHaveBeenAloneNeedsAnotherSeed(t *testing.T) {
	nodes := []cluster.Node{{ID: 1, Name: "a", Addr: "h:1"}, {ID: 2, Name: "b", Addr: "h:2"}}
	for name, c := range map[string]struct {
		id      cluster.NodeID
		voters  int
		site    uint64
		noRuns  bool
		seeds   []string
		refused bool
	}{
		"the first node of 0.5.0":       {id: 1, voters: 2, refused: true},
		"that, as its own seed":         {id: 1, voters: 2, seeds: []string{"h:1"}, refused: true},
		"a first node with no runs":     {id: 1, voters: 2, noRuns: true, refused: true},
		"a first node with a seed":      {id: 1, voters: 2, seeds: []string{"h:2"}},
		"a node that is still alone":    {id: 1, voters: 1},
		"a later node":                  {id: 2, voters: 2},
		"one that was never on its own": {id: 1, voters: 2, site: firstSite},
	} {
		p := &Process{cfg: *emptyDirectory(t)}
		cfg := &p.cfg
		cfg.Self, cfg.Seeds = nodes[c.id-1], c.seeds
		topology := &cluster.Topology{ClusterID: 7, Version: 1, SliceNanos: 1, Nodes: nodes, Control: cluster.Group{Replicas: []cluster.NodeID{1, 2}[:c.voters]}}
		topology.Groups = []cluster.Group{topology.Control}
		check(t, control.SaveTopology(cfg.FS, cfg.path(control.TopologyFile), c.id, topology))
		if !c.noRuns {
			check(t, writeRecord(cfg.FS, cfg.path(runsFile), &record{ClusterID: 7, Own: run{Node: c.id}, Site: c.site}))
		}
		check(t, p.found.read(cfg))
		if err := p.requireSeeds(); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "--seed must name") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
