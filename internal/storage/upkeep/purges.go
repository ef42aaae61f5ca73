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

func (p *purges) allowed(now time.Duration, floor uint64) bool {
	p.recent = slices.DeleteFunc(p.recent, func(old purged) bool { return old.index <= floor })
	var kept int64
	for _, old := range p.recent {
		kept += old.points
	}
	return int64(now) >= p.notBefore.Load() && kept < max(p.limit, purgeAnyway)
}

func (p *purges) note(st *state.State, points, filePoints int64) {
	p.recent, p.limit = append(p.recent, purged{st.Stats().LastChange, points}), st.SealedPoints()/purgeShare
	// Groups split in order, so all wait for this one. A few small files should not take a minute each.
	if p.limit < filePoints && st.KeepsForeignRuns() {
		p.limit = filePoints
	}
}
