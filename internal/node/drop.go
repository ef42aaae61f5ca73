package node

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

const dropLimit = 2500 * time.Millisecond

// dropDeadVoter readies a cluster of three control voters for this node's restart, which would otherwise wait for one
// that is down. The warden does the same, but only after DeadAfter.
func (n *Node) dropDeadVoter(ctx context.Context) {
	n.stopping.Store(true)
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, dropLimit)
	defer cancel()
	if gone := n.missingVoter(ctx); gone != 0 {
		err := n.dropVoter(ctx, gone)
		n.cfg.Log.Info("dropping a voter that is down, as this node would wait for it after a restart", "name", n.Control.Topology().Name(gone), "error", err)
	}
}

// missingVoter returns the one of three control voters that this one and the third both miss, or zero.
func (n *Node) missingVoter(ctx context.Context) cluster.NodeID {
	voters := n.Host.Status(cluster.ControlGroup).Voters
	others := slices.DeleteFunc(slices.Clone(voters), func(id cluster.NodeID) bool { return id == n.cfg.Net.Self() })
	if len(voters) != cluster.Copies || len(others) == len(voters) {
		return 0
	}
	for i, gone := range others {
		if n.misses(ctx, gone) {
			ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, 2*rollCallLimit)
			defer cancel()
			if reply, err := methodMisses.Call(ctx, n.cfg.Net, others[1-i], &absentee{gone}); err == nil {
				return reply.Node
			}
			break
		}
	}
	return 0
}

func (n *Node) misses(ctx context.Context, node cluster.NodeID) bool {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, rollCallLimit)
	defer cancel()
	_, err := n.askStanding(ctx, node, cluster.ControlGroup)
	return err != nil
}

// serveMisses agrees to nothing while this node stops too. The whole cluster does then, and will all come back.
func (n *Node) serveMisses(ctx context.Context, req *absentee) (*absentee, error) {
	if n.misses(ctx, req.Node) && !n.stopping.Load() {
		return req, nil
	}
	return &absentee{}, nil
}

// dropVoter takes a node out of the groups that it shares with this one, and returns once they have followed.
func (n *Node) dropVoter(ctx context.Context, gone cluster.NodeID) error {
	err := n.Control.Edit(ctx, func(t *cluster.Topology) error {
		for _, id := range t.GroupIDs() {
			if slices.Contains(t.Group(id).Replicas, n.cfg.Net.Self()) {
				placement.Drop(t, id, gone)
			}
		}
		return nil
	})
	t := n.Control.Topology()
	stillVotes := func(id cluster.GroupID) bool {
		return slices.Contains(t.Group(id).Leaving, gone) && slices.Contains(n.Host.Status(id).Voters, gone)
	}
	for err == nil && slices.ContainsFunc(t.GroupIDs(), stillVotes) {
		err = sched.Sleep(ctx, n.cfg.Runtime, 10*time.Millisecond)
	}
	return err
}
