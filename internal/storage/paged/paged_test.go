package paged

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sim"
)

var content = func() []byte {
	b := make([]byte, 32<<20+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// task counts how often it is parked.
type task struct {
	Chore
	client string
	parks  int
}

func (t *task) Place() (admission.Flow, time.Duration) { return admission.Flow{Client: t.client}, 0 }

func (t *task) Park(wait func() error) error {
	t.parks++
	return wait()
}

func open(t *testing.T, rt sched.Runtime, fs vfs.FS, path string) *File {
	if err := durable.WriteFile(fs, path, content); err != nil {
		t.Fatal(err)
	}
	return New(rt, fs, prometheus.NewRegistry()).Open(path, int64(len(content)))
}

func (f *File) viewFor(t Task) *View {
	v := f.pager.Begin(context.Background(), t).View(f)
	return &v
}

func need(t *testing.T, v *View, from, to, limit int) {
	t.Helper()
	needAs(t, v, from, to, limit, slice.Points)
}

func needAs(t *testing.T, v *View, from, to, limit int, kind slice.Kind) {
	t.Helper()
	for from < to {
		b, err := v.Read(from, to, limit, kind)
		if err != nil || len(b) == 0 || cap(b)-len(b) < vector.Overread || !bytes.HasPrefix(content[from:], b[:min(len(b), to-from+100)]) {
			t.Errorf("the bytes from %d to %d are wrong, with error %v", from, to, err)
			return
		}
		from += len(b)
	}
}

// failure returns the error of reading some bytes.
func failure(v *View, from, to int) error {
	return v.session.ReadSummary(v.file, make([]byte, to-from), int64(from))
}

func simulate(t *testing.T, run func(p *sim.Process, disk *sim.Disk, f *File)) {
	w := sim.NewWorld(1)
	err := w.Run(func() {
		disk := w.NewDisk()
		run(w.Main(), disk, open(t, w.Main(), disk.Mount(w.Main()), "/f.slice"))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnyMixOfRequestsGivesTheFile(t *testing.T) {
	mix := func(f *File) {
		r, v := rand.New(rand.NewPCG(1, 2)), f.viewFor(new(task))
		defer v.session.End()
		for at := 0; at < len(content); at += r.IntN(40 << 10) {
			to := min(at+1+r.IntN(1<<r.IntN(21)), len(content))
			if r.IntN(3) == 0 {
				v.Ahead(min(at+r.IntN(1<<20), to-1), to, slice.Points)
			} else {
				need(t, v, at, to, to+r.IntN(1<<20))
			}
		}
	}
	simulate(t, func(_ *sim.Process, _ *sim.Disk, f *File) {
		f.pager.Fit(smallCache, tuning.Bypass)
		mix(f)
	})
	path := filepath.Join(t.TempDir(), "f")
	f := open(t, sched.Real, vfs.Default, path)
	defer f.Release()
	f.pager.Fit(smallCache, tuning.Bypass)
	mix(f)
}

func TestReadsFitThePattern(t *testing.T) {
	for name, c := range map[string]struct {
		stride       int
		ahead        bool
		reads, bytes int
	}{
		"scattered":  {1 << 20, false, 16, 16 * pageBytes},
		"in turn":    {400, false, 32 + 8, 17 << 20},
		"read ahead": {400, true, 32, 16 << 20},
	} {
		simulate(t, func(_ *sim.Process, disk *sim.Disk, f *File) {
			reader := new(task)
			v := f.viewFor(reader)
			if c.ahead {
				v.Ahead(0, 16<<20, slice.Points)
			}
			for range 2 { // the second time it is all in memory
				for at := 0; at+300 < 16<<20; at += c.stride {
					need(t, v, at, at+300, len(content))
				}
			}
			if r := disk.Reads; int(r.Count) > c.reads || int(r.Bytes) > c.bytes || reader.parks > c.reads {
				t.Errorf("%s: %d reads of %d bytes, and parked %d times", name, r.Count, r.Bytes, reader.parks)
			}
		})
	}
}

func TestAShortReadPassesALongQueue(t *testing.T) {
	simulate(t, func(p *sim.Process, _ *sim.Disk, f *File) {
		f.viewFor(&task{client: "long"}).Ahead(0, 30<<20, slice.Points)
		p.Sleep(5 * time.Millisecond)
		if backlog := f.pager.Backlog(); backlog < 40*time.Millisecond || backlog > 80*time.Millisecond {
			t.Errorf("55 ms of reads are left, and the backlog is %v", backlog)
		}
		began := p.Now()
		need(t, f.viewFor(&task{client: "short"}), 31<<20, 31<<20+300, 0)
		if took := p.Now() - began; took > 6*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestANodeIsColdWhileItKeepsMissing(t *testing.T) {
	simulate(t, func(p *sim.Process, _ *sim.Disk, f *File) {
		need(t, f.viewFor(new(task)), 0, 8<<20, 0)
		afterFew := f.pager.Cold()
		need(t, f.viewFor(new(task)), 0, 32<<20, 0)
		afterMany := f.pager.Cold()
		p.Sleep(coldFor)
		if later := f.pager.Cold(); afterFew || !afterMany || later {
			t.Errorf("cold after a few misses, after many and later: %v, %v, %v", afterFew, afterMany, later)
		}
	})
}

func TestFaultsAreErrors(t *testing.T) {
	simulate(t, func(p *sim.Process, disk *sim.Disk, f *File) {
		v := f.viewFor(new(task))
		need(t, v, 0, 300, 0)
		disk.Reads.Failing = 1
		for i := range 8 { // some come short
			if err := failure(v, (i+1)<<20, (i+1)<<20+20_000); !errors.Is(err, ErrUnreadable) {
				t.Errorf("a failing read gave %v", err)
			}
		}
		disk.Reads.Failing, disk.StallUntil = 0, p.Now()+10*time.Second
		began := p.Now()
		for i := range 5 { // only the first has to wait
			if err := failure(v, (i+10)<<20, (i+10)<<20+300); !errors.Is(err, ErrStalled) || p.Now()-began > 2*stallLimit {
				t.Errorf("a stalled read gave %v after %v", err, p.Now()-began)
			}
		}
		need(t, v, 0, 300, 0)
		p.Sleep(10 * time.Second)
		need(t, v, 1<<20, 20<<20, 0)
	})

	path := filepath.Join(t.TempDir(), "f")
	f := open(t, sched.Real, vfs.Default, path)
	if err := os.Truncate(path, 1<<20); err != nil {
		t.Fatal(err)
	}
	if err := failure(f.viewFor(new(task)), 2<<20, 2<<20+300); !errors.Is(err, ErrUnreadable) {
		t.Errorf("a file that was cut short gave %v", err)
	}
	f.Release()
}

// A spinning disk takes longer than stallLimit for the reads that it has at once.
func TestASlowDiskIsNotAStalledOne(t *testing.T) {
	simulate(t, func(p *sim.Process, disk *sim.Disk, f *File) {
		disk.Reads.Each = 12 * time.Millisecond
		const readers = 200
		_ = sched.Each(p, readers, readers, func(i int) error {
			need(t, f.viewFor(new(task)), i<<17, i<<17+300, 0)
			return nil
		})
	})
}
