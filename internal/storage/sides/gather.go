package sides

import (
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/paged"
)

// A chart of 90 days needs a few hundred bytes from each of twenty side files. An overview has the coarse levels of all
// the slices of an era, with each series' pages together, so that is one read. It is written anew when enough of them
// have changed, and the side files serve the rest meanwhile.
const (
	eraNanos = int64(128 * 24 * time.Hour)
	// An overview is worth writing if it would take in or drop one slice in staleShare. After staleFor any change is
	// enough, so that points which were deleted leave it too.
	staleShare, staleFor = 8, time.Hour
	// gatherRate is how many bytes of overviews a node writes in a second, on average.
	gatherRate = 2 << 20
)

func eraOf(t int64) int64 { return (t - (t%eraNanos+eraNanos)%eraNanos) / eraNanos }

// gatherOne rewrites the stalest of the group's overviews, if that is due. It returns when to look again if nothing changes.
func (k *keeper) gatherOne(ctx context.Context) (next time.Duration) {
	now, next := k.cfg.Runtime.Now(), time.Duration(math.MaxInt64)
	overviews, wanted := k.overviews(), map[int64][]side.Source{}
	for era := range overviews {
		wanted[era] = nil
	}
	k.mu.RLock()
	for _, f := range k.wanted {
		for _, source := range []side.Source{sourceOf(f.Ref), sourceOf(unthinned(f.Ref))} {
			if k.groups[k.group].fileOf(source, levels.NumLevels-1) != nil { // that level is coarse
				wanted[eraOf(f.Last)] = append(wanted[eraOf(f.Last)], source)
				break
			}
		}
	}
	k.mu.RUnlock()
	maps.DeleteFunc(k.staleSince, func(era int64, _ time.Duration) bool { _, ok := wanted[era]; return !ok })
	for _, era := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
		sources, old := wanted[era], overviews[era]
		slices.SortFunc(sources, side.CompareSources)
		has := k.use(ctx, old)
		changes := len(has) + len(sources)
		for _, source := range has {
			if _, kept := slices.BinarySearchFunc(sources, source, side.CompareSources); kept {
				changes -= 2
			} else if source.Job&^thinBit > k.manifest.Applied { // the replica is catching up
				return now + lookEvery
			}
		}
		if changes == 0 || old == nil && len(sources) < 2 {
			delete(k.staleSince, era)
			continue
		}
		if _, noted := k.staleSince[era]; !noted {
			k.staleSince[era] = now
		}
		due := k.nextGather
		if changes*staleShare <= len(has) || len(k.missing)*staleShare > len(sources) {
			due = max(due, k.staleSince[era]+staleFor)
		}
		if now >= due {
			k.rewrite(ctx, era, old, sources)
			return now
		}
		next = min(next, due)
	}
	return next
}

// use has charts read an overview or an almanac, which may be nil, and returns its sources.
func (s *Store) use(ctx context.Context, f *file) []side.Source {
	if f == nil {
		return nil
	}
	session := s.cfg.Pager.Begin(ctx, paged.Chore{Born: s.cfg.Runtime.Now()})
	defer session.End()
	table, err := s.tableOf(session, f) // which is retained until the next sweep
	if err != nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.groups[f.group]; !f.used && g.eras(f.name)[f.era] == f {
		f.used = true
		for _, source := range table.Sources {
			g.gathered[source] = f
		}
	}
	return table.Sources
}

func (k *keeper) rewrite(ctx context.Context, era int64, old *file, sources []side.Source) {
	if len(sources) == 0 {
		k.forget(old)
		return
	}
	size := int64(1 << 10) // about
	if old != nil {
		size += int64(old.pages.Size())
	}
	k.mu.RLock()
	for _, source := range sources {
		if g := k.groups[k.group]; g.gathered[source] == nil && g.sides[source] != nil {
			size += int64(g.sides[source].pages.Size()) / 8
		}
	}
	k.mu.RUnlock()
	f, err := k.write(ctx, name{group: k.group, overview: true, era: era, version: k.cfg.Runtime.Rand()}, size, func(out io.Writer) error {
		return k.compose(ctx, out, k.group, sources, func(l levels.Level) bool { return !l.Coarse() })
	})
	if err != nil {
		k.cfg.Log.Debug("cannot write an overview yet", "group", k.group, "error", err)
		k.nextGather = k.cfg.Runtime.Now() + retryAfter
		return
	}
	k.use(ctx, f)
	k.metrics.gathered.Inc()
	k.trimmed, k.nextGather = 0, k.cfg.Runtime.Now()+time.Duration(f.pages.Size())*(time.Second/gatherRate)
}

// overviews returns the group's, by era.
func (k *keeper) overviews() map[int64]*file {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if g := k.groups[k.group]; g != nil {
		return maps.Clone(g.overviews)
	}
	return nil
}
