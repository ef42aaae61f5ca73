package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
)

// Each series has sealed points, late ones among those, and a long head. Later points are sealed along with them, while
// a gateway is paused amid charts of the snapshot before.
func TestChartsThatASealOvertakesEqualReference(t *testing.T) {
	t.Parallel()
	const count, step, turbines = 20_000, int64(history) / 25_000, 4
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{7}, func(r *rig) {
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
			seal()
			write(1)
			scope := chart.Scope{Selectors: []string{"power"}, Start: start + 50*step, End: start + (count-50)*step, Timeout: requestLimit}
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
					lines, _, err := r.chart(gateway, *req)
					r.Must(err)
					for k := range turbines {
						wantT, wantV := reference.Chart(req.Method, times[k], values[k], scope.Start, scope.End, req.Points)
						if len(lines) != turbines || !slices.Equal(lines[k].T, wantT) || !slices.Equal(lines[k].V, wantV) {
							r.World.Failf("%+v is wrong", req)
						}
					}
				})
				r.Sleep(300 * time.Microsecond)
			}
			gateway.Process.Pause()
			seal()
			gateway.Process.Resume()
			r.Await(time.Minute, func() error {
				if open > 0 {
					return fmt.Errorf("%d charts are still open", open)
				}
				return nil
			})
		})
	})
}
