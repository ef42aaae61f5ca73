package gateway

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

// crowdedTicks is how long a crowded world lasts. Its points, holds and files so often end at the same or the next time.
const crowdedTicks = 80

// putCrowded stores a series with a few values at about one in so many times.
func (w *world) putCrowded(name series.Series, rarity int, values ...float64) (s reference.Signal) {
	for t := range int64(crowdedTicks) {
		if w.rng.IntN(rarity) == 0 {
			s.T, s.V = append(s.T, t), append(s.V, values[w.rng.IntN(len(values))])
		}
	}
	if len(s.T) > 0 {
		w.put(name, s.T, s.V)
	}
	return s
}

func newCrowdedWorld(seed uint64) *world {
	w := newWorld(seed, 1+int(seed%5), 1+int(seed%3))
	for device := range 1 + w.rng.IntN(3) {
		for _, field := range []string{"a", "b", "c"} {
			name := withLabels(field, "id", strconv.Itoa(device))
			w.putCrowded(name, []int{1, 2, 5, 20, 200}[w.rng.IntN(5)], -1, 0, 1, 2, 3)
			w.putCrowded(name.Text(), []int{4, 20, 1000}[w.rng.IntN(3)], spell.Code("RUN"), spell.Code("Bad"))
		}
	}
	w.storeHolds()
	return w
}

func TestADerivedValueGoesByTheValuesThatHold(t *testing.T) {
	sim.Seeds(t, 400, func(seed uint64) sim.Result {
		w := newCrowdedWorld(seed)
		return sim.Result{Err: w.Run(func() {
			for range 40 {
				if q, ok := derived.NewHeld(w.rng, everyDevice, w.raw(), w.topo.Metadata); ok {
					w.nodes[0].checkDerived(q)
				}
			}
		})}
	})
}

// A node of release 0.7.0 knows only its own rule, and must give the same answer as any other.
func TestATokenKeepsItsRuleForFormulasAcrossTheUpgrade(t *testing.T) {
	sim.Seeds(t, 150, func(seed uint64) sim.Result {
		w := newCrowdedWorld(seed)
		w.topo.ClusterVersion = cluster.Version7
		ask := func(token string) {
			for range 15 {
				q, ok := derived.NewHeld(w.rng, everyDevice, w.raw(), w.topo.Metadata)
				if !ok || !q.GoesBy(token) {
					continue
				}
				got, err := q.Ask(asAdmin, w.nodes[0].gateway, token, chart.MaxTimeout)
				if err == nil {
					err = q.Judge(got, w.raw())
				}
				if err != nil {
					w.Failf("at version %d: %v", w.topo.ClusterVersion, err)
				}
			}
		}
		return sim.Result{Err: w.Run(func() {
			w.nodes[0].do(func() {
				before := w.nodes[0].gateway.TokenOf(w.cut, 0)
				ask(before)
				w.topo.ClusterVersion = cluster.Version8
				ask(before)
				after := w.nodes[0].gateway.TokenOf(w.cut, 0)
				if ask(after); after == before {
					w.Failf("the token does not tell the version")
				}
			})
		})}
	})
}

// storedCondition is one of a fold on the stored field a, and what it comes to.
type storedCondition struct {
	operands []fold.Operand // all must be 1
	// atPoint is about a reading's very time, and held about any time.
	atPoint, held func(t int64) bool
	picks         bool // it names only a
}

func (c *storedCondition) where() (f formula.Formula) {
	for i := range c.operands {
		if f = slices.Concat(f, formula.OfInput(i), formula.Formula{{Op: formula.Number, Number: 1}, {Op: ">="}}); i > 0 {
			f = append(f, formula.Step{Op: "AND"})
		}
	}
	return f
}

// totals returns the increase and the integral in each window, by going through every nanosecond.
func (c *storedCondition) totals(a reference.Signal, req *fold.Request) (rises, areas map[int64]float64) {
	rises, areas = map[int64]float64{}, map[int64]float64{}
	line := reference.Line{}
	line.T, line.V = reference.Clip(a.T, a.V, req.Start, req.End)
	last, counts := math.NaN(), false
	for t := req.Start; t < req.End; t++ {
		if i, isReading := slices.BinarySearch(line.T, t); isReading {
			passes := c.atPoint(t) && c.held(t)
			if line.Fails = append(line.Fails, !passes); passes || !c.picks {
				if window, _ := req.Of(t); counts && line.V[i] > last {
					rises[window] += line.V[i] - last
				}
				last, counts = line.V[i], passes
			}
		}
		if !c.held(t) {
			counts, line.Ends = false, append(line.Ends, t)
		}
	}
	for window, area := range reference.Areas(req.Windows, line) {
		areas[window] = area.Integral(1)
	}
	maps.DeleteFunc(areas, func(_ int64, v float64) bool { return v == 0 })
	return rises, areas
}

func TestTotalsOfStoredSeriesCountOnlyUnderTheirCondition(t *testing.T) {
	sim.Seeds(t, 600, func(seed uint64) sim.Result {
		w, device := newWorld(seed, 1+int(seed%5), 1+int(seed%3)), withLabels("", "turbine", "T1").Device
		put := func(name string, rarity int, values ...float64) reference.Signal {
			return w.putCrowded(series.Series{Name: name, Device: device}, rarity, values...)
		}
		a, b, flag := put("a", 1+w.rng.IntN(4), 0, 1, 2, 5, 9, 14), put("b", 1, 0, 1, 1, 1), put("flag", 1+w.rng.IntN(9), 0, 1, 1)
		mode := put("mode"+series.TextMark, 1+w.rng.IntN(2), spell.Code("RUN"), spell.Code("RUN"), spell.Code("STOP"))
		is := func(s reference.Signal, hold int64, passes func(float64) bool) func(int64) bool {
			return func(t int64) bool {
				v, holds := s.At(t, hold)
				return holds && passes(v)
			}
		}
		set, always := func(v float64) bool { return v >= 1 }, func(int64) bool { return true }
		running := fold.Operand{Field: "mode" + series.TextMark, Text: chart.TextTest{Op: "=", Operand: "RUN"}}
		isRunning, heldFlag := is(mode, 1, func(v float64) bool { return v == spell.Code("RUN") }), fold.Operand{Field: "flag", Previous: true}
		conditions := []storedCondition{
			{[]fold.Operand{{Field: "a"}}, is(a, 1, set), always, true},
			{[]fold.Operand{{Field: "b"}}, is(b, 1, set), always, false},
			{[]fold.Operand{{Field: "a"}, {Field: "b"}}, func(t int64) bool { return is(a, 1, set)(t) && is(b, 1, set)(t) }, always, false},
			{[]fold.Operand{running}, isRunning, always, false},
			{[]fold.Operand{heldFlag}, always, is(flag, 0, set), false},
			{[]fold.Operand{running, heldFlag}, isRunning, is(flag, 0, set), false},
		}
		return sim.Result{Err: w.Run(func() {
			for _, c := range conditions {
				req := fold.Request{Scope: chart.Scope{Selectors: []string{"a", "b", "flag", "mode"}, Kinds: series.NumbersAndText}}
				req.Start, req.End, req.Every = w.rng.Int64N(20), crowdedTicks-w.rng.Int64N(20), []int64{0, 1, 3, 16}[w.rng.IntN(4)]
				req.Fields, req.Operands, req.Where, req.Apart = []string{"a"}, c.operands, c.where(), w.rng.IntN(2) == 0
				rises, areas := c.totals(a, &req)
				req.Reducers = []fold.Reducer{{Op: fold.Increase}, {Op: fold.Mode}}
				if err := w.nodes[0].wantTotals(req, rises); err != nil {
					w.Failf("%v", err)
				}
				req.Reducers = []fold.Reducer{{Op: fold.Integral, Arg: 1}}
				if err := w.nodes[0].wantTotals(req, areas); err != nil {
					w.Failf("%v", err)
				}
			}
		})}
	})
}

// wantTotals compares those of the first reducer that are not zero.
func (n *testNode) wantTotals(req fold.Request, want map[int64]float64) error {
	rows, err := n.foldRows(req)
	got := map[int64]float64{}
	for _, row := range rows {
		for _, v := range row.Columns[0] {
			if v.V != 0 {
				got[v.Window] = v.V
			}
		}
	}
	if err != nil || !maps.Equal(got, want) {
		return fmt.Errorf("%+v gave %v and %w, want %v", req, got, err, want)
	}
	return nil
}
