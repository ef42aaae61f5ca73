package gateway

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// put stores a series in random files, which may overlap, and in its head.
func (w *world) put(name series.Series, t []int64, v []float64) {
	perFile, interleaved := 1+w.rng.IntN(1+len(t)), w.rng.IntN(3) == 0
	places := w.rng.Perm(len(t)/perFile + 2)
	fileOf := func(i int) int {
		if interleaved && w.rng.IntN(4) == 0 {
			return w.rng.IntN(3) - 1
		}
		return places[i/perFile] - 1
	}
	w.add(name.Name, t, v, fileOf, func(int) []cluster.NodeID { return w.someNodes() }).view.Series = name
}

func withLabels(name string, pairs ...string) series.Series {
	labels := map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		labels[pair[0]] = pair[1]
	}
	return series.Series{Name: name, Device: series.NewDevice(labels)}
}

// someTimes returns about so many in [0, 1000), in bursts.
func (w *world) someTimes(count int) (times []int64) {
	for t := w.rng.Int64N(20); t < 1000 && count > 0; t += 1 + w.rng.Int64N(int64(1000/count)) + 90*w.rng.Int64N(20)/19 {
		times = append(times, t)
	}
	return times
}

// addCutTurbine stores a turbine's power, the wind at the same times, and what ends the power's values.
func (w *world) addCutTurbine(id int) (line reference.Line, calm []bool) {
	power := withLabels("power", "turbine", strconv.Itoa(id))
	line.T = w.someTimes(1 + w.rng.IntN(200))
	wind := make([]float64, len(line.T))
	for i := range line.T {
		line.V, wind[i] = append(line.V, 1000*w.rng.NormFloat64()), float64(w.rng.IntN(12))
		if i > 0 && w.rng.IntN(4) > 0 {
			wind[i] = wind[i-1]
		}
		calm = append(calm, wind[i] <= 3)
	}
	w.put(power, line.T, line.V)
	w.put(series.Series{Name: "wind", Device: power.Device}, line.T, wind)
	for _, ender := range power.Enders() {
		if times := w.someTimes(w.rng.IntN(3) * w.rng.IntN(20)); len(times) > 0 {
			w.put(ender, times, slices.Repeat([]float64{1}, len(times)))
			line.Ends = append(line.Ends, times...)
		}
	}
	slices.Sort(line.Ends)
	return line, calm
}

func (n *testNode) foldRows(req fold.Request) (rows []fold.Row, err error) {
	n.do(func() {
		var got *fold.Answer
		if got, err = n.gateway.Fold(asAdmin, &req); err == nil {
			rows = got.Rows
			got.Release()
		}
	})
	return rows, err
}

// askForPower fills in one of the ways to ask for it, and reports whether that has a condition.
func askForPower(req *fold.Request, way int) (conditional bool) {
	windy := formula.Formula{{Op: formula.Input}, {Op: formula.Number, Number: 3}, {Op: ">"}}
	switch way {
	case 0:
		req.Selectors = []string{"power"}
		return false
	case 1, 2:
		req.Selectors, req.Fields = []string{"power", "wind"}, []string{"power"}
		req.Where, req.Operands = windy, []fold.Operand{{Field: "wind", Previous: way == 2}}
	default:
		inputs := []chart.Input{{Field: "wind"}, {Field: "power"}}
		req.Derived = []chart.Derived{{Name: "p", Devices: "{}", Inputs: inputs, Expr: formula.OfInput(1), Where: windy}}
	}
	return true
}

func TestLinesEqualTheModelHoweverTheyAreStoredAndAskedFor(t *testing.T) {
	for seed := range uint64(700) {
		w := newWorld(seed, 1+int(seed%5), 1+int(seed%3))
		if seed >= 400 { // the wind has the power's times, so the rule of release 0.7.0 gives the same
			w.topo.ClusterVersion = cluster.Version7
		}
		stored := []int64{0, cluster.HoldForever, 5, 40}[w.rng.IntN(4)]
		w.topo.SetMetadata([]cluster.Field{{Name: "power", Hold: stored}}, []string{"turbine"})
		req := fold.Request{Scope: chart.Scope{Start: w.rng.Int64N(100), End: 1000 - w.rng.Int64N(100), Kinds: series.OnlyNumbers}}
		req.Every, req.Hold = []int64{0, 7, 50}[w.rng.IntN(3)], []int64{0, 0, cluster.HoldForever, 20}[w.rng.IntN(4)]
		conditional := askForPower(&req, int(seed%4))
		var holds []int64 // that apply
		if req.Hold == 0 || req.Derived != nil {
			holds = append(holds, stored)
		}
		holds = slices.DeleteFunc(append(holds, req.Hold, cluster.HoldForever), func(hold int64) bool { return hold == 0 })
		var lines []reference.Line
		for id := range 1 + w.rng.IntN(3) {
			line, calm := w.addCutTurbine(id)
			from, _ := slices.BinarySearch(line.T, req.Start)
			to, _ := slices.BinarySearch(line.T, req.End)
			if line.T, line.V, line.Hold = line.T[from:to], line.V[from:to], slices.Min(holds); conditional {
				line.Fails = calm[from:to]
			}
			lines = append(lines, line)
		}
		w.run(t, func() {
			for _, r := range []fold.Reducer{{Op: fold.Integral, Arg: 3}, {Op: "time_weighted_mean"}} {
				req.Reducers = []fold.Reducer{r}
				rows, err := w.nodes[0].foldRows(req)
				if err == nil {
					err = compareAreas(rows, r, reference.Areas(req.Windows, lines...))
				}
				if err != nil {
					w.Failf("seed %d, %+v: %v", seed, req, err)
				}
			}
		})
	}
}

func compareAreas(rows []fold.Row, r fold.Reducer, want map[int64]reference.Area) error {
	var got []fold.Value
	if len(rows) > 0 {
		got = rows[0].Columns[0]
	}
	for _, v := range got {
		area, has := want[v.Window]
		delete(want, v.Window)
		switch {
		case r.Op == fold.Integral && !has && v.V != 0:
			return fmt.Errorf("%+v has no line", v)
		case r.Op == fold.Integral && has && v.V != area.Integral(int64(r.Arg)):
			return fmt.Errorf("got %+v, want %v", v, area.Integral(int64(r.Arg)))
		case r.Op != fold.Integral && has && v.V != area.Mean():
			return fmt.Errorf("got the mean %+v, want %v", v, area.Mean())
		}
	}
	if r.Op == fold.Integral && len(want) > 0 {
		return fmt.Errorf("the windows %v are missing", slices.Sorted(maps.Keys(want)))
	}
	return nil
}

// newModeWorld has the turbine T1, whose tag mode changes every ten points, and T2, whose does not.
func newModeWorld() *world {
	w := newWorld(1, 3, 4)
	for k, labels := range [][]string{{"turbine", "T1", "mode", "auto"}, {"turbine", "T1", "mode", "manual"}, {"turbine", "T2", "mode", "auto"}} {
		var times []int64
		for t := range int64(100) {
			if k == 2 || t/10%2 == int64(k) {
				times = append(times, t)
			}
		}
		w.put(withLabels("power", labels...), times, slices.Repeat([]float64{8}, len(times)))
	}
	return w
}

func TestATotalIsRefusedIfOneDevicesSeriesAreMergedOrParted(t *testing.T) {
	const never, always, unlessHeld = 0, 1, 2
	cases := []struct {
		devices     string
		by          []string
		apart, each bool
		refused     int
	}{
		{devices: `{}`, refused: always},
		{devices: `{}`, by: []string{"turbine"}, refused: always},
		{devices: `{turbine="T2"}`, refused: never},
		{devices: `{}`, by: []string{"turbine", "mode"}, refused: unlessHeld},
		{devices: `{mode="auto"}`, refused: unlessHeld},
		{devices: `{turbine="T1",mode="manual"}`, refused: unlessHeld},
		{devices: `{}`, apart: true, each: true, refused: unlessHeld},
		{devices: `{mode="auto"}`, apart: true, refused: never},
		{devices: `{}`, apart: true, refused: never},
	}
	specs := []fold.Spec{
		{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}},
		{Reducers: []fold.Reducer{{Op: fold.Increase}}},
		{Reducers: []fold.Reducer{{Op: "time_weighted_mean"}}},
		{Reducers: []fold.Reducer{{Op: "time_weighted_mean"}}, Holding: chart.Holding{Previous: true}},
	}
	for _, hold := range []int64{0, cluster.HoldForever, 2} {
		w := newModeWorld()
		w.topo.SetMetadata([]cluster.Field{{Name: "power", Hold: hold}}, []string{"turbine"})
		w.run(t, func() {
			for _, c := range cases {
				for _, spec := range specs {
					spec.By, spec.Apart, spec.Each = c.by, c.apart, c.each
					want := c.refused == always || c.refused == unlessHeld && (hold != 2 || spec.Reducers[0].Op == fold.Increase)
					derived := chart.Derived{Name: "p", Devices: c.devices, Inputs: []chart.Input{{Field: "power"}}, Expr: formula.OfInput(0)}
					for _, scope := range []chart.Scope{{Selectors: []string{"power" + c.devices}}, {Derived: []chart.Derived{derived}}} {
						scope.End = 100
						_, err := w.nodes[0].foldRows(fold.Request{Scope: scope, Spec: spec})
						if (err != nil) != want || want && !strings.Contains(err.Error(), "device-labels --add mode") {
							w.Failf("with a hold of %d, %+v of %+v gave %v", hold, spec, scope, err)
						}
					}
				}
			}
		})
	}
}

func TestALabelThatNamesDevicesPartsThem(t *testing.T) {
	w := newModeWorld()
	w.topo.SetMetadata(nil, []string{"mode", "turbine"})
	w.run(t, func() {
		rows, err := w.nodes[0].foldRows(integralOf("power"))
		if want := 8.0 * (89 + 89 + 99); err != nil || rows[0].Columns[0][0].V != want {
			w.Failf("got %v, %v; want %v", rows, err, want)
		}
	})
}

func integralOf(selector string) fold.Request {
	return fold.Request{
		Scope: chart.Scope{Selectors: []string{selector}, End: math.MaxInt64},
		Spec:  fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}},
	}
}

// Their clocks are those of one device whose tag rotates.
func TestALargeFleetGetsItsTotalWhateverItsClocks(t *testing.T) {
	const turbines = 40_000
	w := newWorld(1, 3, 4)
	for i := range int64(turbines) {
		s := w.add("power", []int64{i, i + turbines, i + 2*turbines}, []float64{2, 2, 2}, func(int) int { return -1 }, nil)
		s.view.Series = withLabels("power", "turbine", strconv.FormatInt(i, 10), "site", strconv.FormatInt(i%100, 10))
	}
	w.run(t, func() {
		rows, err := w.nodes[0].foldRows(integralOf("power"))
		if want := 2.0 * turbines * 2 * turbines; err != nil || rows[0].Columns[0][0].V != want {
			w.Failf("got %v, %v; want %v", rows, err, want)
		}
	})
}

// A subquery that makes one series of them asks so. They are all twins, and to compare every two would take minutes.
func TestManySensorsOfOneSiteAreNotPartedInOneGroup(t *testing.T) {
	w := newWorld(1, 3, 4)
	for i := range 40_000 {
		s := w.add("power", []int64{1, 2}, []float64{5, 7}, func(int) int { return -1 }, nil)
		s.view.Series = withLabels("power", "site", "north", "sensor", strconv.Itoa(i))
	}
	w.run(t, func() {
		req := integralOf("power")
		req.Reducers = []fold.Reducer{{Op: fold.Cuts}}
		if rows, err := w.nodes[0].foldRows(req); err != nil || len(rows) > 0 {
			w.Failf("got %v, %v", rows, err)
		}
	})
}

func TestUntilTheVersionRisesAnIntegralIsCutAtEdgesAndTakesNoCondition(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.topo.ClusterVersion = cluster.Version6
	line := reference.Line{T: []int64{3, 47, 52, 90}, V: []float64{1, 7, 3, 0.1}}
	w.put(withLabels("power", "turbine", "T1"), line.T, line.V)
	w.run(t, func() {
		req := integralOf("power")
		req.Every = 10
		rows, err := w.nodes[0].foldRows(req)
		if err == nil {
			err = compareAreas(rows, req.Reducers[0], reference.Areas(req.Windows, line))
		}
		askForPower(&req, 1)
		if _, refusal := w.nodes[0].foldRows(req); err != nil || !cluster.Is(refusal, cluster.BadRequest) {
			w.Failf("got %v, and with a condition %v", err, refusal)
		}
	})
}
