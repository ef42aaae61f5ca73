package admission_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/sim"
)

// The fullest heaps are those of a node whose index alone fills its --memory.
func TestAFullHeapTakesNoMoreRequests(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		for _, limit := range []int64{256 << 20, 1 << 30, 64 << 30} {
			ceiling := tuning.Split(limit).Queries
			for live := int64(0); live < 2*limit; live += limit / 64 {
				share := memory.Share{Most: ceiling, Spare: func() (int64, bool) { return tuning.SpareOf(limit, live), false }}
				takes := func(bytes int64) bool {
					permit, err := take(p, limiter.New(p, time.Second, share), "a", bytes)
					permit.Release()
					return err == nil
				}
				if taken := takes(ceiling / 5); taken && live+ceiling/5 > limit*9/10 || !taken && live < limit*4/5 {
					t.Errorf("with %d of %d MiB live, a request of %d was taken: %t", live>>20, limit>>20, ceiling/5>>20, taken)
				}
				if !takes(4 << 10) {
					t.Errorf("with %d of %d MiB live, not even a delete is taken", live>>20, limit>>20)
				}
			}
		}
	})
}
