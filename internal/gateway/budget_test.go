package gateway

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// BenchmarkBudget compares a dashboard's reservation with the bytes that it moves, and with the most
// live memory that it holds on all nodes together. Each slice has holders of its own among 48 nodes.
func BenchmarkBudget(b *testing.B) {
	const points = 24_000
	for _, shape := range []string{"walk", "zigzag", "ramp", "arc", "bits"} {
		for _, slices := range []int{1, 13, 400} {
			b.Run(fmt.Sprintf("%s/%d", shape, slices), func(b *testing.B) {
				for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
					b.Run(string(method), func(b *testing.B) {
						w := newWorld(1, 48, 16)
						for range 200 {
							t, v := w.shape(shape, points)
							w.add("a", t, v, func(i int) int { return i * slices / points }, func(int) []cluster.NodeID { return w.someNodes() })
						}
						req := request("a", chart.DefaultPoints)
						req.Method, req.Start, req.End = method, w.stored[0].t[7], w.stored[0].t[points-7]
						w.report(b, req)
					})
				}
			})
		}
	}
}

// BenchmarkBudgetOfThirtyYears is the same for weekly runs in shared files. At cluster version 6 no piece sends hulls.
func BenchmarkBudgetOfThirtyYears(b *testing.B) {
	for _, shape := range []string{"walk", "zigzag", "ramp", "arc", "bits"} {
		for _, c := range []struct {
			method  chart.Method
			points  int
			version cluster.Version
		}{{chart.LTTB, 1500, 7}, {chart.LTTB, 1500, 6}, {chart.LTTB, 4000, 7}, {chart.LTTB, 4000, 6}, {chart.M4, 1500, 7}} {
			b.Run(fmt.Sprintf("%s/%s/%d/version%d", shape, c.method, c.points, c.version), func(b *testing.B) {
				w := newWorld(1, 12, 16)
				w.topo.ClusterVersion = c.version
				w.addWeeks(shape, 200, thirtyYears, 50)
				w.report(b, w.whole(c.method, c.points))
			})
		}
	}
}

func (w *world) report(b *testing.B, req *chart.Request) {
	cost, peak := w.measure(b, req)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cost.Rounds), "rounds")
	b.ReportMetric(float64(cost.ReservedBytes)/(1<<20), "MiB-reserved")
	b.ReportMetric(float64(cost.MovedBytes)/(1<<20), "MiB-moved")
	b.ReportMetric(float64(peak)/(1<<20), "MiB-held")
}

func (w *world) shape(name string, n int) ([]int64, []float64) {
	t, v, level := make([]int64, n), make([]float64, n), w.rng.Float64()
	for i := range t {
		t[i] = 1.7e18 + int64(i)*1e9
		switch name {
		case "walk":
			level += w.rng.NormFloat64()
			v[i] = math.Round(level*100) / 100
		case "zigzag":
			v[i] = math.Round(w.rng.Float64()*1e4) / 100
		case "ramp":
			v[i] = level + float64(i)/100
		case "arc":
			v[i] = math.Sin(level + float64(i)/5000)
		default:
			v[i] = math.Float64frombits(w.rng.Uint64N(0x7ff<<52) | w.rng.Uint64()<<63)
		}
	}
	return t, v
}

// measure samples the live heap in the course of one chart.
func (w *world) measure(b *testing.B, req *chart.Request) (cost chart.Cost, peak int64) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	time.Sleep(5 * time.Second) // until package buffers has let go of an earlier chart's
	live()
	idle, n := live(), w.nodes[0]
	err := w.Run(func() {
		done := false
		n.process.Go(func() {
			answer, err := n.gateway.Chart(asAdmin, req)
			done = true
			if err != nil {
				w.Failf("%v", err)
				return
			}
			cost, peak = answer.Cost, max(peak, live()-idle)
			answer.Release()
		})
		for ; !done; w.Main().Sleep(max(70*time.Microsecond, w.Now()/8)) {
			peak = max(peak, live()-idle)
		}
	})
	if err != nil {
		b.Fatal(err)
	}
	return cost, peak
}
