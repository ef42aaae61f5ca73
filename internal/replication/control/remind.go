package control

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A silent member may be alive on a disk so old that it knows none of today's nodes. This file tells it the topology.

// remindWidth is for one period. All members may seem silent to a leader that is only slow.
const remindWidth = 16

// remindAbsent calls the silent members in turn, while this node leads. Nobody else calls a node that has no replicas.
func (s *Service) remindAbsent(ctx context.Context) {
	rt, next := s.cfg.Runtime, -1
	for sched.Sleep(ctx, rt, sched.Beat(rt, wardenPeriod)) == nil {
		t, err := s.leading()
		if err != nil {
			continue
		}
		s.mu.Lock()
		absent := s.absent
		s.mu.Unlock()
		for looked, reminded := 0, 0; looked < len(t.Nodes) && reminded < remindWidth; looked++ {
			next = (next + 1) % len(t.Nodes)
			if n := t.Nodes[next]; n.State == cluster.Dead || slices.Contains(absent, n.ID) { // a new leader finds none absent at first
				s.remind(ctx, n.ID)
				reminded++
			}
		}
	}
}

// MayHaveBeenAlone reports whether a member can ever have been a group's only voter. Only the first node or an heir can.
func MayHaveBeenAlone(t *cluster.Topology, id cluster.NodeID) bool {
	return id == 1 || t.Version >= versionLeap
}

// remindReplica is for a control group that has long had no leader to remind anyone. It may be waiting for
// the very replica that needs the reminder. A sole replica has no other to remind it, so any node does.
func (s *Service) remindReplica(ctx context.Context) {
	if s.client.InContact() {
		return
	}
	// The node's own copy is saved later than the replica's, so after an override it may still name the lost nodes.
	if applied, _ := s.state.layout(); applied != nil {
		s.client.Learn(applied)
	}
	replicas, self := s.client.Topology().Control.Members(), s.cfg.Net.Self()
	others := slices.DeleteFunc(slices.Clone(replicas), func(n cluster.NodeID) bool { return n == self })
	if len(others) > 0 && (len(replicas) == 1 || slices.Contains(replicas, self)) {
		s.remind(ctx, others[s.cfg.Runtime.Rand()%uint64(len(others))])
	}
}

// remind sends the topology to a member, if that answers an empty call. It does not wait.
// The member sends its own if that comes from an override, of which a majority that was cut off hears in no other way.
func (s *Service) remind(ctx context.Context, member cluster.NodeID) {
	rt := s.cfg.Runtime
	rt.Go(func() {
		ctx, cancel := rt.WithTimeout(ctx, 2*wardenPeriod)
		defer cancel()
		reply, err := methodGossip.Call(ctx, s.cfg.Net, member, &request{Version: s.client.Topology().Version + versionLeap/2})
		if err == nil && s.client.learnPacked(reply.Topology) == nil && reply.Version < s.client.Topology().Version {
			_ = s.client.Tell(ctx, member) // it is reminded again while it is silent
		}
	})
}
