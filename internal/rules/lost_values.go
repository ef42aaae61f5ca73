package rules

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// No expiry changes a condition. Queries no longer see the last values of a device that has died, but its record has those that an
// alert rested on. Where one still holds, a round asks for each input by itself, adds that value, and works out the formula here.

// recordedValues returns those of the condition's inputs on some devices.
func (r *round) recordedValues(devices []series.Device) []state.LostValue {
	if r.patient == nil {
		return nil
	}
	return slices.DeleteFunc(r.group.State.LostValues(r.Name, devices, r.fields), func(v state.LostValue) bool { return !v.Value.Has })
}

// states is the evaluator's, with the recorded values. It looks again if a device has died meanwhile.
func (r *round) states(ctx context.Context, condition *chart.Derived, batch []job, within rule.Span) (truth, error) {
	if r.patient == nil {
		return r.evaluator.states(ctx, condition, batch, within)
	}
	devices := devicesOf(batch)
	for values := r.recordedValues(devices); ; {
		found, err := r.statesWith(ctx, condition, batch, within, values)
		used := values
		if values = r.recordedValues(devices); err != nil || slices.Equal(used, values) {
			return found, err
		}
	}
}

// stretch is a span in which an input or a formula has one value.
type stretch struct {
	rule.Span
	v float64
}

func (r *round) statesWith(ctx context.Context, condition *chart.Derived, batch []job, within rule.Span, values []state.LostValue) (truth, error) {
	inputs := slices.Clone(condition.Inputs)
	for i := range inputs {
		inputs[i].Hold = cmp.Or(inputs[i].Hold, r.patient.Inputs[i].Hold)
	}
	held, err := r.heldStretches(ctx, inputs, values, within)
	if err != nil {
		return truth{}, err
	}
	others := slices.DeleteFunc(slices.Clone(batch), func(j job) bool { return held[j.device] != nil })
	found, err := r.evaluator.states(ctx, condition, others, within)
	if err != nil || len(held) == 0 {
		return found, err
	}
	devices := slices.DeleteFunc(devicesOf(batch), func(d series.Device) bool { return held[d] == nil })
	for i, in := range inputs {
		alone, stored := *condition, map[series.Device][]stretch{}
		alone.Inputs, alone.Expr = []chart.Input{in}, formula.OfInput(0)
		if err := r.eachState(ctx, &alone, devices, within, func(d series.Device, s stretch) { stored[d] = append(stored[d], s) }); err != nil {
			return found, err
		}
		for _, device := range devices {
			held[device][i] = joined(held[device][i], stored[device])
		}
	}
	for _, device := range devices {
		evaluateStretches(condition.Expr, held[device], func(s stretch) { found.add(device, s) })
	}
	return found, nil
}

// heldStretches returns where in a span the recorded value of each input holds, for the devices on which any does.
func (r *round) heldStretches(ctx context.Context, inputs []chart.Input, values []state.LostValue, within rule.Span) (map[series.Device][][]stretch, error) {
	ends, err := r.endsOf(ctx, values, within)
	if err != nil {
		return nil, err
	}
	held := map[series.Device][][]stretch{}
	for k, v := range values {
		for i, in := range inputs {
			span := rule.Span{From: v.Value.T, To: min(ends[k], rule.Shift(v.Value.T, in.Hold))}.Meet(within)
			if seriesNameOf(in) != v.Series.Name || span.Empty() {
				continue
			}
			if held[v.Series.Device] == nil {
				held[v.Series.Device] = make([][]stretch, len(inputs))
			}
			held[v.Series.Device][i] = []stretch{{span, valueOf(in, v.Value)}}
		}
	}
	return held, nil
}

// endsOf returns for each of some values the time of its field's next number, text or stale marker, as far as that bears on a span.
func (r *round) endsOf(ctx context.Context, values []state.LostValue, within rule.Span) ([]int64, error) {
	var probes []probe
	for _, v := range values {
		field, after := v.Series.Numbers(), rule.Shift(v.Value.T, 1)
		probes = append(probes, probe{field, after}, probe{field.Text(), after})
	}
	next, err := r.nearest(ctx, r.caller, probes, chart.First)
	if err != nil {
		return nil, err
	}
	var markers []series.Series
	ends, places := make([]int64, len(values)), map[series.Series]int{}
	for i, v := range values {
		ends[i] = v.Until
		for _, p := range next[2*i:][:2] {
			if p != nil {
				ends[i] = min(ends[i], p.T)
			}
		}
		if name := v.Series.Numbers().Stale(); v.HasMarkers && ends[i] > within.From {
			markers, places[name] = append(markers, name), i
		}
	}
	return ends, halving(markers, func(some []series.Series) error { // only an export brings them
		scope := r.scope(rule.Span{From: math.MinInt64, To: within.To})
		scope.Exact = some
		return r.Query.Export(access.With(ctx, r.caller), &scope, func(string) error { return nil }, func(name series.Series, t []int64, _ []float64) error {
			i := places[name]
			if at, _ := slices.BinarySearch(t, rule.Shift(values[i].Value.T, 1)); at < len(t) {
				ends[i] = min(ends[i], t[at])
			}
			return nil
		})
	})
}

func valueOf(in chart.Input, v retention.Value) float64 {
	passes := v.Text == in.Text.Operand
	switch in.Text.Op {
	case "":
		return v.V
	case "=~":
		passes, _ = selector.NewSearch(in.Text.Operand).Finds(v.Text, func() error { return nil }) // the rule has compiled it
	}
	if passes {
		return 1
	}
	return 0
}

// joined puts the stretch of a recorded value, if there is one, among those of a query. A newer spared value ends it.
func joined(recorded, stored []stretch) []stretch {
	if len(recorded) == 0 {
		return stored
	}
	own, at := recorded[0], 0
	for ; at < len(stored) && stored[at].From < own.From; at++ {
		stored[at].To = min(stored[at].To, own.From)
	}
	if at < len(stored) {
		own.To = min(own.To, stored[at].From)
	}
	if own.Empty() {
		return stored
	}
	return slices.Insert(stored, at, own)
}

// evaluateStretches visits those in which a formula has a value, given the ascending ones of each input.
func evaluateStretches(expr formula.Formula, inputs [][]stretch, visit func(stretch)) {
	var edges []int64
	for _, s := range slices.Concat(inputs...) {
		edges = append(edges, s.From, s.To)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	columns := make([][]float64, len(inputs))
	for i, left := range inputs {
		columns[i] = slices.Repeat([]float64{math.NaN()}, len(edges))
		for k, t := range edges {
			if len(left) > 0 && left[0].To == t {
				left = left[1:]
			}
			if len(left) > 0 && left[0].From <= t {
				columns[i][k] = left[0].v
			}
		}
	}
	for k, v := range new(formula.Evaluator).Append(nil, expr, columns, max(0, len(edges)-1)) {
		hasInput := slices.ContainsFunc(columns, func(column []float64) bool { return !math.IsNaN(column[k]) })
		if hasInput && !math.IsNaN(v) && !math.IsInf(v, 0) {
			visit(stretch{rule.Span{From: edges[k], To: edges[k+1]}, v})
		}
	}
}

func devicesOf(batch []job) []series.Device {
	devices := make([]series.Device, len(batch))
	for i, j := range batch {
		devices[i] = j.device
	}
	return devices
}
