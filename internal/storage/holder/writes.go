package holder

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/locks"
)

// Writes reports whether the store waits for its disk to take a change, and a count that rises while the disk works.
// Waits for a turn, for another node or for a budget are none. It never waits for the disk.
func (s *Store) Writes() (waiting bool, progress uint64) {
	w := &s.writes
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.open) > 0, w.progress
}

// writes follows the calls that change the disk.
type writes struct {
	mu       locks.Mutex[writes]
	begun    uint64
	open     []uint64 // oldest first
	progress uint64
}

// begin notes a call. Its end is progress if it is the oldest, or a sync: the page cache may go on taking the others
// when the disk has stalled.
func (w *writes) begin(sync bool) (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.begun++
	call := w.begun
	w.open = append(w.open, call)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.open, call)
		w.open = slices.Delete(w.open, i, i+1)
		if i == 0 || sync {
			w.progress++
		}
	}
}

// watchedFS tells writes of the calls with which a Store changes its disk.
type watchedFS struct {
	vfs.FS
	writes *writes
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.writes.begin(false)()
	return fs.watch(fs.FS.Create(name, category))
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) { return fs.watch(fs.FS.OpenDir(name)) }

func (fs watchedFS) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, fs.writes}, nil
}

func (fs watchedFS) Link(from, to string) error {
	defer fs.writes.begin(false)()
	return fs.FS.Link(from, to)
}

func (fs watchedFS) Rename(from, to string) error {
	defer fs.writes.begin(false)()
	return fs.FS.Rename(from, to)
}

func (fs watchedFS) Remove(name string) error {
	defer fs.writes.begin(false)()
	return fs.FS.Remove(name)
}

type watchedFile struct {
	vfs.File
	writes *writes
}

func (f watchedFile) Write(data []byte) (int, error) {
	defer f.writes.begin(false)()
	return f.File.Write(data)
}

func (f watchedFile) Sync() error {
	defer f.writes.begin(true)()
	return f.File.Sync()
}

func (f watchedFile) SyncData() error {
	defer f.writes.begin(true)()
	return f.File.SyncData()
}
