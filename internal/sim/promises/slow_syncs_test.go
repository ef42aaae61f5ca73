package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

const longGaps = "gaps of over 10 s between writes"

// The group needs a reign, each of whose steps waits for several syncs. Each write has the 4 s of a post.
func TestAGroupWithOneReplicaDownAndOneRestartedComesBackOnSlowDisks(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 8} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			counts := sim.Seeds(t, 2, func(seed uint64) sim.Result {
				size := func(*sim.World) shape {
					return shape{nodes: nodes, groups: 1 + int(seed%4), windows: 1, deadAfter: 30 * time.Second}
				}
				return simulateShape(seed&^growing, size, func(r *rig) { r.restartBesideADeadReplica(seed) })
			})
			var broken error
			if counts[longGaps] > 0 {
				broken = errors.New("no write was stored for over 10 s")
			}
			knownbug.Expect(t, "slow_syncs_prolong_a_reign", broken, "no write was stored for over 10 s")
		})
	}
}

func (r *rig) restartBesideADeadReplica(seed uint64) {
	r.logTuning, r.homeTuning = consensus.Tuning{}, home.Tuning{} // tiny segments and heads would add syncs
	r.restartCold(r.Machines...)
	r.writeFor(time.Second)
	for _, m := range r.Machines {
		m.Disk.MinSync, m.Disk.MaxSync = 550*time.Millisecond, 650*time.Millisecond
	}
	r.Sleep(10 * time.Second)
	replicas := r.topology().Groups[0].Replicas
	down, restarted, sound := r.Machines[replicas[seed%3]-1], r.Machines[replicas[(seed+1)%3]-1], r.Machines[replicas[(seed+2)%3]-1]
	down.Kill()
	r.Sleep(r.World.Between(0, 5*time.Second))
	putBack(restarted, restarted.Disk)
	began := r.World.Now()
	for last := began; r.World.Now()-began < 90*time.Second; {
		var b batch.Builder
		for i := range 20 {
			b.AddColumn(series.NewDevice(map[string]string{"id": fmt.Sprint("slow-", i)}), "v", []int64{sound.Process.Wall().UnixNano()}, []float64{1}, i)
		}
		parts := b.Split(r.modulus(sound))
		err := r.on(sound, 4*time.Second, func(ctx context.Context, n *node.Node) error { _, err := n.Writer.Write(ctx, parts); return err })
		if r.World.Now()-last > 45*time.Second {
			r.World.Failf("no write was stored for %v: %v", r.World.Now()-last, err)
		}
		if err == nil {
			if r.World.Now()-last > 10*time.Second {
				r.Counts[longGaps]++
			}
			last = r.World.Now()
		}
		r.Sleep(100 * time.Millisecond)
	}
}
