package paged

import (
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sim"
)

const smallCache = 8 << 20

// visit reads the bytes [from, to) in a session of its own, and returns how many came from the disk.
func visit(t *testing.T, f *File, disk *sim.Disk, from, to int, kind slice.Kind) int {
	t.Helper()
	before, v := disk.Reads.Bytes, f.viewFor(new(task))
	defer v.session.End()
	for at := from; at < to; at += 40 << 10 {
		needAs(t, v, at, min(at+40<<10, to), 0, kind)
	}
	return int(disk.Reads.Bytes - before)
}

func TestSummariesOutlastAScan(t *testing.T) {
	for kind, spared := range map[slice.Kind]bool{slice.Summary: true, slice.Points: false} {
		simulate(t, func(_ *sim.Process, disk *sim.Disk, f *File) {
			f.pager.Fit(smallCache, tuning.Bypass)
			visit(t, f, disk, 0, 4<<20, kind)
			visit(t, f, disk, 4<<20, 32<<20, slice.Points)
			if again := visit(t, f, disk, 0, 4<<20, kind); (again == 0) != spared || f.pager.Size() > smallCache {
				t.Errorf("kind %d: %d bytes were read again, by a cache of %d", kind, again, f.pager.Size())
			}
		})
	}
}

func TestSummariesThatNobodyReadsGiveWay(t *testing.T) {
	simulate(t, func(_ *sim.Process, disk *sim.Disk, f *File) {
		f.pager.Fit(smallCache, tuning.Bypass)
		visit(t, f, disk, 0, 24<<20, slice.Summary)
		for name, size := range map[string]int{"a quarter is theirs at once": 1 << 20, "all is in the end": 6 << 20} {
			missed := 1
			for lap := 0; lap < 4+size>>20*summaryLaps && missed > 0; lap++ {
				missed = visit(t, f, disk, 24<<20, 24<<20+size, slice.Points)
			}
			if missed > 0 {
				t.Errorf("points still miss %d bytes, though %s", missed, name)
			}
		}
	})
}

func TestTheCacheFollowsItsLimitAndSparesWhatIsPinned(t *testing.T) {
	simulate(t, func(_ *sim.Process, disk *sim.Disk, f *File) {
		visit(t, f, disk, 0, len(content), slice.Points)
		if again := visit(t, f, disk, 0, len(content), slice.Points); again > 0 {
			t.Errorf("%d bytes were read again, with room for all", again)
		}
		v := f.viewFor(new(task))
		defer v.session.End()
		b, err := v.Read(17<<20, 17<<20+100, 0, slice.Points)
		f.pager.Fit(smallCache, tuning.Bypass)
		if size := f.pager.Size(); size > smallCache {
			t.Errorf("the cache has kept %d bytes", size)
		}
		visit(t, f, disk, 0, 16<<20, slice.Points)
		visit(t, f, disk, 18<<20, 32<<20, slice.Points)
		if err != nil || string(b) != string(content[17<<20:][:len(b)]) {
			t.Errorf("a reader's bytes have changed, with error %v", err)
		}
	})
}

func TestAnExtentWhoseReaderIsLeavingIsNoHoleWhileItsFileHasIt(t *testing.T) {
	f := open(t, sched.Real, vfs.NewMem(), "f")
	c := &f.pager.cache
	var done atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer done.Store(true)
	reader.Go(func() {
		for !done.Load() {
			if e, _ := f.pin(0); e != nil {
				e.pins.Add(-1)
			}
		}
	})
	for range 100_000 {
		pieces := f.claim(&read{span: span{0, pageBytes}})
		f.publish(pieces)
		e := pieces[0]
		e.pins.Add(-1)
		c.mu.Lock()
		for !c.evict(e) {
			runtime.Gosched()
		}
		listed := e.file != nil
		c.mu.Unlock()
		if listed {
			t.Fatal("the hand may reuse an extent that readers can still find")
		}
	}
}

func TestTheRoomOfClosedFilesIsUsedFirst(t *testing.T) {
	simulate(t, func(_ *sim.Process, disk *sim.Disk, f *File) {
		for range 20 {
			again := f.pager.Open(f.path, int64(f.size))
			visit(t, again, disk, 0, 3<<20, slice.Summary)
			again.Release()
		}
		if size := f.pager.Size(); size > 8<<20 {
			t.Errorf("files of 3 MiB, one at a time, took %d bytes", size)
		}
	})
}

func TestReadersShareARead(t *testing.T) {
	simulate(t, func(p *sim.Process, disk *sim.Disk, f *File) {
		_ = sched.Each(p, 50, 50, func(int) error {
			visit(t, f, disk, 0, 40<<10, slice.Points)
			return nil
		})
		if disk.Reads.Bytes != 40<<10 {
			t.Errorf("%d bytes were read", disk.Reads.Bytes)
		}
	})
}

func TestACacheOfNothingReadsEachPageOnce(t *testing.T) {
	simulate(t, func(p *sim.Process, disk *sim.Disk, f *File) {
		f.pager.Fit(0, tuning.Bypass)
		_ = sched.Each(p, 200, 200, func(i int) error {
			visit(t, f, disk, i<<17, i<<17+pageBytes, slice.Points)
			return nil
		})
		f.pager.Fit(0, tuning.Bypass)
		if disk.Reads.Bytes != 200*pageBytes || f.pager.Size() != 0 {
			t.Errorf("%d bytes were read, and %d are kept", disk.Reads.Bytes, f.pager.Size())
		}
	})
}

// countingFS knows how many files are open.
type countingFS struct {
	vfs.FS
	opened, closed atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	c.opened.Add(1)
	return countedFile{file, c}, nil
}

func (f countedFile) Close() error {
	f.fs.closed.Add(1)
	return f.File.Close()
}

func TestManyReadersOfManyFilesGetTheirBytesFromASmallCache(t *testing.T) {
	const descriptors, readers = 5, 16
	fs := &countingFS{FS: vfs.Default}
	first := open(t, sched.Real, fs, filepath.Join(t.TempDir(), "f"))
	p, files := first.pager, []*File{first}
	p.disk.handles.Resize(descriptors)
	for range 40 {
		files = append(files, p.Open(first.path, int64(first.size)))
	}
	var all sync.WaitGroup
	for seed := range uint64(readers) {
		all.Go(func() {
			r := rand.New(rand.NewPCG(seed, 2))
			for range 60 {
				p.Fit(int64(r.IntN(3))*smallCache, tuning.PageCache(r.IntN(3)))
				v := files[r.IntN(1+r.IntN(len(files)))].viewFor(new(task))
				for range 4 {
					at, kind := r.IntN(2<<20), slice.Kind(r.IntN(2))
					v.Ahead(at/2, at/2+r.IntN(100<<10), kind)
					needAs(t, v, at, at+1+r.IntN(1<<r.IntN(20)), at+r.IntN(1<<20), kind)
				}
				v.session.End()
			}
		})
	}
	all.Wait()
	for p.Backlog() > 0 || !p.gate.Idle() {
		_ = sched.Sleep(t.Context(), sched.Real, stallLimit/100)
	}
	if held := -fs.closed.Load() + fs.opened.Load(); held > descriptors {
		t.Errorf("%d files are open", held)
	}
}

func TestASmallSummaryOutlastsLargeOnes(t *testing.T) {
	simulate(t, func(_ *sim.Process, disk *sim.Disk, f *File) {
		f.pager.Fit(smallCache, tuning.Bypass)
		visit(t, f, disk, 0, 5000, slice.Summary)
		visit(t, f, disk, 1<<20, 32<<20, slice.Summary)
		if small, large := visit(t, f, disk, 0, 5000, slice.Summary), visit(t, f, disk, 1<<20, 2<<20, slice.Summary); small > 0 || large == 0 {
			t.Errorf("%d bytes of the small one were read again, and %d of a large one", small, large)
		}
	})
}
