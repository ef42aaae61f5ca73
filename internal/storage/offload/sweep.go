package offload

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	// watchEvery is how often the ledger is read. That is well within the least delay, so a cluster that runs has
	// learnt of a rival's first entry, and has answered it, before the rival deletes anything.
	watchEvery = LeastDeleteAfter / 4
	// restPerObject has a store of 100 million objects listed about once a day.
	restPerObject = time.Millisecond
	listTimeout   = 10 * time.Minute
)

// sweeper deletes one store's dead objects. A new leader begins their delays again, so no clock can cut one short.
type sweeper struct {
	*Service
	store      uint64
	url        string
	sweptAt    time.Duration
	failed     bool
	listed     int                      // objects, in that sweep
	lost       []string                 // keys
	dead       map[string]time.Duration // since when
	emptySince time.Duration            // or zero
}

// Sweep deletes dead objects while this node leads the first group, until ctx ends.
func (s *Service) Sweep(ctx context.Context) {
	sweepers := map[uint64]*sweeper{}
	s.whileFirst(ctx, func() { clear(sweepers); s.lost.Store(nil) }, func(at cluster.OffloadStore, delay time.Duration) error {
		if w := sweepers[at.ID]; w == nil || w.url != at.URL { // a copy that stands in for a store is listed at once
			sweepers[at.ID] = &sweeper{Service: s, store: at.ID, url: at.URL}
		}
		w := sweepers[at.ID]
		rest := time.Duration(w.listed) * restPerObject
		if !w.failed {
			rest = max(rest, delay/2)
		}
		if w.sweptAt != 0 && s.Runtime.Now() < w.sweptAt+rest {
			return nil
		}
		err := w.sweep(ctx, delay)
		w.sweptAt, w.failed = s.Runtime.Now(), err != nil
		var lost []string
		for _, id := range slices.Sorted(maps.Keys(sweepers)) {
			lost = append(lost, sweepers[id].lost...)
		}
		s.lost.Store(&lost)
		return err
	})
}

// Watch reads the ledgers while this node leads the first group, until ctx ends.
func (s *Service) Watch(ctx context.Context) {
	s.whileFirst(ctx, func() { s.disowned.Store(false) }, func(at cluster.OffloadStore, _ time.Duration) error {
		ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
		defer cancel()
		tt, err := s.titleOf(ctx, at.ID)
		if err != nil {
			return err
		}
		s.disowned.Store(!tt.owned)
		if tt.owned || at.Yielded {
			return nil
		}
		return s.yield(ctx, tt)
	})
}

// whileFirst keeps calling do for each store while this node leads the first group, and otherwise idle.
func (s *Service) whileFirst(ctx context.Context, idle func(), do func(at cluster.OffloadStore, delay time.Duration) error) {
	for pause := lookEvery; sched.Sleep(ctx, s.Runtime, sched.Beat(s.Runtime, pause)) == nil; {
		o := s.Control.Topology().Offload
		if pause = lookEvery; o == nil || s.Home.Leads(0) != nil {
			idle()
			continue
		}
		pause = watchEvery
		for _, at := range o.Stores {
			if err := do(at, time.Duration(o.DeleteAfter)); err != nil && ctx.Err() == nil {
				s.Log.Warn("an offload store cannot be looked after now", "store", at.URL, "error", err)
			}
		}
	}
}

// sweep deletes what has been dead for the delay. The token is renewed when the delay begins, which warns any copy of
// the cluster, and again when it has ended, which shows that none has answered.
func (w *sweeper) sweep(ctx context.Context, delay time.Duration) error {
	brief, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	tt, err := w.titleOf(brief, w.store)
	if err != nil {
		return err
	}
	if !tt.owned || tt.Shared {
		w.dead = nil
		return w.leave(ctx, !tt.owned, delay)
	}
	keys, err := w.findDead(ctx, tt.Store)
	if err != nil {
		return err
	}
	var fresh, ripe []string
	dead := map[string]time.Duration{}
	for _, key := range keys {
		since, known := w.dead[key]
		if dead[key] = since; !known {
			fresh = append(fresh, key)
		} else if w.Runtime.Now()-since >= delay {
			ripe = append(ripe, key)
		}
	}
	if len(fresh)+len(ripe) > 0 {
		if err := w.renew(ctx, w.store); err != nil {
			return err
		}
	}
	for _, key := range fresh {
		dead[key] = w.Runtime.Now()
	}
	w.dead = dead
	if err := w.delete(ctx, tt.Store, ripe); err != nil {
		return err
	}
	return w.leave(ctx, w.listed == 0, delay)
}

// delete renews the token whenever it is older than briefly.
func (w *sweeper) delete(ctx context.Context, from store.Store, keys []string) error {
	renewedAt := w.Runtime.Now()
	for some := range slices.Chunk(keys, 256) {
		if w.Runtime.Now()-renewedAt > briefly {
			if err := w.renew(ctx, w.store); err != nil {
				return err
			}
			renewedAt = w.Runtime.Now()
		}
		brief, cancel := w.Runtime.WithTimeout(ctx, briefly)
		err := from.Delete(brief, some...)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// leave forgets a store that is no longer in use, once the cluster has had nothing to do there for the delay.
func (w *sweeper) leave(ctx context.Context, done bool, delay time.Duration) error {
	ctx, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	inUse := func(t *cluster.Topology) bool { return t.Offload == nil || t.Offload.To == w.store }
	if done = done && !inUse(w.Control.Topology()); done {
		p, err := w.Progress(ctx)
		done = err == nil && !slices.Contains(p.Stores, w.store)
	}
	switch now := w.Runtime.Now(); {
	case !done:
		w.emptySince = 0
	case w.emptySince == 0:
		w.emptySince = now
	case now-w.emptySince >= min(delay, queueTime):
		return w.Control.Edit(ctx, func(t *cluster.Topology) error {
			if inUse(t) {
				return nil
			}
			if t.Offload = t.Offload.Without(w.store); len(t.Offload.Stores) == 0 {
				t.Offload = nil
			}
			return nil
		})
	}
	return nil
}

// findDead returns the keys that no group will ever need. A listing only proposes them.
func (w *sweeper) findDead(ctx context.Context, in store.Store) (keys []string, _ error) {
	t := w.Control.Topology()
	w.listed = 0
	list := func(dir string) ([]store.Object, error) {
		ctx, cancel := w.Runtime.WithTimeout(ctx, listTimeout)
		defer cancel()
		return in.List(ctx, dir)
	}
	var (
		suspects []object
		lost     []string
	)
	for group := range cluster.GroupID(w.Control.Homes().Count) {
		named, err := w.named(ctx, group, w.store)
		if err != nil {
			return nil, err
		}
		listing, err := list(remote.Dir(t.ClusterID, group))
		if err != nil {
			return nil, err
		}
		for _, o := range listing {
			upload, checksum, ours := remote.ParseKey(t.ClusterID, group, o.Key)
			if !ours {
				continue
			}
			if w.listed++; !named[o.Key] {
				suspects = append(suspects, object{upload, checksum})
			} else if !o.Archived {
				delete(named, o.Key)
			}
		}
		lost = append(lost, w.confirmLost(ctx, in, slices.Sorted(maps.Keys(named)))...)
	}
	w.lost = lost
	for some := range slices.Chunk(suspects, judgeObjects) {
		dead, err := w.judge(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, o := range dead {
			keys = append(keys, remote.Key(t.ClusterID, o.Upload, o.Checksum))
		}
	}
	unfinished, _ := list(store.Incoming) // only a directory has any, and a key to a bucket may not reach so far
	for _, o := range unfinished {
		if store.IsUnfinished(o.Key) {
			keys = append(keys, o.Key)
		}
	}
	return keys, nil
}

// confirmLost returns the keys that a listing has lacked, unless the first can be read after all.
func (w *sweeper) confirmLost(ctx context.Context, in store.Store, keys []string) []string {
	if len(keys) == 0 {
		return nil
	}
	ctx, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	if _, err := store.ReadSmall(ctx, in, keys[0], 0); errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrArchived) {
		return keys
	}
	return nil
}
