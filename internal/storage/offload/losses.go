package offload

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
)

// lostInARow is how many reads must bear a listing out before it is believed for the rest.
const lostInARow = 32

// confirmLost returns the keys of those slices that are lost, of some that a listing has not vouched for.
// One about which the store says nothing keeps its verdict.
func (w *sweeper) confirmLost(ctx context.Context, in store.Store, suspects map[string]*cluster.FileRef) (lost []string) {
	ctx, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	keys, row := slices.Sorted(maps.Keys(suspects)), 0
	for i, key := range keys {
		if row == lostInARow {
			return append(lost, keys[i:]...)
		}
		_, wasLost := slices.BinarySearch(w.lost, key)
		switch err := w.tryObject(ctx, in, key, suspects[key]); {
		case err == nil:
			row = 0
		case remote.IsDamage(err), errors.Is(err, store.ErrDenied): // S3's word for an absent key, if the whole bucket may not be listed
			row, lost = row+1, append(lost, key)
		case wasLost:
			lost = append(lost, key)
		}
	}
	return lost
}

func (w *sweeper) tryObject(ctx context.Context, in store.Store, key string, ref *cluster.FileRef) error {
	if ref.Size > 0 {
		return w.Remote.File(ref).CheckEnd(ctx)
	}
	_, err := store.ReadSmall(ctx, in, key, 0)
	return err
}

// vouches reports whether a listing shows an object as it should be. Earlier releases tell no size.
func vouches(o store.Object, ref *cluster.FileRef) bool {
	return !o.Archived && o.Size > 0 && (ref.Size == 0 || o.Size == remote.ObjectSize(ref.Size))
}

// watchDamage forgets the objects that reads here have found damaged, once they are mended or not needed, until ctx ends.
func (s *Service) watchDamage(ctx context.Context) {
	for sched.Sleep(ctx, s.Runtime, sched.Beat(s.Runtime, watchEvery)) == nil {
		if damaged := s.Remote.Damaged(); len(damaged) > 0 {
			s.forgetDead(ctx, damaged)
			brief, cancel := s.Runtime.WithTimeout(ctx, briefly)
			s.Remote.Recheck(brief)
			cancel()
		}
	}
}

func (s *Service) forgetDead(ctx context.Context, damaged []remote.Name) {
	objects := make([]object, len(damaged))
	for i, name := range damaged {
		objects[i] = objectOf(&cluster.FileRef{Object: &name.Object, Checksum: name.Checksum})
	}
	dead, _ := s.judge(ctx, objects) // none, unless all groups answer
	for i, o := range objects {
		if slices.Contains(dead, o) {
			s.Remote.Forget(damaged[i])
		}
	}
}

// lostKeys returns those that this node knows of, by its listings or its reads.
func (s *Service) lostKeys() []string {
	keys := slices.Clone(s.lastSweeps().lost)
	for _, name := range s.Remote.Damaged() {
		keys = append(keys, name.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// findings are those of the last sweep of each store.
type findings struct {
	lost     []string // keys
	troubles []string
}

func (s *Service) lastSweeps() *findings { return cmp.Or(s.found.Load(), new(findings)) }
