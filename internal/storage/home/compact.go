package home

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// A merge is given up, and tried on another holder, when it is slower than this.
	mergeTimeout      = 30 * time.Second
	mergeTimePerPoint = time.Microsecond
	siftTimePerPoint  = 3 * time.Microsecond
	// compactionsPerTurn lets the chore end now and then, so that it sees which windows have changed.
	compactionsPerTurn = 64
)

// compactor watches the windows that have changed.
type compactor struct {
	chore
	windows   map[int64]*windowWatch
	due       []int64
	wasteful  []int64
	newest    int64
	written   atomic.Int64 // the newest window until it is quiet, and then state.NoWindow
	finisher  finisher
	purger    purger
	long      longMerges
	notBefore atomic.Int64 // a time.Duration
}

// holdRewrites rewrites no single file for a while. Any goroutine may call it.
func (c *compactor) holdRewrites(until time.Duration) { c.notBefore.Store(int64(until)) }

type windowWatch struct {
	version   uint64
	changedAt time.Duration
	checked   bool // this version needs no merge until the window is quiet
	quiet     bool
	wasteful  bool // this version needs no merge, but has a file to purge
}

func (r *replica) compactionDue() bool {
	c, now := &r.compactor, r.svc.Runtime.Now()
	windows, versions := r.state.Unsettled()
	finishing := r.finishingDue()
	if len(windows) == 0 {
		c.windows, c.due, c.wasteful = nil, nil, nil
		c.written.Store(state.NoWindow)
		return finishing
	}
	watches := make(map[int64]*windowWatch, len(windows))
	c.newest = r.state.NewestWindow(cluster.WindowOf(r.present(), r.svc.currentLayout().SliceNanos))
	c.due, c.wasteful = c.due[:0], c.wasteful[:0]
	written := int64(state.NoWindow)
	for _, window := range windows {
		w := c.windows[window]
		if w == nil || w.version != versions[window] {
			w = &windowWatch{version: versions[window], changedAt: now}
		}
		w.quiet = now-w.changedAt >= r.quietAfter(window)
		if window == c.newest && !w.quiet {
			written = window
		}
		switch {
		case w.wasteful:
			c.wasteful = append(c.wasteful, window)
		case w.quiet || !w.checked:
			c.due = append(c.due, window)
		}
		watches[window] = w
	}
	c.windows = watches
	c.written.Store(written)
	return len(c.due) > 0 || finishing || r.purgeDue()
}

// quietAfter returns how long a window must have been left alone to be merged in full.
func (r *replica) quietAfter(window int64) time.Duration {
	t := &r.svc.Tuning
	switch {
	case window == r.compactor.newest: // it must have missed its regular seals
		return t.QuietAfter + 2*t.SealAge
	case r.svc.isLoading(): // the load may come back to it, and needs the cores
		return t.QuietAfter + t.SealAge
	}
	return t.QuietAfter
}

// deservesTiers reports whether a merge's files will last long enough to pay for tiers, which take several times as
// long as the rest. A backfill's are soon merged again, and so are the newest window's until they span a good part of it.
func (r *replica) deservesTiers(merge *manifest.Merge, quiet bool) bool {
	return quiet || merge.Window == r.compactor.newest && r.state.Span(merge.Inputs) >= uint64(r.svc.currentLayout().SliceNanos/4)
}

func (r *replica) compact(ctx context.Context) error {
	merged := 0
	for _, window := range r.compactor.due {
		w := r.compactor.windows[window]
		after := r.inputsUpTo(window)
		merge, points := r.state.PlanCompaction(window, w.quiet, int64(r.svc.Tuning.FilePoints), after)
		if merge == nil {
			w.checked = true
			if w.quiet && after == 0 {
				r.state.Settle(window, w.version)
			}
			continue
		}
		if len(merge.Inputs) == 1 {
			w.wasteful, r.compactor.wasteful = true, append(r.compactor.wasteful, window)
			continue
		}
		merge.Sift = r.deservesTiers(merge, w.quiet)
		if r.startLongMerge(ctx, merge, points) {
			continue
		}
		if err := r.merge(ctx, merge, points); err != nil {
			return err
		}
		merged++
		if merged == compactionsPerTurn {
			break
		}
	}
	rewritten, err := r.purge(ctx)
	if merged == 0 && (len(r.compactor.wasteful) == 0 || !r.mayPurge()) {
		r.finishLayer(ctx)
	}
	if err != nil || merged == 0 && !rewritten {
		return err
	}
	defer r.svc.wake.Notify()
	return r.cover(ctx, r.state.Stats().Applied)
}

func (r *replica) merge(ctx context.Context, merge *manifest.Merge, points int64) error {
	l := r.svc.currentLayout()
	merge.Holders, merge.Copies, merge.MaxPoints = l.Holders.Of(r.group, merge.Window), l.DurableCopies(), r.svc.Tuning.FilePoints
	if len(merge.Holders) < merge.Copies {
		return cluster.Errorf(cluster.Unavailable, "too few nodes are active to hold new files")
	}
	begin := new(state.Begin)
	if merge.Long && r.isLong(points) {
		begin.Runner = r.svc.Net.Self()
	}
	result, err := r.runJob(ctx, "compact", begin, func(job uint64, _ []uint32) (state.Entry, error) {
		ctx, stop := r.whileOpen(ctx, job)
		defer stop()
		perPoint := mergeTimePerPoint
		if merge.Sift {
			perPoint += siftTimePerPoint
		}
		limit := mergeTimeout + time.Duration(points)*perPoint
		if begin.Runner != 0 { // it may be away for so long
			limit += r.svc.Tuning.FloorDelay
		}
		ctx, cancel := r.svc.Runtime.WithTimeout(ctx, limit)
		defer cancel()
		merge.Job = job
		entry := &state.Compact{Job: job}
		for _, input := range merge.Inputs {
			entry.Inputs = append(entry.Inputs, input.ID)
		}
		if !r.state.Trim(merge) {
			return nil, nil
		}
		var err error
		if len(merge.Series) > 0 {
			entry.Files, err = r.svc.Store.Merge(ctx, merge)
		}
		return entry, err
	})
	if err == nil && !result.Stale {
		r.svc.metrics.mergedPoints.Add(float64(points))
	}
	return err
}
