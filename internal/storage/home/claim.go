package home

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// clusterDeleteIDs is about how many IDs of deletes a cluster remembers, and groupDeleteIDs the least that a group does.
const clusterDeleteIDs, groupDeleteIDs = 1 << 16, 1 << 10

// DeleteID is what the cluster remembers of a delete that had an ID.
type DeleteID = state.DeleteID

func (s *Service) serveClaim(ctx context.Context, req *leaders.ClaimRequest) (*DeleteID, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	keep := max(groupDeleteIDs, clusterDeleteIDs/s.Control.Homes().First)
	index, result, err := r.propose(ctx, &state.Claim{IDs: req.IDs, Keep: keep}, nil)
	if err != nil {
		return nil, err
	}
	return &result.Held, r.cover(ctx, index)
}

// DeleteIDs returns those that a group owned at an index, after those of its deletes that claimed none.
// This node must lead it, and have applied that index.
func (s *Service) DeleteIDs(group cluster.GroupID, index uint64) ([]DeleteID, error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, err
	}
	return append(r.unclaimedIDs(), r.state.DeleteIDs(index)...), nil
}
