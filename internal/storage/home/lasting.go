package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A large group's week takes hours to merge. If each election threw that away, it might never end. So the job of a long
// merge stays open when the leader changes. The lead usually comes back within seconds, and the node that began the job
// then logs its files. Any other leader leaves the inputs alone, and closes the job once it has led for a FloorDelay.

// lastingPoll is how often a lasting job looks whether it is still open, and whether its node leads.
const lastingPoll = 500 * time.Millisecond

// othersJobs returns the lasting jobs of other nodes, in order.
func (r *replica) othersJobs() (jobs []uint64) {
	for _, l := range r.state.LastingJobs() {
		if cluster.NodeID(l.Runner) != r.svc.Net.Self() {
			jobs = append(jobs, l.Job)
		}
	}
	return jobs
}

// sparedJobs returns those that are not yet to be closed. It belongs to the keeper.
func (r *replica) sparedJobs() []uint64 {
	if r.svc.Runtime.Now()-r.keeper.ledSince >= r.svc.Tuning.FloorDelay {
		return nil
	}
	return r.othersJobs()
}

// inputsUpTo returns the log index before which a window's files must be left alone.
func (r *replica) inputsUpTo(window int64) uint64 {
	return slices.Max(append(r.othersJobs(), r.compactor.long.inputsUpTo(window)))
}

func (r *replica) isOpen(job uint64) bool {
	return r.svc.replica(r.group) == r && slices.Contains(r.state.OpenJobs(), job)
}

// whileOpen returns a context that ends when a job is closed.
func (r *replica) whileOpen(ctx context.Context, job uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	r.svc.Runtime.Go(func() {
		defer cancel()
		for r.isOpen(job) && sched.Sleep(ctx, r.svc.Runtime, lastingPoll) == nil {
		}
	})
	return ctx, cancel
}

// commit logs the entry that closes a job. That of a lasting job waits for the lead. Logged twice, it is stale the second time.
func (r *replica) commit(ctx context.Context, begin *state.Begin, job uint64, entry state.Entry) (*state.Result, error) {
	for {
		if begin.Runner != 0 && r.lostCopies(entry) {
			return &state.Result{Stale: true}, nil
		}
		_, result, err := r.propose(ctx, entry, nil)
		if err == nil || begin.Runner == 0 || sched.Sleep(ctx, r.svc.Runtime, lastingPoll) != nil || !r.isOpen(job) {
			return result, err
		}
	}
}

// lostCopies reports whether a merge has outlasted too many of its holders. A drain waits only for the files that are logged.
func (r *replica) lostCopies(entry state.Entry) bool {
	l := r.svc.currentLayout()
	merged, ok := entry.(*state.Compact)
	return ok && slices.ContainsFunc(merged.Files, func(f manifest.Built) bool { return l.ActiveCopies(&f.Ref) < l.DurableCopies() })
}
