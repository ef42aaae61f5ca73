package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
)

func TestChartsThatASealOvertakesEqualReference(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{7}, func(r *rig) { r.overtakeCharts(requestLimit, nil, nil) })
	})
}

func TestChartsThatPlanAgainBesideOtherChangesEqualReference(t *testing.T) {
	t.Parallel()
	const patience = 25 * time.Second
	deleteSome := func(r *rig, m *sim.Machine) {
		from := sim.Epoch.Add(-r.World.Between(history/4, history)).UnixNano()
		for _, d := range []chart.Deletion{{Selectors: []string{"power"}, Start: from, End: from + int64(history/5)}, {Selectors: []string{`power{turbine="2"}`}}} {
			done, err := r.deleteVia(m, d)
			if r.Must(err); done.Points == 0 {
				r.World.Failf("%+v found no point", d)
			}
		}
	}
	split := func(r *rig, m *sim.Machine) {
		groups := len(r.topology().Groups)
		r.Must(r.on(m, patience, func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				t.FixedGroups = false
				return nil
			})
		}))
		r.Await(patience, func() error {
			if len(r.topology().Groups) == groups {
				return errors.New("no group has split")
			}
			return nil
		})
	}
	offload := func(r *rig, m *sim.Machine) {
		r.homeTuning.QuietAfter = 2 * time.Second // which slices must be, before they go
		r.restartCold(r.Machines...)
		r.Must(r.changeOffload(m, offloadTo(coldStore)))
		r.awaitOffload(m)
	}
	offloaded := func(r *rig, _ *sim.Machine) { // its status would wait for the paused node
		before := len(r.objects())
		r.Await(patience, func() error {
			if len(r.objects()) == before {
				return errors.New("the seal's slices are not in the store")
			}
			return nil
		})
		r.Sleep(r.World.Between(0, 5*time.Second))
	}
	for name, c := range map[string]struct{ before, meanwhile func(*rig, *sim.Machine) }{
		"deletes":    {nil, deleteSome},
		"a split":    {nil, split},
		"offloading": {offload, offloaded},
		"all of them": {offload, func(r *rig, m *sim.Machine) {
			deleteSome(r, m)
			split(r, m)
			r.Sleep(r.World.Between(0, 5*time.Second))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			totals := sim.Seeds(t, 2, func(seed uint64) sim.Result {
				draw := func(w *sim.World) shape {
					size := drawShape(w, []int{7})
					size.floorDelay = 2 * patience
					return size
				}
				return simulateShape(seed, draw, func(r *rig) { r.overtakeCharts(patience, c.before, c.meanwhile) })
			})
			if totals["seeds"] >= 2 && totals["new plans"] == 0 {
				t.Error("no chart had to plan again")
			}
		})
	}
}

// overtakeCharts gives each series sealed points, late ones among those, and a long head. Later points are sealed along with
// them, while a gateway is paused amid charts of the snapshot before. Unless they are nil, before is called once the
// first points are sealed, and meanwhile during the pause, with a machine that runs.
func (r *rig) overtakeCharts(patience time.Duration, before, meanwhile func(*rig, *sim.Machine)) {
	const count, step, turbines = 20_000, int64(history) / 25_000, 4
	r.sealOnlyWhenAsked()
	m, rng, start := r.Machines[0], r.World.Rand, sim.Epoch.Add(-history).UnixNano()
	var waves [3]batch.Builder
	var times [turbines][]int64
	var values [turbines][]float64
	for turbine := range turbines {
		device := series.NewDevice(map[string]string{"turbine": fmt.Sprint(turbine)})
		for i := range int64(count) {
			t, v, wave := start+i*step, float64(rng.IntN(1000)), 0
			if i%97 == 0 {
				wave = 2
			} else if i > count/3 || i%3 == 0 && turbine > 1 {
				wave = 1
			}
			if waves[wave].AddColumn(device, "power", []int64{t}, []float64{v}, 0); wave < 2 {
				times[turbine], values[turbine] = append(times[turbine], t), append(values[turbine], v)
			}
		}
	}
	write := func(wave int) {
		r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, waves[wave].Split(r.modulus(m)))
			return err
		}))
	}
	seal := func() {
		r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	}
	write(0)
	if seal(); before != nil {
		before(r, m)
	}
	write(1)
	scope := chart.Scope{Selectors: []string{"power"}, Start: start + 50*step, End: start + (count-50)*step, Timeout: patience}
	_, token, err := r.chart(m, chart.Request{Scope: scope, Method: chart.M4, Points: 1})
	r.Must(err)
	scope.Snapshot = token
	write(2)

	gateway, open := r.Machines[1+rng.IntN(6)], 0
	for i := range 16 {
		req := &chart.Request{Scope: scope, Method: []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4}[i%3], Points: 20 + rng.IntN(100)}
		req.Neighbours, open = i%2 == 0, open+1
		r.World.Main().Go(func() {
			defer func() { open-- }()
			r.Must(r.on(gateway, 2*patience, func(ctx context.Context, n *node.Node) error {
				answer, err := n.Query.Chart(ctx, req)
				if err != nil {
					return err
				}
				defer answer.Release()
				for k := range turbines {
					wantT, wantV := reference.Chart(req.Method, times[k], values[k], scope.Start, scope.End, req.Points)
					if lines := answer.Lines; len(lines) != turbines || !slices.Equal(lines[k].T, wantT) || !slices.Equal(lines[k].V, wantV) {
						return fmt.Errorf("%+v is wrong", req)
					}
				}
				return nil
			}))
		})
		r.Sleep(300 * time.Microsecond)
	}
	gateway.Process.Pause()
	if seal(); meanwhile != nil {
		meanwhile(r, m)
	}
	gateway.Process.Resume()
	r.Await(time.Minute, func() error {
		if open > 0 {
			return fmt.Errorf("%d charts are still open", open)
		}
		return nil
	})
	r.Counts["new plans"] = r.counted("shardline_query_replans_total")
}
