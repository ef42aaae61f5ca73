package influxql

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// summary is the windows of one series.
type summary struct {
	chart.Row
	in *chart.Aggregates
}

// aggregation is a SELECT of aggregates in progress.
type aggregation struct {
	*tableSelect
	windows chart.Windows
	fill    filling
	groups  groups[merged]
	held    int             // points in those
	fields  map[string]bool // that exist, which fill(number) must know
}

// merged is one input of one group, before it is filled.
type merged struct {
	input int
	points
}

func (s *session) selectAggregates(ctx context.Context, q *tableSelect) ([]table, error) {
	a := &aggregation{tableSelect: q, fill: fillingOf(q.st), groups: groups[merged]{}, fields: map[string]bool{}}
	if q.interval.every > 0 && q.sel.end == math.MaxInt64 {
		q.sel.end = s.now.UnixNano() + 1
	}
	needs := map[string]chart.Functions{}
	for _, in := range q.list.inputs {
		needs[in.name] |= in.needs()
	}
	start, err := a.zonedStart(ctx, slices.Sorted(maps.Keys(needs)))
	if err != nil || start >= q.sel.end {
		return nil, err
	}
	a.windows, err = q.interval.windows(start, q.sel.end, q.st.Location)
	if err != nil {
		return nil, err
	}
	names := map[chart.Functions][]string{}
	for _, name := range slices.Sorted(maps.Keys(needs)) {
		names[needs[name]] = append(names[needs[name]], name)
	}
	for _, functions := range slices.Sorted(maps.Keys(names)) {
		found, err := s.aggregate(ctx, q.sel, names[functions], chart.Aggregation{Windows: a.windows, Functions: functions, Unrounded: true})
		if err == nil {
			err = a.merge(found)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := a.findFields(ctx, slices.Sorted(maps.Keys(needs))); err != nil {
		return nil, err
	}
	return a.groups.tables(q, a.columns)
}

// findFields completes a.fields. A field that the sources lack stays null under fill(number), so a wrong name does not read as 0.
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

// zonedStart returns where windows must be worked out from. A zone's cannot reach back to the start of time.
func (a *aggregation) zonedStart(ctx context.Context, names []string) (int64, error) {
	if a.sel.start > math.MinInt64 || a.interval.every == 0 || a.st.Location == nil {
		return a.sel.start, nil
	}
	found, err := a.session.aggregate(ctx, a.sel, names, chart.Aggregation{Functions: chart.SetOf(chart.First)})
	start := a.sel.end
	for _, m := range found {
		start = min(start, m.in.Times[chart.First][m.From])
	}
	return start, err
}

// aggregate returns summaries that are good until the store is asked again.
func (s *session) aggregate(ctx context.Context, sel selection, names []string, of chart.Aggregation) ([]summary, error) {
	sel.labels = sel.labels.and(oneOf(names))
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	answer, err := s.store.aggregates(ctx, &chart.AggregateRequest{Scope: *scope, Aggregation: of})
	if err != nil {
		return nil, err
	}
	found := make([]summary, len(answer.Rows))
	for i, row := range answer.Rows {
		found[i] = summary{row, answer}
	}
	return found, nil
}

// merge reduces one answer of the store, which has all the series of its fields, to the inputs of each group.
func (a *aggregation) merge(found []summary) error {
	type fieldOf struct {
		group *group[merged]
		name  string
	}
	fields := map[fieldOf][]summary{}
	for _, m := range found {
		a.fields[m.Series.Name] = true
		g, err := a.groups.of(a.tableSelect, m.Series)
		if err != nil {
			return err
		}
		if g != nil {
			field := fieldOf{g, m.Series.Name}
			fields[field] = append(fields[field], m)
		}
	}
	for field, all := range fields {
		var wanted []merged
		for i, in := range a.list.inputs {
			if in.name == field.name {
				wanted = append(wanted, merged{input: i})
			}
		}
		mergeWindows(all, func(w *chart.Window, total *exact.Total) {
			for i := range wanted {
				m := &wanted[i]
				at, v := a.result(a.list.inputs[m.input], w, total)
				m.t, m.v = append(m.t, at), append(m.v, v)
			}
			a.held += len(wanted)
		})
		if a.held > maxCells-a.session.cells {
			return errTooManyCells
		}
		field.group.members = append(field.group.members, wanted...)
	}
	return nil
}

// columns returns the times and the inputs of one group.
func (a *aggregation) columns(members []merged) (t []int64, inputs []cells, err error) {
	all := make([]points, len(a.list.inputs))
	for _, m := range members {
		all[m.input] = m.points
	}
	for i := range all {
		all[i], err = a.rows(all[i], a.list.inputs[i])
		if err != nil {
			return nil, nil, err
		}
		t = append(t, all[i].t...)
	}
	slices.Sort(t)
	t = slices.Compact(t)
	if a.descending {
		slices.Reverse(t)
	}
	if err := a.session.spend(len(t), len(all)); err != nil {
		return nil, nil, err
	}
	for i, p := range all {
		in, absent := a.list.inputs[i], math.NaN()
		if counts := in.function == chart.Count.String(); counts || a.fields[in.name] {
			absent = whole(a.fill.number, counts)
		}
		inputs = append(inputs, cells{v: p.at(t, a.descending, absent)})
	}
	return t, inputs, nil
}

// mergeWindows visits in time order the windows of some series of one answer, as if they were one series.
func mergeWindows(all []summary, visit func(*chart.Window, *exact.Total)) {
	in := all[0].in
	var order []int32
	for _, m := range all {
		for i := m.From; i < m.To; i++ {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Or(cmp.Compare(in.T[a], in.T[b]), cmp.Compare(a, b)) })
	var merged chart.Window
	var total, part exact.Total
	for k, i := range order {
		w := in.At(in.Functions, int(i))
		merged.T = w.T
		if in.Functions.Adds() {
			_, _ = part.Decode(in.Totals[in.TotalAt[i]:]) // this process encoded it
			total.Merge(&part)
		}
		merged.Merge(&w)
		if k+1 == len(order) || in.T[order[k+1]] != w.T {
			visit(&merged, &total)
			merged, total = chart.Window{}, exact.Total{}
		}
	}
}

// result returns an input's value in a window, and its time. A lone selector with no windows has its point's.
func (a *aggregation) result(in input, w *chart.Window, total *exact.Total) (t int64, v float64) {
	f, stored := chart.ParseFunction(in.function)
	switch {
	case !stored:
		v = w.Results[chart.Max].V - w.Results[chart.Min].V
	case f == chart.Count:
		v = float64(w.Count)
	case f == chart.Sum:
		v = total.Quotient(1)
	case f == chart.Mean:
		v = total.Quotient(w.Count)
	default:
		v = w.Results[f].V
	}
	switch {
	case !a.windows.Single():
		t, _ = a.windows.Of(w.T)
	case stored && f.Selects() && len(a.list.inputs) == 1:
		t = w.Results[f].T
	case a.sel.start > math.MinInt64:
		t = a.sel.start
	}
	return t, v
}

// rows puts an input in the statement's order, fills it, and applies LIMIT and OFFSET, which count for each input.
func (a *aggregation) rows(p points, in input) (points, error) {
	if len(p.t) == 0 {
		return p, nil
	}
	first := a.sel.start
	if first == math.MinInt64 {
		first = p.t[0]
	}
	if a.descending {
		slices.Reverse(p.t)
		slices.Reverse(p.v)
	}
	if !a.windows.Single() && a.fill.option != ql.NoFill {
		if n := a.windows.Touched(first, a.sel.end-1, maxCells+1); n > int64(maxCells-a.session.cells) {
			return p, errTooManyCells
		}
		t := windowStarts(&a.windows, first, a.sel.end-1)
		if a.descending {
			slices.Reverse(t)
		}
		p = points{t, p.at(t, a.descending, math.NaN())}
		a.fill.apply(p.v, in.function == chart.Count.String())
	}
	kept := points{page(p.t, a.st.Offset, a.st.Limit), page(p.v, a.st.Offset, a.st.Limit)}
	if dropped := len(p.t) - len(kept.t); dropped > 0 { // they were work too
		return points{slices.Clone(kept.t), slices.Clone(kept.v)}, a.session.spend(dropped, 1)
	}
	return kept, nil
}
