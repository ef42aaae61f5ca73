package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/store"
)

// hide keeps every key that has a backup's ID out of listings.
func (s *shelf) hide(backups ...int) {
	s.bend = func(_ string, objects []store.Object) []store.Object {
		return slices.DeleteFunc(objects, func(o store.Object) bool {
			return o.Key == rollKey || slices.ContainsFunc(backups, func(i int) bool { return strings.Contains(o.Key, s.backups[i].ID) })
		})
	}
}

func (s *shelf) enrol(backups ...int) {
	for _, i := range backups {
		s.check(Enrol(s.t.Context(), s, s.backups[i].ID))
	}
}

func TestAPruneSparesABackupThatEveryListingHides(t *testing.T) {
	for _, hidden := range [][]int{{2}, {1}, {1, 2}, {0, 1, 2}} {
		s := newShelf(t, 1, 1, 1)
		s.hide(hidden...)
		s.enrol(0, 1, 2)
		plan, err := s.prune(Policy{Keep: 2})
		s.check(err)
		if !s.whole(1, 2) || len(plan.Dropped) != 1 || len(plan.Garbage) == 0 {
			t.Errorf("with %v hidden, the prune dropped %v and deleted %v", hidden, plan.Dropped, plan.Garbage)
		}
	}
}

// Release 0.4.0 puts no backup on the roll.
func TestAPruneSparesAHiddenBackupThatIsNotOnTheRoll(t *testing.T) {
	s := newShelf(t, 1, 1, 1)
	s.bend = func(_ string, objects []store.Object) []store.Object {
		return slices.DeleteFunc(objects, func(o store.Object) bool { return o.Key == CatalogueKey(s.backups[2].ID) })
	}
	var broken error
	if _, err := s.prune(Policy{Keep: 2}); err == nil && !s.whole(2) {
		broken = errors.New("the prune deleted files of the newest backup")
	}
	knownbug.Expect(t, "k33_store_hides_a_backup", broken)
}

// secretive refuses to say that a key is absent, as S3 does to a key that may not list it.
type secretive struct{ store.Store }

func (s secretive) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		err = store.ErrDenied
	}
	return body, err
}

func TestAStoreThatDeniesAbsentKeysIsListed(t *testing.T) {
	s := newShelf(t, 1, 1, 1)
	s.check(Enrol(t.Context(), secretive{s}, s.backups[2].ID))
	_, err := s.prune(Policy{Keep: 2})
	s.check(err)
	if ids, err := IDs(t.Context(), secretive{s}); err != nil || len(ids) != 2 {
		t.Errorf("the store has %v: %v", ids, err)
	}
}

func TestAPruneSparesAHiddenDraft(t *testing.T) {
	s := newShelf(t, 1, 1)
	s.hide(1)
	s.enrol(1)
	id := s.backups[1].ID
	data, _ := s.backups[1].Encode()
	s.put(draftKey(id), data)
	s.check(s.Delete(t.Context(), CatalogueKey(id)))
	_, err := s.prune(Policy{Keep: 1})
	s.check(err)
	if s.put(CatalogueKey(id), data); !s.whole(0, 1) {
		t.Error("the catalogue arrived, and lacks files")
	}
}

func TestTheRollNamesWhatIsThereOrBeingMade(t *testing.T) {
	s := newShelf(t, 1, 1, 1)
	s.put(rollKey, []byte("../damage \x00"))
	s.enrol(2)
	_, err := s.prune(Policy{Keep: 2})
	s.check(err)
	beside := NewID(s.backups[2].Taken, 0, []string{s.backups[2].ID})
	_, err = TakeLease(t.Context(), s, sched.Real, Use, beside)
	s.check(err)
	s.enrol(2)
	named, err := readRoll(t.Context(), s)
	s.check(err)
	if want := []string{s.backups[1].ID, s.backups[2].ID, beside}; !slices.Equal(named, want) {
		t.Errorf("the roll has %v, want %v", named, want)
	}
	if ids, err := IDs(t.Context(), s); err != nil || len(ids) != 2 {
		t.Errorf("the store's backups are %v, %v", ids, err)
	}
}
