package holder

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/paged"
)

// slowOpener counts the files that are opened, and takes long enough for readers to meet.
type slowOpener struct {
	vfs.FS
	opened atomic.Int64
}

func (s *slowOpener) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	s.opened.Add(1)
	time.Sleep(10 * time.Millisecond)
	return s.FS.Open(name, opts...)
}

func TestAFileIsOpenedOnceHoweverManyReadersCome(t *testing.T) {
	c := newTestCluster(t)
	ref, store, fs := c.mustBuild(t, 1, 0, 1), c.stores[1], &slowOpener{FS: vfs.Default}
	store.pager = paged.New(sched.Real, fs, nil)
	var readers sync.WaitGroup
	for range 32 {
		readers.Go(func() {
			if times, _, err := readAll(store, ref); err != nil || len(times) != 20_000 {
				t.Errorf("read %d points: %v", len(times), err)
			}
		})
	}
	readers.Wait()
	if opened := fs.opened.Load(); opened != 1 {
		t.Errorf("the file was opened %d times", opened)
	}
}
