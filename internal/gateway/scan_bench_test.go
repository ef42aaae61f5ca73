package gateway

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim/derived"
)

// BenchmarkScan gives the time of gateway and workers together for each point of the inputs: a day of eight turbines, in memory.
func BenchmarkScan(b *testing.B) {
	const turbines, start, seconds = 8, 1700000000e9, 86400
	for _, c := range []struct {
		name   string
		inputs int
		derived.Question
	}{
		{"lttb", 2, derived.Question{Kind: derived.Chart, Method: chart.LTTB, Recipe: 4, Fields: [3]string{"bearing", "ambient"}}},
		{"m4", 2, derived.Question{Kind: derived.Chart, Method: chart.M4, Recipe: 4, Fields: [3]string{"bearing", "ambient"}}},
		{"where", 2, derived.Question{Kind: derived.Chart, Method: chart.LTTB, Recipe: 6, Fields: [3]string{"bearing", "power"}}},
		{"two-clocks", 2, derived.Question{Kind: derived.Chart, Method: chart.LTTB, Recipe: 4, Fields: [3]string{"bearing", "outside"}}},
		{"bins", 2, derived.Question{Kind: derived.Bins, Stored: true, Width: 0.5, Fields: [3]string{"power", "", "wind"}}},
		{"episodes", 1, derived.Question{Kind: derived.States, Recipe: 1, Fields: [3]string{"bearing"}}},
		{"availability", 1, derived.Question{Kind: derived.Held, Recipe: 1, Hold: 5e9, Fields: [3]string{"bearing"}}},
		{"held-mean", 1, derived.Question{Kind: derived.Held, Stored: true, Fields: [3]string{"bearing"}}},
	} {
		c.Start, c.End, c.Devices, c.Points, c.K = start, start+seconds*1e9, everyDevice, chart.DefaultPoints, 60
		b.Run(c.name, func(b *testing.B) {
			w, points := newWorld(1, 3, 2), 0
			for i := range turbines {
				fields := derived.Turbine(uint64(i), start, seconds)
				for _, name := range slices.Sorted(maps.Keys(fields)) {
					w.addField(name, i, fields[name].T, fields[name].V, func(i int) int { return i / 50_000 }, func(int) []cluster.NodeID { return w.someNodes() })
				}
				points += len(fields["wind"].T)
			}
			err := w.Run(func() {
				w.nodes[0].do(func() {
					for b.Loop() {
						if _, err := c.Ask(asAdmin, w.nodes[0].gateway, "", 0); err != nil {
							w.Failf("%v", err)
						}
					}
				})
			})
			if b.ReportMetric(float64(b.Elapsed())/float64(b.N*c.inputs*points), "ns/input"); err != nil {
				b.Fatal(err)
			}
		})
	}
}
