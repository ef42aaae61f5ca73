package home

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// clusterDeleteIDs is about how many claims a cluster keeps, and groupDeleteIDs the least that a group does. Older IDs are spent.
const clusterDeleteIDs, groupDeleteIDs = 1 << 16, 1 << 10

// DeleteID is what the cluster remembers of a delete that had an ID.
type DeleteID = state.DeleteID

func (s *Service) serveClaim(ctx context.Context, req *leaders.ClaimRequest) (*DeleteID, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	index, result, err := r.propose(ctx, s.claimOf(req), nil)
	if err != nil {
		return nil, err
	}
	return &result.Held, r.makeFinal(ctx, index)
}

func (s *Service) claimOf(req *leaders.ClaimRequest) *state.Claim {
	return &state.Claim{IDs: req.IDs, Keep: max(groupDeleteIDs, clusterDeleteIDs/s.Control.Homes().First), Spend: true, Spent: req.Spent}
}

func (s *Service) serveMirror(ctx context.Context, req *leaders.MirrorRequest) (*rpc.Empty, error) {
	r, err := s.leader(req.Wanted.Group)
	if err != nil {
		return nil, err
	}
	var last uint64
	log := func(entries ...state.MirrorIDs) error {
		for _, entry := range entries {
			entry.Epoch, entry.Ended = req.Epoch, req.Ended
			index, result, err := r.propose(ctx, &entry, nil)
			if last = index; err != nil {
				return err
			} else if result.Stale {
				return cluster.Errorf(cluster.BadRequest, "the standby has gone on from that backup")
			}
		}
		return nil
	}
	if err := log(state.MirrorIDs{}); err != nil { // so that no entry for an earlier backup follows the plan
		return nil, err
	}
	if err := log(r.state.PlanMirrorIDs(*s.claimOf(&req.Wanted), leaders.IDsPerEntry)...); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, r.makeFinal(ctx, last)
}

// DeleteIDs returns those that a group owned at an index, after those of its deletes that claimed none, and its spent IDs.
// This node must lead it, and have applied that index.
func (s *Service) DeleteIDs(group cluster.GroupID, index uint64) (ids []DeleteID, spent []uint64, err error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, nil, err
	}
	ids = append(r.state.UnclaimedIDs(), r.state.DeleteIDs(index)...)
	return ids, r.state.SpentIDs(), nil // in this order, so that a claim which is dropped meanwhile is in one
}
