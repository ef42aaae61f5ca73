package archive

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/shardline/shardline/internal/storage/store"
)

// tiered lists an archived object like any other.
type tiered struct {
	store.Store
	archived map[string]bool
	noRanges bool
}

func (s tiered) List(ctx context.Context, dir string) ([]store.Object, error) {
	objects, err := s.Store.List(ctx, dir)
	for i := range objects {
		objects[i].MayBeArchived = true
	}
	return objects, err
}

func (s tiered) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if s.archived[key] {
		return nil, store.ErrArchived
	}
	return s.Store.Get(ctx, key)
}

func (s tiered) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	if s.noRanges {
		return errors.New("no answer")
	}
	if s.archived[key] {
		return store.ErrArchived
	}
	return s.Store.ReadAt(ctx, key, p, offset)
}

func TestOnlyAReadVouchesForAnObjectThatMayBeArchived(t *testing.T) {
	for _, noRanges := range []bool{false, true} {
		s, archived := newShelf(t, 1, 1), map[string]bool{}
		s.Store = tiered{s.Store, archived, noRanges}
		s.uploaded = 0
		if s.check(s.backUp(1, 1)); s.uploaded > 0 {
			t.Errorf("%d objects that can be read were uploaded again", s.uploaded)
		}
		archived[s.files[2][1].Key] = true
		if err := CheckGroup(t.Context(), s, s.backups[2], 0); !IsDamage(err) {
			t.Errorf("a backup with an archived file got %v", err)
		}
		if _, err := s.prune(Policy{Keep: 1}); err == nil {
			t.Error("a prune has dropped a good backup in favour of that one")
		}
		if s.check(s.backUp(1, 1)); !s.whole(3) {
			t.Error("the next backup shares the archived file")
		}
	}
}
