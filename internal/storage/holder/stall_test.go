package holder

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// frozenFS creates no file until it thaws.
type frozenFS struct {
	vfs.FS
	thawed  chan struct{}
	waiting atomic.Int64
}

func (f *frozenFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.waiting.Add(1)
	<-f.thawed
	return f.FS.Create(name, category)
}

func TestFewPullsWaitForAStalledDisk(t *testing.T) {
	const pulls = 3 * mostPulls
	c := newTestCluster(t)
	ref, s, fs := c.mustBuild(t, 1, 0, 1), c.stores[3], &frozenFS{FS: vfs.Default, thawed: make(chan struct{})}
	s.cfg.FS = fs
	var (
		all   sync.WaitGroup
		ended atomic.Int64
	)
	ctx, giveUp := context.WithCancel(t.Context())
	for seq := range uint32(pulls) {
		file := ref
		file.ID.Seq, file.Holders = seq, []cluster.NodeID{1}
		if _, err := c.stores[1].Fetch(t.Context(), &file); err != nil {
			t.Fatal(err)
		}
		all.Go(func() {
			_, _ = s.servePull(ctx, &pullRequest{File: file, Use: space.Seal})
			ended.Add(1)
		})
	}
	await(t, "the pulls to reach the disk", func() bool { return fs.waiting.Load() >= mostPulls })
	time.Sleep(100 * time.Millisecond)
	giveUp()
	await(t, "the others to leave", func() bool { return ended.Load()+fs.waiting.Load() == pulls })
	if waiting := fs.waiting.Load(); waiting > mostPulls {
		t.Errorf("%d pulls wait for the disk", waiting)
	}
	close(fs.thawed)
	all.Wait()
}
