package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// onAnySeed returns how the first seed that shows an open bug has shown it. Any change of the code gives a seed another history.
func onAnySeed(t *testing.T, show func(seed uint64, broken *error) sim.Result) (broken error) {
	for seed := uint64(1); seed <= 12 && broken == nil; seed++ {
		if err := show(seed, &broken).Err; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	return broken
}

// unwatchful is a runtime in which no sleep ends. With it, a node's backup service never looks for a lockout, as in release 0.6.0.
type unwatchful struct{ sched.Runtime }

func (u unwatchful) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error {
	if ch == nil {
		limit = sched.Forever
	}
	return u.Runtime.Wait(ctx, ch, limit)
}

func TestWritesGoOnIfTheOnlyUpgradedNodeFailsInAnOrderToFollow(t *testing.T) {
	broken := onAnySeed(t, func(seed uint64, broken *error) sim.Result {
		var past storeHistory
		size := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 1, release: cluster.Release6} }
		if made := simulateShape(seed, size, past.addTwice); made.Err != nil {
			return made
		}
		return simulateShape(seed+1<<20, size, func(r *rig) {
			s, upgraded := &secondSite{rig: r, past: past}, r.Machines[0]
			s.putStore(past[0].files)
			s.roll(r.Machines[:1], cluster.Release61)
			for _, m := range r.Machines[1:] {
				service := r.nodes[m.Process].Backups
				service.Runtime = unwatchful{service.Runtime}
			}
			service := r.nodes[upgraded.Process].Backups
			hasPoints, asked := service.HasPoints, 0
			service.HasPoints = func(ctx context.Context) (bool, error) {
				if asked++; asked == 2 { // writes are kept out by now
					r.World.Main().Go(upgraded.Kill)
					upgraded.Process.Sleep(time.Minute)
				}
				return hasPoints(ctx)
			}
			if s.followVia(upgraded) == nil {
				r.World.Failf("the cluster was not checked again")
			}
			r.Sleep(2 * time.Minute)
			*broken = r.write(r.Machines[1], r.newPoints())

			upgraded.Start()
			r.Await(recoveryLimit, s.writeOwn)
		})
	})
	knownbug.Expect(t, "follow_lockout_outlasts_upgraded_nodes", broken, `.*the cluster takes no changes for a moment, while a restore or a standby begins`)
}
