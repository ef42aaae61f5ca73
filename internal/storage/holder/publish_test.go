package holder

import (
	"io"
	"os"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// dirtyFS counts the bytes that have been written and not synced.
type dirtyFS struct {
	vfs.FS
	mu         sync.Mutex
	now, worst int
}

type dirtyFile struct {
	vfs.File
	fs    *dirtyFS
	bytes int
}

func (fs *dirtyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return &dirtyFile{File: file, fs: fs}, err
}

func (f *dirtyFile) add(bytes int) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.bytes, f.fs.now = f.bytes+bytes, f.fs.now+bytes
	f.fs.worst = max(f.fs.worst, f.fs.now)
}

func (f *dirtyFile) Write(p []byte) (int, error) {
	f.add(len(p))
	return f.File.Write(p)
}

func (f *dirtyFile) SyncData() error {
	defer f.add(-f.bytes)
	return f.File.SyncData()
}

func TestNewFilesLeaveTheLogLittleToWaitFor(t *testing.T) {
	s := newTestCluster(t).stores[1]
	fs := &dirtyFS{FS: s.cfg.FS}
	s.cfg.FS = fs
	data := make([]byte, 3*chunkBytes)
	err := sched.Each(sched.Real, 6, 6, func(i int) error {
		ref := cluster.FileRef{ID: cluster.FileID{Group: cluster.GroupID(i), Job: 1}, Size: int64(len(data)), Checksum: xxhash.Sum64(data)}
		return s.Accept(t.Context(), &ref, func(w io.Writer) error {
			_, err := w.Write(data)
			return err
		})
	})
	if err != nil || fs.worst == 0 || fs.worst > steadyWrites*chunkBytes {
		t.Errorf("%d bytes waited for the disk at once: %v", fs.worst, err)
	}
}

func TestATwinIsNotWrittenAgain(t *testing.T) {
	c := newTestCluster(t)
	s, first := c.stores[1], c.mustBuild(t, 1, 0, 1)
	second := first
	second.ID.Job, second.Holders = 2, nil
	if _, err := s.Fetch(t.Context(), &second); err != nil {
		t.Fatal(err)
	}
	a, _ := os.Stat(s.path(s.copies[first.ID]))
	b, _ := os.Stat(s.path(s.copies[second.ID]))
	if !os.SameFile(a, b) {
		t.Error("the twin is a copy")
	}
}
