package gateway

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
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
		got, err := q.Ask(asAdmin, n.gateway, "", chart.MaxTimeout)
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

// addClock stores a field of device 0 or 1 at the times 0, 10, ..., in a few files on the given nodes.
func (w *world) addClock(name string, device, points int, holders ...cluster.NodeID) *stored {
	t, v := make([]int64, points), make([]float64, points)
	for i := range t {
		t[i], v[i] = int64(10*i), float64(i)
	}
	return w.addField(name, device, t, v, func(i int) int { return i / max(1000, points/4) }, func(int) []cluster.NodeID { return holders })
}

func (n *testNode) wantRefusal(q derived.Question, timeout time.Duration, code cluster.Code, says string) (unreachable []cluster.Gap) {
	n.do(func() {
		_, err := q.Ask(asAdmin, n.gateway, "", timeout)
		if !cluster.Is(err, code) || !strings.Contains(err.Error(), says) {
			n.w.Failf("%+v: got %v, want %s with %q", q, err, code, says)
		} else {
			unreachable = cluster.AsError(err).Unreachable
		}
	})
	return unreachable
}

// difference asks about a - b, in bins of a.
func difference(kind derived.Kind) derived.Question {
	return derived.Question{Kind: kind, End: 1 << 40, Devices: everyDevice, Recipe: 4, Fields: [3]string{"a", "b", "a"}, Method: chart.LTTB, Points: 100, Width: 1}
}

func TestScansArePricedBeforeTheyRead(t *testing.T) {
	w := newWorld(1, 1, 1)
	w.addClock("a", 0, 1_200_000, 1)
	w.addClock("b", 0, 1_200_000, 1)
	w.run(t, func() {
		n, wide, fine, states := w.nodes[0], difference(derived.Chart), difference(derived.Held), difference(derived.States)
		wide.Points, fine.Every, states.Stored = 1<<30, 1, true
		n.wantRefusal(wide, 0, cluster.OverBudget, "fewer points")
		n.wantRefusal(fine, 0, cluster.OverBudget, "longer windows")
		for _, kind := range []derived.Kind{derived.Chart, derived.Bins, derived.States} {
			n.wantRefusal(difference(kind), 2*time.Millisecond, cluster.OverBudget, "of a core")
		}
		if w.sliceReads > 0 {
			w.Failf("the refusals took %d reads", w.sliceReads)
		}
		n.wantRefusal(states, 0, cluster.OverBudget, "min_length")
		n.wantRefusal(difference(derived.Bins), 0, cluster.OverBudget, "the values found")
		states.MinLength = 11
		n.checkDerived(&states)
		w.checkIdle()
	})
}

func TestAScanBorrowsRunsAndNamesWhatIsLost(t *testing.T) {
	w := newWorld(1, 6, 2)
	a, mast := w.addClock("a", 0, 3000, 1, 2, 3), w.addClock("b", 1, 3000, 4, 5, 6)
	w.run(t, func() {
		q := difference(derived.Chart)
		q.With = mast.view.Series
		if w.nodes[0].checkDerived(&q); w.fetches > 0 {
			w.Failf("%d whole files were fetched", w.fetches)
		}
		lost := a.view.Runs[2]
		w.lost[lost.File.ID] = true
		for _, n := range w.nodes {
			runs := n.gateway.cfg.Caches.Runs
			runs.Drop([]*cache.Copy{runs.Find(lost.File, a.view.ID)})
		}
		for _, q.Kind = range derived.Kinds {
			q.Every = 1 << 38
			want := []cluster.Gap{{Series: `made{id="0"}`, Start: lost.First, End: q.End}}
			if got := w.nodes[0].wantRefusal(q, 0, cluster.Unavailable, ""); !slices.Equal(got, want) {
				w.Failf("%s: got %v, want %v", q.Kind, got, want)
			}
		}
		w.checkIdle()
	})
}

// Each input is renewed just as it would stop holding, but 0 / 0 is not finite. So the value from before the range ends there.
func TestAValueEndsWhereNewInputsGiveNoResult(t *testing.T) {
	w := newWorld(1, 1, 1)
	w.addField("a", 0, []int64{0, 10, 20}, []float64{5, 0, 0}, func(i int) int { return i }, func(int) []cluster.NodeID { return w.someNodes() })
	w.run(t, func() {
		for start := range int64(32) {
			w.nodes[0].checkDerived(&derived.Question{
				Kind: derived.States, Start: start, End: 40, Devices: everyDevice, Recipe: 5, Fields: [3]string{"a", "a"}, InputHold: 10,
			})
		}
	})
}

// whereHeld returns the points of the field a in a scope's range at which b holds less than k, or whose device has the id 1.
// If lines are cut, a NaN stands for any time at which that is not so.
func (w *world) whereHeld(scope *chart.Scope, k float64, cuts bool) (kept []fold.Series) {
	held := map[series.Device]reference.Signal{}
	for _, s := range w.stored {
		if s.view.Series.Name == "b" {
			held[s.view.Series.Device] = reference.Signal{T: s.t, V: s.v}
		}
	}
	for _, s := range w.stored {
		out := fold.Series{Series: s.view.Series}
		t, v := reference.Clip(s.t, s.v, scope.Start, scope.End)
		changes, _ := reference.Clip(held[out.Device].T, held[out.Device].V, scope.Start, scope.End)
		times := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t, changes))))
		for i := 0; i < len(times) && out.Name == "a"; i++ {
			b, holds := held[out.Device].At(times[i], 0)
			passes := holds && b < k || series.Value(out.Device, "id") == "1"
			if at, isPoint := slices.BinarySearch(t, times[i]); passes && isPoint {
				out.T, out.V = append(out.T, t[at]), append(out.V, v[at])
			} else if !passes && cuts {
				out.T, out.V = append(out.T, times[i]), append(out.V, math.NaN())
			}
		}
		kept = append(kept, out)
	}
	return slices.DeleteFunc(kept, func(s fold.Series) bool { return len(s.T) == 0 })
}

func TestEveryFoldTakesAConditionOnAHeldValue(t *testing.T) {
	sim.Seeds(t, 300, func(seed uint64) sim.Result {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		w.addDevices(1 + w.rng.IntN(1<<(3+w.rng.IntN(9))))
		q, ok := derived.New(w.rng, everyDevice, w.raw())
		if !ok {
			return sim.Result{}
		}
		req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a", "b"}, Start: q.Start, End: q.End}}
		req.Spec = awkward.Fold(w.rng, chart.Windows{Every: q.Every}, []string{"id"}, []string{"a"}, 0)
		req.Fields, req.Where, req.Operands = []string{"a"}, nil, nil
		w.topo.SetMetadata(nil, []string{"id"})
		req.Spec = awkward.WithinBudget(req.Spec, w.whereHeld(&req.Scope, q.K, true), req.Start, req.End)
		plan, _ := fold.NewPlan(&req.Spec)
		want, refusal := fold.Local(plan, w.whereHeld(&req.Scope, q.K, plan.CutsLines()))
		req.Operands = []fold.Operand{{Field: "b", Previous: true}, {Selector: `{id="1"}`}}
		req.Where = formula.Formula{{Op: formula.Input}, {Op: formula.Number, Number: q.K}, {Op: "<"}, {Op: formula.Input, Number: 1}, {Op: "OR"}}
		return sim.Result{Err: w.Run(func() {
			w.nodes[0].do(func() {
				if got, err := w.nodes[0].gateway.Fold(asAdmin, req); (err == nil) != (refusal == nil) {
					w.Failf("%+v: got %v, want %v", req, err, refusal)
				} else if err == nil && !awkward.SameRows(got.Rows, want) {
					w.Failf("%+v is\n%.2000v, but in one place\n%.2000v", req, fmt.Sprint(got.Rows), fmt.Sprint(want))
				}
			})
		})}
	})
}
