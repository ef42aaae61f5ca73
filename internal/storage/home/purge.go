package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
)

const (
	// purgeTurn is how long a group goes on to further files in one turn.
	purgeTurn = time.Second
	// A purged file stays on its disks until the floor has passed it, beside its replacement. So a group purges no more
	// while it keeps a purgeShare-th of its points twice, or purgeAnyway points if that is more. Deletes that come
	// meanwhile share the next rewrite.
	purgeShare, purgeAnyway = 4, 1 << 16
)

// purger is a part of the compactor.
type purger struct {
	last   int64   // the window that had the latest turn
	recent []purge // oldest first
	limit  int64   // of their points
}

type purge struct {
	index  uint64 // from which the old file is not needed
	points int64
}

// mayPurge reports whether the disks have let go of enough of the files that were purged before.
func (r *replica) mayPurge() bool {
	p, floor := &r.compactor.purger, r.state.Stats().Floor
	p.recent = slices.DeleteFunc(p.recent, func(old purge) bool { return old.index <= floor })
	var kept int64
	for _, old := range p.recent {
		kept += old.points
	}
	return kept < max(p.limit, purgeAnyway)
}

func (r *replica) purgeDue() bool {
	c := &r.compactor
	return len(c.wasteful) > 0 && int64(r.svc.Runtime.Now()) >= c.notBefore.Load() && r.svc.Background.Ready(pace.Rewrite) && r.mayPurge()
}

// purge rewrites files without their deleted and expired points, a window after another. One delete can touch every
// file, and charts need not wait for this, so it takes the node's turns to rewrite.
func (r *replica) purge(ctx context.Context) (purged bool, _ error) {
	if !r.purgeDue() {
		return false, nil
	}
	c, began, end := &r.compactor, r.svc.Runtime.Now(), r.svc.Background.Turn(pace.Rewrite)
	if end == nil {
		return false, nil
	}
	defer end()
	p, windows := &c.purger, slices.Sorted(slices.Values(c.wasteful))
	p.limit = r.state.SealedPoints() / purgeShare
	for len(windows) > 0 && r.svc.Runtime.Now()-began < purgeTurn && r.mayPurge() {
		at := max(0, slices.IndexFunc(windows, func(window int64) bool { return window > p.last }))
		p.last = windows[at]
		w := c.windows[p.last]
		merge, points := r.state.PlanCompaction(p.last, w.quiet, int64(r.svc.Tuning.FilePoints), r.inputsUpTo(p.last))
		if merge == nil {
			w.wasteful, windows = false, slices.Delete(windows, at, at+1)
			continue
		}
		merge.Sift = true
		if err := r.merge(ctx, merge, points); err != nil {
			return purged, err
		}
		if len(merge.Series) > 0 { // or else the file was only dropped
			p.recent = append(p.recent, purge{r.state.Stats().LastChange, points})
		}
		purged = true
	}
	return purged, nil
}
