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

// offerSmall returns how many of some small writes the door refused.
func offerSmall(t *testing.T, door *Door, perSecond int, lasting time.Duration) int64 {
	var all sync.WaitGroup
	var refused atomic.Int64
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
		all.Go(func() {
			if _, err := door.Write(t.Context(), Sender{Client: "agent"}, []batch.Part{{Points: 5}}); err != nil {
				refused.Add(1)
			}
		})
	}
	all.Wait()
	return refused.Load()
}

// On a host that is short of cores, writes take half a second however few they are.
func TestATrickleOnAStarvedHostIsNoOverload(t *testing.T) {
	for name, quiet := range map[string]time.Duration{"after a restart": 0, "in a burst": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				door := NewDoor(bubble{sched.Real, time.Now()}, 2, prometheus.NewRegistry(), func(context.Context, []batch.Part) ([]batch.Outcome, error) {
					time.Sleep(500 * time.Millisecond)
					return nil, nil
				})
				if refused := offerSmall(t, door, 5, quiet) + offerSmall(t, door, 20, 10*time.Second); refused > 0 {
					t.Errorf("%d were refused", refused)
				}
			})
		})
	}
}

// Where each small write costs the cluster much, a trickle is an overload, and must not queue until it times out.
func TestATrickleThatQueuesIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDoorRun(250 * time.Millisecond)
		if refused := offerSmall(t, r.door, 8, 20*time.Second); refused == 0 || r.longestQueue >= timeout {
			t.Errorf("%d were refused, and the cluster had a queue of %v", refused, r.longestQueue)
		}
		r.longestQueue = 0
		if offerSmall(t, r.door, 8, time.Minute); r.longestQueue > 3*time.Second/2 {
			t.Errorf("after the first refusals, the cluster had a queue of %v", r.longestQueue)
		}
	})
}
