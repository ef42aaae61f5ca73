package holder

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
)

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("waited in vain for", what)
		}
	}
}

func (c *testCluster) drop(ctx context.Context, node cluster.NodeID, ref cluster.FileRef, since time.Duration) error {
	return c.stores[node].DropSurplus(ctx, []Question{{ref, since}}, func(cluster.FileID) error { return nil })
}

func (c *testCluster) mustDrop(t *testing.T, node cluster.NodeID, ref cluster.FileRef) {
	t.Helper()
	if err := c.drop(t.Context(), node, ref, Ever); err != nil {
		t.Error(err)
	}
}

// rot changes a node's copy, and keeps its size.
func (c *testCluster) rot(t *testing.T, node cluster.NodeID, ref cluster.FileRef) {
	t.Helper()
	if err := os.WriteFile(c.stores[node].path(&localCopy{id: ref.ID, checksum: ref.Checksum}), make([]byte, ref.Size), 0o600); err != nil {
		t.Fatal(err)
	}
}

// reopen gives a node a new store on its directory, whose queue of checks does not run.
func (c *testCluster) reopen(t *testing.T, node cluster.NodeID, fs vfs.FS) *Store {
	t.Helper()
	cfg := c.stores[node].cfg
	cfg.FS = fs
	s, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	c.stores[node] = s
	return s
}

func TestAFileWithTheSameIDIsNoCopy(t *testing.T) {
	for name, store := range map[string]func(*Store, cluster.FileRef) error{
		"pulled": func(s *Store, ref cluster.FileRef) error { return s.CopyTo(t.Context(), 3, &ref, 2) },
		"loaded": func(s *Store, ref cluster.FileRef) error { _, err := s.Fetch(t.Context(), &ref); return err },
		"read":   func(s *Store, ref cluster.FileRef) error { _, _, err := readAll(s, ref); return err },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			ref, s := c.mustBuild(t, 1, 0, 1), c.stores[3]
			await(t, "the first offer to end", func() bool { // or its end would take the second with it
				c.stores[4].mu.Lock()
				defer c.stores[4].mu.Unlock()
				return len(c.stores[4].offers) == 0
			})
			if _, err := c.build(1, 5, 3, 3, 4); err != nil {
				t.Fatal(err)
			}
			if has := s.Present(t.Context(), []Question{{ref, Ever}}); len(has.Sound) > 0 {
				t.Error("another file is confirmed")
			}
			if err := store(s, ref); err != nil {
				t.Fatal(err)
			}
			want := []string{s.path(&localCopy{id: ref.ID, checksum: ref.Checksum})}
			if got, _ := filepath.Glob(s.cfg.Dir + "/*.slice"); !slices.Equal(got, want) {
				t.Errorf("the disk has %v, want %v", got, want)
			}
		})
	}
}

func TestADropWaitsForCopiesThatWereRead(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	if err := c.stores[3].Restore(t.Context(), &ref, 2); err != nil {
		t.Fatal(err)
	}
	c.rot(t, 1, ref)
	c.rot(t, 2, ref)
	if has, err := c.stores[3].PresentOn(t.Context(), 2, []Question{{ref, c.stores[3].cfg.Runtime.Now()}}); err != nil || len(has.Sound) > 0 {
		t.Errorf("of a rotten copy, its holder says %+v, %v", has, err)
	}
	since := c.stores[3].cfg.Runtime.Now()
	if err := c.drop(t.Context(), 3, ref, since); err == nil || !c.stores[3].Has(ref.ID) {
		t.Fatalf("the last sound copy was dropped: %v", err)
	}
	stray := ref
	stray.Holders = []cluster.NodeID{3}
	for _, node := range ref.Holders {
		await(t, "the damage to be found", func() bool { return !c.stores[node].Has(ref.ID) })
		if err := c.stores[node].Restore(t.Context(), &stray, 2); err != nil {
			t.Fatal(err)
		}
	}
	await(t, "the drop", func() bool { return c.drop(t.Context(), 3, ref, since) == nil && !c.stores[3].Has(ref.ID) })
}

func TestAnUnreadCopyIsCheckedBeforeItCounts(t *testing.T) {
	for name, job := range map[string]uint64{"under its own name": 1, "as a twin": 2} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			ref := c.mustBuild(t, 1, 0, 1)
			c.rot(t, 1, ref)
			ref.ID.Job = job
			if _, err := c.stores[2].Fetch(t.Context(), &ref); err != nil {
				t.Fatal(err)
			}
			if moved, err := c.reopen(t, 1, vfs.Default).Fetch(t.Context(), &ref); err != nil || moved != ref.Size {
				t.Errorf("%d bytes were fetched in place of a rotten copy: %v", moved, err)
			}
		})
	}
}

// failingFS fails the first Stat and the first Open of a slice.
type failingFS struct {
	vfs.FS
	err            error
	statted, tried *atomic.Bool
}

func (f failingFS) Stat(name string) (vfs.FileInfo, error) {
	if filepath.Ext(name) == ".slice" && !f.statted.Swap(true) {
		return nil, f.err
	}
	return f.FS.Stat(name)
}

func (f failingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(name) == ".slice" && !f.tried.Swap(true) {
		return nil, f.err
	}
	return f.FS.Open(name, opts...)
}

func TestOnlyAShortageLeavesAnUnreadableCopySound(t *testing.T) {
	for errno, sound := range map[syscall.Errno]bool{syscall.EMFILE: true, syscall.ENOMEM: true, syscall.EIO: false, syscall.EBADMSG: false, syscall.EACCES: false} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			ref := c.mustBuild(t, 1, 0, 1)
			s := c.reopen(t, 1, failingFS{vfs.Default, errno, new(atomic.Bool), new(atomic.Bool)})
			s.cfg.Runtime.Go(func() { s.runChecks(t.Context()) })
			await(t, "the check", func() bool { return s.Unchecked() == 0 })
			if s.holds(&ref) != sound {
				t.Errorf("the copy counts as sound: %v", !sound)
			}
		})
	}
}

func TestACopyThatIsGoneIsNotConfirmed(t *testing.T) {
	c := newTestCluster(t)
	ref, s := c.mustBuild(t, 1, 0, 1), c.stores[1]
	if err := os.Remove(s.path(&localCopy{id: ref.ID, checksum: ref.Checksum})); err != nil {
		t.Fatal(err)
	}
	if has := s.Present(t.Context(), []Question{{ref, Ever}}); len(has.Damaged) != 1 {
		t.Errorf("got %+v", has)
	}
}

func TestOneDamagedCopyHasAllChecked(t *testing.T) {
	c := newTestCluster(t)
	met, other, sound, s := c.mustBuild(t, 1, 0, 1), c.mustBuild(t, 2, 0, 2), c.mustBuild(t, 3, 0, 3), c.stores[1]
	c.rot(t, 1, met)
	c.rot(t, 1, other)
	s.Doubt(&met)
	await(t, "the checks", func() bool { return s.Findings() > 0 && s.Unchecked() == 0 })
	if s.Has(other.ID) || !s.Has(sound.ID) {
		t.Errorf("the other rotten copy counts as sound: %v; the sound one: %v", s.Has(other.ID), s.Has(sound.ID))
	}
}

// outageFS opens nothing while it is out.
type outageFS struct {
	vfs.FS
	out     atomic.Bool
	refused atomic.Int32
}

func (f *outageFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if f.out.Load() {
		f.refused.Add(1)
		return nil, syscall.EIO
	}
	return f.FS.Open(name, opts...)
}

func TestAShortOutageCondemnsOnlyTheCopyThatWasRead(t *testing.T) {
	c := newTestCluster(t)
	met, other, fs := c.mustBuild(t, 1, 0, 1), c.mustBuild(t, 2, 0, 2), &outageFS{FS: vfs.Default}
	s := c.reopen(t, 1, fs)
	s.cfg.Runtime.Go(func() { s.runChecks(t.Context()) })
	await(t, "the first checks", func() bool { return s.Unchecked() == 0 })
	fs.out.Store(true)
	s.Doubt(&met)
	await(t, "a try of the other copy", func() bool { return fs.refused.Load() > 1 })
	fs.out.Store(false)
	await(t, "the checks", func() bool { return s.Unchecked() == 0 })
	if !s.Has(other.ID) || s.Findings() != 1 {
		t.Errorf("%d copies were found damaged", s.Findings())
	}
}

func TestAReadForACopyReportsDamage(t *testing.T) {
	for name, spoil := range map[string]func(path string, size int64) error{
		"cut short": func(path string, size int64) error { return os.Truncate(path, size/2) },
		"changed":   func(path string, size int64) error { return os.WriteFile(path, make([]byte, size), 0o600) },
		"missing":   func(path string, _ int64) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			ref, source := c.mustBuild(t, 1, 0, 1), c.stores[1]
			if err := spoil(source.path(&localCopy{id: ref.ID, checksum: ref.Checksum}), ref.Size); err != nil {
				t.Fatal(err)
			}
			if ref.Holders = []cluster.NodeID{1}; c.stores[3].Restore(t.Context(), &ref, 2) == nil {
				t.Fatal("a damaged file was copied")
			}
			await(t, "its holder to find the damage", func() bool { return source.Findings() > 0 })
		})
	}
}
