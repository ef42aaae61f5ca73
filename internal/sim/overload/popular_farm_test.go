package overload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sim"
)

const turbines, sensors, points = 12, 24, 600

// loadFarm seals two spans of a farm, and leaves a point of each series in its head.
func (r *rig) loadFarm() {
	post := func(turbine, from, to int) {
		var body strings.Builder
		for i := from; i < to; i++ {
			fields := make([]string, sensors)
			for s := range fields {
				fields[s] = fmt.Sprintf("s%d=%d", s, r.World.Rand.IntN(1e6))
			}
			fmt.Fprintf(&body, "m,farm=0,id=%d %s %d\n", turbine, strings.Join(fields, ","), time.Duration(i)*8*time.Hour/points)
		}
		r.must(request{path: "/write", body: body.String()})
	}
	for turbine := range turbines {
		post(turbine, 0, points-1)
	}
	r.must(request{path: "/api/v1/admin/seal"})
	for turbine := range turbines {
		post(turbine, points-1, points)
	}
	r.Sleep(time.Second)
}

func (r *rig) farmBoard() request {
	body := fmt.Sprintf(`{"series":["{farm=\"0\",id=\"%d\"}"],"start":0,"end":%d,"points":20}`, r.World.Rand.IntN(turbines), 8*time.Hour)
	return request{fmt.Sprint(r.World.Rand.IntN(700)), "/api/v1/chart", body}
}

// movedBytes returns what the answered queries have moved between nodes.
func (r *rig) movedBytes() (sum float64) {
	for _, m := range r.Machines {
		families, err := r.running[m.Process].metrics.Gather()
		r.Must(err)
		for _, family := range families {
			if family.GetName() == "shardline_query_moved_bytes_total" {
				sum += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return sum
}

// Sending a page costs its holder nearly as much as sampling it, so a burst must not set pages moving: see journal/helpers.md.
// The farm's own nodes answer about 130 boards a second.
func TestABurstOnAFarmThatNoCacheHoldsMovesNoPages(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateInCells(seed, 18, time.Hour, func(r *rig) {
			r.loadFarm()
			for i, m := range r.Machines {
				r.cores[i].Slowness, m.Disk.Reads.Evicting = 400, true
			}
			bytesPerBoard := func(rate float64) float64 {
				before, boards := r.movedBytes(), &stream{rate: rate, next: r.farmBoard}
				r.offer(2*time.Second, boards)
				return (r.movedBytes() - before) / float64(len(boards.answered))
			}
			if calm, burst := bytesPerBoard(10), bytesPerBoard(160); calm == 0 || burst > 2*calm {
				r.World.Failf("a board moved %.0f bytes in the calm, and %.0f in the burst", calm, burst)
			}
		})
	})
}

// The burst is twice what the farm's own nodes answer, and would fit in the cluster if all nodes took part.
func TestABurstOnOneFarmIsNotRefusedWhileMostNodesIdle(t *testing.T) {
	t.Parallel()
	var broken error
	result := simulateInCells(1, 18, time.Hour, func(r *rig) {
		r.loadFarm()
		for _, cores := range r.cores {
			cores.Slowness, cores.Busy = 400, 0
		}
		began, boards := r.World.Now(), &stream{rate: 260, next: r.farmBoard}
		r.offer(2*time.Second, boards)
		idle := 0
		for _, cores := range r.cores {
			if cores.Busy < (r.World.Now()-began)/2 { // a quarter of its two
				idle++
			}
		}
		if refused := len(boards.refused); refused > 0 && idle > len(r.cores)/2 {
			broken = fmt.Errorf("%d of %d boards were refused, while %d nodes were mostly idle", refused, refused+len(boards.answered), idle)
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "farm_burst_queues_in_its_cell", broken, `\d+ of \d+ boards were refused, while 1\d nodes were mostly idle`)
}
