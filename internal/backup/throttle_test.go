package backup

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/sim"
)

func TestTransfersFillALinkButNotItsQueue(t *testing.T) {
	const chunk, seconds = 2 << 20, 60
	for _, link := range []int{30e6, 125e6, 1250e6} {
		w := sim.NewWorld(1)
		rt := w.Main()
		var drained time.Duration
		looks, long := 0, 0
		queue := func() time.Duration { return max(0, drained-w.Now()) }
		limit := newThrottle(rt, func() time.Duration {
			delay := queue()
			looks++
			if delay > 3*mostDelay {
				long++
			}
			rt.Sleep(delay)
			return delay
		})
		var took time.Duration
		err := w.Run(func() {
			_ = sched.Each(rt, link*seconds/chunk, 2*streams, func(int) error {
				err := limit.take(context.Background(), chunk)
				drained = w.Now() + queue() + chunk*time.Second/time.Duration(link)
				rt.Sleep(queue())
				return err
			})
			took = w.Now()
		})
		t.Logf("%d MB/s: %v, with a long queue at %d of %d looks", link/1e6, took, long, looks)
		if err != nil || took > seconds*time.Second*5/4 || long > looks/50 {
			t.Errorf("want 80%% of the link and a short queue: %v", err)
		}
	}
}
