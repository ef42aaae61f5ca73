package overload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
)

// partsFor returns a point of each of so many devices, if it is in one of some groups.
func (r *rig) partsFor(devices int, groups ...cluster.GroupID) []batch.Part {
	var b batch.Builder
	now := r.Machines[0].Process.Wall().UnixNano()
	for id := range devices {
		b.AddColumn(series.NewDevice(map[string]string{"id": fmt.Sprint(id)}), "v", []int64{now}, []float64{1}, 1)
	}
	return slices.DeleteFunc(b.Split(len(r.topology.Groups)), func(p batch.Part) bool { return !slices.Contains(groups, p.Group) })
}

func TestASealHoldsUpNoOtherGroupOfItsLeader(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			const pause = 100 * time.Millisecond
			leads := func(g cluster.GroupID) cluster.NodeID { return r.topology.Groups[g].Replicas[0] }
			other := cluster.GroupID(1)
			for leads(other) != leads(0) {
				other++
			}
			leader, gateway := r.Machines[leads(0)-1], r.Machines[leads(0)%3].Process
			n := r.running[gateway]
			r.Sleep(5 * time.Second)
			gateway.Do(time.Second, func() {
				_, err := n.Writer.Write(context.Background(), r.partsFor(15_000, 0))
				r.Must(err)
			})

			r.Sleep(time.Second) // the floor's mark for that write must not pass for the seal's entry
			pausedAt := time.Duration(0)
			leader.Wedge(func(g cluster.GroupID) bool {
				if g == 0 && pausedAt == 0 && slices.ContainsFunc(leader.Disk.Files(), func(f string) bool { return strings.HasSuffix(f, ".slice") }) {
					pausedAt = r.World.Now() // the files are there, so this is the seal's entry
				}
				return g == 0 && pausedAt > 0 && r.World.Now() < pausedAt+pause
			})
			gateway.Go(func() { r.Must(n.Leaders.Seal(context.Background())) })
			for pausedAt == 0 {
				r.Sleep(time.Millisecond)
			}
			took := map[int]time.Duration{}
			gateway.Go(func() {
				n.Writer.Send(context.Background(), &write.Trip{Parts: r.partsFor(100, 0, other), Landed: func(landings []write.Landing) {
					for _, at := range landings {
						r.Must(at.Err)
						took[at.Part] = r.World.Now() - pausedAt
					}
				}})
			})
			r.Sleep(time.Second)
			if took[0] < pause || took[1] == 0 || took[1] > pause/2 {
				r.World.Failf("the part for the sealing group took %v, and the other %v", took[0], took[1])
			}
		})
	})
}
