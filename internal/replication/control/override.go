package control

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
)

// versionLeap puts an overridden topology beyond any that a lost node can have seen.
const versionLeap = 1 << 24

// Recovery is what the surviving nodes know, which the surviving replica may lack.
type Recovery struct {
	Topology *cluster.Topology
	Cut      cluster.Cut      // committed positions, none below any earlier cut
	Lost     []cluster.NodeID // these leave the cluster
}

// Override restarts the control group from this node's replica. The recovery becomes part of the new
// group's first snapshot, so no crash can leave a leader whose cut has gone backwards.
func (s *Service) Override(ctx context.Context, heir consensus.Succession, r *Recovery) error {
	s.state.setRecovery(r)
	defer s.state.setRecovery(nil)
	if err := s.cfg.Host.Override(ctx, cluster.ControlGroup, heir); err != nil {
		return err
	}
	t, _ := s.state.layout()
	s.client.Learn(t)
	return nil
}

func (s *state) setRecovery(r *Recovery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recovery = r
}

// recovered returns the state with the recovery merged in. It needs s.mu.
func (s *state) recovered() *news {
	r, t := s.recovery, s.topology
	if t == nil || r.Topology.Version > t.Version {
		t = r.Topology
	}
	t = t.Next()
	t.Adopt(r.Topology.Homes().Placed)
	t.DoubtRounds()
	t.DoubtStandby(r.Cut)
	registry.SuspendGrants(t, r.Cut.Union(s.cut))
	if t.Standby == nil { // its rules may have been deleted or lengthened since
		retention.Suspend(t)
	} else {
		t.Standby.Overridden = true
	}
	t.Version += versionLeap
	Abandon(t, r.Lost)
	return &news{Cut: r.Cut.Union(s.cut), Topology: t.Encode()}
}

// Abandon removes nodes at once, whatever they hold. A group that has no other member keeps them.
func Abandon(t *cluster.Topology, lost []cluster.NodeID) {
	isLost := func(n cluster.NodeID) bool { return slices.Contains(lost, n) }
	for _, id := range lost {
		t.Nodes[id-1].State = cluster.Removed
	}
	for _, id := range t.GroupIDs() {
		g := t.Group(id)
		keep := slices.DeleteFunc(slices.Clone(g.Replicas), isLost)
		if len(keep) == 0 {
			keep = slices.DeleteFunc(slices.Clone(g.Leaving), isLost)
		}
		if len(keep) > 0 && !slices.Equal(keep, g.Replicas) {
			leaving := slices.DeleteFunc(slices.Clone(g.Members()), func(n cluster.NodeID) bool { return slices.Contains(keep, n) })
			t.SetGroup(id, cluster.Group{Replicas: keep, Leaving: leaving})
		}
	}
	placement.AddSeconds(t)
}

// Poll asks a node for its topology, which this one adopts if it is newer, and for the newest cut that it has seen.
func (c *Client) Poll(ctx context.Context, node cluster.NodeID) (cluster.Cut, error) {
	n, err := methodGossip.Call(ctx, c.cfg.Net, node, &request{Version: c.Topology().Version})
	if err != nil {
		return nil, err
	}
	return n.Cut, c.learnPacked(n.Topology)
}

// Tell gives a node this one's topology, if that is newer.
func (c *Client) Tell(ctx context.Context, node cluster.NodeID) error {
	t := c.Topology()
	_, err := methodGossip.Call(ctx, c.cfg.Net, node, &request{Version: t.Version, Command: command{Topology: t.Encode()}})
	return err
}

// Lags reports whether the replica has yet to apply a topology that this node knows.
func (s *Service) Lags(t *cluster.Topology) bool {
	applied, _ := s.state.layout()
	return applied != nil && applied.Version < t.Version
}
