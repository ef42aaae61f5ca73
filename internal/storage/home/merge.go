package home

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
	"github.com/shardline/shardline/internal/storage/upkeep"
)

const (
	// A merge is given up, and tried on another holder, when it is slower than this.
	mergeTimeout      = 30 * time.Second
	mergeTimePerPoint = time.Microsecond
	siftTimePerPoint  = 3 * time.Microsecond
	// queueTime is for an unhurried merge, which may wait at its holder for those of other groups.
	queueTime = 5 * time.Minute
	// jobPoll is how often a merge looks whether its job is still open.
	jobPoll = 500 * time.Millisecond
)

// merge is the group's upkeep.Merger.
func (r *replica) merge(ctx context.Context, merges []upkeep.Merge, points int64) error {
	result, err := r.runJob(ctx, "compact", new(state.Begin), func(job uint64, _ []uint32) (state.Entry, error) {
		return r.buildMerges(ctx, merges, points, &state.Compact{Job: job})
	})
	if err != nil || result.Stale {
		return cmp.Or(err, upkeep.ErrStale)
	}
	r.overruns.forget(merges)
	r.svc.metrics.mergedPoints.Add(float64(points))
	index := r.state.Stats().Applied
	r.svc.Runtime.Go(func() { _ = r.cover(ctx, index) }) // so that charts meet the new files soon; the keeper covers them too
	return nil
}

// buildMerges completes the entry, or returns nil if the job is stale.
func (r *replica) buildMerges(ctx context.Context, merges []upkeep.Merge, points int64, entry *state.Compact) (state.Entry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.svc.Runtime.Go(func() { r.cancelOnceClosed(ctx, entry.Job, cancel) })
	for _, merge := range merges {
		merge.Job, merge.FirstSeq = entry.Job, uint32(len(entry.Files))
		for _, input := range merge.Inputs {
			if !slices.Contains(entry.Inputs, input.ID) {
				entry.Inputs = append(entry.Inputs, input.ID)
			}
		}
		files, err := r.buildMerge(ctx, merge.Merge, merge.Stripe, points)
		if !r.isOpen(entry.Job) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		entry.Files = append(entry.Files, files...)
	}
	entry.Tables = r.tabulate(entry.Files)
	return entry, nil
}

func (r *replica) buildMerge(ctx context.Context, merge *manifest.Merge, stripe cluster.Stripe, points int64) ([]manifest.Built, error) {
	merge.Holders = r.stripeHoldersFor(merge.Job, merge.Into(), stripe)
	merge.Copies, merge.MaxPoints = r.svc.currentLayout().DurableCopies(), r.svc.Tuning.FilePoints
	merge.Format = r.svc.sliceFormat()
	if len(merge.Holders) < merge.Copies {
		return nil, cluster.Errorf(cluster.Unavailable, "too few nodes are active to hold new files")
	}
	if err := r.state.Trim(merge); err != nil || len(merge.Series) == 0 {
		return nil, err
	}
	began, limit := r.svc.Runtime.Now(), timeLimit(merge, points)<<r.overruns.of(merge.Into())
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, limit)
	defer cancel()
	files, err := r.svc.Store.Merge(ctx, merge)
	if err != nil && r.svc.Runtime.Now()-began >= limit {
		r.overruns.add(merge.Into())
	}
	return files, err
}

// overruns counts the merges of each span that have run out of time since a job of it last ended well. Each doubles the next one's
// time, as no listing tells how slow a disk is, or how much text a few bytes unpack to.
type overruns struct {
	mu     locks.Mutex[overruns]
	bySpan map[cluster.Span]int
}

const mostOverruns = 8

func (o *overruns) of(span cluster.Span) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bySpan[span]
}

func (o *overruns) add(span cluster.Span) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bySpan == nil {
		o.bySpan = map[cluster.Span]int{}
	}
	o.bySpan[span] = min(o.bySpan[span]+1, mostOverruns)
}

func (o *overruns) forget(merges []upkeep.Merge) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, merge := range merges {
		delete(o.bySpan, merge.Into())
	}
}

func timeLimit(merge *manifest.Merge, points int64) time.Duration {
	limit := mergeTimeout + time.Duration(points)*mergeTimePerPoint
	for i := range merge.Inputs {
		limit += time.Duration(merge.Inputs[i].Size) * holder.TimePerByte
	}
	if merge.Sift {
		limit += time.Duration(points) * siftTimePerPoint
	}
	if merge.Long {
		limit += queueTime
	}
	return limit
}

func (r *replica) cancelOnceClosed(ctx context.Context, job uint64, cancel func()) {
	for r.isOpen(job) && sched.Sleep(ctx, r.svc.Runtime, jobPoll) == nil {
	}
	cancel()
}

func (r *replica) isOpen(job uint64) bool {
	return r.svc.replica(r.group) == r && slices.Contains(r.state.OpenJobs(), job)
}
