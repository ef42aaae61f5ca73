package remote_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	cacheBytes = 256 << 10
	latency    = 30 * time.Millisecond
)

var ctx = context.Background()

// rig is a Client on simulated time, and the store as that sees it.
type rig struct {
	store.Store
	*sim.World
	client *remote.Client
	disk   *sim.Disk
	reads  int
	down   bool
	bend   func(ctx context.Context, key *string, offset *int64) // if set, comes before each read
}

func (r *rig) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	if r.reads++; r.bend != nil {
		r.bend(ctx, &key, &offset)
	}
	r.Main().Sleep(latency)
	if r.down {
		return io.ErrClosedPipe
	}
	return r.Store.ReadAt(ctx, key, p, offset)
}

func simulate(t *testing.T, main func(*rig)) {
	t.Helper()
	w := sim.NewWorld(1)
	if err := w.Run(func() {
		r, p := &rig{World: w, disk: w.NewDisk()}, w.Main()
		r.Store, _ = store.Open(backups.Location{URL: "file:///cold"}, w.NewDisk().Mount(p), p)
		topology, fs := &cluster.Topology{Offload: &cluster.Offload{Stores: []cluster.OffloadStore{{ID: 1}}}}, r.disk.Mount(p)
		r.client = remote.New(remote.Config{
			Runtime: p, Topology: func() *cluster.Topology { return topology }, Open: func(backups.Location) (store.Store, error) { return r, nil },
			FS: fs, CachePath: "/cache", CacheBytes: cacheBytes, Disk: space.NewDisk(fs, "/", "", 0, nil),
		})
		main(r)
	}); err != nil {
		t.Fatal(err)
	}
}

func (r *rig) upload(size int) (*remote.File, *cluster.FileRef, []byte) {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(r.Rand.Uint32())
	}
	ref := &cluster.FileRef{Size: int64(size), Checksum: xxhash.Sum64(data), Object: &cluster.Object{Store: 1}}
	if err := r.client.Upload(ctx, ref, store.InMemory(data)); err != nil {
		r.Failf("%v", err)
	}
	r.reads = 0
	return r.client.File(ref), ref, data
}

func (r *rig) mustRead(f *remote.File, data []byte, from, to int) {
	got := make([]byte, to-from)
	if err := f.ReadAt(ctx, got, int64(from)); err != nil || !bytes.Equal(got, data[from:to]) {
		r.Failf("bytes %d to %d of %d are wrong: %v", from, to, len(data), err)
	}
}

func TestAnyRangeIsRightThoughTheCacheIsSmallAndRots(t *testing.T) {
	simulate(t, func(r *rig) {
		sizes := []int{1, 16<<10 - 1, 16 << 10, 16<<10 + 1, 100_000, 700_000, 5 << 20}
		_ = sched.Each(r.Main(), len(sizes), len(sizes), func(i int) error {
			f, _, data := r.upload(sizes[i])
			for range 200 {
				from := r.Rand.IntN(len(data))
				r.mustRead(f, data, from, from+r.Rand.IntN(min(len(data)-from, 1<<r.Rand.IntN(20))+1))
				if r.Main().Sleep(latency); r.disk.Used() > cacheBytes {
					r.Failf("the cache has %d bytes", r.disk.Used())
				} else if r.disk.Used() > 0 && r.Chance(0.1) {
					r.disk.Rot("/cache")
				}
			}
			if whole, err := io.ReadAll(f.Stream(ctx)); err != nil || !bytes.Equal(whole, data) {
				r.Failf("the stream of %d bytes is wrong: %v", len(data), err)
			}
			return nil
		})
	})
}

func TestWhatWasReadIsCachedForADay(t *testing.T) {
	simulate(t, func(r *rig) {
		r.Main().Go(func() { r.client.Run(ctx) })
		f, _, data := r.upload(200_000)
		r.mustRead(f, data, 50_000, 150_000)
		r.Main().Sleep(time.Hour)
		if r.mustRead(f, data, 60_000, 140_000); r.reads != 1 || !f.Near(50_000, 100_000) || f.Near(0, 1) {
			r.Failf("it took %d requests", r.reads)
		}
		if r.Main().Sleep(24 * time.Hour); r.disk.Used() > 0 {
			r.Failf("the cache still has %d bytes", r.disk.Used())
		}
	})
}

func TestSoundBytesOfAnotherPlaceAreRefused(t *testing.T) {
	simulate(t, func(r *rig) {
		f, _, _ := r.upload(200_000)
		_, other, _ := r.upload(200_000)
		for _, r.bend = range []func(context.Context, *string, *int64){
			func(_ context.Context, key *string, _ *int64) { *key = remote.Key(0, *other.Object, other.Checksum) },
			func(_ context.Context, _ *string, offset *int64) { *offset = 0 },
		} {
			if err := f.ReadAt(ctx, make([]byte, 10), 100_000); !cluster.Is(err, cluster.Unavailable) {
				r.Failf("got %v", err)
			}
		}
	})
}

func TestADamagedCopyNeverReplacesAnObject(t *testing.T) {
	simulate(t, func(r *rig) {
		f, ref, data := r.upload(50_000)
		if err := r.client.Upload(ctx, ref, store.InMemory(make([]byte, len(data)))); !errors.Is(err, remote.ErrBadSource) {
			r.Failf("got %v", err)
		}
		r.mustRead(f, data, 0, len(data))
	})
}

func TestARareSlowRequestIsHedgedButASlowStoreIsNotFlooded(t *testing.T) {
	simulate(t, func(r *rig) {
		f, _, data := r.upload(16 << 20)
		r.bend = func(ctx context.Context, _ *string, _ *int64) {
			if r.reads%50 == 0 {
				_ = sched.Sleep(ctx, r.Main(), 10*latency)
			}
		}
		for i := range 500 {
			began := r.Now()
			if r.mustRead(f, data, i<<14, i<<14+1); r.Now()-began > 4*latency {
				r.Failf("read %d took %v", i, r.Now()-began)
			}
		}
		r.reads, r.bend = 0, func(ctx context.Context, _ *string, _ *int64) { _ = sched.Sleep(ctx, r.Main(), time.Second) }
		_ = sched.Each(r.Main(), 400, 400, func(i int) error { r.mustRead(f, data, i<<14, i<<14+1); return nil })
		if r.reads > 550 {
			r.Failf("400 reads took %d requests", r.reads)
		}
	})
}

func TestAnOutageIsNotReportedOnceItIsOver(t *testing.T) {
	simulate(t, func(r *rig) {
		f, _, data := r.upload(100_000)
		if r.down = true; f.ReadAt(ctx, data, 0) == nil || r.client.Check(ctx) == nil {
			r.Failf("a store that is down passes for well")
		}
		r.down = false
		if err := r.client.Check(ctx); err != nil {
			r.Failf("the store is back, and the check says: %v", err)
		}
	})
}

func FuzzParseKey(f *testing.F) {
	f.Add(remote.Key(7, cluster.Object{Group: 3, Job: 12}, 99))
	f.Add("offload/0000000000000007/3/012-0000000000000063.blocks.old")
	f.Fuzz(func(t *testing.T, key string) {
		o, checksum, ours := remote.ParseKey(7, 3, key)
		if made := remote.Key(7, o, checksum); ours != (made == key) {
			t.Errorf("%q is read as %q", key, made)
		}
	})
}
