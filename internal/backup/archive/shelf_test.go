package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

const fileBytes = 1000

// shelf is a store whose answers a test may bend, and the clusters that use it.
type shelf struct {
	store.Store
	t        *testing.T
	random   *rand.Rand
	backups  []*Backup // that were ever made
	files    [][]Blob  // of each
	uploaded int
	version  cluster.Version // of the clusters

	bend     func(objects []store.Object) []store.Object
	capacity int64             // if not 0, what the objects may take
	before   func(call string) // is called ahead of each call
	refusal  error             // of each delete
}

// newShelf has a backup of each of the clusters, in that order. Each has a file that all share, and one of its own.
func newShelf(t *testing.T, clusters ...uint64) *shelf {
	in, _ := store.Open(backups.Location{URL: "file:///b"}, vfs.NewMem(), sched.Real)
	s := &shelf{Store: in, t: t, version: cluster.Version5, random: rand.New(rand.NewPCG(1, 1)), before: func(string) {}}
	for i, id := range clusters {
		s.check(s.backUp(id, i))
	}
	return s
}

func (s *shelf) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// owner needs no token, since package ledger tests those.
func (s *shelf) owner(clusterID uint64) ledger.Owner {
	edit := func(_ context.Context, change func(*cluster.Topology) error) error {
		return change(new(cluster.Topology))
	}
	return ledger.Owner{Ledger: Ledger(s), Name: LineName(clusterID, 0), Edit: edit, Rand: s.random.Uint64, TakeOver: true}
}

// compose makes a backup's image, with the shared file and a numbered one. place stores an object, and returns its upload.
func (s *shelf) compose(clusterID uint64, file int, place func(Blob, []byte) Upload) (*Backup, []Blob) {
	image, b := someImage(), someBackup()
	image.Files[1].Ref.ID.Job += uint64(file)
	var files []Blob
	for k := range image.Files {
		f, data := &image.Files[k], bytes.Repeat([]byte{byte(k)}, fileBytes)
		f.Ref.Size, f.Ref.Checksum = fileBytes, xxhash.Sum64(data)
		f.Upload = place(SliceBlob(clusterID, &f.Ref, 0), data)
		files = append(files, SliceBlob(clusterID, &f.Ref, f.Upload))
	}
	data, entry := image.Encode()
	entry.ImageUpload = place(ImageBlob(clusterID, 0, &entry), data)
	b.ClusterID, b.Groups, b.Taken = clusterID, []Group{entry}, b.Taken.Add(time.Duration(len(s.backups))*time.Hour)
	b.ID = NewID(b.Taken, s.random.Uint64(), nil)
	return b, files
}

// backUp takes the steps that a cluster does, but for its last look at the store, which would hide a wrong rule.
func (s *shelf) backUp(clusterID uint64, file int) (failure error) {
	ctx := s.t.Context()
	c, err := Open(ctx, s)
	s.check(err)
	if !c.Head.Claimed(LineName(clusterID, 0)) {
		s.check(c.Claim(ctx, s.owner(clusterID)))
	}
	base, upload := c.Base(clusterID, 0), NewUpload(c.Generation(clusterID), s.version, s.random.Uint64())
	inventory, err := TakeInventory(ctx, s, clusterID, 0, upload, base, nil)
	s.check(err)
	b, files := s.compose(clusterID, file, func(blob Blob, data []byte) Upload {
		named, has := inventory.Find(ctx, blob.as(upload))
		if !has {
			s.uploaded++
			failure = errors.Join(failure, blob.as(named).Put(ctx, s, store.InMemory(data)))
		}
		return named
	})
	b.Version, b.Catalogued = s.version, true
	if failure = errors.Join(failure, b.Put(ctx, s)); failure != nil {
		return failure
	}
	s.backups, s.files = append(s.backups, b), append(s.files, files)
	return Change(ctx, s, func(c *Catalogue) error { return c.Add(ctx, s.owner(clusterID), b, upload, base) })
}

// backUpFormerly adds a backup of cluster 1 as release 0.5.0 did.
func (s *shelf) backUpFormerly(file int) {
	const upload = 0xc2ca622b6163b10c // without beforeRise, so that only its generation shows its release
	b, files := s.compose(1, file, func(blob Blob, data []byte) Upload {
		s.put(blob.as(upload).Key, data)
		return upload
	})
	s.check(b.Put(s.t.Context(), s))
	s.backups, s.files = append(s.backups, b), append(s.files, files)
}

func (s *shelf) pruner(policy Policy) Pruner {
	policy.ClusterID = 1
	return Pruner{Owner: s.owner(1), Policy: func(*Catalogue) (Policy, error) { return policy, nil }, Deleted: func([]store.Object, int64) {}}
}

func (s *shelf) prune(policy Policy) (*Plan, error) { return s.pruner(policy).Prune(s.t.Context()) }

func (s *shelf) mustPrune(policy Policy) *Plan {
	s.t.Helper()
	plan, err := s.prune(policy)
	s.check(err)
	return plan
}

func (s *shelf) put(key string, data []byte) {
	s.check(s.Store.Put(s.t.Context(), key, int64(len(data)), store.InMemory(data)))
}

func (s *shelf) List(ctx context.Context, dir string) ([]store.Object, error) {
	s.before("list")
	objects, err := s.Store.List(ctx, dir)
	for i, o := range objects {
		if at := slices.IndexFunc(s.backups, func(b *Backup) bool { return BackupKey(b.ID) == o.Key }); at >= 0 {
			objects[i].Modified = s.backups[at].Taken // it was stored when it was taken
		}
	}
	if s.bend != nil {
		objects = s.bend(objects)
	}
	return objects, err
}

func (s *shelf) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	s.before("get")
	return s.Store.Get(ctx, key)
}

func (s *shelf) full(size int64) bool {
	return size > 0 && s.capacity != 0 && s.used()+size > s.capacity
}

func (s *shelf) Put(ctx context.Context, key string, size int64, body store.Body) error {
	if s.before("put"); s.full(size) {
		return store.ErrFull
	}
	return s.Store.Put(ctx, key, size, body)
}

func (s *shelf) Create(ctx context.Context, key string, size int64, body store.Body) error {
	if s.before("create"); s.full(size) {
		return store.ErrFull
	}
	return s.Store.Create(ctx, key, size, body)
}

func (s *shelf) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		if s.before("delete"); s.refusal != nil {
			return s.refusal
		}
		s.check(s.Store.Delete(ctx, key))
	}
	return nil
}

func (s *shelf) objects(dir string) []store.Object {
	all, err := s.Store.List(s.t.Context(), dir)
	s.check(err)
	return all
}

func (s *shelf) used() int64 { return store.Bytes(s.objects("")) }

// listed returns the backups that the catalogue has, by their places in s.backups.
func (s *shelf) listed() (places []int) {
	c, err := Open(s.t.Context(), s.Store)
	s.check(err)
	for i, b := range s.backups {
		if c.Has(b.ID) {
			places = append(places, i)
		}
	}
	return places
}

// whole reads all of some backups.
func (s *shelf) whole(backups ...int) bool {
	return !slices.ContainsFunc(backups, func(i int) bool {
		_, err := ReadBackup(s.t.Context(), s.Store, s.backups[i].ID)
		return err != nil || slices.ContainsFunc(append(s.files[i], s.backups[i].Image(0)), func(b Blob) bool {
			return b.Copy(s.t.Context(), s.Store, io.Discard) != nil
		})
	})
}

// interrupt has something happen ahead of the store's nth call from now.
func (s *shelf) interrupt(n int, happen func()) (happened *bool) {
	happened = new(bool)
	s.before = func(string) {
		if n--; n == -1 {
			*happened = true
			happen()
		}
	}
	return happened
}
