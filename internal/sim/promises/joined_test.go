package promises

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// Each post has a new point, and may repeat or contradict the one before. So a part that is sent again to a new leader has replays.
func TestJoinedPostsKeepTheirOwnOutcomesThroughAnyOneNodesFailure(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			gateway, victim, posted := r.Machines[seed%3], r.Machines[(seed+1)%3], int64(0)
			for d := range 21 {
				device, last := series.NewDevice(map[string]string{"poster": fmt.Sprint(d)}), int64(0)
				r.every(50*time.Millisecond, func() {
					var b batch.Builder
					replays, conflicts, now := 0, 0, gateway.Process.Wall().Add(-time.Second).UnixNano()
					if b.AddColumn(device, "posted", []int64{now}, []float64{1}, 1); last != 0 && d%3 > 0 {
						b.AddColumn(device, "posted", []int64{last}, []float64{float64(d % 3)}, 1)
						replays, conflicts = 2-d%3, d%3-1
					}
					r.Must(r.on(gateway, requestLimit, func(_ context.Context, n *node.Node) error {
						got, err := r.writeInLine(gateway, n, door.Sender{Arrived: gateway.Process.Now()}, b.Split(1))
						if err == nil && (got.Replays != replays || got.Refused != conflicts || conflicts > 0 && *got.First[0].T != last) {
							err = fmt.Errorf("device %d got %+v", d, got)
						}
						return err
					}))
					last, posted = now, posted+1
				})
			}
			r.Sleep(time.Second + r.World.Between(0, 100*time.Millisecond))
			if seed%2 == 0 {
				victim.Process.Pause()
			} else {
				victim.Kill()
			}
			r.Sleep(2 * time.Second)
			r.stopClients()
			r.wantPosts(gateway, posted)
		})
	})
}
