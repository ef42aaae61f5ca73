package offload

import (
	"context"
	"errors"
	"fmt"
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
	// sweepEvery is the longest rest of a small store, so that a lost object shows soon whatever the delay.
	sweepEvery  = 30 * time.Minute
	listTimeout = 10 * time.Minute
	// goneAfter is how long a former store may fail before it is forgotten, with any dead objects that it has.
	goneAfter = 24 * time.Hour
)

// sweeper deletes one store's dead objects. Their delays are counted on no wall clock, so none can cut one short.
type sweeper struct {
	*Service
	store      uint64
	url        string
	sweptAt    time.Duration
	failed     bool
	stuck      error                    // why that sweep could not delete
	readAt     time.Duration            // when its ledger last was, or the sweeper began
	listed     int                      // objects, in that sweep
	lost       []string                 // sorted keys
	dead       map[string]time.Duration // since when; nil until it has inherited those
	emptySince time.Duration            // or zero
}

// Sweep deletes dead objects while this node leads the first group, until ctx ends.
func (s *Service) Sweep(ctx context.Context) {
	sweepers := map[uint64]*sweeper{}
	s.whileFirst(ctx, func() { clear(sweepers); s.found.Store(nil) }, func(at cluster.OffloadStore, delay time.Duration) error {
		if w := sweepers[at.ID]; w == nil || w.url != at.URL { // a copy that stands in for a store is listed at once
			sweepers[at.ID] = &sweeper{Service: s, store: at.ID, url: at.URL, readAt: s.Runtime.Now()}
		}
		defer s.publish(sweepers)
		w := sweepers[at.ID]
		rest := time.Duration(w.listed) * restPerObject
		if !w.failed {
			rest = max(rest, min(delay/2, sweepEvery))
		}
		if w.sweptAt != 0 && s.Runtime.Now() < w.sweptAt+rest {
			return nil
		}
		w.stuck = nil
		err := w.sweep(ctx, delay)
		w.sweptAt, w.failed = s.Runtime.Now(), err != nil
		return err
	})
}

// publish drops the sweepers of stores that are forgotten, and has the status show what the others have found.
func (s *Service) publish(sweepers map[uint64]*sweeper) {
	var found findings
	o := s.Control.Topology().Offload
	for _, id := range slices.Sorted(maps.Keys(sweepers)) {
		w := sweepers[id]
		if _, listed := o.Store(id); !listed {
			delete(sweepers, id)
			continue
		}
		if found.lost = append(found.lost, w.lost...); id == o.To && cluster.Is(w.stuck, cluster.BadRequest) {
			found.troubles = append(found.troubles, w.trouble())
		}
	}
	s.found.Store(&found)
}

func (w *sweeper) trouble() string {
	if errors.Is(w.stuck, store.ErrFull) {
		return fmt.Sprintf("%s has no space to record that dead objects will go. Free a little there, or lift its quota until they have: %v", w.url, w.stuck)
	}
	return fmt.Sprintf("dead objects cannot be deleted from %s: %v", w.url, w.stuck)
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
		if tt.owned && !tt.Shared && s.blanks.noteForeign(tt.head, s.Runtime.Now()) {
			return s.renew(ctx, at.ID)
		}
		if tt.owned || s.hasYielded(s.Control.Topology(), at) {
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

// errLacksObjects keeps a cluster from deleting in a store that lacks objects. It may be an old copy, whose original has
// rewritten those, and the objects that it takes for dead may then be all that is left of their points.
var errLacksObjects = cluster.Errorf(cluster.BadRequest, "the store lacks objects, so this cluster may be an old copy, "+
	"and the others may be all that is left of their points. Put the lost ones back, or move to another store with --to")

// sweep looks for lost objects. If there are none, and the cluster is the store's only user, it looks for dead ones.
func (w *sweeper) sweep(ctx context.Context, delay time.Duration) error {
	brief, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	tt, err := w.titleOf(brief, w.store)
	if err != nil {
		return errors.Join(err, w.leave(ctx, w.Runtime.Now()-w.readAt >= goneAfter, delay))
	}
	w.readAt = w.Runtime.Now()
	unnamed, err := w.survey(ctx, tt.Store)
	if !tt.owned || tt.Shared {
		return errors.Join(err, w.pardon(ctx), w.leave(ctx, !tt.owned, delay))
	} else if err != nil {
		return err
	}
	if len(w.lost) > 0 && len(unnamed) > 0 {
		w.stuck = errLacksObjects
		return w.pardon(ctx)
	}
	keys, err := w.findDead(ctx, tt.Store, unnamed)
	if err == nil && w.dead == nil {
		w.dead, err = w.inherit(ctx, tt.head.Number, keys)
	}
	if err != nil {
		return err
	}
	if w.stuck = w.bury(ctx, tt.Store, keys, delay); w.stuck != nil {
		return w.stuck
	}
	return w.leave(ctx, w.listed == 0, delay)
}

// pardon ends the delays of all dead objects.
func (w *sweeper) pardon(ctx context.Context) error {
	w.dead = map[string]time.Duration{}
	return w.logDead(ctx, w.store, nil)
}

// bury deletes those of the dead objects that have been so for the delay. The token is renewed when the delay begins, which
// warns any copy of the cluster, and again when it has ended, which shows that none has answered.
func (w *sweeper) bury(ctx context.Context, in store.Store, keys []string, delay time.Duration) error {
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
	err := w.logDead(ctx, w.store, dead)
	if len(ripe) == 0 {
		return err
	}
	// It may renew the token.
	return errors.Join(w.delete(ctx, in, ripe, delay), w.logDead(ctx, w.store, dead))
}

// delete renews the token whenever it is older than briefly. It goes on past objects that the store will not delete.
func (w *sweeper) delete(ctx context.Context, from store.Store, keys []string, delay time.Duration) (refused error) {
	renewedAt := w.Runtime.Now()
	for some := range slices.Chunk(keys, 256) {
		if w.Runtime.Now()-renewedAt > briefly {
			if err := w.renew(ctx, w.store); err != nil {
				return err
			}
			renewedAt = w.Runtime.Now()
		}
		if at := w.blanks.lastForeign(w.store); at != 0 && w.Runtime.Now()-at < delay {
			break
		}
		brief, cancel := w.Runtime.WithTimeout(ctx, briefly)
		err := from.Delete(brief, some...)
		cancel()
		if cluster.Is(err, cluster.BadRequest) {
			refused = err
		} else if err != nil {
			return err
		}
	}
	return refused
}

// leave forgets a store that is no longer in use, once the cluster has had nothing to do there for the delay.
func (w *sweeper) leave(ctx context.Context, done bool, delay time.Duration) error {
	ctx, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	inUse := func(t *cluster.Topology) bool { return t.Offload == nil || t.Offload.To == w.store }
	done = done && !inUse(w.Control.Topology()) && w.isUnneeded(ctx, w.store)
	switch now := w.Runtime.Now(); {
	case !done:
		w.emptySince = 0
	case w.emptySince == 0:
		w.emptySince = now
	case now-w.emptySince >= min(delay, queueTime):
		if err := w.pardon(ctx); err != nil {
			return err
		}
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

// survey lists the store and finds its lost objects. It returns those that no group was seen to name.
func (w *sweeper) survey(ctx context.Context, in store.Store) (unnamed []object, _ error) {
	var lost []string
	clusterID, named := w.Control.Topology().ClusterID, map[cluster.GroupID]map[string]*cluster.FileRef{} // by uploader
	w.listed = 0
	for g := w.Control.Homes().Count - 1; g >= 0; g-- { // a child comes before the parent whose objects it has
		group := cluster.GroupID(g)
		refs, err := w.named(ctx, group, w.store)
		if err != nil {
			return nil, err
		}
		for i, ref := range refs {
			if named[ref.Object.Group] == nil {
				named[ref.Object.Group] = map[string]*cluster.FileRef{}
			}
			named[ref.Object.Group][remote.Key(clusterID, *ref.Object, ref.Checksum)] = &refs[i]
		}
		listing, err := w.list(ctx, in, remote.Dir(clusterID, group))
		if err != nil {
			return nil, err
		}
		for _, o := range listing {
			upload, checksum, ours := remote.ParseKey(clusterID, group, o.Key)
			if !ours {
				continue
			}
			w.listed++
			if ref := named[group][o.Key]; ref == nil {
				unnamed = append(unnamed, object{upload, checksum})
			} else if vouches(o, ref) {
				delete(named[group], o.Key)
			}
		}
		lost = append(lost, w.confirmLost(ctx, in, named[group])...)
		delete(named, group)
	}
	slices.Sort(lost)
	w.lost = lost
	return unnamed, nil
}

func (w *sweeper) list(ctx context.Context, in store.Store, dir string) ([]store.Object, error) {
	ctx, cancel := w.Runtime.WithTimeout(ctx, listTimeout)
	defer cancel()
	return in.List(ctx, dir)
}

// findDead returns the keys that no group will ever need. A listing only proposes them.
func (w *sweeper) findDead(ctx context.Context, in store.Store, unnamed []object) (keys []string, _ error) {
	for some := range slices.Chunk(unnamed, judgeObjects) {
		dead, err := w.judge(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, o := range dead {
			keys = append(keys, remote.Key(w.Control.Topology().ClusterID, o.Upload, o.Checksum))
		}
	}
	unfinished, _ := w.list(ctx, in, store.Incoming) // only a directory has any, and a key to a bucket may not reach so far
	for _, o := range unfinished {
		if store.IsUnfinished(o.Key) {
			keys = append(keys, o.Key)
		}
	}
	return keys, nil
}
