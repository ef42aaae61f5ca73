package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// orphanAfter is how long a delete waits for the node of a restore to answer.
const orphanAfter = 2 * time.Second

func (s *Service) serveFence(ctx context.Context, req *leaders.FenceRequest) (*leaders.FenceReply, error) {
	r, err := s.leader(req.Group)
	if err == nil {
		err = r.keepLosses(ctx)
	}
	if err != nil {
		return nil, err
	}
	index, result, err := r.propose(ctx, &req.Fence, nil)
	if err == nil && !result.Stale && req.Fence.OpensRound() {
		index, err = r.closeOthers(ctx, req.Fence.Key, index)
	}
	if err == nil {
		err = r.makeFinal(ctx, index) // so the next run has a later epoch, and snapshots have all that this one wrote
	}
	switch {
	case err != nil:
		return nil, err
	case result.Stale:
		return nil, r.refusalOf(state.Writer{Key: req.Fence.Key, Epoch: req.Fence.Epoch})
	}
	return &leaders.FenceReply{Restored: result.Restored}, nil
}

// closeOthers ends the restores that were running when the cluster became a standby, and returns the last index so far.
func (r *replica) closeOthers(ctx context.Context, key, index uint64) (_ uint64, err error) {
	for _, run := range r.state.Restores() {
		if run.Open && run.Key != key && err == nil {
			index, _, err = r.propose(ctx, closing(run), nil)
		}
	}
	return index, err
}

func closing(run state.Restoring) *state.Fence {
	return &state.Fence{Key: run.Key, Attempt: run.Attempt, Epoch: run.Epoch}
}

// checkFence fails if the group refuses a writer.
func (r *replica) checkFence(w state.Writer) error {
	if r.state.FencedOff(w) {
		return r.refusalOf(w)
	}
	return nil
}

// refusalOf is cluster.SnapshotExpired if no other run has taken over, so that the restore may begin another.
func (r *replica) refusalOf(w state.Writer) error {
	if w.Epoch == 0 && r.svc.Control.Topology().Lockout != nil {
		return cluster.Errorf(cluster.Overloaded, "the cluster takes no changes for a moment, while a restore or a standby begins")
	}
	if w.Epoch == 0 {
		return cluster.StandbyRefusal(cluster.Overloaded) // so a sender keeps its points
	}
	for _, run := range r.state.Restores() {
		if run.Key == w.Key && run.Epoch == w.Epoch && !run.Open {
			return cluster.Errorf(cluster.SnapshotExpired, "group %d has ended this run of the restore, as its node did not answer", r.group)
		}
	}
	return cluster.Errorf(cluster.BadRequest, "this restore has been started again, or given up")
}

// closeOrphans closes each open epoch, unless its node says that the run is going on. So no delete is undone by a
// restore that had died before it began. A node that is only slow loses its run, and the restore begins another.
// It fails on a standby, where no client deletes.
func (r *replica) closeOrphans(ctx context.Context) error {
	if err := r.checkFence(state.Writer{}); err != nil {
		return err
	}
	runs := slices.DeleteFunc(r.state.Restores(), func(run state.Restoring) bool { return !run.Open })
	return sched.Each(r.svc.Runtime, len(runs), len(runs), func(i int) error {
		run := runs[i]
		if r.isRunning(ctx, run) {
			return nil
		}
		_, _, err := r.propose(ctx, closing(run), nil)
		return err
	})
}

// isRunning asks the node of a restore.
func (r *replica) isRunning(ctx context.Context, run state.Restoring) bool {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, orphanAfter)
	defer cancel()
	_, err := leaders.RunningMethod.Call(ctx, r.svc.Net, run.Node, &state.Writer{Key: run.Key, Epoch: run.Epoch})
	return err == nil
}
