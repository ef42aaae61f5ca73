package gateway

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

// addMarkers gives most fields stale markers, at and beside the times of their numbers.
func (w *world) addMarkers(numbers []*stored) {
	for _, s := range numbers {
		var times []int64
		rarity := []int{1, 2, 10, 300}[w.rng.IntN(4)]
		for _, at := range s.t {
			at += w.rng.Int64N(3) - 1
			if w.rng.IntN(rarity) == 0 && at < math.MaxInt64 && (times == nil || at > times[len(times)-1]) {
				times = append(times, at)
			}
		}
		if len(times) == 0 {
			continue
		}
		device, _ := strconv.Atoi(series.Value(s.view.Series.Device, "id"))
		perFile, sealed := 1+len(times)/(1+w.rng.IntN(8)), w.rng.IntN(2*len(times))
		fileOf := func(i int) int {
			if i >= sealed {
				return -1
			}
			return i / perFile
		}
		w.addField(s.view.Series.Stale().Name, device, times, make([]float64, len(times)), fileOf, func(int) []cluster.NodeID { return w.someNodes() })
	}
}

func TestHeldValuesWithStaleMarkersEqualTheModel(t *testing.T) {
	sim.Seeds(t, 150, func(seed uint64) sim.Result {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		w.addDevices(1 + w.rng.IntN(1<<(3+w.rng.IntN(10))))
		numbers := slices.Clone(w.stored)
		if seed%2 == 0 {
			w.addOutages()
		}
		w.addMarkers(numbers)
		w.storeHolds()
		return sim.Result{Err: w.Run(func() {
			for range 16 {
				if q, ok := derived.NewHeld(w.rng, everyDevice, w.raw(), w.topo.Metadata); ok {
					w.nodes[0].checkDerived(q)
				}
			}
		})}
	})
}
