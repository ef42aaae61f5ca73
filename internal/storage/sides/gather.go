package sides

import (
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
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
	// batchBytes is about how many bytes are sorted at a time.
	batchBytes = 1 << 20
)

func eraOf(t int64) int64 { return (t - (t%eraNanos+eraNanos)%eraNanos) / eraNanos }

// gatherOne rewrites the stalest of the group's overviews, if that is due. It returns when to look again if nothing changes.
func (k *keeper) gatherOne(ctx context.Context) (next time.Duration) {
	now, next := k.cfg.Runtime.Now(), time.Duration(math.MaxInt64)
	k.mu.RLock()
	var overviews map[int64]*file
	if g := k.groups[k.group]; g != nil {
		overviews = maps.Clone(g.overviews)
	}
	k.mu.RUnlock()
	wanted := map[int64][]side.Source{}
	for era := range overviews {
		wanted[era] = nil
	}
	for _, f := range k.wanted {
		if k.Has(f.Ref) {
			wanted[eraOf(f.Last)] = append(wanted[eraOf(f.Last)], sourceOf(f.Ref))
		}
	}
	maps.DeleteFunc(k.staleSince, func(era int64, _ time.Duration) bool { _, ok := wanted[era]; return !ok })
	for _, era := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
		sources, old := wanted[era], overviews[era]
		slices.SortFunc(sources, side.CompareSources)
		has := k.use(ctx, old)
		changes := len(has) + len(sources)
		for _, source := range has {
			if _, kept := slices.BinarySearchFunc(sources, source, side.CompareSources); kept {
				changes -= 2
			} else if source.Job > k.manifest.Applied { // the replica is catching up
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

// use has charts read an overview, which may be nil, and returns its sources.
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
	if g := s.groups[f.group]; !f.used && g.overviews[f.era] == f {
		f.used = true
		for _, source := range table.Sources {
			g.gathered[source] = f
		}
	}
	return table.Sources
}

func (k *keeper) rewrite(ctx context.Context, era int64, old *file, sources []side.Source) {
	if len(sources) < 2 {
		k.forget(old)
		return
	}
	g := gathering{Store: k.Store, sources: sources, step: k.cfg.Background.Stepper(ctx, pace.Summary)}
	size, taken := int64(0), map[*file]bool{}
	k.mu.RLock()
	for _, source := range sources {
		f := k.groups[k.group].find(source, true)
		if f != nil && !taken[f] {
			f.retain()
			taken[f] = true
			g.inputs, size = append(g.inputs, f), size+f.coarseBytes()
		}
		g.from = append(g.from, f)
	}
	k.mu.RUnlock()
	g.session = k.cfg.Pager.Begin(ctx, paged.Chore{Born: k.cfg.Runtime.Now()})
	f, err := k.write(name{group: k.group, overview: true, era: era, version: k.cfg.Runtime.Rand()}, size, g.writeTo)
	g.session.End()
	for _, input := range g.inputs {
		input.release()
	}
	if err != nil {
		k.cfg.Log.Debug("cannot write an overview yet", "group", k.group, "error", err)
		k.nextGather = k.cfg.Runtime.Now() + retryAfter
		return
	}
	k.use(ctx, f)
	k.metrics.gathered.Inc()
	k.nextGather = k.cfg.Runtime.Now() + time.Duration(f.pages.Size())*(time.Second/gatherRate)
}

// coarseBytes estimates how much of a file its coarse levels take.
func (f *file) coarseBytes() int64 {
	if f.overview {
		return int64(f.pages.Size())
	}
	return int64(f.pages.Size()) / 8
}

// gathering is an overview in the making.
type gathering struct {
	*Store
	sources []side.Source
	from    []*file // for each source
	inputs  []*file // those, each once
	step    func() error
	session *paged.Session
	scanner side.Scanner
	pile    pile
}

func (g *gathering) writeTo(out io.Writer) error {
	least, most := uint32(math.MaxUint32), uint32(0)
	for _, f := range g.inputs {
		table, err := g.tableOf(g.session, f)
		if err != nil {
			return err
		}
		least, most = min(least, table.Least), max(most, table.Most)
	}
	w := side.NewWriter(out, g.sources)
	for level := range levels.NumLevels {
		// A batch of series grows or shrinks until it has about batchBytes.
		for first, batch := uint64(least), uint64(8); level.Coarse() && first <= uint64(most); {
			last := min(first+batch-1, uint64(most))
			if err := g.collect(level, uint32(first), uint32(last)); err != nil {
				return err
			}
			first, batch = last+1, max(1, min(2*batch, batch*batchBytes/uint64(len(g.pile.data)+1)))
			slices.SortStableFunc(g.pile.pages, func(a, b page) int { return side.CompareKeys(a.Key, b.Key) })
			g.pile.moveTo(w)
		}
	}
	_, err := w.Close()
	return err
}

func (g *gathering) collect(level levels.Level, first, last uint32) error {
	from, to := side.Key{Section: uint8(level), Series: first, Page: math.MinInt64}, side.Key{Section: uint8(level), Series: last, Page: math.MaxInt64}
	for _, f := range g.inputs {
		err := g.scan(g.session, &g.scanner, f, from, to, func(key side.Key, source side.Source, data []byte) {
			if i, ok := slices.BinarySearchFunc(g.sources, source, side.CompareSources); ok && g.from[i] == f {
				g.pile.add(key, i, data)
			}
		})
		if err != nil {
			return err
		}
	}
	return g.step()
}
