package backup

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/sim"
)

func TestTransfersYieldOnlyToQueries(t *testing.T) {
	const rate, streams, chunks = 32 << 20, 8, 40
	for _, c := range []struct {
		name        string
		busyEvery   int // looks
		diskTime    time.Duration
		least, most time.Duration
	}{
		{"idle", 0, 0, 0, time.Millisecond},
		{"busy", 1, 0, 10 * time.Second, 11 * time.Second},
		{"busy now and then", 10, 0, 10 * time.Second, 11 * time.Second},
		{"busy only at first", 1000, 0, time.Second, 2 * time.Second},
		{"busy, with a slow disk", 1, 100 * time.Millisecond, 96 * time.Second, 100 * time.Second},
	} {
		w := sim.NewWorld(1)
		looks := -1
		p := pacer{rt: w.Main(), busy: func() bool { looks++; return c.busyEvery > 0 && looks%c.busyEvery == 0 }}
		err := w.Run(func() {
			_ = sched.Each(p.rt, streams*chunks, streams, func(int) error { return p.yield(context.Background(), 1<<20, rate, c.diskTime) })
		})
		if err != nil || w.Now() < c.least || w.Now() > c.most {
			t.Errorf("%s: 320 MiB took %v: %v", c.name, w.Now(), err)
		}
	}
}
