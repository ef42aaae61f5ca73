package paged

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/sched"
)

func TestThePageCacheIsUsedOnlyByAFullCacheOnAnIdleMachine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	if file, err := os.OpenFile(path, os.O_CREATE|unix.O_DIRECT, 0o600); err != nil || file.Close() != nil {
		t.Skip("no direct reads here:", err)
	}
	for _, c := range []struct {
		limit        int64
		idle, direct bool
	}{{64 << 20, true, true}, {smallCache, false, true}, {smallCache, true, false}} {
		f := open(t, sched.Real, vfs.Default, path)
		f.pager.Fit(c.limit, c.idle)
		v := f.viewFor(new(task))
		need(t, v, 0, len(content), 0)
		v.session.End()
		key, h, _ := f.pager.disk.handles.GetOldest()
		flags, err := unix.FcntlInt(h.file.Fd(), unix.F_GETFL, 0)
		if err != nil || !key.direct || flags&unix.O_DIRECT == 0 || f.pager.disk.handles.Contains(handleKey{f, false}) == c.direct {
			t.Errorf("%+v: the first descriptor has flags %x, of %d (%v)", c, flags, f.pager.disk.handles.Len(), err)
		}
		f.Release()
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
	f.pager.Fit(0, true)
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
