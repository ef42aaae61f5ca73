package plan

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// aggregation is a SELECT of functions in progress.
type aggregation struct {
	*Statement
	windows chart.Windows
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

func (s *Session) selectAggregates(ctx context.Context, q *Statement) ([]Table, error) {
	a := &aggregation{Statement: q, groups: groups[reduced]{}, fields: map[string]bool{}}
	if q.Interval.Every > 0 && q.Sel.End == math.MaxInt64 {
		q.Sel.End = s.Now.UnixNano() + 1
	}
	if q.Sel.Start >= q.Sel.End {
		return nil, nil
	}
	var names []string
	widest := q.Sel
	for _, in := range q.List.Inputs {
		if start, end := a.rangeOf(&in, len(in.Stages)); !in.Tag {
			names, widest.Start, widest.End = append(names, in.Name), min(widest.Start, start), max(widest.End, end)
		}
	}
	if err := a.refuseTopByField(ctx); err != nil {
		return nil, err
	}
	start, err := a.zonedStart(ctx, widest, names)
	if err != nil || start >= widest.End {
		return nil, err
	}
	var release func()
	calendar := chart.Calendar{Every: q.Interval.Every, Offset: q.Interval.Offset, Zone: q.Zone}
	a.windows, release, err = divide(ctx, s.prepare, calendar, start, widest.End, "GROUP BY time() with tz()")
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
	in := &a.List.Inputs[0]
	var names []string
	for _, name := range in.Untyped {
		names = append(names, name, name+series.TextMark)
	}
	fields, err := a.session.FieldsAmong(ctx, a.Sel.WholeWeeks(), names)
	if len(fields) > 0 {
		return refuse("%s() takes tags after its field, and %q is a field; for a tag of that name write %[2]q::tag", in.Reducer.Op, series.Field(fields[0]))
	}
	return err
}

// reach returns the most windows before its range whose points InfluxDB reads for a statement: one, or as many as a moving average has.
func (a *aggregation) reach() int {
	most := int64(1)
	for _, in := range a.List.Inputs {
		for _, s := range in.Stages {
			if s.Takes == SomeValues {
				most = max(most, min(s.Argument, formula.MaxSteps))
			}
		}
	}
	return int(most)
}

// rangeOf returns the statement's range, with a window more for each stage that looks back, up to so many. A subquery stays within
// the outer range.
func (a *aggregation) rangeOf(in *Input, most int) (start, end int64) {
	start, end = a.Sel.Start, a.Sel.End
	for _, s := range in.Stages {
		switch every := int64(a.Interval.Every); {
		case !s.LooksBack || in.Reducer == AllPoints || most == 0:
		case a.Descending:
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
	if a.Fill.Option != FillNumber || len(a.groups) == 0 {
		return nil
	}
	unseen := slices.DeleteFunc(names, func(name string) bool { return a.fields[name] })
	found, err := a.session.FieldsAmong(ctx, a.Sel.WholeWeeks(), unseen)
	for _, name := range found {
		a.fields[name] = true
	}
	return err
}

// zonedStart returns where windows must be worked out from. A zone's cannot reach back to the start of time, and a subquery's
// first row may lie before the range.
func (a *aggregation) zonedStart(ctx context.Context, sel Selection, names []string) (int64, error) {
	if sel.Start > math.MinInt64 && sel.Over == nil || a.Interval.Every == 0 || a.Zone == nil {
		return sel.Start, nil
	}
	sel.Where = Condition{}
	spec := fold.Spec{Reducers: fold.ReducersOf(chart.SetOf(chart.First))}
	if sel.Over != nil && len(names) == 1 {
		if _, rises := sel.Over.inner.risingField(names[0]); rises && !sel.Over.inner.Descending {
			if sel.Start > math.MinInt64 {
				return sel.Start, nil
			}
			// Only their sum needs no table.
			spec = fold.Spec{Windows: chart.Windows{Every: int64(a.Interval.Every)}, Reducers: fold.ReducersOf(chart.SetOf(chart.Sum))}
		}
	}
	rows, err := a.session.fold(ctx, sel, names, spec)
	start := sel.Start
	if start == math.MinInt64 {
		start = sel.End
	}
	for _, row := range rows {
		if first := row.Columns[0][0]; spec.Single() {
			start = min(start, first.T)
		} else {
			start = min(start, first.Window)
		}
	}
	return start, err
}

// question is the inputs that one request to the store answers: the same reducers of each of some fields.
type question struct {
	start, end int64
	spec       fold.Spec
	inputs     map[string][][]int // for each field and reducer
	ranksText  bool
}

func (a *aggregation) questions() []*question {
	type pass struct {
		name       string
		start, end int64
		raw        bool
	}
	var passes []pass
	inputs, reach := map[pass][]int{}, a.reach()
	for i := range a.List.Inputs {
		if in := &a.List.Inputs[i]; !in.Tag {
			p := pass{name: in.Name, raw: in.Reducer == AllPoints}
			if p.start, p.end = a.rangeOf(in, reach); inputs[p] == nil {
				passes = append(passes, p)
			}
			inputs[p] = append(inputs[p], i)
		}
	}
	var all []*question
	known := map[string]*question{}
	for _, p := range passes {
		spec := fold.Spec{By: a.Sel.groupLabels(a.Keys)}
		var columns [][]int
		for _, i := range inputs[p] {
			in := &a.List.Inputs[i]
			r := in.Reducer
			if len(in.Per) > 0 {
				r, spec.By = fold.Reducer{Op: map[fold.Op]fold.Op{fold.Top: "max", fold.Bottom: "min"}[r.Op]}, append(spec.By, in.Per...)
			}
			at := slices.Index(spec.Reducers, r)
			if at < 0 {
				at, spec.Reducers, columns = len(columns), append(spec.Reducers, r), append(columns, nil)
			}
			columns[at] = append(columns[at], i)
		}
		spec.Untimed = !a.windows.Single() || a.List.Functions > 1 || spec.Reducers[0].Op != fold.Percentile // see points
		ranksText := series.IsText(p.name) && slices.Contains(spec.Reducers, modeReducer)
		id := fmt.Sprint(p.start, p.end, spec.Reducers, ranksText)
		if !p.raw {
			spec.Windows = a.windows
		}
		if known[id] == nil {
			known[id] = &question{p.start, p.end, spec, map[string][][]int{}, ranksText}
			all = append(all, known[id])
		}
		known[id].inputs[p.name] = columns
	}
	return all
}

func (a *aggregation) ask(ctx context.Context, q *question) error {
	sel := a.Sel
	sel.Start, sel.End = q.start, q.end
	read := a.session.fold
	if q.ranksText {
		read = a.session.foldModeOfText
	}
	rows, err := read(ctx, sel, slices.Sorted(maps.Keys(q.inputs)), q.spec)
	if err != nil {
		return err
	}
	if err := refuseTwoUnnamed(rows); err != nil && !slices.Contains(a.Keys, series.MeasurementLabel) {
		return err
	}
	for _, row := range rows {
		a.fields[row.Series.Name] = true
		g, err := a.groups.of(a.Statement, row.Series)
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
	all := make([]points, len(a.List.Inputs))
	if op := a.List.Inputs[0].Reducer.Op; op == fold.Top || op == fold.Bottom {
		a.best(all, members)
	} else {
		for _, m := range a.List.joinKinds(members) {
			all[m.input] = a.points(&a.List.Inputs[m.input], m.values)
		}
	}
	for i := range all {
		if all[i], err = a.rows(all[i], &a.List.Inputs[i]); err != nil {
			return f, err
		}
	}
	t := unite(all, a.Descending)
	if err := a.session.spend(len(t), len(all)); err != nil {
		return f, err
	}
	for i, p := range all {
		in, absent := &a.List.Inputs[i], math.NaN()
		if in.hasOwnType() || a.fields[in.Name] {
			absent = whole(a.Fill.of(in).Number, in.Whole)
		}
		c := Cells{V: p.at(t, a.Descending, absent)}
		if a.Fill.Option == FillPrevious && len(p.t) < len(t) { // the rows that only other inputs have
			a.Fill.apply(c.V, false, false)
		}
		if in.Tag {
			for _, place := range c.V {
				c.Text = append(c.Text, series.Value(a.devices[int(place)], in.Name))
			}
			c.V = nil
		}
		f.inputs = append(f.inputs, c)
	}
	f.t = t
	return f, nil
}

// points gives an input's values the times that InfluxDB shows for them.
func (a *aggregation) points(in *Input, values []fold.Value) (p points) {
	op, single := in.Reducer.Op, a.windows.Single()
	if op == fold.Distinct {
		values = slices.Clone(values)
		within := 1
		if a.Descending { // the windows will be reversed, and their values are to stay in order
			within = -1
		}
		slices.SortStableFunc(values, func(a, b fold.Value) int {
			return cmp.Or(cmp.Compare(a.Window, b.Window), within*cmp.Compare(a.T, b.T))
		})
	}
	for _, v := range values {
		t := v.Window
		switch {
		case in.Reducer == AllPoints, single && Reducers[op].selects && a.List.Functions == 1:
			t = v.T
		case single && (op == fold.Integral || a.Sel.Start == math.MinInt64):
			t = 0
		case single:
			t = a.Sel.Start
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
	r, sign := a.List.Inputs[0].Reducer, 1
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
func (a *aggregation) rows(p points, in *Input) (points, error) {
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
	if a.Descending {
		slices.Reverse(p.t)
		slices.Reverse(p.v)
	}
	if how, known := Reducers[in.Reducer.Op]; known && !how.unfilled && !a.windows.Single() && a.Fill.Option != FillNone {
		if n := a.windows.Touched(first, end-1, maxCells+1); n > int64(maxCells-a.session.cells) {
			return p, errTooManyCells
		}
		t := windowStarts(&a.windows, first, end-1)
		if a.Descending {
			slices.Reverse(t)
		}
		filled := points{t, p.at(t, a.Descending, math.NaN())}
		a.Fill.of(in).apply(filled.v, in.Counts(), in.WholeWindows)
		start, _ = a.windows.Of(start)
		p = filled.from(start, p, a.Descending)
	}
	made := len(p.t)
	if err := a.session.spendWork(made, stageNanos*int64(len(in.Stages))); err != nil {
		return p, err
	}
	for _, s := range in.Stages {
		p = s.apply(p)
	}
	kept := points{Page(p.t, a.Paging.Offset, a.Paging.Limit), Page(p.v, a.Paging.Offset, a.Paging.Limit)}
	if dropped := made - len(kept.t); dropped > 0 { // they were work too
		return points{slices.Clone(kept.t), slices.Clone(kept.v)}, a.session.spend(dropped, 1)
	}
	return kept, nil
}
