package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
)

// ErrWrongRelease is wrapped by the error of a node whose program cannot run at its cluster's version.
var ErrWrongRelease = errors.New("this release cannot run in this cluster")

func (cfg *Config) checkVersion(t *cluster.Topology) error {
	if v := t.InUse(); v > cfg.Self.Newest {
		return fmt.Errorf("%w, which is at version %d: it knows only up to %d, so start a newer one", ErrWrongRelease, v, cfg.Self.Newest)
	}
	return nil
}

// overrated reports whether the cluster has yet to learn that this node went back to an older release. Until it
// does its version can rise, and the home groups' logs gain entries that this node would misread.
func (cfg *Config) overrated(t *cluster.Topology) bool {
	return t.Node(cfg.Net.Self()).Newest > cfg.Self.Newest
}

// HoldVersion keeps the cluster's version from rising, or lets it again.
func (n *Node) HoldVersion(ctx context.Context, change admin.VersionChange) (admin.ClusterVersion, error) {
	err := n.Control.Decide(ctx, func(t *cluster.Topology) error {
		t.HoldVersion = change.Hold
		return nil
	})
	return versionOf(n.Control.Topology()), err
}

// ClusterVersion says where an upgrade stands.
func (n *Node) ClusterVersion(ctx context.Context) (admin.ClusterVersion, error) {
	_, err := n.Control.ReadCut(ctx)
	return versionOf(n.Control.Topology()), err
}

func versionOf(t *cluster.Topology) admin.ClusterVersion {
	v := admin.ClusterVersion{InUse: int(t.InUse()), Newest: int(t.InUse()), Held: t.HoldVersion, Older: []string{}}
	for _, m := range t.Nodes {
		if m.State != cluster.Removed {
			v.Newest = max(v.Newest, int(m.Newest))
		}
	}
	for _, m := range t.Nodes {
		if m.State != cluster.Removed && int(m.Newest) < v.Newest {
			v.Older = append(v.Older, m.Name)
		}
	}
	return v
}
