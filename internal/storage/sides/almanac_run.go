package sides

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// restFactor times as long as an almanac took to build must pass before its season's next.
	restFactor = 8
	// copyFor is how long the leader waits for a replica that may have an almanac, before it reads the store.
	copyFor = 30 * time.Second
	// An almanac that cannot be replaced goes after outdatedFor, since it may have points that were deleted.
	outdatedFor = 24 * time.Hour
)

// season is a group's offloaded slices in one season.
type season struct {
	name   // of its almanac
	slices []*cluster.FileRef
	moving bool // more are due
	over   bool // none of its windows is too young for the store
}

func (s *season) refs() (refs []cluster.FileRef) {
	for _, ref := range s.slices {
		refs = append(refs, *ref)
	}
	return refs
}

// seasonsOf returns those that have offloaded slices, by their numbers.
func seasonsOf(group cluster.GroupID, files []state.FileInfo, t *cluster.Topology, now int64) map[int64]*season {
	if t.Offload == nil {
		return nil
	}
	all := map[int64]*season{}
	for _, f := range files {
		if !f.Live || !f.Ref.Offloaded() && !t.Offloads(f.Span().Last(), now) {
			continue
		}
		number := SeasonOf(f.Span().First, t.SliceNanos)
		s := all[number]
		if s == nil {
			s = &season{name: name{group: group, almanac: true, era: number}}
			if s.over = t.Offloads((number+1)*seasonWindows(t.SliceNanos)-1, now); s.over {
				s.version++
			}
			all[number] = s
		}
		if s.moving = s.moving || !f.Ref.Offloaded(); f.Ref.Offloaded() {
			s.slices, s.version = append(s.slices, f.Ref), s.version+f.Ref.Checksum
		}
	}
	maps.DeleteFunc(all, func(_ int64, s *season) bool { return s.slices == nil })
	return all
}

// outdated returns the seasons of a group that lack their almanac. The caller has s.mu.
func (s *Store) outdated(group cluster.GroupID) (found []*season) {
	for number, season := range s.seasons[group] {
		if f := s.groups[group].almanac(number); f == nil || f.name != season.name {
			found = append(found, season)
		}
	}
	return found
}

// wait is how long a season has lacked its almanac.
type wait struct {
	version uint64
	since   time.Duration // it has lacked one
	changed time.Duration // version did
	next    time.Duration // nothing is tried before
	met     bool          // it has got the almanac of that version
}

// keepAlmanacs is apart from the keeping of side files, as it waits for the store.
func (s *Store) keepAlmanacs(ctx context.Context) {
	rt, waits := s.cfg.Runtime, map[name]*wait{}
	s.useFound(ctx)
	for sched.Sleep(ctx, rt, sched.Beat(rt, lookEvery)) == nil {
		var due []*season
		s.mu.RLock()
		for group := range s.seasons {
			due = append(due, s.outdated(group)...)
		}
		s.mu.RUnlock()
		slices.SortFunc(due, func(a, b *season) int { return cmp.Or(cmp.Compare(b.era, a.era), cmp.Compare(a.group, b.group)) })
		for _, old := range due {
			s.mu.RLock()
			season := s.seasons[old.group][old.era] // the ones before may have taken long
			s.mu.RUnlock()
			if season == nil || ctx.Err() != nil {
				continue
			}
			w := cmp.Or(waits[season.whole()], &wait{met: true})
			if waits[season.whole()] = w; w.met {
				w.since, w.met = rt.Now(), false
			}
			if w.version != season.version {
				w.version, w.changed = season.version, rt.Now()
			}
			if rt.Now() >= w.next {
				s.renew(ctx, season, w)
			}
		}
	}
}

// useFound has charts read at once what an earlier process left.
func (s *Store) useFound(ctx context.Context) {
	for _, f := range s.found {
		s.use(ctx, f)
		f.release()
	}
	s.found = nil
}

var (
	errNoAlmanac = errors.New("no other replica has it")
	errSilent    = errors.New("a replica does not answer")
)

// renew copies a season's almanac from another replica. If none has it, the leader builds it.
func (s *Store) renew(ctx context.Context, of *season, w *wait) {
	rt := s.cfg.Runtime
	s.mu.RLock()
	old, damaged := s.groups[of.group].almanac(of.era), s.damaged[of.whole()] // then the others' copies may be too
	onDisk := old != nil && old.name == of.name || slices.ContainsFunc(s.dropped, func(f *file) bool { return f.name == of.name })
	old.retain()
	s.mu.RUnlock()
	defer old.release()
	if onDisk {
		return
	}
	began, err := rt.Now(), errNoAlmanac
	if !damaged {
		err = s.copyAlmanac(ctx, of)
	}
	ripe := !of.moving && began-w.changed >= s.cfg.Lull || began-w.since >= staleFor
	nowhere := errors.Is(err, errNoAlmanac) || err != nil && began-w.changed >= copyFor
	if ripe && nowhere && (damaged || s.cfg.Home.Leads(of.group) == nil) {
		size := int64(1 << 10) // about
		for _, ref := range of.slices {
			size += min(ref.Size/2, 1<<20)
		}
		if _, err = s.write(ctx, of.name, size, func(out io.Writer) error { return s.writeAlmanac(ctx, out, of, old) }); err == nil {
			s.metrics.almanacs.Inc()
		}
	}
	if w.met = err == nil; w.met {
		w.next = rt.Now() + restFactor*(rt.Now()-began)
		return
	}
	s.cfg.Log.Debug("cannot get an almanac yet", "file", of.name, "error", err)
	if w.next = rt.Now() + min(retryAfter, (rt.Now()-w.changed)/2); old != nil && rt.Now()-w.since > outdatedFor {
		s.forget(old)
	}
}

// copyAlmanac fails with errNoAlmanac if each other replica has said that it has none.
func (s *Store) copyAlmanac(ctx context.Context, of *season) error {
	failure := errNoAlmanac
	for _, member := range s.cfg.Topology().Group(of.group).Members() {
		if member == s.cfg.Net.Self() {
			continue
		}
		err := errSilent
		if s.cfg.Peers.Status(member).Health == liveness.Healthy {
			err = s.download(ctx, member, &fetchRequest{Almanac: of.String()}, of.name)
		}
		if err == nil {
			return nil
		}
		if !errors.Is(err, errNoAlmanac) {
			failure = err
		}
	}
	return failure
}
