package sides

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	lookEvery = time.Second
	// turnFiles is how many of its files a group gets before the next group's turn, and askedFiles how many it asks the
	// other replicas about.
	turnFiles, askedFiles = 8, 64
	// retryAfter is how long a file is left alone after a failure, so that it holds up no other.
	retryAfter = 10 * time.Second
)

type metrics struct {
	bytes, lacking                     prometheus.Gauge
	built, gathered, almanacs, damaged prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "shardline_side_" + name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "shardline_side_" + name, Help: help})
	}
	return &metrics{
		bytes:    gauge("bytes", "The size of this node's side files and overviews."),
		lacking:  gauge("files_lacking", "Slice files of this node's groups whose side files it has yet to get."),
		built:    counter("files_built_total", "Side files that this node has built from its slices."),
		gathered: counter("overviews_written_total", "Overviews that this node has written."),
		almanacs: counter("almanacs_built_total", "Almanacs that this node has built from offloaded slices."),
		damaged:  counter("files_damaged_total", "Side files and overviews that were found damaged."),
	}
}

// keeper is what Run knows of one group.
type keeper struct {
	*Store
	group      cluster.GroupID
	manifest   state.FileList
	wanted     []state.FileInfo // the live slices that get a side file, latest first
	missing    []state.FileInfo // those of them that have none yet
	passedAt   int64            // when a passing slice is next to join the wanted
	trimmed    int              // so many of the wanted have been looked at by trimSome
	offloaded  map[int64]*season
	weedAt     time.Duration // when the almanacs of other seasons go, if not zero; a replica may first have to replay its log
	failed     map[side.Source]time.Duration
	backfill   backfill
	staleSince map[int64]time.Duration // by era
	gatherAt   time.Duration           // when an overview may next be due; finding out goes through all the files
}

// Run keeps the files up to date with the local replicas' manifests, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	loops := []func(context.Context){s.keepSides, s.keepAlmanacs}
	_ = sched.Each(s.cfg.Runtime, len(loops), len(loops), func(i int) error { // neither fails
		loops[i](ctx)
		return nil
	})
}

func (s *Store) keepSides(ctx context.Context) {
	keepers := map[cluster.GroupID]*keeper{}
	for busy := false; ctx.Err() == nil; {
		if !busy {
			_ = sched.Sleep(ctx, s.cfg.Runtime, sched.Beat(s.cfg.Runtime, lookEvery)) // the loop ends with ctx
		}
		t, damage, lacking, total := s.cfg.Topology(), s.damage.Swap(false), map[cluster.GroupID]int{}, 0
		busy = false
		for g := range t.Groups {
			group := cluster.GroupID(g)
			if !slices.Contains(t.Groups[g].Members(), s.cfg.Net.Self()) {
				if keepers[group] != nil {
					s.setSeasons(group, nil)
				}
				delete(keepers, group)
				s.dropIf(group, func(*file) bool { return true })
				continue
			}
			if keepers[group] == nil {
				keepers[group] = &keeper{
					Store: s, group: group, passedAt: math.MaxInt64,
					failed: map[side.Source]time.Duration{}, staleSince: map[int64]time.Duration{},
				}
			}
			k := keepers[group]
			if k.backfill.fills(s.cfg.Home.LocalStats(group)) {
				s.backfilledAt = s.cfg.Runtime.Now()
			}
			if s.cfg.Runtime.Now()-s.backfilledAt > s.cfg.Lull {
				k.backfill = backfill{}
			}
			busy = k.turn(ctx, t.Groups[g].Members(), damage) || busy
			lacking[group], total = len(k.missing), total+len(k.missing)
		}
		s.sweep()
		s.mu.Lock()
		s.lacking = lacking
		s.mu.Unlock()
		s.metrics.lacking.Set(float64(total))
	}
	for s.awaited.Load() != nil { // it may still write to the directory
		_ = sched.Sleep(context.Background(), s.cfg.Runtime, time.Millisecond)
	}
}

// turn does a little of the group's work, and reports whether it got any side file. Unless something has changed, its
// cost does not grow with the group's files.
func (k *keeper) turn(ctx context.Context, members []cluster.NodeID, damage bool) (some bool) {
	if k.follow() || damage {
		overviews := k.overviews()
		for _, era := range slices.Sorted(maps.Keys(overviews)) {
			k.use(ctx, overviews[era]) // a trimmed side file is whole only with its overview
		}
		k.trimmed = 0
		k.missing, k.gatherAt = slices.DeleteFunc(slices.Clone(k.wanted), func(f state.FileInfo) bool { return k.hasAll(f.Ref) }), 0
	}
	lacked := len(k.missing)
	some = k.getSome(ctx, members)
	now := k.cfg.Runtime.Now()
	if len(k.missing) < lacked { // a file from the store comes by itself; the more there are to come, the less hurry
		k.gatherAt = min(k.gatherAt, now+time.Duration(len(k.missing))*time.Millisecond)
	}
	if now >= k.gatherAt {
		k.gatherAt = k.gatherOne(ctx)
	}
	if k.weedAt != 0 && now >= k.weedAt {
		k.weedAt = 0
		k.dropIf(k.group, func(f *file) bool { return f.almanac && k.offloaded[f.era] == nil })
	}
	k.trimSome(ctx)
	return some
}

// Lacking asks a replica of a group how many side files and almanacs it has yet to get. One that does not answer counts none.
func (s *Store) Lacking(ctx context.Context, node cluster.NodeID, group cluster.GroupID) int {
	reply, err := lackingMethod.Call(ctx, s.cfg.Net, node, &lackingRequest{group})
	if err != nil {
		return 0
	}
	return reply.Files
}

func (s *Store) serveLacking(_ context.Context, req *lackingRequest) (*lackingReply, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return &lackingReply{s.lacking[req.Group] + len(s.outdated(req.Group))}, nil
}

func (s *Store) setSeasons(group cluster.GroupID, seasons map[int64]*season) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seasons[group] = seasons
}

// dropIf stops using those of a group's files that dead accepts.
func (s *Store) dropIf(group cluster.GroupID, dead func(*file) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.groups[group]; g != nil {
		all := slices.AppendSeq(slices.Collect(maps.Values(g.sides)), maps.Values(g.overviews))
		all = slices.DeleteFunc(slices.AppendSeq(all, maps.Values(g.almanacs)), func(f *file) bool { return !dead(f) })
		slices.SortFunc(all, func(a, b *file) int {
			return cmp.Or(side.CompareSources(a.source, b.source), cmp.Compare(a.era, b.era), cmp.Compare(a.version, b.version))
		})
		for _, f := range all {
			s.drop(f)
		}
	}
}

// follow reads the manifest if it has changed, and drops the side files of slices that no snapshot has.
func (k *keeper) follow() (changed bool) {
	wall, unless := k.cfg.Runtime.Wall().UnixNano(), k.manifest.Version
	if wall >= k.passedAt {
		unless = math.MaxUint64 // no manifest has that version
	}
	manifest, changed := k.cfg.Home.LocalFiles(k.group, unless)
	if !changed {
		return false
	}
	if now := k.cfg.Runtime.Now(); k.manifest.Applied > 0 {
		if k.backfill.note(manifest.Files, k.manifest.Applied, now, k.cfg.Runtime.Wall()) {
			k.backfilledAt = now
		}
	}
	k.manifest, k.wanted, k.passedAt = manifest, k.wanted[:0], math.MaxInt64
	listed := make(map[side.Source]bool, len(manifest.Files))
	density := density{rule: k.cfg.Rule, files: manifest.Files}
	for _, f := range manifest.Files {
		if density.thins(f) {
			f.Ref = thinned(f.Ref)
		}
		if !listed[sourceOf(f.Ref)] && f.Live && f.LongestRun >= k.cfg.Rule.LeastPoints() {
			if until, passing := passingUntil(f, k.cfg.Rule, k.cfg.Topology(), wall); passing {
				k.passedAt = min(k.passedAt, until)
			} else {
				k.wanted = append(k.wanted, f)
			}
		}
		listed[sourceOf(f.Ref)], listed[sourceOf(unthinned(f.Ref))] = true, true
	}
	slices.SortStableFunc(k.wanted, func(a, b state.FileInfo) int { return cmp.Compare(b.Last, a.Last) })
	k.offloaded = seasonsOf(k.group, manifest.Files, k.cfg.Topology(), wall)
	k.setSeasons(k.group, k.offloaded)
	k.weedAt = cmp.Or(k.weedAt, k.cfg.Runtime.Now()+time.Minute)
	k.dropIf(k.group, func(f *file) bool {
		// A replica that is catching up knows nothing yet of later jobs.
		return !f.overview && !f.almanac && !listed[f.source] && f.source.Job&^thinBit <= manifest.Applied
	})
	k.manifest.Files = nil
	return true
}

// getSome gets a few of the side files that are lacking, and reports whether it got any. Another replica's copy is
// cheapest. Otherwise the leader has them built, so that is done once.
func (k *keeper) getSome(ctx context.Context, members []cluster.NodeID) (some bool) {
	now := k.cfg.Runtime.Now()
	maps.DeleteFunc(k.failed, func(_ side.Source, at time.Duration) bool { return now-at > retryAfter })
	var refs []cluster.FileRef
	seen := 0
	for ; seen < len(k.missing) && len(refs) < askedFiles; seen++ {
		ref := k.missing[seen].Ref
		if _, failed := k.failed[sourceOf(ref)]; !failed && !k.backfill.holds(sourceOf(ref), now-mostLulls*k.cfg.Lull) {
			refs = append(refs, *ref)
		}
	}
	defer func() {
		left := slices.DeleteFunc(k.missing[:seen], func(f state.FileInfo) bool { return k.hasAll(f.Ref) })
		k.missing = k.missing[seen-len(left):]
		copy(k.missing, left)
	}()
	if len(refs) == 0 {
		return false
	}
	note := func(ref *cluster.FileRef, err error) {
		if err != nil {
			k.cfg.Log.Debug("cannot get a side file yet", "slice", ref.ID, "error", err)
			k.failed[sourceOf(ref)] = k.cfg.Runtime.Now()
			return
		}
		k.dropUnthinned(ref)
		some = true
	}
	var together []*cluster.FileRef // an idle node has these built at once
	leads, left := k.cfg.Home.Leads(k.group) == nil, turnFiles
	for i, from := range k.sourcesFor(ctx, members, refs) {
		if left == 0 {
			break
		}
		ref := &refs[i]
		damaged := k.wasDamaged(nameOf(ref)) // then the others' copies may be too
		switch awaited, builds := k.awaited.Load(), leads || damaged; {
		case awaited != nil && *awaited == ref.ID:
			continue
		case isThinned(sourceOf(ref)) && k.hasAll(unthinned(ref)):
			note(ref, k.thin(ctx, ref))
		case from.node != 0 && !damaged:
			note(ref, k.copyFrom(ctx, from, ref))
		case builds && !ref.Offloaded() && k.cfg.Background.Idle():
			together = append(together, ref)
		case builds && !ref.Offloaded():
			note(ref, k.build(ctx, ref))
		case builds && awaited == nil:
			note(ref, k.buildFar(ctx, ref))
		default:
			continue
		}
		left--
	}
	failures := make([]error, len(together))
	_ = sched.Each(k.cfg.Runtime, len(together), len(together), func(i int) error {
		failures[i] = k.build(ctx, together[i])
		return nil
	})
	for i, ref := range together {
		note(ref, failures[i])
	}
	return some
}
