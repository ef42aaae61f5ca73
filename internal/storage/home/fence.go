package home

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

func (s *Service) serveFence(ctx context.Context, req *leaders.FenceRequest) (*leaders.FenceReply, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	index, result, err := r.propose(ctx, &req.Fence, nil)
	if err == nil {
		err = r.cover(ctx, index) // so the next run has a later epoch, and snapshots have all that this one wrote
	}
	switch {
	case err != nil:
		return nil, err
	case result.Stale:
		return nil, cluster.Errorf(cluster.BadRequest, "this restore has been started again, or given up")
	}
	return &leaders.FenceReply{Restored: result.Restored}, nil
}

// checkFence fails if the group refuses a writer.
func (r *replica) checkFence(w state.Writer) error {
	if w.Epoch != 0 && r.state.FencedOff(w) {
		return cluster.Errorf(cluster.BadRequest, "group %d takes no more points from this run of the restore: run it again", r.group)
	}
	return nil
}
