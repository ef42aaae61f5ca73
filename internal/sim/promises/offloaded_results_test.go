package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func withOldWindows(t *testing.T, main func(*rig)) {
	t.Parallel()
	size := func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, window: 30 * time.Minute} }
	sim.Seeds(t, 2, func(seed uint64) sim.Result { return simulateShape(seed, size, main) })
}

func (r *rig) offloadAll() {
	r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
	if r.awaitOffload(r.Any()); len(r.objects()) == 0 {
		r.World.Failf("nothing is offloaded")
	}
}

// Both the points and their results lie in the store when they change, and when the points expire.
func TestStatisticsFollowOffloadedPoints(t *testing.T) {
	withOldWindows(t, func(r *rig) {
		at := func(hour int64) int64 { return sim.Epoch.UnixNano() + (hour-30)*int64(time.Hour) }
		r.put("a", 0, at(0), 10*time.Minute, slices.Repeat([]float64{1}, 24)...)
		r.offloadAll()
		r.applyRules(hourlyRule)
		sums := map[int64]float64{at(0): 6, at(1): 6, at(2): 6, at(3): 6}
		r.Await(time.Minute, r.hasPoints("a_sum", sums))

		r.offloadAll()
		r.put("a", 0, at(1)+1, 0, 10)
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: at(2) + 1, End: at(4)})
		sums = map[int64]float64{at(0): 6, at(1): 16, at(2): 1}
		r.Await(time.Minute, r.hasPoints("a_sum", sums))

		r.offloadAll()
		r.keepPlant(time.Hour)
		r.Await(2*time.Minute, r.hasPoints("a", nil))
		r.Sleep(time.Minute)
		r.keepPlant(0)
		r.put("a", 0, at(0)+2, time.Hour, 10, 10, 10)
		r.Sleep(30 * time.Second)
		r.Must(r.hasPoints("a_sum", sums)())
	})
}

// A line crosses the hole that a delete leaves, also through whole windows.
func TestEnergyFollowsDeletesOfOffloadedPoints(t *testing.T) {
	withOldWindows(t, func(r *rig) {
		const minutes, hour = 6 * 60, int64(time.Hour)
		start, values := sim.Epoch.UnixNano()-30*hour, make([]float64, minutes+1)
		left := map[int]float64{}
		for minute := range values {
			values[minute] = float64(r.World.Rand.IntN(3000))
			left[minute] = values[minute]
		}
		r.put("a", 0, start, time.Minute, values...)
		agrees := func() {
			want, times := map[int64]float64{}, slices.Sorted(maps.Keys(left))
			for i, to := range times[1:] {
				from := times[i]
				at := func(minute int) float64 {
					return left[from] + (left[to]-left[from])*float64(minute-from)/float64(to-from)
				}
				for minute := from; minute < to; minute++ {
					want[start+int64(minute/60)*hour] += (at(minute) + at(minute+1)) / 120
				}
			}
			r.Must(r.hasEnergy(start, want))
		}
		erase := func() {
			from := r.World.Rand.IntN(minutes - 150)
			to := from + []int{1, 20, 150}[r.World.Rand.IntN(3)]
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: start + int64(from)*int64(time.Minute), End: start + int64(to)*int64(time.Minute)})
			maps.DeleteFunc(left, func(minute int, _ float64) bool { return from <= minute && minute < to })
		}
		for _, step := range []func(){erase, r.offloadAll, erase, erase, r.offloadAll, erase} {
			step()
			agrees()
		}
	})
}

// hasEnergy allows for the rounding of a model that adds up minutes.
func (r *rig) hasEnergy(start int64, want map[int64]float64) error {
	return r.on(r.Any(), 20*time.Second, func(ctx context.Context, n *node.Node) (failure error) {
		req := &chart.AggregateRequest{Aggregation: chart.Aggregation{Windows: chart.Windows{Every: int64(time.Hour)}, Functions: chart.SetOf(chart.Energy)}}
		req.Scope = chart.Scope{Exact: []series.Series{{Name: "a", Device: plant("plant", 0)}}, Start: start, End: r.wall()}
		answer, err := n.Query.Aggregate(ctx, req)
		if err != nil {
			return err
		}
		defer answer.Release()
		for i, t := range answer.T {
			if got := answer.Values[chart.Energy][i]; math.Abs(got-want[t]) > 1e-6 {
				failure = errors.Join(failure, fmt.Errorf("the energy at %v is %v, want %v", time.Duration(t-start), got, want[t]))
			}
			delete(want, t)
		}
		if len(want) > 0 {
			failure = errors.Join(failure, fmt.Errorf("the windows %v are missing", want))
		}
		return failure
	})
}
