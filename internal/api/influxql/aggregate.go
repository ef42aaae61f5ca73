package influxql

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// aggregation is a SELECT of functions in progress.
type aggregation struct {
	*tableSelect
	windows chart.Windows
	fill    filling
	groups  groups[reduced]
	held    int             // values in those
	fields  map[string]bool // that exist, which fill(number) must know
	devices []series.Device // of the rows of top and bottom; a tag's input has their places for values
}

// reduced is what the store gave for one input of a group, or of a part of it.
type reduced struct {
	input  int
	device series.Device
	values []fold.Value
}

func (s *session) selectAggregates(ctx context.Context, q *tableSelect) ([]table, error) {
	a := &aggregation{tableSelect: q, fill: fillingOf(q.st), groups: groups[reduced]{}, fields: map[string]bool{}}
	if q.interval.every > 0 && q.sel.end == math.MaxInt64 {
		q.sel.end = s.now.UnixNano() + 1
	}
	if q.sel.start >= q.sel.end {
		return nil, nil
	}
	var names []string
	widest := q.sel
	for _, in := range q.list.inputs {
		if start, end := a.rangeOf(&in, len(in.stages)); !in.tag {
			names, widest.start, widest.end = append(names, in.name), min(widest.start, start), max(widest.end, end)
		}
	}
	if err := a.refuseTopByField(ctx); err != nil {
		return nil, err
	}
	start, err := a.zonedStart(ctx, widest, names)
	if err != nil || start >= widest.end {
		return nil, err
	}
	var release func()
	a.windows, release, err = s.windows(ctx, q.interval, start, widest.end, q.st.Location)
	if err != nil {
		return nil, err
	}
	defer release()
	for _, question := range a.questions() {
		if err := a.ask(ctx, question); err != nil {
			return nil, err
		}
	}
	if err := a.findFields(ctx, names); err != nil {
		return nil, err
	}
	return a.groups.tables(q, a.columns)
}

// refuseTopByField fails for top(a, b, 3) if b is a field, which would be taken for a tag that no series has.
func (a *aggregation) refuseTopByField(ctx context.Context) error {
	in := &a.list.inputs[0]
	fields, err := a.session.fieldsAmong(ctx, a.sel.wholeWeeks(), in.untyped)
	if len(fields) > 0 {
		return refuse("%s() takes tags after its field, and %q is a field; for a tag of that name write %[2]q::tag", in.reducer.Op, fields[0])
	}
	return err
}

// reach returns the most windows before its range whose points InfluxDB reads for a statement: one, or as many as a moving average has.
func (a *aggregation) reach() int {
	most := int64(1)
	for _, in := range a.list.inputs {
		for _, s := range in.stages {
			if s.takes == someValues {
				most = max(most, min(s.argument, maxTerms))
			}
		}
	}
	return int(most)
}

// rangeOf returns the statement's range, with a window more for each stage that looks back, up to so many. A subquery stays within
// the outer range.
func (a *aggregation) rangeOf(in *input, most int) (start, end int64) {
	start, end = a.sel.start, a.sel.end
	for _, s := range in.stages {
		switch every := int64(a.interval.every); {
		case !s.looksBack || in.reducer == allPoints || most == 0:
		case a.descending:
			end, most = min(end, math.MaxInt64-every)+every, most-1
		default:
			start, most = max(start, math.MinInt64+every)-every, most-1
		}
	}
	if a.outer != nil {
		return max(start, a.outer[0]), min(end, a.outer[1])
	}
	return start, end
}

// findFields completes a.fields. Under fill(number), a function whose type is its field's stays null if the sources lack that field.
func (a *aggregation) findFields(ctx context.Context, names []string) error {
	if a.fill.option != ql.NumberFill || len(a.groups) == 0 {
		return nil
	}
	unseen := slices.DeleteFunc(names, func(name string) bool { return a.fields[name] })
	found, err := a.session.fieldsAmong(ctx, a.sel.wholeWeeks(), unseen)
	for _, name := range found {
		a.fields[name] = true
	}
	return err
}

// zonedStart returns where windows must be worked out from. A zone's cannot reach back to the start of time, and a subquery's
// first row may lie before the range.
func (a *aggregation) zonedStart(ctx context.Context, sel selection, names []string) (int64, error) {
	if sel.start > math.MinInt64 && sel.from == nil || a.interval.every == 0 || a.st.Location == nil {
		return sel.start, nil
	}
	sel.where = condition{}
	rows, err := a.session.fold(ctx, sel, names, fold.Spec{Reducers: fold.ReducersOf(chart.SetOf(chart.First))})
	start := sel.start
	if start == math.MinInt64 {
		start = sel.end
	}
	for _, row := range rows {
		start = min(start, row.Columns[0][0].T)
	}
	return start, err
}

// question is the inputs that one request to the store answers: the same reducers of each of some fields.
type question struct {
	start, end int64
	spec       fold.Spec
	inputs     map[string][][]int // for each field and reducer
}

func (a *aggregation) questions() []*question {
	type pass struct {
		name       string
		start, end int64
		raw        bool
	}
	var passes []pass
	inputs, reach := map[pass][]int{}, a.reach()
	for i := range a.list.inputs {
		if in := &a.list.inputs[i]; !in.tag {
			p := pass{name: in.name, raw: in.reducer == allPoints}
			if p.start, p.end = a.rangeOf(in, reach); inputs[p] == nil {
				passes = append(passes, p)
			}
			inputs[p] = append(inputs[p], i)
		}
	}
	var all []*question
	known := map[string]*question{}
	for _, p := range passes {
		spec := fold.Spec{By: a.sel.groupLabels(a.keys)}
		var columns [][]int
		for _, i := range inputs[p] {
			in := &a.list.inputs[i]
			r := in.reducer
			if len(in.per) > 0 {
				r, spec.By = fold.Reducer{Op: map[fold.Op]fold.Op{fold.Top: "max", fold.Bottom: "min"}[r.Op]}, append(spec.By, in.per...)
			}
			at := slices.Index(spec.Reducers, r)
			if at < 0 {
				at, spec.Reducers, columns = len(columns), append(spec.Reducers, r), append(columns, nil)
			}
			columns[at] = append(columns[at], i)
		}
		id := fmt.Sprint(p.start, p.end, spec.Reducers)
		if !p.raw {
			spec.Windows = a.windows
		}
		if known[id] == nil {
			known[id] = &question{p.start, p.end, spec, map[string][][]int{}}
			all = append(all, known[id])
		}
		known[id].inputs[p.name] = columns
	}
	return all
}

func (a *aggregation) ask(ctx context.Context, q *question) error {
	sel := a.sel
	sel.start, sel.end = q.start, q.end
	rows, err := a.session.fold(ctx, sel, slices.Sorted(maps.Keys(q.inputs)), q.spec)
	if err != nil {
		return err
	}
	if err := refuseTwoUnnamed(rows); err != nil {
		return err
	}
	for _, row := range rows {
		a.fields[row.Series.Name] = true
		g, err := a.groups.of(a.tableSelect, row.Series)
		if err != nil {
			return err
		}
		for k := 0; g != nil && k < len(row.Columns); k++ {
			for _, i := range q.inputs[row.Series.Name][k] {
				g.members, a.held = append(g.members, reduced{i, row.Series.Device, row.Columns[k]}), a.held+len(row.Columns[k])
			}
		}
		if a.held > maxCells-a.session.cells {
			return errTooManyCells
		}
	}
	return nil
}

// columns returns the times and the inputs of one group.
func (a *aggregation) columns(members []reduced) (f frame, err error) {
	all := make([]points, len(a.list.inputs))
	if op := a.list.inputs[0].reducer.Op; op == fold.Top || op == fold.Bottom {
		a.best(all, members)
	} else {
		for _, m := range members {
			all[m.input] = a.points(&a.list.inputs[m.input], m.values)
		}
	}
	for i := range all {
		if all[i], err = a.rows(all[i], &a.list.inputs[i]); err != nil {
			return f, err
		}
	}
	t := unite(all, a.descending)
	if err := a.session.spend(len(t), len(all)); err != nil {
		return f, err
	}
	for i, p := range all {
		in, absent := &a.list.inputs[i], math.NaN()
		if in.hasOwnType() || a.fields[in.name] {
			absent = whole(a.fill.number, in.whole)
		}
		c := cells{v: p.at(t, a.descending, absent)}
		if a.fill.option == ql.PreviousFill && len(p.t) < len(t) { // the rows that only other inputs have
			a.fill.apply(c.v, false, false)
		}
		if in.tag {
			for _, place := range c.v {
				c.text = append(c.text, series.Value(a.devices[int(place)], in.name))
			}
			c.v = nil
		}
		f.inputs = append(f.inputs, c)
	}
	f.t = t
	return f, nil
}

// points gives an input's values the times that InfluxDB shows for them.
func (a *aggregation) points(in *input, values []fold.Value) (p points) {
	op, single := in.reducer.Op, a.windows.Single()
	if op == fold.Distinct {
		values = slices.Clone(values)
		within := 1
		if a.descending { // the windows will be reversed, and their values are to stay in order
			within = -1
		}
		slices.SortStableFunc(values, func(a, b fold.Value) int {
			return cmp.Or(cmp.Compare(a.Window, b.Window), within*cmp.Compare(a.T, b.T))
		})
	}
	for _, v := range values {
		t := v.Window
		switch {
		case in.reducer == allPoints, single && reducers[op].selects && a.list.functions == 1:
			t = v.T
		case single && (op == fold.Integral || a.sel.start == math.MinInt64):
			t = 0
		case single:
			t = a.sel.start
		}
		if op != fold.Integral || !single || v.T != t { // InfluxDB drops a window that ends the points at its start
			p.t, p.v = append(p.t, t), append(p.v, v.V)
		}
	}
	return p
}

// best gives top or bottom, which is the first input, each window's best points in time order. The other inputs are their tags.
func (a *aggregation) best(all []points, members []reduced) {
	type candidate struct {
		fold.Value
		device int
	}
	var found []candidate
	a.devices = a.devices[:0]
	for i, m := range members {
		a.devices = append(a.devices, m.device)
		for _, v := range m.values {
			found = append(found, candidate{v, i})
		}
	}
	r, sign := a.list.inputs[0].reducer, 1
	if r.Op == fold.Top {
		sign = -1
	}
	slices.SortStableFunc(found, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), sign*cmp.Compare(a.V, b.V), cmp.Compare(a.T, b.T))
	})
	var kept []candidate
	for i, c := range found {
		if n := int(r.Arg); i < n || found[i-n].Window != c.Window {
			kept = append(kept, c)
		}
	}
	slices.SortStableFunc(kept, func(a, b candidate) int { return cmp.Compare(a.T, b.T) })
	for _, c := range kept {
		for i, v := 0, c.V; i < len(all); i, v = i+1, float64(c.device) {
			all[i].t, all[i].v = append(all[i].t, c.T), append(all[i].v, v)
		}
	}
}

// rows puts an input in the statement's order, fills it, takes it through its stages, and applies LIMIT and OFFSET, which
// count for each input.
func (a *aggregation) rows(p points, in *input) (points, error) {
	if len(p.t) == 0 {
		return p, nil
	}
	if err := in.refuseSharedTimes(p); err != nil {
		return p, err
	}
	start, end := a.rangeOf(in, a.reach()) // a window that was not read is not an empty one
	first := start
	if first == math.MinInt64 || p.t[0] < first {
		first = p.t[0]
	}
	if a.descending {
		slices.Reverse(p.t)
		slices.Reverse(p.v)
	}
	if how, known := reducers[in.reducer.Op]; known && !how.unfilled && !a.windows.Single() && a.fill.option != ql.NoFill {
		if n := a.windows.Touched(first, end-1, maxCells+1); n > int64(maxCells-a.session.cells) {
			return p, errTooManyCells
		}
		t := windowStarts(&a.windows, first, end-1)
		if a.descending {
			slices.Reverse(t)
		}
		filled := points{t, p.at(t, a.descending, math.NaN())}
		a.fill.apply(filled.v, in.counts(), in.wholeWindows)
		start, _ = a.windows.Of(start)
		p = filled.from(start, p, a.descending)
	}
	made := len(p.t)
	if err := a.session.spendWork(made, stageNanos*int64(len(in.stages))); err != nil {
		return p, err
	}
	for _, s := range in.stages {
		p = s.apply(p)
	}
	kept := points{page(p.t, a.st.Offset, a.st.Limit), page(p.v, a.st.Offset, a.st.Limit)}
	if dropped := made - len(kept.t); dropped > 0 { // they were work too
		return points{slices.Clone(kept.t), slices.Clone(kept.v)}, a.session.spend(dropped, 1)
	}
	return kept, nil
}
