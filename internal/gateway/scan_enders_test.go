package gateway

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

// addOutages gives most fields some text, at and beside the times of their numbers, and in files of its own.
func (w *world) addOutages() {
	for _, s := range slices.Clone(w.stored) {
		var t []int64
		var v []float64
		rarity := []int{1, 2, 10, 300}[w.rng.IntN(4)]
		for _, at := range s.t {
			if at += w.rng.Int64N(3) - 1; w.rng.IntN(rarity) == 0 && at < math.MaxInt64 && (t == nil || at > t[len(t)-1]) {
				t, v = append(t, at), append(v, spell.Code(derived.Words[w.rng.IntN(len(derived.Words))]))
			}
		}
		if len(t) == 0 {
			continue
		}
		device, _ := strconv.Atoi(series.Value(s.view.Series.Device, "id"))
		perFile, sealed := 1+len(t)/(1+w.rng.IntN(8)), w.rng.IntN(2*len(t))
		text := w.addField(s.view.Series.Text().Name, device, t, v, func(i int) int {
			if i >= sealed {
				return -1
			}
			return i / perFile
		}, func(int) []cluster.NodeID { return w.someNodes() })
		if w.rng.IntN(4) == 0 {
			w.erase(text)
		}
		if len(text.t) == 0 {
			text.view.Series.Device = ""
		}
	}
}

// storeHolds gives some of the fields a hold.
func (w *world) storeHolds() {
	stored := new(cluster.Metadata)
	for _, name := range []string{"a", "b", "c"} {
		if q, ok := derived.NewHeld(w.rng, everyDevice, w.raw(), nil); ok {
			stored.Fields = append(stored.Fields, cluster.Field{Name: name, Hold: q.Hold})
		}
	}
	w.topo.SetMetadata(stored.Fields, []string{"id"})
}

func TestHeldValuesEqualTheModel(t *testing.T) {
	sim.Seeds(t, 300, func(seed uint64) sim.Result {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		w.addDevices(1 + w.rng.IntN(1<<(3+w.rng.IntN(10))))
		w.addOutages()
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

// The value that an outage has ended stays so from one page of an export to the next, and in a chart's second stream.
func TestLongScansWithOutagesEqualTheModel(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		w := newWorld(seed, 4, 2)
		w.nodes[0].gateway.cfg.MemoryBytes = 0 // for short pages
		w.addDevices(100_000)
		w.addOutages()
		return sim.Result{Err: w.Run(func() {
			for _, kind := range []derived.Kind{derived.Export, derived.Export, derived.Chart} {
				q, _ := derived.NewHeld(w.rng, everyDevice, w.raw(), nil)
				q.Kind, q.Stored, q.Points, q.Gaps, q.Recipe = kind, false, 9, 0, 4+w.rng.IntN(4)
				q.Start, q.End, q.OwnHolds, q.Merged = math.MinInt64, math.MaxInt64, nil, false
				w.nodes[0].checkDerived(q)
			}
		})}
	})
}

// A node of the release before would take the feeds of enders for inputs.
func TestTextEndsNoNumberUntilTheUpgradeIsComplete(t *testing.T) {
	w := newWorld(1, 1, 1)
	inHead := func(int) int { return -1 }
	numbers := w.addField("a", 0, []int64{0, 20}, []float64{1, 2}, inHead, nil)
	w.addField("a"+series.TextMark, 0, []int64{10}, []float64{spell.Code("Bad")}, inHead, nil)
	w.topo.ClusterVersion = cluster.Version6
	w.run(t, func() {
		n, q := w.nodes[0], derived.Question{Kind: derived.States, End: 40, Stored: true, Devices: everyDevice, Fields: [3]string{"a"}}
		n.do(func() {
			got, err := q.Ask(asAdmin, n.gateway, "", chart.MaxTimeout)
			if err == nil {
				err = q.Judge(got, []chart.Line{{Series: numbers.view.Series, T: numbers.t, V: numbers.v}})
			}
			if err != nil {
				w.Failf("%v", err)
			}
		})
		covered := q
		covered.Kind, covered.Coverage = derived.Held, true
		n.wantRefusal(covered, 0, cluster.BadRequest, "finish the upgrade")
		w.topo.ClusterVersion = cluster.Version7
		n.checkDerived(&q)
	})
}
