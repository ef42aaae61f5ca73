package holder

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// scrubPeriod is the longest time from one pass to the next. A pass aims at half of it, as other work shares its budget.
	scrubPeriod = 7 * 24 * time.Hour
	// scrubBytesPerSecond is the least rate.
	scrubBytesPerSecond = 8 << 20
	leastScrubRead      = 32 << 10 // a shorter one costs as much
	// The scrub rests for scrubRest between passes, and for scrubRestFactor times as long as a pass took, within scrubPeriod.
	scrubRest       = 20 * time.Second
	scrubRestFactor = 4
	// cursorFile names a file that the scrub has lately checked, so that a restart goes on from there.
	cursorFile   = "scrubbed"
	cursorFormat = "%d-%d-%d\n"
	cursorEvery  = 10 * time.Second
)

// Run checks and scrubs the files until ctx ends, and then closes them.
func (s *Store) Run(ctx context.Context) {
	parts := []func(context.Context){s.runChecks, s.runScrub, s.runStamps}
	_ = sched.Each(s.cfg.Runtime, len(parts), len(parts), func(i int) error { parts[i](ctx); return nil })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.copies {
		c.uncache()
	}
}

func (s *Store) runScrub(ctx context.Context) {
	rt := s.cfg.Runtime
	for rest := scrubRest; sched.Sleep(ctx, rt, rest) == nil; {
		began := rt.Now()
		s.scrub(ctx)
		rest = restAfter(rt.Now() - began)
	}
}

func restAfter(pass time.Duration) time.Duration {
	return scrubRest + max(0, min(scrubRestFactor*pass, scrubPeriod-scrubRest-pass))
}

// rateFor returns the bytes a second at which to scrub the copies. It needs s.mu.
func rateFor(all []*localCopy) int64 {
	var bytes int64
	for _, c := range all {
		bytes += max(c.size, leastScrubRead)
	}
	return max(scrubBytesPerSecond, bytes/int64(scrubPeriod/2/time.Second))
}

// scrub checks each file once, beginning after the cursor.
func (s *Store) scrub(ctx context.Context) {
	cursor, savedAt := s.readCursor(), s.cfg.Runtime.Now()
	all := s.sortedCopies()
	s.mu.Lock()
	s.scrubRate.Store(rateFor(all))
	s.mu.Unlock()
	next := sort.Search(len(all), func(i int) bool { return cluster.CompareFileIDs(all[i].id, cursor) > 0 })
	for _, c := range slices.Concat(all[next:], all[:next]) {
		_ = s.verify(ctx, c, inScrub)
		if ctx.Err() != nil {
			return
		}
		if now := s.cfg.Runtime.Now(); now-savedAt >= cursorEvery {
			savedAt = now
			s.writeCursor(c.id)
		}
	}
}

// readCursor returns any ID if the cursor is lost or damaged, as every place is a fair start.
func (s *Store) readCursor() (id cluster.FileID) {
	file, err := s.cfg.FS.Open(s.cfg.FS.PathJoin(s.cfg.Dir, cursorFile))
	if err != nil {
		return id
	}
	defer func() { _ = file.Close() }()
	_, _ = fmt.Fscanf(file, cursorFormat, &id.Group, &id.Job, &id.Seq)
	return id
}

func (s *Store) writeCursor(id cluster.FileID) {
	err := durable.WriteFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, cursorFile), fmt.Appendf(nil, cursorFormat, id.Group, id.Job, id.Seq))
	if err != nil {
		s.cfg.Log.Warn("the scrub cannot save its place", "error", err)
	}
}
