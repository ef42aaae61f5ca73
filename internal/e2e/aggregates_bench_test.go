package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

// BenchmarkAggregates times plain aggregates on four nodes, and checks the last value of every series in each answer.
func BenchmarkAggregates(b *testing.B) {
	cluster := must(local.Start(b.Context(), local.Options{Nodes: 4, Dir: b.TempDir(), Binary: binary}))
	defer cluster.Stop()
	c, last := must(client.New(client.Config{URLs: cluster.URLs()})), rand.Float64()
	write := func(fleet string, devices, sensors int, points, step int64) {
		w := c.NewBulkWriter(b.Context(), client.BulkOptions{})
		for i := range devices * sensors {
			t, v := make([]int64, points), make([]float64, points)
			for k := range points {
				t[k], v[k] = 1699920000e9+k*step, float64(rand.IntN(1e5))/100
			}
			v[points-1] = last
			labels := map[string]string{"fleet": fleet, "id": fmt.Sprint(i / sensors), "site": fmt.Sprint(i / sensors / 200)}
			must(0, w.Add(client.Series{Name: fmt.Sprint("sensor", i%sensors), Labels: labels}, t, v))
		}
		must(w.Close())
	}
	write("long", 200, 1, 8640, 10e9)
	write("fine", 3, 1, 1_000_000, 1e9)
	must(0, c.Seal(b.Context()))
	write("wide", 4000, 60, 3, 1e9)
	cpu := func() float64 { return (&site{t: new(testing.T)}).cpuSeconds(cluster.URLs()) }
	for _, q := range []struct {
		name, selector string
		every          time.Duration
		also           []client.Function
	}{
		{"last-60", `{fleet="wide",id="7"}`, 0, nil},
		{"last-12000", `{fleet="wide",site="1"}`, 0, nil},
		{"last-240000", `{fleet="wide"}`, 0, nil},
		{"mean-200x144", `{fleet="long"}`, 10 * time.Minute, []client.Function{client.Mean}},
		{"all-200x1440", `{fleet="long"}`, time.Minute, []client.Function{client.Count, client.Sum, client.Mean, client.Min, client.Max, client.First}},
		{"last-3x500000", `{fleet="fine"}`, 2 * time.Second, nil},
		{"mean-1x1000000", `{fleet="fine",id="1"}`, time.Second, []client.Function{client.Mean}},
	} {
		req := &client.AggregateRequest{Scope: client.Scope{Selectors: []string{q.selector}, Timeout: 30 * time.Second}, Every: q.every, Functions: append(q.also, client.Last)}
		b.Run(q.name, func(b *testing.B) {
			before, served := cpu(), 0.0
			for b.Loop() {
				got, millis := must(c.Aggregate(b.Context(), req)), 0.0
				if len(got.Series) == 0 || slices.ContainsFunc(got.Series, func(w client.Windows) bool { return w.Last[len(w.Last)-1] != last }) {
					b.Fatal("a last value is wrong")
				}
				must(fmt.Sscanf(got.Cost.ServerTiming, "query;dur=%f", &millis))
				served += millis
				b.ReportMetric(float64(got.Cost.ReservedBytes)/(1<<20), "MiB")
				b.ReportMetric(float64(got.Cost.Rounds), "rounds")
			}
			b.ReportMetric(served/float64(b.N), "ms-query")
			b.ReportMetric((cpu()-before)*1e3/float64(b.N), "ms-cpu")
		})
	}
}
