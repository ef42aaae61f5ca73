package home

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// clusterDeleteIDs is about how many IDs of deletes a cluster remembers, and groupDeleteIDs the least that a group does.
	clusterDeleteIDs, groupDeleteIDs = 1 << 16, 1 << 10
	idsPerEntry                      = 4096
)

// DeleteID is what the cluster remembers of a delete that had an ID.
type DeleteID = state.DeleteID

func (s *Service) ownerOf(id state.WriteID) cluster.GroupID {
	return cluster.GroupID(id.High % uint64(len(s.Control.Topology().Groups)))
}

// claim logs IDs in the group that owns them, and returns what that holds for the last, once a cut covers it.
func (s *Service) claim(ctx context.Context, ids ...DeleteID) (DeleteID, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	group := s.ownerOf(ids[0].ID)
	held, err := callLeader(ctx, s, group, claimMethod, &claimRequest{group, ids})
	if err != nil {
		return DeleteID{}, err
	}
	return *held, nil
}

func (s *Service) serveClaim(ctx context.Context, req *claimRequest) (*DeleteID, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	keep := max(groupDeleteIDs, clusterDeleteIDs/len(s.Control.Topology().Groups))
	index, result, err := r.propose(ctx, &state.Claim{IDs: req.IDs, Keep: keep}, nil)
	if err != nil {
		return nil, err
	}
	return &result.Held, r.cover(ctx, index)
}

// DeleteIDs returns those that a group owned at an index. This node must lead it, and have applied that index.
func (s *Service) DeleteIDs(group cluster.GroupID, index uint64) ([]DeleteID, error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, err
	}
	return r.state.DeleteIDs(index), nil
}

// AdoptDeleteIDs gives the cluster the IDs of a backup. Those that it knows stay as they are. Repeating it is safe.
func (s *Service) AdoptDeleteIDs(ctx context.Context, ids []DeleteID) error {
	byOwner := map[cluster.GroupID][]DeleteID{}
	for _, d := range ids {
		byOwner[s.ownerOf(d.ID)] = append(byOwner[s.ownerOf(d.ID)], d)
	}
	for _, group := range slices.Sorted(maps.Keys(byOwner)) {
		for some := range slices.Chunk(byOwner[group], idsPerEntry) {
			if _, err := s.claim(ctx, some...); err != nil {
				return err
			}
		}
	}
	return nil
}
