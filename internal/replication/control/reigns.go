package control

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/route"
)

// Confirmed returns a group's position in a cut at least as new as any that was committed before the call.
func (c *Client) Confirmed(ctx context.Context, group cluster.GroupID) (*cluster.Position, error) {
	return route.Call(ctx, c.router, cluster.ControlGroup, methodConfirmed, &groupRequest{group})
}

func (s *Service) confirmed(ctx context.Context, req *groupRequest) (*cluster.Position, error) {
	if _, err := s.reads.do(ctx, struct{}{}); err != nil {
		return nil, err
	}
	return s.state.position(req.Group)
}

func (s *state) position(group cluster.GroupID) (*cluster.Position, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if int(group) >= len(s.cut) {
		return nil, cluster.Errorf(cluster.BadRequest, "no cut has %s", consensus.GroupName(group))
	}
	return &cluster.Position{Group: group, Index: s.cut[group], Term: s.terms[group]}, nil
}

// Claim commits a reign in place of the one that had the term former, and fails if another has come first. With a
// partner, it also fails unless that and the heir are in the group's layout. From then on, Confirmed stays as it is until
// the heir leads.
func (c *Client) Claim(ctx context.Context, reign cluster.Reign, former uint64, partner cluster.NodeID) error {
	_, err := route.Call(ctx, c.router, cluster.ControlGroup, methodClaim, &claim{reign, former, partner})
	return err
}

// claim runs on the leader, so that the claims after a power cut share a few edits and do not race for each version.
func (s *Service) claim(ctx context.Context, c *claim) (*rpc.Empty, error) {
	if _, err := s.leading(); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, s.client.Edit(ctx, c.apply)
}

func (c *claim) apply(t *cluster.Topology) error {
	group := c.Reign.Group
	if t.Reign(group) == c.Reign {
		return nil
	}
	if int(group) >= len(t.Groups) || t.Reign(group).Term != c.Former || !cluster.Leapt(c.Former, c.Reign.Term) {
		return cluster.Errorf(cluster.BadRequest, "another node has restarted %s", consensus.GroupName(group))
	}
	members := t.Group(group).Members()
	if c.Partner != 0 && (!slices.Contains(members, c.Reign.Heir) || !slices.Contains(members, c.Partner)) {
		return cluster.Errorf(cluster.BadRequest, "%s has moved", consensus.GroupName(group))
	}
	t.SetReign(c.Reign)
	return nil
}
