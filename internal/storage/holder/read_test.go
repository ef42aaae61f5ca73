package holder

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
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

func TestAnyBytesOfAFileCanBeReadAsASummary(t *testing.T) {
	c := newTestCluster(t)
	ref, store := c.mustBuild(t, 1, 0, 1), c.stores[1]
	want, err := os.ReadFile(store.path(store.copies[ref.ID]))
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range []cluster.NodeID{1, 3} { // 3 must fetch the file
		for _, span := range [][2]int{{5000, 5010}, {4000, 9000}, {len(want) - 1, len(want)}, {0, len(want)}, {7, 7}} {
			got := make([]byte, span[1]-span[0])
			err := c.stores[node].ReadSummary(t.Context(), paged.Chore{}, &ref, got, int64(span[0]))
			if err != nil || !bytes.Equal(got, want[span[0]:span[1]]) {
				t.Errorf("node %d gave wrong bytes for %v, with error %v", node, span, err)
			}
		}
	}
	if err := store.ReadSummary(t.Context(), paged.Chore{}, &ref, make([]byte, 2), ref.Size-1); !errors.Is(err, slice.ErrDamaged) {
		t.Errorf("a read past the end gave %v", err)
	}
}
