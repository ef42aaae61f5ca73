package control

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// wantsNothing is the version in a request that is only made to see whether it is answered.
const wantsNothing = math.MaxUint64

func (s *Service) newRoll() *liveness.Roll {
	return s.cfg.Host.Peers().NewRoll(liveness.RollConfig{
		DeadAfter: cmp.Or(s.cfg.DeadAfter, DefaultDeadAfter), Revived: s.wake.Notify,
		Call: func(ctx context.Context, node cluster.NodeID) error {
			_, err := methodGossip.Call(ctx, s.cfg.Net, node, &request{Version: wantsNothing})
			return err
		},
	})
}

// watchOwnLink is apart from the warden, who may wait long.
func (s *Service) watchOwnLink(ctx context.Context) {
	for rt := s.cfg.Runtime; sched.Sleep(ctx, rt, sched.Beat(rt, liveness.RollPeriod)) == nil; {
		if t, err := s.leading(); err == nil {
			s.roll.WatchOwnLink(ctx, t)
		}
	}
}

// tryOwnDisks commits an empty command while a node's disk is suspect. If all disks have stalled, that fails.
// A verdict would wait in the log instead, and take effect just when they work again.
func (s *Service) tryOwnDisks(ctx context.Context, t *cluster.Topology) {
	if s.roll.SuspectsADisk(t) && s.commit(ctx, &command{}) != nil {
		s.roll.ExcuseDisks()
	}
}

// asAlive returns the nodes with each draining one that is lost marked as removed. That is for planning only: the topology
// keeps what the operator wants, or the node would take copies again when it came back.
func (s *Service) asAlive(t *cluster.Topology) []cluster.Node {
	nodes := slices.Clone(t.Nodes)
	for i, n := range nodes {
		if n.State == cluster.Draining && s.roll.Of(t, n).Lost {
			nodes[i].State = cluster.Removed // it is not expected back, as a dead one is
		}
	}
	return nodes
}
