package pace

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/sim"
)

const mib = 1 << 20

// worker repeats a step that takes no time itself.
type worker struct {
	kind Kind
	step Step
}

func TestKindsShareOneBudget(t *testing.T) {
	repair, scrub := worker{Repair, Step{Bytes: mib}}, worker{Scrub, Step{Bytes: mib, Rate: 8 * mib}}
	backup := worker{Backup, Step{Bytes: mib, Rate: 32 * mib}}
	for _, c := range []struct {
		name    string
		workers []worker
		want    [kinds]float64 // steps a second
	}{
		{"one alone has all", []worker{repair}, [kinds]float64{Repair: 96}},
		{"more goroutines get no more", []worker{repair, repair, repair, {Copying, repair.step}}, [kinds]float64{Repair: 48, Copying: 48}},
		{"what a rate leaves goes to others", []worker{repair, scrub, backup}, [kinds]float64{Repair: 56, Scrub: 8, Backup: 32}},
		{"a higher rate is granted", []worker{{Backup, Step{Bytes: mib, Rate: 200 * mib}}}, [kinds]float64{Backup: 200}},
		{"a slow disk counts by its time", []worker{{Repair, Step{Bytes: mib, Device: 50 * time.Millisecond}}}, [kinds]float64{Repair: 10}},
		{"a long step holds up no other", []worker{repair, {Rewrite, Step{Core: 5 * time.Second}}}, [kinds]float64{Repair: 48, Rewrite: 0.1}},
	} {
		const seconds = 205
		w, steps := sim.NewWorld(1), [kinds]float64{}
		b := New(w.Main(), func() bool { return true }, nil)
		err := w.Run(func() {
			ctx, cancel := b.rt.WithTimeout(context.Background(), seconds*time.Second)
			defer cancel()
			_ = sched.Each(b.rt, len(c.workers), len(c.workers), func(i int) error {
				for one := c.workers[i]; b.Spend(ctx, one.kind, one.step) == nil; {
					steps[one.kind]++
				}
				return nil
			})
		})
		for kind, want := range c.want {
			if got := steps[kind] / seconds; err != nil || math.Abs(got-want) > want/20 {
				t.Errorf("%s: %s made %.2f steps a second, want %v: %v", c.name, names[kind], got, want, err)
			}
		}
	}
}

func TestBackupsAndTransfersYieldOnlyToQueries(t *testing.T) {
	const streams, chunks = 8, 40
	for _, c := range []struct {
		name        string
		busyEvery   int // looks
		least, most time.Duration
	}{
		{"idle", 0, 0, time.Millisecond},
		{"busy", 1, 10 * time.Second, 11 * time.Second},
		{"busy now and then", 10, 10 * time.Second, 11 * time.Second},
		{"busy only at first", 1000, time.Second, 2 * time.Second},
	} {
		for _, kind := range []Kind{Backup, Transfer} {
			w, looks := sim.NewWorld(1), -1
			b := New(w.Main(), func() bool { looks++; return c.busyEvery > 0 && looks%c.busyEvery == 0 }, nil)
			err := w.Run(func() {
				_ = sched.Each(b.rt, streams*chunks, streams, func(int) error { return b.Spend(context.Background(), kind, Step{Bytes: mib, Rate: 32 * mib}) })
			})
			if err != nil || w.Now() < c.least || w.Now() > c.most {
				t.Errorf("%s, %s: 320 MiB took %v: %v", names[kind], c.name, w.Now(), err)
			}
		}
	}
}

func TestATurnIsFollowedByARestAsLong(t *testing.T) {
	w := sim.NewWorld(1)
	b := New(w.Main(), nil, nil)
	err := w.Run(func() {
		end := b.Turn(Rewrite)
		w.Main().Sleep(time.Minute)
		during := b.Turn(Rewrite) != nil
		end()
		w.Main().Sleep(59 * time.Second)
		early := b.Ready(Rewrite)
		w.Main().Sleep(2 * time.Second)
		if during || early || b.Turn(Rewrite) == nil {
			w.Failf("a turn was given during the last: %v; or early: %v; or not at all", during, early)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
