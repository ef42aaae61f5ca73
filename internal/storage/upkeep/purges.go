package upkeep

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

// A purged file stays on its disks until the floor has passed it, beside its replacement. So a group purges no more
// while it keeps a purgeShare-th of its points twice, or purgeAnyway points if that is more. Deletes that come
// meanwhile share the next rewrite.
const purgeShare, purgeAnyway = 4, 1 << 16

// purges limits how fast a group rewrites files for their deleted and expired points.
type purges struct {
	recent    []purged // oldest first
	limit     int64    // of their points
	notBefore atomic.Int64
}

type purged struct {
	index  uint64 // from which the old file is not needed
	points int64
}

// HoldPurges starts none for a while, as a delete is about to touch more. Any goroutine may call it.
func (s *Scheduler) HoldPurges(until time.Duration) { s.purges.notBefore.Store(int64(until)) }

// rationed reports whether a task counts as a purge. So does the last merge of what transfers have brought, as all
// windows of all groups are ready for that at once.
func (s *Scheduler) rationed(t *task) bool {
	transfer := s.state.Stats().LastTransfer
	return t.kind == purge || t.tiers && transfer != 0 && !s.short() && !slices.ContainsFunc(t.files, func(f *file) bool { return f.Added > transfer })
}

func (s *Scheduler) mayRewrite(t *task) bool {
	p, stats := &s.purges, s.state.Stats()
	if t.kind != purge && stats.Floor < stats.LastTransfer { // the givers still have their files
		return false
	}
	p.recent = slices.DeleteFunc(p.recent, func(old purged) bool { return old.index <= stats.Floor })
	var kept int64
	for i := range s.lanes {
		if running := s.lanes[i].task; running != nil && t.kind != purge && !running.readsStore() && s.rationed(running) {
			kept += pointsOf(running.files)
		}
	}
	for _, old := range p.recent {
		kept += old.points
	}
	return int64(s.Runtime.Now()) >= p.notBefore.Load() && kept < max(p.limit, purgeAnyway)
}

func (p *purges) note(st *state.State, points, filePoints int64) {
	p.recent, p.limit = append(p.recent, purged{st.Stats().LastChange, points}), st.SealedPoints()/purgeShare
	// Groups split in order, so all wait for this one. A few small files should not take a minute each.
	if p.limit < filePoints && st.KeepsForeignRuns() {
		p.limit = filePoints
	}
}
