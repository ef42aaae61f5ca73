package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sim/derived"
)

// BenchmarkFormulas times whole requests on five nodes, with each turbine's series written anew. It holds one turbine's line of each
// answer to the reference. ns/input is the CPU of all nodes, for each point of the series that a request names.
func BenchmarkFormulas(b *testing.B) {
	cluster := must(local.Start(b.Context(), local.Options{Nodes: 5, Dir: b.TempDir(), Binary: binary}))
	defer cluster.Stop()
	c := must(client.New(client.Config{URLs: cluster.URLs()}))
	for _, size := range [][2]int{{200, 1}, {4, 90}} {
		f := benchedFarm{urls: cluster.URLs(), client: c, turbines: size[0], name: fmt.Sprintf("%dx%dd", size[0], size[1])}
		f.end = time.Now().Truncate(time.Hour).UnixNano()
		f.start = f.end - int64(size[1])*86400e9

		b.Run(f.name, func(b *testing.B) {
			f.write(b)
			f.measureAll(b)
		})
	}
}

type benchedFarm struct {
	urls       []string
	client     *client.Client
	name       string
	turbines   int
	start, end int64
	first      map[string]reference.Signal
}

func (f *benchedFarm) write(b *testing.B) {
	w, seed := f.client.NewBulkWriter(b.Context(), client.BulkOptions{}), rand.Uint64()
	for i := range f.turbines {
		fields := derived.Turbine(seed+uint64(i), f.start, int((f.end-f.start)/1e9))
		for name, s := range fields {
			must(0, w.Add(client.Series{Name: name, Labels: map[string]string{"farm": f.name, "id": fmt.Sprint(i)}}, s.T, s.V))
		}
		if i == 0 {
			f.first = fields
		}
	}
	must(w.Close())
	must(0, f.client.Seal(b.Context()))
	for before := -1.0; f.cpu()-before > 0.2; time.Sleep(time.Second) { // until the merges have ended
		before = f.cpu()
	}
}

func (f *benchedFarm) cpu() float64 { return (&site{t: new(testing.T)}).cpuSeconds(f.urls) }

func (f *benchedFarm) measureAll(b *testing.B) {
	ctx, in, devices := b.Context(), f.first, fmt.Sprintf("{farm=%q}", f.name)
	scopeOf := func(d client.Derived) client.Scope {
		d.Name, d.Devices = "x", devices
		return client.Scope{Derived: []client.Derived{d}, Start: client.Nanos(f.start), End: client.Nanos(f.end), Timeout: 30 * time.Second}
	}
	less := reference.Formula{Named: 2, Expr: func(in []float64) float64 { return in[0] - in[1] }}
	running := less
	running.Where = func(in []float64) bool { return in[2] > 0 }
	rise, across := running.Derive(in["bearing"], in["ambient"], in["power"]), less.Derive(in["bearing"], in["outside"])
	charts := func(name string, inputs int, d client.Derived, want reference.Signal, methods ...client.Method) {
		for _, method := range methods {
			t, v := reference.Chart(chart.Method(method), want.T, want.V, f.start, f.end, chart.DefaultPoints)
			f.measure(b, name+"/"+string(method), inputs, func() (client.Cost, bool) {
				got := must(f.client.Chart(ctx, &client.ChartRequest{Scope: scopeOf(d), Method: method}))
				return got.Cost, len(got.Lines) == f.turbines && awkward.Same(got.Lines[0].T, got.Lines[0].V, t, v)
			})
		}
	}
	charts("rise", 3, client.Derived{Expr: "bearing - ambient", Where: "power > 0"}, rise, client.LTTB, client.LTTBTime, client.M4)
	charts("two-clocks", 2, client.Derived{Expr: "bearing - outside"}, across, client.LTTB, client.M4)
	mast := map[string]string{"mast": fmt.Sprintf(`outside{farm=%q,id="0"}`, f.name)}
	charts("mast", 2, client.Derived{Expr: "bearing - mast", With: mast}, across, client.LTTB)

	curves := &client.AggregateRequest{Scope: scopeOf(client.Derived{}), Bins: client.Bins{Of: "wind", Width: 0.5}, Functions: []client.Function{client.Count, client.Mean}}
	curves.Derived, curves.Selectors = nil, []string{"power" + devices}
	bins := in["power"].Bins(in["wind"], 0.5, f.start, f.end, 0)
	f.measure(b, "bins", 2, func() (client.Cost, bool) {
		got := must(f.client.Aggregate(ctx, curves))
		return got.Cost, slices.EqualFunc(got.Series[0].Mean, bins, func(x float64, w chart.Window) bool { return x == w.Results[chart.Mean].V })
	})
	hot := reference.Formula{Named: 1, Expr: func(in []float64) float64 { return max(0, math.Copysign(1, in[0]-60)) }}.Derive(in["bearing"])
	scope, states := scopeOf(client.Derived{Expr: "bearing >= 60"}), hot.States(f.start, f.end, 0, 10e9)
	f.measure(b, "episodes", 1, func() (client.Cost, bool) {
		got := must(f.client.States(ctx, &client.StatesRequest{Scope: scope, MinLength: 10 * time.Second}))
		return got.Cost, slices.EqualFunc(got.Series[0].End, states, func(end int64, s reference.State) bool { return end == s.End })
	})
	days := hot.HeldWindows(f.start, f.end, 86400e9, 5e9)
	f.measure(b, "availability", 1, func() (client.Cost, bool) {
		req := &client.AggregateRequest{Scope: scope, Every: 24 * time.Hour, Previous: true, Hold: 5e9, Functions: []client.Function{client.TimeWeightedMean}}
		got := must(f.client.Aggregate(ctx, req))
		return got.Cost, slices.EqualFunc(got.Series[0].TimeWeightedMean, days, func(x float64, w reference.HeldWindow) bool {
			return x == w.Results[chart.TimeWeightedMean].V
		})
	})
}

func (f *benchedFarm) measure(b *testing.B, name string, inputs int, ask func() (cost client.Cost, right bool)) {
	b.Run(name, func(b *testing.B) {
		before := f.cpu()
		for b.Loop() {
			cost, right := ask()
			if !right {
				b.Fatal("the answer is not the reference's")
			}
			b.ReportMetric(float64(cost.MovedBytes)/(1<<20), "MiB-moved")
			b.ReportMetric(float64(cost.ReservedBytes)/(1<<20), "MiB-reserved")
			b.ReportMetric(float64(cost.Rounds), "rounds")
		}
		b.ReportMetric((f.cpu()-before)*1e9/float64(b.N*inputs*f.turbines*len(f.first["wind"].T)), "ns/input")
	})
}
