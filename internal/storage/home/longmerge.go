package home

import (
	"context"

	"github.com/shardline/shardline/internal/format/manifest"
)

// longMergeFiles is the size from which a merge is long.
const longMergeFiles = 16

// longMerge is a merge that runs beside the compactor. A week of a large group takes over an hour, and the layers
// that are sealed meanwhile must not pile up. The fields beside the chore belong to the compactor.
type longMerge struct {
	chore
	window  int64
	planned uint64 // its inputs are of earlier jobs
}

// inputsUpTo returns the log index before which a window's files must be left alone.
func (l *longMerge) inputsUpTo(window int64) uint64 {
	if l.busy() && l.window == window {
		return l.planned
	}
	return 0
}

// startLongMerge reports whether the merge is long and no other is under way, in which case it is not the caller's.
func (r *replica) startLongMerge(ctx context.Context, merge *manifest.Merge, points int64) bool {
	l := &r.compactor.long
	if l.busy() || points < longMergeFiles*int64(r.svc.Tuning.FilePoints) {
		return false
	}
	merge.Long = true
	l.window, l.planned = merge.Window, r.state.Stats().Applied
	r.start(ctx, &l.chore, "long merge", func() bool { return true }, func(ctx context.Context) error {
		if err := r.merge(ctx, merge, points); err != nil {
			return err
		}
		return r.cover(ctx, r.state.Stats().Applied)
	})
	return true
}
