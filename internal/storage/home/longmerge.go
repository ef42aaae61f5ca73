package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
)

const (
	// longMergeFiles is the size from which a merge is long.
	longMergeFiles = 16
	// idleAfter is how long after its last read a node takes it that there are no dashboards to spare.
	idleAfter = 30 * time.Second
)

// longMerge is a merge that runs beside the compactor. A week of a large group takes over an hour, and the layers
// that are sealed meanwhile must not pile up. The fields beside the chore belong to the compactor.
type longMerge struct {
	chore
	window  int64
	planned uint64 // its inputs are of earlier jobs
}

// longMerges is a group's places for those. Windows have different holders, each of which runs one at a time.
type longMerges [4]longMerge

// inputsUpTo returns the log index before which these merges have a window's files.
func (all *longMerges) inputsUpTo(window int64) (index uint64) {
	for k := range all {
		if l := &all[k]; l.busy() && l.window == window {
			index = max(index, l.planned)
		}
	}
	return index
}

// free returns a place that can be used now, unless so many are taken.
func (all *longMerges) free(now time.Duration, most int) (free *longMerge) {
	for k := range all {
		if l := &all[k]; l.busy() || now < l.retryAt {
			most--
		} else {
			free = l
		}
	}
	if most <= 0 {
		return nil
	}
	return free
}

// noteRead notes that a query is under way.
func (s *Service) noteRead() {
	if until := int64(s.Runtime.Now() + idleAfter); until-s.busyUntil.Load() > int64(time.Second) {
		s.busyUntil.Store(until)
	}
}

func (s *Service) isIdle() bool { return int64(s.Runtime.Now()) >= s.busyUntil.Load() }

// noteLoad notes that a bulk write is under way.
func (s *Service) noteLoad() { s.loadingUntil.Store(int64(s.Runtime.Now() + s.Tuning.QuietAfter)) }

func (s *Service) isLoading() bool { return int64(s.Runtime.Now()) < s.loadingUntil.Load() }

// placeForTiers returns a place for a merge that is in no hurry, or nil. One is always left for a long merge.
func (r *replica) placeForTiers() *longMerge {
	most := 1
	if r.svc.isIdle() {
		most = len(r.compactor.long) - 1
	}
	return r.compactor.long.free(r.svc.Runtime.Now(), most)
}

func (r *replica) isLong(points int64) bool {
	return points/int64(r.svc.Tuning.FilePoints) >= longMergeFiles
}

// startLongMerge reports whether the merge has found a place, in which case it is not the caller's.
func (r *replica) startLongMerge(ctx context.Context, merge *manifest.Merge, points int64) bool {
	var l *longMerge
	switch {
	case r.isLong(points):
		l = r.compactor.long.free(r.svc.Runtime.Now(), len(r.compactor.long))
	case points >= int64(r.svc.Tuning.FilePoints) && merge.Sift && r.svc.isIdle(): // so that a bulk load's windows get their tiers side by side
		l = r.placeForTiers()
	}
	if l != nil {
		r.mergeIn(ctx, l, merge, points, func() {})
	}
	return l != nil
}

// mergeIn starts a merge in a free place, and calls ended after it.
func (r *replica) mergeIn(ctx context.Context, l *longMerge, merge *manifest.Merge, points int64, ended func()) {
	merge.Long = true
	if r.svc.isIdle() && !r.svc.isLoading() {
		merge.Cores = r.svc.Cores / 2 // the others are for live writes
	}
	l.window, l.planned = merge.Window, r.state.Stats().Applied
	r.start(ctx, &l.chore, "long merge", func() bool { return true }, func(ctx context.Context) error {
		defer ended()
		if err := r.merge(ctx, merge, points); err != nil {
			return err
		}
		return r.cover(ctx, r.state.Stats().Applied)
	})
}
