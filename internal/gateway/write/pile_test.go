package write

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
)

// A burst comes after writes that have queued for long. A few of those are chance once one has been quick, but many are a flood.
func TestATrickleDoesNotResumeAfterAPileOfLateWrites(t *testing.T) {
	const burst = 20
	for _, c := range []struct {
		late, quick int
		trickles    bool
	}{{4, 0, false}, {4, 1, true}, {24, 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			var all sync.WaitGroup
			var begun atomic.Int64
			door := NewDoor(bubble{sched.Real, time.Now()}, 2, prometheus.NewRegistry(), func(_ context.Context, parts []batch.Part) ([]batch.Outcome, error) {
				begun.Add(1)
				time.Sleep(time.Duration(parts[0].Last))
				return nil, nil
			})
			// send returns how many were let in at once.
			send := func(writes int, taking time.Duration) int64 {
				defer all.Wait()
				begun.Store(0)
				for range writes {
					all.Go(func() {
						_, _ = door.Write(t.Context(), Sender{Client: "agent"}, []batch.Part{{Points: 5, Last: int64(taking)}})
					})
				}
				synctest.Wait()
				return begun.Load()
			}
			send(c.late, 2*time.Second)
			send(c.quick, 400*time.Millisecond)
			if in := send(burst, 400*time.Millisecond); (in == burst) != c.trickles {
				t.Errorf("after %d late writes and %d quick ones, %d of %d were let in at once", c.late, c.quick, in, burst)
			}
		})
	}
}
