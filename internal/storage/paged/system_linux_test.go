package paged

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/slice"
)

func TestThePageCacheIsFilledOnlyByAFullCacheOnAnIdleMachine(t *testing.T) {
	const size = 16 << 20
	path := filepath.Join(t.TempDir(), "f")
	open(t, sched.Real, vfs.Default, path).Release()
	file, err := vfs.Default.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	told := inPageCache(file, 0, 1)
	forget(file, 0, 0)
	if !told || inPageCache(file, 0, 1) {
		t.Skip("this system cannot say what it has cached, or drop it")
	}
	for _, c := range []struct {
		limit     int64
		pageCache tuning.PageCache
		filled    bool
	}{
		{64 << 20, tuning.Overflow, false},
		{smallCache, tuning.Consult, false},
		{smallCache, tuning.Overflow, true},
	} {
		f := New(sched.Real, vfs.Default, nil).Open(path, int64(len(content)))
		f.pager.Fit(c.limit, c.pageCache)
		v := f.viewFor(new(task))
		for at := 0; at < size; at += 1 << 20 {
			need(t, v, at, at+1<<20, 0)
		}
		v.session.End()
		f.Release()
		if filled := inPageCache(file, size-pageBytes, pageBytes); filled != c.filled {
			t.Errorf("%+v: got %v", c, filled)
		}
	}
}

// whileCached checks a file that the page cache has whole. The kernel may evict any page at any time, even with memory to spare,
// so a failure is tried again on a new file if that has happened.
func whileCached(t *testing.T, check func(f *File) error) {
	var err error
	for range 10 {
		f := open(t, sched.Real, vfs.Default, filepath.Join(t.TempDir(), "f"))
		cached := func() (pages int, whole bool) {
			_ = f.pager.disk.use(handleKey{f, false}, func(file vfs.File) error {
				pages, whole = cachedPages(file, 0, f.size), inPageCache(file, 0, f.size)
				return nil
			})
			return pages, whole
		}
		if pages, _ := cached(); pages == 0 {
			t.Skip("this system cannot say what it has cached")
		}
		err = check(f)
		_, whole := cached()
		if f.Release(); err == nil || whole {
			break
		}
	}
	if err != nil {
		t.Error(err)
	}
}

func TestWhatThePageCacheHasIsNotReadFromTheDiskUnlessTheCacheIsBounded(t *testing.T) {
	for pageCache, consulted := range map[tuning.PageCache]bool{tuning.Consult: true, tuning.Bypass: false} {
		whileCached(t, func(f *File) error {
			f.pager.Fit(smallCache, pageCache)
			reader := new(task)
			v := f.viewFor(reader)
			need(t, v, 0, len(content), 0)
			v.session.End()
			if direct := f.pager.disk.handles.Contains(handleKey{f, true}); direct == consulted || consulted && reader.parks > 0 {
				return fmt.Errorf("mode %d: direct is %v, with %d parks", pageCache, direct, reader.parks)
			}
			return nil
		})
	}
}

func TestStrayBytesThatThePageCacheHasDoNotGrowTheCache(t *testing.T) {
	for pageCache, borrowed := range map[tuning.PageCache]bool{tuning.Consult: true, tuning.Bypass: false} {
		whileCached(t, func(f *File) (err error) {
			f.pager.Fit(smallCache, pageCache)
			v := f.viewFor(new(task))
			defer v.session.End()
			for k := 1; k < 3*pinnedExtents; k++ {
				from := f.size - k*100_003
				v.Ahead(from, from+k*700, slice.Stray)
				need(t, v, from, from+k*700, 0)
			}
			if kept := f.pager.Size() > 0; kept == borrowed {
				err = fmt.Errorf("mode %d: the cache has %d bytes", pageCache, f.pager.Size())
			}
			v.Ahead(5000, 6000, slice.Stray)
			need(t, v, 5500, 20_000, 0) // across their end
			return err
		})
	}
}

func TestWhatOverflowedIntoThePageCacheParksNobody(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	f, reader := open(t, sched.Real, vfs.Default, path), new(task)
	defer f.Release()
	file, err := vfs.Default.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if readIfCached(file, [][]byte{make([]byte, 1)}, 0) < 1 {
		t.Skip("this file system cannot say what it has cached")
	}
	f.pager.Fit(0, tuning.Overflow)
	v := f.viewFor(reader)
	defer v.session.End()
	forget(file, 0, 0)
	for range 2 { // from the disk, and then from the page cache
		reader.parks = 0
		for at := 0; at < 8<<20; at += 100_000 {
			need(t, v, at, at+100_000, 0)
		}
	}
	if reader.parks > 8 { // the kernel may have evicted a little
		t.Errorf("the reader was parked %d times", reader.parks)
	}
}

// refusingFS has a first descriptor that takes no read, as a direct one does where blocks are larger than a page.
type refusingFS struct {
	vfs.FS
	opened int
}

type refusingFile struct{ vfs.File }

func (r *refusingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(name, opts...)
	if r.opened++; r.opened == 1 {
		file = refusingFile{file}
	}
	return file, err
}

func (refusingFile) Fd() uintptr                       { return vfs.InvalidFd }
func (refusingFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EINVAL }

func TestAFileSystemMayRefuseDirectReads(t *testing.T) {
	f := open(t, sched.Real, &refusingFS{FS: vfs.Default}, filepath.Join(t.TempDir(), "f"))
	defer f.Release()
	v := f.viewFor(new(task))
	defer v.session.End()
	need(t, v, 0, 100, 0)
	need(t, v, len(content)-100, len(content), 0)
}
