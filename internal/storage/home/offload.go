package home

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

// Led is a group that this node leads, as package offload needs it.
type Led struct{ r *replica }

// Led returns the groups that this node leads.
func (s *Service) Led() (groups []Led) {
	for _, r := range s.allReplicas() {
		if s.Leads(r.group) == nil {
			groups = append(groups, Led{r})
		}
	}
	return groups
}

// LedNow returns a group once it has applied all that was committed before the call.
func (s *Service) LedNow(ctx context.Context, group cluster.GroupID) (Led, error) {
	r, err := s.currentLeader(ctx, group)
	return Led{r}, err
}

// ID names the group.
func (g Led) ID() cluster.GroupID { return g.r.group }

// State is the local replica.
func (g Led) State() *state.State { return g.r.state }

// Layout is the latest that the node knows.
func (g Led) Layout() *placement.Layout { return g.r.svc.currentLayout() }

// Holders returns the nodes that a job of Transfer may name for a slice of a window.
func (g Led) Holders(job uint64, span cluster.Span) []cluster.NodeID {
	return g.r.holdersFor(job, span)
}

// Transfer runs a job that moves slices to a store, or with recall from one, and logs the places that work returns.
func (g Led) Transfer(ctx context.Context, recall bool, work func(ctx context.Context, job uint64) []cluster.FileRef) error {
	r := g.r
	result, err := r.runJob(ctx, "offload", new(state.Begin), func(job uint64, _ []uint32) (state.Entry, error) {
		if recall {
			r.recall.Store(job)
		} else {
			r.upload.Store(job)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r.svc.Runtime.Go(func() { r.cancelOnceClosed(ctx, job, cancel) })
		return &state.Offload{Job: job, Files: work(ctx, job)}, nil
	})
	if err != nil || result.Stale {
		return err
	}
	return r.cover(ctx, r.state.Stats().Applied)
}

// Condemn logs the entry.
func (g Led) Condemn(ctx context.Context, entry *state.Condemn) error {
	_, _, err := g.r.propose(ctx, entry, nil)
	return err
}

// Transferring reports whether a job of Transfer may yet move slices.
func (g Led) Transferring() bool {
	return slices.ContainsFunc(g.r.state.OpenJobs(), func(job uint64) bool { return job == g.r.upload.Load() || job == g.r.recall.Load() })
}

// Settle returns once nothing can take the group back to before what its state has shown since it had applied an index:
// no restart, no override, and no loss of the end of its log.
func (g Led) Settle(ctx context.Context, since uint64) error {
	r, shown := g.r, g.r.state.Stats()
	uncopied := func() bool {
		return copiesState(g.Layout()) && r.state.Stats().Copied < max(shown.Dropped, shown.LastOffload)
	}
	for uncopied() || !r.svc.Host.Secure(r.group, shown.Applied) {
		if err := sched.Sleep(ctx, r.svc.Runtime, patrolEvery); err != nil {
			return err
		}
	}
	return r.makeFinal(ctx, since)
}

// MovesLast reports whether neither an override nor the loss of the log's end can take slices back to their former
// places. If one can, it hastens the copy of the state.
func (g Led) MovesLast() bool {
	r, stats := g.r, g.r.state.Stats()
	if copiesState(g.Layout()) && stats.Copied < stats.LastOffload {
		r.copier.needed.Store(stats.Applied)
		r.svc.wake.Notify()
		return false
	}
	return r.svc.Host.Secure(r.group, stats.LastOffload)
}

// needlessCopies returns those of a node's slices that an heir too would look for in a store, and reports whether
// more will follow. As with dead files, a disk that is short of space keeps nothing for an heir.
func (r *replica) needlessCopies(node cluster.NodeID, has []cluster.FileID) (needless []cluster.FileID, more bool) {
	upTo := uint64(math.MaxUint64)
	if copiesState(r.svc.currentLayout()) && !r.svc.isShort(node) {
		upTo = r.state.Stats().Copied
	}
	needless = r.state.Offloaded(has, upTo, r.recall.Load())
	return needless, len(r.state.Offloaded(has, math.MaxUint64, 0)) > len(needless)
}

// A call that has parts of several requests must not wait for a store. Its gateway sends a part that fails so alone.
type sharedCall struct{}

var errNeedsStore = errors.New("the part must be checked against offloaded points")

func shared(ctx context.Context) context.Context { return context.WithValue(ctx, sharedCall{}, true) }
