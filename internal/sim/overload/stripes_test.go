package overload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// A dense farm's windows are hours, and its slices are full with about 64 series.
const denseSensors, denseWindows, densePoints = 32, 8, 20

// simulateDenseFarms has 18 nodes at a cluster version, and a farm in each group, so that no balancer has anything to do.
// The farm that it passes to main has two spans of slices.
func simulateDenseFarms(seed uint64, version cluster.Version, main func(r *rig, farm int)) sim.Result {
	const groups = 6
	r := &rig{homeTuning: home.Tuning{FilePoints: 80 * densePoints}}
	return r.simulate(seed, 18, func(members []cluster.Node) *cluster.Topology {
		for i := range members {
			members[i].Domain = fmt.Sprint("zone-", i%3)
		}
		t := placement.NewPlacedTopology(seed, members, groups, time.Hour, "farm")
		t.ClusterVersion, t.HoldVersion = version, true
		return t
	}, func(r *rig) {
		farms := map[cluster.GroupID]int{}
		for farm := 0; len(farms) < groups; farm++ {
			farms[r.topology.Homes().Of(series.NewDevice(map[string]string{"farm": fmt.Sprint(farm)}))] = farm
		}
		for quarter := range 4 { // of each window, whose seals then merge
			for g := range cluster.GroupID(groups) {
				r.postDenseFarm(farms[g], quarter, 0)
			}
			r.must(request{path: "/api/v1/admin/seal"})
		}
		r.requireNoMoves(time.Minute)
		main(r, farms[cluster.GroupID(seed%groups)])
	})
}

// requireNoMoves fails if a slice changes its holders for a while. Merges must make each where it belongs.
func (r *rig) requireNoMoves(lasting time.Duration) {
	born := map[cluster.FileID][]cluster.NodeID{}
	for end := r.World.Now() + lasting; r.World.Now() < end; r.Sleep(20 * time.Millisecond) {
		for g, group := range r.topology.Groups {
			list, _ := r.running[r.Machines[group.Replicas[0]-1].Process].Home.LocalFiles(cluster.GroupID(g), math.MaxUint64)
			for _, f := range list.Files {
				if holders, seen := born[f.Ref.ID]; seen && !slices.Equal(holders, f.Ref.Holders) {
					r.World.Failf("%v was made on %v, and has moved to %v", f.Ref.ID, holders, f.Ref.Holders)
				}
				born[f.Ref.ID] = f.Ref.Holders
			}
		}
	}
}

func (r *rig) postDenseFarm(farm, quarter int, later time.Duration) {
	var body strings.Builder
	for turbine := range turbines {
		for i := range denseWindows * densePoints {
			if 4*(i%densePoints)/densePoints != quarter {
				continue
			}
			fields := make([]string, denseSensors)
			for s := range fields {
				fields[s] = fmt.Sprintf("s%d=%d", s, r.World.Rand.IntN(1e6))
			}
			fmt.Fprintf(&body, "m,farm=%d,id=%d %s %d\n", farm, turbine, strings.Join(fields, ","), time.Duration(i)*time.Hour/densePoints+later)
		}
	}
	r.must(request{path: "/write", body: body.String()})
}

// burstOn offers boards of one turbine's latest windows, and returns them and the busiest node's work over the mean.
func (r *rig) burstOn(farm, windows int, rate float64) (boards *stream, busiest float64) {
	for i, m := range r.Machines {
		r.cores[i].Slowness, r.cores[i].Busy, m.Disk.Reads.Evicting = 1000, 0, true
	}
	boards = &stream{rate: rate, next: func() request {
		return request{fmt.Sprint(r.World.Rand.IntN(700)), "/api/v1/chart", fmt.Sprintf(`{"series":["{farm=\"%d\",id=\"%d\"}"],"start":%d,"end":%d,"points":20}`,
			farm, r.World.Rand.IntN(turbines), time.Duration(denseWindows-windows)*time.Hour, denseWindows*time.Hour)}
	}}
	r.offer(2*time.Second, boards)
	var sum, most time.Duration
	for _, cores := range r.cores {
		sum, most = sum+cores.Busy, max(most, cores.Busy)
	}
	return boards, float64(most) * float64(len(r.cores)) / float64(sum)
}

// The farm's cell answers about 55 such boards a second, with 3.3 times the mean on its busiest node. Ten nodes answer 95.
func TestABurstOnOneFarmsHistoryIsSharedByThreeCells(t *testing.T) {
	t.Parallel()
	burst := func(seed uint64, rate, mostOverMean float64) sim.Result {
		return simulateDenseFarms(seed, cluster.NewestVersion, func(r *rig, farm int) {
			r.burstOn(farm, denseWindows, 50) // a slice's first charts cost more, and would fill those nodes
			boards, busiest := r.burstOn(farm, denseWindows, rate)
			if len(boards.refused) > 0 || busiest > mostOverMean {
				r.World.Failf("%d boards were refused, and a node had %.2f times the mean of the work", len(boards.refused), busiest)
			}
		})
	}
	sim.Seeds(t, 2, func(seed uint64) sim.Result { return burst(seed, 85, 2.5) })
	knownbug.Expect(t, "farm_burst_queues_in_its_cell", burst(1, 110, 2).Err, `.*\d+ boards were refused, and a node had [\d.]+ times the mean of the work`)
}

// A formula copies an input that lies apart from the other, and so does a chart with a run that overlaps another. With
// fewer than two nodes that have all slices, a healthy cluster or one that has lost a node would pass a query's budget.
func TestTwoNodesHaveAllOfASpanDuringABackfill(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateDenseFarms(seed, cluster.NewestVersion, func(r *rig, farm int) {
			group := r.topology.Homes().Of(series.NewDevice(map[string]string{"farm": fmt.Sprint(farm)}))
			replica, striped, overlaps := r.running[r.Machines[r.topology.Groups[group].Replicas[0]-1].Process], false, false
			check := func() {
				list, _ := replica.Home.LocalFiles(group, math.MaxUint64)
				anchors := map[cluster.Span][]cluster.NodeID{}
				live := slices.DeleteFunc(list.Files, func(f state.FileInfo) bool { return !f.Live || f.Ref.ID.Kind() != cluster.SliceFile })
				for i, f := range live {
					overlaps = overlaps || slices.ContainsFunc(live[:i], func(other state.FileInfo) bool {
						return other.Extent.First <= f.Extent.Last && f.Extent.First <= other.Extent.Last && other.Extent.FirstSeries == f.Extent.FirstSeries
					})
					span := cluster.SpanAround(f.Window, cluster.SpanStep)
					if anchors[span] == nil {
						anchors[span] = slices.Clone(f.Ref.Holders)
					}
					anchors[span] = slices.DeleteFunc(anchors[span], func(n cluster.NodeID) bool { return !slices.Contains(f.Ref.Holders, n) })
					if striped = striped || len(anchors[span]) < cluster.Copies; len(anchors[span]) < 2 {
						r.World.Failf("with %v on %v, only %v have all of %v", f.Ref.ID, f.Ref.Holders, anchors[span], span)
					}
				}
			}
			for i := range 10 { // enough layers to merge among themselves first
				r.postDenseFarm(farm, 1, time.Duration(1+i)*time.Second)
				r.must(request{path: "/api/v1/admin/seal"})
				check()
			}
			for range 300 {
				r.Sleep(100 * time.Millisecond)
				check()
			}
			if !striped || !overlaps {
				r.World.Failf("some slice lay by its stripe: %v; some overlapped: %v", striped, overlaps)
			}
		})
	})
}
