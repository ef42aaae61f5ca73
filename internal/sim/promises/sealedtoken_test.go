package promises

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
)

func TestATokenFromBeforeASealMovesNoRawPoints(t *testing.T) {
	t.Parallel()
	if err := tokenAcrossASeal(t, 0, 7, 0); err != nil {
		t.Error(err)
	}
}

func TestATokenFromBeforeASealSeesKeptAndFetchedRunsOnce(t *testing.T) {
	t.Parallel()
	_ = tokenAcrossASeal(t, cluster.OldestVersion, 3, 2000)
	_ = tokenAcrossASeal(t, 0, 3, 2000)
	_ = tokenAcrossASeal(t, 0, 3, 5)
}

func TestATokenAmongMingledPointsMovesNone(t *testing.T) {
	t.Parallel()
	if err := tokenAcrossASeal(t, 0, 7, 8000); err != nil {
		t.Error(err)
	}
}

// tokenAcrossASeal charts at one token before and after a seal. In an earlier window, so many points alternate with
// ones that the token must not see. The error says that raw points were moved.
func tokenAcrossASeal(t *testing.T, release cluster.Version, nodes int, mingled int64) error {
	t.Helper()
	const count, earlier = 20_000, -int64(history)
	var excess atomic.Int64
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		size := func(w *sim.World) shape {
			drawn := drawShape(w, []int{nodes})
			drawn.release = release
			return drawn
		}
		return simulateShape(seed&^growing, size, func(r *rig) {
			r.sealOnlyWhenAsked()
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

func (r *rig) sealOnlyWhenAsked() {
	r.homeTuning.SealPoints, r.homeTuning.FilePoints, r.homeTuning.SealAge, r.homeTuning.QuietAfter = 1e6, 1e6, time.Hour, time.Hour
	r.homeTuning.BulkPoints = 1e6
	for _, m := range r.Machines {
		m.Kill()
		m.Start()
	}
	r.Await(time.Minute, r.ready)
}

// The points come in four waves that mingle at random. The first is sealed before the token, and the others after it.
func TestEveryKindOfQueryAtATokenOutlastsASeal(t *testing.T) {
	t.Parallel()
	const count, step = 3000, int64(history) / 4000
	modes := append(slices.Repeat([]string{"on", "off"}, 200), "4b047ba61b0cca8a", "1efeae6b4edbcd18") // the last two share a code
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{7}, func(r *rig) {
			r.sealOnlyWhenAsked()
			m, rng, start := r.Machines[0], r.World.Rand, sim.Epoch.Add(-history).UnixNano()
			var waves [4]batch.Builder
			for turbine, stay := range []int{1, 5, 200} {
				for i, wave := int64(0), 0; i < count; i++ {
					if rng.IntN(stay) == 0 {
						wave = rng.IntN(len(waves))
					}
					if wave == 2 && i < count*3/4 { // so that a refresh is a patch
						continue
					}
					device, at := series.NewDevice(map[string]string{"turbine": fmt.Sprint(turbine)}), []int64{start + i*step}
					waves[wave].AddColumn(device, "power", at, []float64{float64(rng.IntN(9))}, 0)
					waves[wave].AddText(series.Series{Name: "mode", Device: device}, at, modes[rng.IntN(len(modes)):][:1], 0)
				}
			}
			write := func(wave int, seal bool) {
				r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
					if _, err := n.Writer.Write(ctx, waves[wave].Split(r.modulus(m))); err != nil || !seal {
						return err
					}
					return n.Leaders.Seal(ctx)
				}))
			}
			scope := chart.Scope{Selectors: []string{"power"}, Start: start + step*rng.Int64N(count/8), End: start + step*(count-rng.Int64N(count/8)), Timeout: requestLimit}
			live := chart.Request{Scope: scope, Method: chart.LTTBTime, Points: 100}
			write(0, true)
			write(1, false)
			older, token, err := r.chart(m, live)
			r.Must(err)
			held := &chart.Held{Basis: chart.Basis{Snapshot: token, Start: scope.Start, End: scope.End, Method: live.Method, Points: live.Points}}
			for _, l := range older {
				held.Lines = append(held.Lines, chart.HeldLine{Key: l.Key, RawPoints: l.RawPoints == int64(len(l.T)), Marks: compact.AppendMarks(nil, l.T)})
			}
			write(2, false)
			newer, token, err := r.chart(m, live)
			r.Must(err)
			scope.Snapshot, live.Snapshot, live.Held = token, token, held
			want := r.answersOfEveryKind(m, scope)
			write(3, true)
			if got := r.answersOfEveryKind(r.Any(), scope); !slices.Equal(got, want) {
				r.World.Failf("these answers are new: %.1000s", slices.DeleteFunc(got, func(one string) bool { return slices.Contains(want, one) }))
			}
			patched, _, err := r.chart(m, live)
			r.Must(err)
			for i, l := range patched {
				if l.Patch != nil {
					patched[i] = reference.Patched(older[l.Patch.Of], l)
				}
			}
			if !slices.EqualFunc(patched, newer, sameLine) {
				r.World.Failf("the refresh gave\n%v, want\n%v", patched, newer)
			}
		})
	})
}

func (r *rig) answersOfEveryKind(m *sim.Machine, scope chart.Scope) (answers []string) {
	derived := scope
	derived.Selectors, derived.Derived = nil, []chart.Derived{{Name: "same", Devices: `{turbine!=""}`, Inputs: []chart.Input{{Field: "power"}}, Expr: formula.OfInput(0)}}
	for _, req := range []chart.Request{
		{Scope: scope, Method: chart.LTTB, Points: 40, Neighbours: true},
		{Scope: scope, Method: chart.LTTBTime, Points: 200, Grid: true},
		{Scope: scope, Method: chart.M4, Points: 30, GapNanos: int64(history) / 1000},
		{Scope: scope, Method: chart.M4, Points: 30, Grid: true},
		{Scope: scope, Method: chart.LTTB, Points: 5000},
		{Scope: derived, Method: chart.LTTB, Points: 60},
	} {
		lines, _, err := r.chart(m, req)
		r.Must(err)
		for _, l := range lines {
			answers = append(answers, fmt.Sprint(l.Series, l.RawPoints, l.T, l.V, l.Gaps, l.Before, l.After))
		}
	}
	var exported []any
	r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
		text := scope
		text.Selectors, text.Kinds = []string{"mode"}, series.OnlyText
		states, err := n.Query.States(ctx, &chart.StatesRequest{Scope: text})
		if err != nil {
			return err
		}
		shown, err := states.Strings.Append(nil, states.V)
		answers = append(answers, fmt.Sprint(states.From, states.To, shown, err))
		states.Release()
		return n.Query.Export(ctx, &scope, func(string) error { return nil }, func(_ series.Series, t []int64, v []float64) error {
			for i := range t {
				exported = append(exported, t[i], v[i])
			}
			return nil
		})
	}))
	return append(answers, fmt.Sprint(exported...), fmt.Sprint(foldsOf(r, m, scope)))
}

// The plan meets twins in a run, which a later read of a shorter span does not.
func TestAStateHoldsOnBesideStringsOfOneCode(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{3}, func(r *rig) {
			r.sealOnlyWhenAsked()
			start, twins := sim.Epoch.UnixNano(), []string{"4b047ba61b0cca8a", "1efeae6b4edbcd18"}
			r.Must(r.on(r.Machines[0], time.Minute, func(ctx context.Context, n *node.Node) error {
				write := func(from int64, all []string) {
					var b batch.Builder
					for i := range all {
						b.AddText(series.Series{Name: "mode", Device: series.NewDevice(map[string]string{"turbine": "a"})}, []int64{start + from + int64(i)}, all[i:i+1], 0)
					}
					_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
					r.Must(err)
				}
				req := &chart.StatesRequest{Scope: chart.Scope{Selectors: []string{"mode"}, Kinds: series.OnlyText, Start: start + 350, End: start + 500}}
				check := func() {
					states, err := n.Query.States(ctx, req)
					r.Must(err)
					defer states.Release()
					if got, err := states.Strings.Append(nil, states.V); err != nil || !slices.Equal(got, append([]string{"on"}, twins...)) {
						r.World.Failf("got %q and %v", got, err)
					}
					req.Snapshot = states.Snapshot
				}
				write(10, slices.Repeat([]string{"on"}, 300))
				write(400, twins)
				check()
				write(0, twins)
				r.Must(n.Leaders.Seal(ctx))
				check()
				return nil
			}))
		})
	})
}
