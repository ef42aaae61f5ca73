package home

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// Fence opens, renews or closes a restore's epoch in all groups, and returns the points that its attempt has brought
// back. It fails with cluster.BadRequest if the epoch is over.
func (s *Service) Fence(ctx context.Context, fence state.Fence) (restored int64, _ error) {
	var sum atomic.Int64
	groups := len(s.Control.Topology().Groups)
	err := sched.Each(s.Runtime, groups, groups, func(g int) error {
		reply, err := callLeader(ctx, s, cluster.GroupID(g), fenceMethod, &fenceRequest{cluster.GroupID(g), fence})
		if err == nil {
			sum.Add(reply.Restored)
		}
		return err
	})
	return sum.Load(), err
}

func (s *Service) serveFence(ctx context.Context, req *fenceRequest) (*fenceReply, error) {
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
	return &fenceReply{result.Restored}, nil
}

// checkFence fails if the group refuses a writer.
func (r *replica) checkFence(w state.Writer) error {
	if w.Epoch != 0 && r.state.FencedOff(w) {
		return cluster.Errorf(cluster.BadRequest, "group %d takes no more points from this run of the restore: run it again", r.group)
	}
	return nil
}
