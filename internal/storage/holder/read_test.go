package holder

import (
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

func TestASliceThatHoldsAnothersBytesIsNotServed(t *testing.T) {
	c := newTestCluster(t)
	s, refs := c.stores[1], [2]cluster.FileRef{}
	for i := range refs {
		w := c.stores[4].NewWriter(Job{Index: uint64(1 + i), Copies: 2, MaxPoints: 1 << 20, Format: slice.Version5, Holders: func(cluster.Span) []cluster.NodeID { return []cluster.NodeID{1, 2} }})
		err := w.Add(t.Context(), cluster.OneWindow(0), 7, []int64{int64(10 + i)}, []float64{float64(2 + i)})
		built, closing := w.Close(t.Context())
		if err != nil || closing != nil {
			t.Fatal(err, closing)
		}
		refs[i] = built[0].Ref
	}
	other, err := os.ReadFile(s.path(s.copies[refs[1].ID]))
	if err == nil {
		err = os.WriteFile(s.path(s.copies[refs[0].ID]), other, 0o600)
	}
	if err != nil || refs[0].Size != refs[1].Size {
		t.Fatalf("the slices have %d and %d bytes: %v", refs[0].Size, refs[1].Size, err)
	}
	if times, _, err := readAll(s, refs[0]); err != nil || times[0] != 10 { // from the other holder's copy
		t.Errorf("the slice gave the times %v: %v", times, err)
	}
}
