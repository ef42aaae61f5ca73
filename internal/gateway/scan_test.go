package gateway

import (
	"context"
	"math"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

const everyDevice = `{id=~".+"}`

// addField stores a series as a field of a numbered device.
func (w *world) addField(name string, device int, t []int64, v []float64, fileOf func(int) int, holdersOf func(int) []cluster.NodeID) *stored {
	s := w.add(name, t, v, fileOf, holdersOf)
	s.view.Series.Device = series.NewDevice(map[string]string{"id": strconv.Itoa(device)})
	return s
}

// addDevices stores the fields a, b and c of a few devices, on clocks that are equal, shifted or much slower. Their files end at
// the same times or at others, and have late points and holes.
func (w *world) addDevices(points int) {
	clock := awkward.Times(w.rng, points)
	window, sealed := 1+w.rng.IntN(1+points>>w.rng.IntN(4))+points/64, clock[points-1-w.rng.IntN(1+(points-1)>>w.rng.IntN(4))]
	for device := range 1 + w.rng.IntN(3) {
		holders := map[int][]cluster.NodeID{}
		for _, name := range []string{"a", "b", "c"}[:min(3, 1+w.rng.IntN(8))] {
			var t []int64
			var places []int
			shift, rarity := w.rng.Int64N(2), []int{1, 1, 1, 2, 40, 3000}[w.rng.IntN(6)]
			for i, at := range clock {
				if w.rng.IntN(rarity) == 0 || i == points-1 && t == nil {
					t, places = append(t, at+shift), append(places, i)
				}
			}
			_, v := awkward.Series(w.rng, len(t))
			lateness, offset := []int{10, 1000, math.MaxInt, math.MaxInt}[w.rng.IntN(4)], w.rng.IntN(window)*(w.rng.IntN(5)/4)
			s := w.addField(name, device, t, v, func(i int) int {
				late := min(1, w.rng.IntN(lateness)) ^ 1
				if t[i] > sealed || late*w.rng.IntN(2) == 1 {
					return -1
				}
				return (places[i]+offset)/window*2 + late
			}, func(file int) []cluster.NodeID {
				if holders[file/2] == nil || w.rng.IntN(10) == 0 {
					holders[file/2] = w.someNodes()
				}
				return holders[file/2]
			})
			if w.rng.IntN(4) == 0 {
				w.erase(s)
			}
			if len(s.t) == 0 { // a real home would not list it
				s.view.Series.Device = ""
			}
		}
	}
}

func (w *world) raw() (lines []chart.Line) {
	for _, s := range w.stored {
		lines = append(lines, chart.Line{Series: s.view.Series, T: s.t, V: s.v})
	}
	return lines
}

func (n *testNode) checkDerived(q *derived.Question) {
	n.do(func() {
		got, err := q.Ask(context.Background(), n.gateway, "", chart.MaxTimeout)
		if err != nil {
			n.w.Failf("%+v: %v", q, err)
		} else if err := q.Judge(got, n.w.raw()); err != nil {
			n.w.Failf("%v", err)
		}
	})
}

func TestScansEqualReferenceWhileNodesFail(t *testing.T) {
	sim.Seeds(t, 300, func(seed uint64) sim.Result {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		w.addDevices(1 + w.rng.IntN(1<<(3+w.rng.IntN(11))))
		return sim.Result{Err: w.Run(func() {
			w.breakOneSoon()
			for range 12 {
				if q, ok := derived.New(w.rng, everyDevice, w.raw()); ok {
					w.nodes[0].checkDerived(q)
				}
			}
			w.mend()
		})}
	})
}

// Buckets that are too long to keep at hand take a second stream, and long exports take pages.
func TestLongScansEqualReference(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		w := newWorld(seed, 4, 2)
		w.nodes[0].gateway.cfg.MemoryBytes = 0 // for short pages
		w.addDevices(150_000)
		return sim.Result{Err: w.Run(func() {
			for i := range 4 {
				q, _ := derived.New(w.rng, everyDevice, w.raw())
				q.Kind, q.Stored, q.Points, q.Gaps = derived.Chart, false, 5+w.rng.IntN(8), 0
				if i == 0 {
					q.Kind = derived.Export
				}
				w.nodes[0].checkDerived(q)
			}
			w.checkIdle()
		})}
	})
}
