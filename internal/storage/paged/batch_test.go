package paged

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sim"
)

type batcher struct {
	task
	batch Batch
}

func (b *batcher) Batch() *Batch { return &b.batch }
func (*batcher) Young(int) bool  { return true }

// readInSteps has each of some steps read two places of a file, one after the other.
func readInSteps(f *File, steps int) (parks int, err error) {
	b := new(batcher)
	b.batch.Begin(context.Background(), b)
	defer b.batch.End()
	v := f.viewFor(b)
	defer v.session.End()
	for next := 0; next < steps && err == nil; {
		err = b.batch.Run(func() (int, bool) { next++; return next - 1, next <= steps }, func(step int) error {
			at := step * (len(content) / steps)
			for _, from := range []int{at + 1, at + 70_000} {
				got := make([]byte, 5000)
				if err := v.session.ReadSummary(f, got, int64(from)); err != nil {
					return err
				}
				if !bytes.HasPrefix(content[from:], got) {
					return errors.New("wrong bytes")
				}
			}
			return nil
		}, func() {})
	}
	return b.parks, err
}

func TestStepsThatArePutOffWaitTogether(t *testing.T) {
	check := func(f *File) {
		if parks, err := readInSteps(f, 40); err != nil || parks > 4 {
			t.Errorf("40 steps of two reads were parked %d times, and ended with %v", parks, err)
		}
	}
	simulate(t, func(_ *sim.Process, _ *sim.Disk, f *File) { check(f) })
	simulateStore(t, func(_ *sim.Process, _ *slowStore, f, _ *File) { check(f) })
}

func TestBatchesStayWithinASmallCache(t *testing.T) {
	f := open(t, sched.Real, vfs.Default, filepath.Join(t.TempDir(), "f"))
	defer f.Release()
	f.pager.Fit(smallCache, tuning.Bypass)
	err := sched.Each(sched.Real, 8, 8, func(k int) error {
		var err error
		for steps := 10; steps < 300 && err == nil; steps *= 2 {
			_, err = readInSteps(f, steps+k)
		}
		return err
	})
	if p := f.pager; err != nil || p.Size() > 2*smallCache || p.parcelled[0].Load() != 0 {
		t.Errorf("the cache has %d bytes, %d are still awaited, and the error is %v", p.Size(), p.parcelled[0].Load(), err)
	}
}

func TestABatchFailsWithItsRead(t *testing.T) {
	simulateStore(t, func(_ *sim.Process, store *slowStore, f, _ *File) {
		store.err = errors.New("no answer")
		if parks, err := readInSteps(f, 40); !errors.Is(err, store.err) || parks != 1 {
			t.Errorf("it was parked %d times, and ended with %v", parks, err)
		}
	})
}

func TestReadingForLaterEndsOnlyWhenSuchBytesAreLost(t *testing.T) {
	for apart, want := range map[int]bool{1: true, 100: false} {
		simulate(t, func(p *sim.Process, _ *sim.Disk, f *File) {
			const run = 64 << 10
			f.pager.Fit(2<<20, tuning.Bypass)
			visit := func(k int, early bool) {
				v := f.viewFor(new(task))
				defer v.session.End()
				if !early || v.Lasts() {
					need(t, v, k*run, (k+1)*run, 0)
				}
			}
			for k := range 400 {
				visit(k, true)
				visit(max(k-apart, 0), false)
			}
			lasts := f.pager.lasts()
			for range 2 {
				p.Sleep(waryFor)
				f.pager.lasts()
			}
			if lasts != want || !f.pager.lasts() {
				t.Errorf("with rounds %d runs apart, lasts is %v, and later %v", apart, lasts, f.pager.lasts())
			}
		})
	}
}

// Together they ask ahead for four times the cache, and each then works through its bytes more slowly than the disk.
func TestStepsThatAskAheadForMoreThanTheCacheHoldsReadEachByteOnce(t *testing.T) {
	const tasks, stretch, part = 16, 2 << 20, 40 << 10
	simulate(t, func(p *sim.Process, disk *sim.Disk, f *File) {
		f.pager.Fit(smallCache, tuning.Bypass)
		err := sched.Each(p, tasks, tasks, func(k int) error {
			b, steps := new(oldBatcher), 0
			b.batch.Begin(context.Background(), b)
			defer b.batch.End()
			v := f.viewFor(b)
			defer v.session.End()
			return b.batch.Run(func() (int, bool) { steps++; return 0, steps == 1 }, func(int) error {
				v.Ahead(k*stretch, (k+1)*stretch, slice.Points)
				for at := k * stretch; at < (k+1)*stretch; at += part {
					need(t, v, at, min(at+part, (k+1)*stretch), 0)
					p.Sleep(time.Duration(1+k) * time.Millisecond)
				}
				return nil
			}, func() {})
		})
		if read := disk.Reads.Bytes; err != nil || read != tasks*stretch || f.pager.Size() > smallCache || f.pager.reserved.Load() != 0 {
			t.Errorf("%d bytes were read by a cache of %d, %d are still reserved, and the error is %v", read, f.pager.Size(), f.pager.reserved.Load(), err)
		}
	})
}

// oldBatcher is parked, and never put off.
type oldBatcher struct{ batcher }

func (*oldBatcher) Young(int) bool { return false }
