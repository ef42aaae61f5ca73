package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

func TestNoSpoiltFilePassesForWhole(t *testing.T) {
	for _, size := range []int{0, 1, fileBytes, fileBytes + 1} {
		for _, listed := range []bool{true, false} {
			t.Run(fmt.Sprint(size, " bytes, listed: ", listed), func(t *testing.T) {
				s := newShelf(t, 1, 1)
				key := s.files[1][1].Key
				s.put(key, bytes.Repeat([]byte{7}, size))
				s.bend = func(all []store.Object) []store.Object {
					return slices.DeleteFunc(all, func(o store.Object) bool { return o.Key == key && !listed })
				}
				if _, err := s.prune(Policy{Keep: 1}); !cluster.Is(err, cluster.BadRequest) || !s.whole(0) {
					t.Fatalf("a prune of the last good backup got %v", err)
				}
				if s.check(s.backUp(1, 1)); !s.whole(2) && (size != fileBytes || !listed) { // that takes a recheck, or Changed
					t.Error("the next backup shares the file")
				}
			})
		}
	}
}

func TestNoPruneByNameLeavesOnlyARottenBackup(t *testing.T) {
	rot := bytes.Repeat([]byte{7}, fileBytes)
	for good := range 2 {
		s := newShelf(t, 1, 1)
		s.put(s.files[1-good][1].Key, rot)
		if _, err := s.prune(Policy{Backup: s.backups[good].ID}); !cluster.Is(err, cluster.BadRequest) || !s.whole(good) {
			t.Fatalf("a prune of the last good backup got %v", err)
		}
		s.put(s.files[good][1].Key, rot)
		s.mustPrune(Policy{Backup: s.backups[good].ID})
		s.mustPrune(Policy{Backup: s.backups[1-good].ID})
	}
}

func TestNoBackupSharesADamagedImage(t *testing.T) {
	s := newShelf(t, 1)
	image := s.backups[0].Image(0)
	s.put(image.Key, make([]byte, image.Size))
	if s.check(s.backUp(1, 0)); !s.whole(1) {
		t.Error("the next backup is not whole")
	}
}

func TestABackupEntersBesideAnotherOnlyIfItsPlaceIsCertain(t *testing.T) {
	const lower, higher = "20000101T000000.000Z-0000", "29990101T000000.000Z-0000"
	for _, c := range []struct {
		id                        string
		snapshot, registry, other uint64
		want                      error
	}{
		{higher, 6, 5, 5, nil},
		{lower, 4, 5, 5, nil},
		{higher, 4, 5, 5, ErrOutOfOrder},
		{lower, 6, 5, 5, ErrOutOfOrder},
		{higher, 6, 4, 5, ErrOutOfOrder},
		{higher, 6, 5, 0, ErrOutOfOrder},
	} {
		s := newShelf(t)
		began, err := Open(t.Context(), s)
		s.check(errors.Join(err, s.backUp(1, 0)))
		other := s.backups[0]
		other.Snapshot, other.Groups[0].RegistryIndex = c.other, 5
		s.check(other.Put(t.Context(), s))
		now, err := Open(t.Context(), s)
		s.check(err)
		b := &Backup{ID: c.id, ClusterID: 1, Snapshot: c.snapshot, Groups: []Group{{RegistryIndex: c.registry}}}
		if err := now.CheckOrder(t.Context(), b, began); !errors.Is(err, c.want) {
			t.Errorf("%+v got %v", c, err)
		}
	}
}

// lockedStore refuses to delete one object.
type lockedStore struct {
	store.Store
	key string
}

func (s lockedStore) Delete(ctx context.Context, keys ...string) error {
	if slices.Contains(keys, s.key) {
		return cluster.Errorf(cluster.BadRequest, "%s is locked", s.key)
	}
	return s.Store.Delete(ctx, keys...)
}

func TestAnObjectThatCannotBeDeletedKeepsNoOther(t *testing.T) {
	s := newShelf(t, 1, 1, 1)
	pruner, locked := s.pruner(Policy{Keep: 1}), s.files[0][1].Key
	pruner.Owner.Store = lockedStore{s, locked}
	if _, err := pruner.Prune(t.Context()); err == nil {
		t.Error("the prune does not tell")
	}
	if left := s.mustPrune(Policy{Keep: 1}).Garbage; len(left) != 1 || left[0].Key != locked || !s.whole(2) {
		t.Errorf("it has left %v", left)
	}
}
