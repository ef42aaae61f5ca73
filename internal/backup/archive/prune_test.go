package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// shelf is a store with backups, whose answers a test may bend.
type shelf struct {
	store.Store
	t       *testing.T
	backups []*Catalogue
	files   [][]Blob // of each backup: one that all of its cluster share, and one of its own

	bend     func(dir string, objects []store.Object) []store.Object
	capacity int64 // if not 0, what the objects may take
	onDelete func(key string)
}

const fileBytes = 1000

// newShelf has a backup of each of the clusters, in that order.
func newShelf(t *testing.T, clusters ...uint64) *shelf {
	in, _ := store.Open(backups.Location{URL: "file:///b"}, vfs.NewMem(), sched.Real)
	s := &shelf{Store: in, t: t}
	for i, id := range clusters {
		image, c := someImage(), someCatalogue()
		image.Files[1].Ref.ID.Job += uint64(i)
		var files []Blob
		for k := range image.Files {
			ref, data := &image.Files[k].Ref, bytes.Repeat([]byte{byte(k)}, fileBytes)
			ref.Size, ref.Checksum = fileBytes, xxhash.Sum64(data)
			files = append(files, SliceBlob(id, ref, 0))
			s.put(files[k].Key, data)
		}
		data, entry := image.Encode()
		c.ClusterID, c.Groups, c.Taken = id, []Group{entry}, c.Taken.Add(time.Duration(i)*time.Hour)
		c.ID = NewID(c.Taken, 0, nil)
		s.put(c.Image(0).Key, data)
		data, _ = c.Encode()
		s.put(CatalogueKey(c.ID), data)
		s.backups, s.files = append(s.backups, c), append(s.files, files)
	}
	return s
}

func (s *shelf) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *shelf) put(key string, data []byte) { s.check(Put(s.t.Context(), s.Store, key, data)) }

func (s *shelf) List(ctx context.Context, dir string) ([]store.Object, error) {
	objects, err := s.Store.List(ctx, dir)
	for i, o := range objects {
		if at := slices.IndexFunc(s.backups, func(c *Catalogue) bool { return CatalogueKey(c.ID) == o.Key }); at >= 0 {
			objects[i].Modified = s.backups[at].Taken // it was stored when it was taken
		}
	}
	if s.bend != nil {
		objects = s.bend(dir, objects)
	}
	return objects, err
}

func (s *shelf) Put(ctx context.Context, key string, size int64, body store.Body) error {
	if all, _ := s.Store.List(ctx, ""); size > 0 && s.capacity != 0 && store.Bytes(all)+size > s.capacity {
		return store.ErrFull
	}
	return s.Store.Put(ctx, key, size, body)
}

func (s *shelf) Delete(ctx context.Context, keys ...string) error {
	for i := 0; s.onDelete != nil && i < len(keys); i++ {
		s.onDelete(keys[i])
	}
	return s.Store.Delete(ctx, keys...)
}

func (s *shelf) sizes() map[string]int64 {
	all, err := s.Store.List(s.t.Context(), "")
	s.check(err)
	sizes := map[string]int64{}
	for _, o := range all {
		sizes[o.Key] = o.Size
	}
	return sizes
}

func (s *shelf) prune(policy Policy) (*Plan, error) {
	return Pruner{Store: s, Runtime: sched.Real, NamedKeys: true, Deleted: func([]store.Object, int64) {}}.Prune(s.t.Context(), policy)
}

// whole reads all of some backups.
func (s *shelf) whole(backups ...int) bool {
	return !slices.ContainsFunc(backups, func(i int) bool {
		_, err := ReadCatalogue(s.t.Context(), s.Store, s.backups[i].ID)
		return err != nil || slices.ContainsFunc(append(s.files[i], s.backups[i].Image(0)), func(b Blob) bool {
			return b.Copy(s.t.Context(), s.Store, io.Discard) != nil
		})
	})
}

// spoilers each make backup i less than whole.
var spoilers = map[string]func(s *shelf, i int){
	"a damaged catalogue": func(s *shelf, i int) { s.put(CatalogueKey(s.backups[i].ID), []byte("{")) },
	"a short image":       func(s *shelf, i int) { s.put(s.backups[i].Image(0).Key, []byte("SL")) },
	"no image":            func(s *shelf, i int) { s.check(s.Delete(s.t.Context(), s.backups[i].Image(0).Key)) },
	"a missing file":      func(s *shelf, i int) { s.check(s.Delete(s.t.Context(), s.files[i][1].Key)) },
	"a short file":        func(s *shelf, i int) { s.put(s.files[i][1].Key, []byte{1}) },
	"an archived file": func(s *shelf, i int) {
		before := s.bend
		s.bend = func(dir string, objects []store.Object) []store.Object {
			if before != nil {
				objects = before(dir, objects)
			}
			for k := range objects {
				objects[k].Archived = objects[k].Archived || objects[k].Key == s.files[i][1].Key
			}
			return objects
		}
	},
}

func TestAPruneThatWouldKeepAFlawedBackupChangesNothing(t *testing.T) {
	for name, spoil := range spoilers {
		s := newShelf(t, 1, 1, 1, 1)
		spoil(s, 2)
		spoil(s, 3)
		before := s.sizes()
		for _, policy := range []Policy{{Keep: 1}, {Within: time.Hour}, {Backup: s.backups[1].ID}} {
			_, previewed := Preview(t.Context(), s, policy)
			_, err := s.prune(policy)
			if !cluster.Is(err, cluster.BadRequest) || previewed == nil || previewed.Error() != err.Error() || !maps.Equal(s.sizes(), before) {
				t.Fatalf("with %s, %+v gave %v, and its preview %v; %d objects became %d", name, policy, err, previewed, len(before), len(s.sizes()))
			}
		}
		// The way out that the refusal names.
		for _, policy := range []Policy{{Backup: s.backups[3].ID}, {Backup: s.backups[2].ID}, {Keep: 1}} {
			_, err := s.prune(policy)
			s.check(err)
		}
		if !s.whole(1) || len(s.sizes()) != 4 {
			t.Errorf("with %s, the end was %v", name, s.sizes())
		}
	}
}

func TestAnotherClustersMissingFileStopsNoPrune(t *testing.T) {
	s := newShelf(t, 1, 1, 2)
	spoilers["a missing file"](s, 2)
	plan, err := s.prune(Policy{Keep: 1})
	s.check(err)
	if len(plan.Dropped) != 1 || len(plan.Garbage) != 2 || len(plan.Notes) != 1 || !strings.Contains(plan.Notes[0], s.files[2][1].Key) {
		t.Errorf("got %+v", plan)
	}
}

// A wrong listing lacks all its objects, or any one of them.
func TestNoWrongListingCostsAnObjectThatIsNeeded(t *testing.T) {
	for _, running := range []bool{false, true} {
		for wrong, listings := 1, 1; wrong <= listings; wrong++ {
			for lacking := -1; lacking < 10; lacking++ {
				s, uploaded := newShelf(t, 2, 1, 1, 1), ImageBlob(1, 0, &Group{}).Key
				if running {
					_, err := TakeLease(t.Context(), s, sched.Real, Use, "")
					s.check(err)
				}
				s.put(uploaded, []byte{1})
				count := 0
				s.bend = func(_ string, objects []store.Object) []store.Object {
					count++
					switch {
					case count != wrong || lacking >= len(objects):
						return objects
					case lacking < 0:
						return nil
					}
					return slices.Delete(objects, lacking, lacking+1)
				}
				_, err := s.prune(Policy{Keep: 2})
				if err != nil || !s.whole(0, 2, 3) || running && s.sizes()[uploaded] == 0 {
					t.Fatalf("listing %d lacked object %d: %v, and %v is left", wrong, lacking, err, s.sizes())
				}
				listings = max(listings, count)
			}
		}
	}
}

func TestListingsThatStayEmptyOrStaleStopAPrune(t *testing.T) {
	for _, dir := range []string{catalogueDir, leaseDir, dataDir} {
		for shown := range 2 {
			s := newShelf(t, 1, 1, 1)
			stale, _ := s.List(t.Context(), dir)
			s.bend = func(listed string, objects []store.Object) []store.Object {
				if listed == dir {
					return slices.Clone(stale[:min(shown, len(stale))])
				}
				return objects
			}
			before := s.sizes()
			if _, err := s.prune(Policy{Keep: 1}); err == nil || !maps.Equal(s.sizes(), before) {
				t.Errorf("with %d listed in %s: %v, and %v is left", shown, dir, err, s.sizes())
			}
		}
	}
}

func TestAPruneFreesAFullStore(t *testing.T) {
	for _, over := range []int64{0, 5 * fileBytes} { // another writer may have taken more than there is
		s := newShelf(t, slices.Repeat([]uint64{1}, 12)...)
		for _, c := range s.backups[:11] { // so dropping frees nothing
			s.check(s.Delete(t.Context(), CatalogueKey(c.ID)))
		}
		all, _ := s.List(t.Context(), "")
		s.capacity = store.Bytes(all) - over
		s.onDelete = func(key string) {
			condemned, err := readCondemned(t.Context(), s, dataDir)
			if err != nil || strings.HasPrefix(key, dataDir) && !condemned[key] {
				t.Errorf("a backup could still count on %s: %v", key, err)
			}
		}
		_, err := s.prune(Policy{Keep: 1})
		if err != nil || !s.whole(11) || len(s.sizes()) != 4 {
			t.Errorf("%v, and %v is left", err, s.sizes())
		}
	}
}

func TestAPruneSparesABackupWhoseRestoreBeginsMeanwhile(t *testing.T) {
	s := newShelf(t, 1, 1)
	s.bend = func(dir string, objects []store.Object) []store.Object {
		if dir == dataDir {
			_, err := TakeLease(t.Context(), s, sched.Real, Use, s.backups[0].ID)
			s.check(err)
		}
		return objects
	}
	if plan, err := s.prune(Policy{Keep: 1}); err != nil || len(plan.Dropped)+len(plan.Garbage) > 0 || !s.whole(0, 1) {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestABackupStoresAnArchivedFileAgain(t *testing.T) {
	s := newShelf(t, 1)
	spoilers["an archived file"](s, 0)
	inventory, err := TakeInventory(t.Context(), s, 1, 0, false)
	s.check(err)
	var found []bool
	for _, file := range s.files[0] {
		_, has := inventory.Find(file)
		found = append(found, has)
	}
	if got := fmt.Sprint(found); got != "[true false]" {
		t.Errorf("the store is taken to have the files: %s", got)
	}
}
