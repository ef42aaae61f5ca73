package holder

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/sim"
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

// twoHolders is stores of which the first two have a file.
type twoHolders map[cluster.NodeID]*Store

var heldByTwo = cluster.FileRef{ID: cluster.FileID{Job: 1}, Size: 1, Checksum: xxhash.Sum64([]byte{1}), Holders: []cluster.NodeID{1, 2}}

func (stores twoHolders) Run(ctx context.Context, m *sim.Machine) (err error) {
	if m.ID <= 2 {
		if err := durable.WriteFile(m.FS, fmt.Sprintf("/0-1-0-%x.slice", heldByTwo.Checksum), []byte{1}); err != nil {
			return err
		}
	}
	peers := liveness.New(liveness.Config{Runtime: m.Process, Net: m.Net})
	stores[m.ID], err = Open(Config{
		Runtime: m.Process, Net: m.Net, FS: m.FS, Dir: "/", Log: slog.New(slog.DiscardHandler), Scatter: scatter.New(m.Process, peers),
	})
	if err == nil {
		stores[m.ID].Run(ctx)
	}
	return err
}

func (twoHolders) Repaired(*sim.Machine) bool { return true }

func TestARequestDoesNotWaitForAPausedHolder(t *testing.T) {
	for name, read := range map[string]func(*Store) error{
		"fetched":    func(s *Store) error { return s.fetchForRead(context.Background(), &heldByTwo) },
		"downloaded": func(s *Store) error { _, err := s.Download(context.Background(), &heldByTwo); return err },
	} {
		for paused := range 2 {
			stores := twoHolders{}
			result := sim.Simulate(1, stores, func(f *sim.Fleet) {
				machines := []*sim.Machine{f.Add(), f.Add(), f.Add()}
				f.Sleep(time.Second)
				machines[paused].Process.Pause()
				if !machines[2].Process.Do(chunkTimeout/3, func() { f.Must(read(stores[3])) }) {
					f.World.Failf("the file was not %s in time", name)
				}
			})
			if result.Err != nil {
				t.Errorf("with holder %d paused: %v", paused+1, result.Err)
			}
		}
	}
}

func TestOnlySyncsAndTheOldestWriteShowThatADiskWorks(t *testing.T) {
	var s Store
	require := func(when string, waiting bool, progress uint64) {
		t.Helper()
		if w, p := s.Writes(); w != waiting || p != progress {
			t.Errorf("%s: waiting is %v and progress %d, want %v and %d", when, w, p, waiting, progress)
		}
	}
	require("at first", false, 0)
	endOldest := s.writes.begin(false)
	s.writes.begin(false)()
	require("after a write that the cache may have taken", true, 0)
	s.writes.begin(true)()
	require("after a sync", true, 1)
	endOldest()
	require("at last", false, 2)
}
