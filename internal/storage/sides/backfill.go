package sides

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// Points that are this old when they reach a slice are a backfill's.
	backfillAge = time.Minute
	// A slice waits for at most so many times Config.Lull.
	mostLulls = 30
)

// backfill follows the loading of old points into a group. Its slices are merged away within seconds or minutes, so they get their
// side files only when the load and its merges have ended, or when they have lasted. Later slices do not wait.
type backfill struct {
	upTo  int64                         // the time of its latest point
	since map[side.Source]time.Duration // when each waiting slice came; nil if there is no backfill
	late  int64                         // points in the head, at the last look
}

// fills reports whether the head is being filled with late points, as by a backfill in no order between two seals.
func (b *backfill) fills(stats state.Counters) bool {
	grown := stats.LatePoints > b.late
	b.late = stats.LatePoints
	return b.since != nil && grown && 2*stats.LatePoints > stats.HeadPoints
}

// note takes in the slices that came after a log index, and reports whether any is the backfill's.
func (b *backfill) note(files []state.FileInfo, after uint64, now time.Duration, wall time.Time) (goesOn bool) {
	for _, f := range files {
		if f.Added > after && f.Last < wall.Add(-backfillAge).UnixNano() {
			if b.since == nil {
				b.upTo, b.since = math.MinInt64, map[side.Source]time.Duration{}
			}
			b.upTo = max(b.upTo, f.Last)
		}
	}
	for _, f := range files {
		switch {
		case !f.Live:
			delete(b.since, sourceOf(f.Ref))
		case b.since != nil && max(f.From, f.Added) > after && f.Last <= b.upTo:
			b.since[sourceOf(f.Ref)], goesOn = now, true
		}
	}
	return goesOn
}

// holds reports whether a slice that came after a moment is the backfill's.
func (b *backfill) holds(source side.Source, after time.Duration) bool {
	since, ok := b.since[source]
	return ok && since > after
}
