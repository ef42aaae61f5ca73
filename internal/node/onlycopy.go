package node

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// onlyCopy is consensus.Config.OnlyCopy.
func (cfg *Config) onlyCopy() bool {
	return slices.ContainsFunc(cfg.Topology.GroupIDs(), func(g cluster.GroupID) bool {
		return slices.Equal(cfg.Topology.Group(g).Replicas, []cluster.NodeID{cfg.Net.Self()})
	})
}

// mayBeAlone is consensus.Config.MayBeAlone. A group that is being born may run nowhere yet, and has its parent's voters.
func (cfg *Config) mayBeAlone() map[cluster.GroupID][]cluster.NodeID {
	t, self := cfg.Topology, cfg.Net.Self()
	if !control.MayHaveBeenAlone(t, self) {
		return nil
	}
	_, child, splitting := t.Newborn()
	layouts := map[cluster.GroupID][]cluster.NodeID{}
	for _, g := range t.GroupIDs() {
		if members := t.Group(g).Members(); slices.Contains(members, self) && (!splitting || g != child) {
			layouts[g] = members
		}
	}
	return layouts
}

// requireLog refuses a directory that has run, and has lost a log which no other node can replace.
func (cfg *Config) requireLog() error {
	if !slices.Equal(notRemoved(cfg.Topology, cfg.Topology.Control.Members()), []cluster.NodeID{cfg.Net.Self()}) {
		return nil
	}
	exists, err := raftlog.Exists(cfg.FS, cfg.path(LogDir))
	if err == nil && !exists {
		err = fmt.Errorf("%s is missing or has no segment, and no other node has a copy, so restore this node's directory from a backup", cfg.path(LogDir))
	}
	return err
}
