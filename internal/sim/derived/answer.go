package derived

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Answer has each series' members, by their names in JSON. An integer stands for itself and a float for its bits. Null is the
// bits of infinity.
type Answer map[series.Series]map[string][]int64

var null = int64(math.Float64bits(math.Inf(1)))

func (a Answer) add(s series.Series, member string, items ...int64) {
	if a[s] == nil {
		a[s] = map[string][]int64{}
	}
	if len(items) > 0 {
		a[s][member] = append(a[s][member], items...)
	}
}

func (a Answer) addValues(s series.Series, member string, values ...float64) {
	bits := make([]int64, len(values))
	for i, v := range values {
		if bits[i] = int64(math.Float64bits(v)); math.IsInf(v, 0) {
			bits[i] = null
		}
	}
	a.add(s, member, bits...)
}

// AddPoints takes some of an export.
func (a Answer) AddPoints(s series.Series, t []int64, v []float64) {
	a.add(s, "t", t...)
	a.addValues(s, "v", v...)
}

func (a Answer) addLine(l *chart.Line) {
	a.AddPoints(l.Series, l.T, l.V)
	a.add(l.Series, "raw_points", l.RawPoints)
	for _, gap := range l.Gaps {
		a.add(l.Series, "gaps.t", gap.BeforeT, gap.AfterT)
		a.addValues(l.Series, "gaps.v", gap.BeforeV, gap.AfterV)
	}
	for side, p := range map[string]*chart.Point{"before": l.Before, "after": l.After} {
		if p != nil {
			a.add(l.Series, side+".t", p.T)
			a.addValues(l.Series, side+".v", p.V)
		}
	}
}

func (a Answer) addWindow(s series.Series, key string, functions chart.Functions, w *chart.Window) {
	a.add(s, key, w.T)
	if functions.Has(chart.Count) {
		a.add(s, "count", w.Count)
	}
	for f := range (functions &^ chart.SetOf(chart.Count)).All() {
		if a.addValues(s, f.String(), w.Results[f].V); f.Selects() && w.Count == 0 {
			a.add(s, f.String()+"_t", null)
		} else if f.Selects() {
			a.add(s, f.String()+"_t", w.Results[f].T)
		}
	}
}

// Decode reads an answer in JSON.
func Decode(text []byte) (Answer, error) {
	var body struct{ Series []map[string]any }
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	got, err := Answer{}, decoder.Decode(&body)
	var before series.Series
	for i, members := range body.Series {
		labels := map[string]string{}
		listed, _ := members["labels"].(map[string]any)
		for name, value := range listed {
			labels[name] = fmt.Sprint(value)
		}
		s := series.Series{Name: fmt.Sprint(members["name"]), Device: series.NewDevice(labels)}
		if members["type"] == "text" {
			s = s.Text()
		}
		if i > 0 && series.Compare(before, s) >= 0 {
			return nil, fmt.Errorf("%v comes after %v", s, before)
		}
		got.add(s, "")
		for name, member := range members {
			if member != nil && name != "labels" {
				got.addJSON(s, name, member)
			}
		}
		before = s
	}
	return got, err
}

var floatMember = regexp.MustCompile(`(^|\.)(v|sum|mean|min|max|first|last|time_weighted_mean|coverage|energy|increase)$`)

func (a Answer) addJSON(s series.Series, name string, member any) {
	switch member := member.(type) {
	case nil:
		a.add(s, name, null)
	case []any:
		for _, item := range member {
			a.addJSON(s, name, item)
		}
	case map[string]any:
		for inner, item := range member {
			a.addJSON(s, name+"."+inner, item)
		}
	case string:
		if floatMember.MatchString(name) {
			a.addValues(s, name, spell.Code(member))
		}
	case json.Number:
		if x, _ := member.Float64(); floatMember.MatchString(name) {
			a.addValues(s, name, x)
		} else {
			n, _ := member.Int64()
			a.add(s, name, n)
		}
	}
}

// Judge returns an error unless an answer is the reference's for all raw points of its snapshot.
func (q *Question) Judge(got Answer, raw []chart.Line) error {
	want := q.want(raw)
	for _, s := range slices.SortedFunc(maps.Keys(got), series.Compare) {
		for _, member := range slices.Concat(slices.Sorted(maps.Keys(want[s])), slices.Sorted(maps.Keys(got[s]))) {
			a, b := got[s][member], want[s][member]
			if slices.Equal(a, b) {
				continue
			}
			for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
				a, b = a[1:], b[1:]
			}
			return fmt.Errorf("%+v: from item %d on, %s of %v is %v, but the reference gives %v",
				*q, len(got[s][member])-len(a), member, s, a[:min(len(a), 4)], b[:min(len(b), 4)])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%+v: got %d series, but the reference gives %d", *q, len(got), len(want))
	}
	return nil
}

func (q *Question) want(raw []chart.Line) Answer {
	want, all, devices := Answer{}, q.signals(raw), map[series.Device]bool{}
	for name := range all {
		devices[name.Device] = true
	}
	fleet := fleetShares{}
	add := func(name series.Series, s, binsOf reference.Signal, hold int64) {
		if !q.Merged {
			q.addWanted(want, name, s, binsOf, hold)
		} else if windows := s.HeldWindows(q.Start, q.End, q.Every, hold); len(windows) > 0 {
			fleet[name.Name] = append(fleet[name.Name], windows)
		}
	}
	for device := range devices {
		var names [3]series.Series
		for i, field := range q.Fields {
			names[i] = series.Series{Name: field, Device: device}
		}
		binsOf := all[names[2]]
		if !q.Stored {
			name := series.Series{Name: derivedName, Device: device}
			switch f, inputs := q.formula(all, names[:]); {
			case q.Kind == Increase:
				q.addIncrease(want, name, f, inputs)
			case q.BeforeVersion8:
				add(name, f.DeriveBeforeVersion8(inputs...), binsOf, firstHold(q.Hold))
			default:
				add(name, f.Derive(inputs...), binsOf, firstHold(q.Hold))
			}
			continue
		}
		hold := firstHold(q.Hold, q.fieldHold(q.Fields[0]))
		if q.Kinds != series.OnlyText {
			add(names[0], all[names[0]], binsOf, hold)
		}
		if q.Kinds != series.OnlyNumbers {
			add(names[0].Text(), all[names[0].Text()], binsOf, hold)
		}
	}
	want.addCoverage(fleet)
	return want
}

// formula returns the recipe, and its inputs from the Fields of one device.
func (q *Question) formula(all signals, fields []series.Series) (reference.Formula, []reference.Signal) {
	r, holds := recipes[q.Recipe], map[int]int64{}
	last := r.inputs - 1
	if q.with() != nil {
		fields[last] = q.With
	}
	var inputs []reference.Signal
	for i, name := range q.Names() {
		inputs = append(inputs, all[fields[i]])
		holds[i] = firstHold(q.OwnHolds[name], q.InputHold, q.fieldHold(fields[i].Name))
	}
	if q.Recipe >= numberRecipes {
		inputs[last] = isRun(all[fields[last].Text()])
	}
	return reference.Formula{
		Named: r.named, Holds: holds,
		Expr: func(in []float64) float64 { return r.value(in[0], in[min(1, len(in)-1)], in[len(in)-1], q.K) },
		Where: func(in []float64) bool {
			return r.holds == nil || r.holds(in[0], in[min(1, len(in)-1)], in[len(in)-1], q.K)
		},
	}, inputs
}

func (q *Question) addWanted(want Answer, name series.Series, s, binsOf reference.Signal, hold int64) {
	held, s := s, s.Points()
	switch q.Kind {
	case Chart:
		g, l := q.chart(chart.Scope{}).Drawn(), chart.Line{Series: name}
		inRange, _ := reference.Clip(s.T, s.V, g.Start, g.End)
		if l.T, l.V = reference.OnGrid(q.Method, s.T, s.V, g, q.Points); q.Gaps > 0 {
			l.Gaps = reference.Gaps(s.T, s.V, g.Start, g.End, q.Gaps)
		}
		if q.Neighbours {
			l.Before, l.After = reference.Neighbours(s.T, s.V, g.Start, g.End)
		}
		if l.RawPoints = int64(len(inRange)); l.RawPoints > 0 || l.Before != nil {
			want.addLine(&l)
		}
	case Export:
		if t, v := reference.Clip(s.T, s.V, q.Start, q.End); len(t) > 0 {
			want.AddPoints(name, t, v)
		}
	case Aggregate:
		for _, w := range reference.Aggregate(s.T, s.V, q.Start, q.End, q.Every) {
			want.addWindow(name, "t", q.functions(), &w)
		}
	case Bins:
		for _, w := range s.Bins(binsOf, q.Width, q.Start, q.End, firstHold(q.Hold, q.fieldHold(q.Fields[2]))) {
			want.addWindow(name, "bin", q.functions(), &w)
		}
	case Energy:
		q.addEnergy(want, name, held, hold)
	default:
		q.addHeld(want, name, held, hold)
	}
}

// addHeld shows a state of -0 as 0.
func (q *Question) addHeld(want Answer, name series.Series, s reference.Signal, hold int64) {
	if q.Kind == States {
		for _, state := range s.States(q.Start, q.End, hold, q.MinLength) {
			want.add(name, "start", state.Start)
			want.add(name, "end", state.End)
			want.addValues(name, "v", state.V+0)
		}
		return
	}
	for _, w := range s.HeldWindows(q.Start, q.End, q.Every, hold) {
		if q.Kind == Held {
			want.addWindow(name, "t", q.functions(), &w.Window)
			continue
		}
		for _, v := range slices.Sorted(maps.Keys(w.Durations)) {
			want.AddPoints(name, []int64{w.T}, []float64{v + 0})
			want.add(name, "duration", w.Durations[v])
		}
	}
}
