package promises

import (
	"context"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func TestATokenFromBeforeASealMovesNoRawPoints(t *testing.T) {
	if err := tokenAcrossASeal(t, 7, 0); err != nil {
		t.Error(err)
	}
}

func TestATokenFromBeforeASealSeesKeptAndFetchedRunsOnce(t *testing.T) {
	_ = tokenAcrossASeal(t, 3, 2000)
}

func TestATokenAmongMingledPointsMovesThem(t *testing.T) {
	knownbug.Expect(t, "token_after_seal_moves_raw_points", tokenAcrossASeal(t, 7, 8000))
}

// tokenAcrossASeal charts at one token before and after a seal. In an earlier window, so many points alternate with
// ones that the token must not see, and have to be fetched. The error says that raw points were moved.
func tokenAcrossASeal(t *testing.T, nodes int, mingled int64) error {
	t.Helper()
	const count, earlier = 20_000, -int64(history)
	var excess atomic.Int64
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{nodes}, func(r *rig) {
			r.homeTuning.SealPoints, r.homeTuning.FilePoints, r.homeTuning.SealAge, r.homeTuning.QuietAfter = 1e6, 1e6, time.Hour, time.Hour
			r.homeTuning.BulkPoints = 1e6
			for _, m := range r.Machines {
				m.Kill()
				m.Start()
			}
			r.Await(time.Minute, r.ready)
			m, start := r.Machines[0], sim.Epoch.UnixNano()
			write := func(from, to, step int64) {
				if from >= to {
					return
				}
				var builder batch.Builder
				var t []int64
				var v []float64
				for i := from; i < to; i += step {
					t, v = append(t, start+i), append(v, float64(i*i%101))
				}
				for _, turbine := range []string{"a", "b", "c"} {
					builder.AddColumn(series.NewDevice(map[string]string{"turbine": turbine}), "power", t, v, 0)
				}
				r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
					_, err := n.Writer.Write(ctx, builder.Split(r.modulus(m)))
					return err
				}))
			}
			for i := int64(0); i < 2*count; i += 200 {
				write(i, i+200, 2)
			}
			write(earlier, earlier+2*mingled, 2)
			req := chart.Request{Scope: chart.Scope{Selectors: []string{"power"}, Start: start + earlier, End: start + 3*count, Timeout: requestLimit}, Method: chart.LTTB, Points: 50}
			want, token, err := r.chart(m, req)
			r.Must(err)
			req.Snapshot = token
			wantFolds := foldsOf(r, m, req.Scope)
			write(earlier+1, earlier+2*mingled, 2)
			write(1001, 2*count, count/2)
			write(2*count, 2*count+100, 1)
			r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			before := r.Network.Replied
			got, _, err := r.chart(m, req)
			r.Must(err)
			if !reflect.DeepEqual(got, want) {
				r.World.Failf("got\n%v, want\n%v", got, want)
			}
			if got := foldsOf(r, m, req.Scope); !reflect.DeepEqual(got, wantFolds) {
				r.World.Failf("got\n%v, want\n%v", got, wantFolds)
			}
			if moved := r.Network.Replied - before; moved > 4*count {
				excess.Store(int64(moved))
			}
			r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
				before := r.Network.Crossed
				answer, err := n.Query.Chart(ctx, &req)
				if err != nil {
					return err
				}
				defer answer.Release()
				if moved := int64(r.Network.Crossed - before); answer.Cost.MovedBytes < moved-count {
					return fmt.Errorf("a chart states %d of the %d bytes that it moved", answer.Cost.MovedBytes, moved)
				}
				if answer.Cost.Hedges > 0 { // as when a worker meets a point twice, and takes its slice for damaged
					return fmt.Errorf("a healthy cluster had to repeat work: %+v", answer.Cost)
				}
				return nil
			}))
		})
	})
	if moved := excess.Load(); moved > 0 {
		return fmt.Errorf("a chart of 50 points and two small folds moved %d bytes", moved)
	}
	return nil
}

// foldsOf returns the windows of two grouped aggregates, of which one takes each series' points in order.
func foldsOf(r *rig, m *sim.Machine, scope chart.Scope) (windows []chart.Window) {
	for _, functions := range []chart.Functions{chart.SetOf(chart.Count, chart.Sum, chart.Last), chart.SetOf(chart.TimeWeightedMean)} {
		r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
			answer, err := n.Query.Aggregate(ctx, &chart.AggregateRequest{Scope: scope, Aggregation: chart.Aggregation{Functions: functions}, Grouped: true})
			if err != nil {
				return err
			}
			defer answer.Release()
			if len(answer.Rows) != 1 || answer.Rows[0].From == answer.Rows[0].To {
				return fmt.Errorf("got the rows %v", answer.Rows)
			}
			windows = append(windows, answer.At(answer.Functions, int(answer.Rows[0].From)))
			return nil
		}))
	}
	return windows
}
