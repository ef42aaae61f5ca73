package plan

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// The line of a subquery's column is cut where those of its fields would be. Rows of neighbouring windows are always joined.

// linesOf returns the series that an integral takes of the subquery, with a NaN wherever no line may cross.
// It refuses them as the store would refuse stored series.
func (sub *Subquery) linesOf(ctx context.Context, p *fold.Plan, found []fold.Series, start, end int64) ([]fold.Series, error) {
	if sub.tangled {
		return nil, refuse("integral() goes along one line, and the subquery has several rows at one time: add GROUP BY * to the subquery")
	}
	if err := sub.checkDevices(p, found); err != nil {
		return nil, err
	}
	q := sub.inner
	if q.windowLength() > 0 && q.Fill.Option != FillNone { // it says itself what holds in an empty window
		return found, nil
	}
	var fields []string
	for _, s := range found {
		if p.Folds(s.Name) {
			fields = append(fields, q.fieldsOf(s.Name)...)
		}
	}
	slices.Sort(fields)
	cuts, err := q.findCuts(ctx, slices.Compact(fields), start, end)
	for i := 0; i < len(found) && err == nil; i++ {
		var of []fieldLimits
		for _, field := range q.fieldsOf(found[i].Name) {
			hold := q.session.store.metadata.Field(field).Hold
			of = append(of, fieldLimits{hold, cuts[q.lineKey(field, sub.origins[found[i].Device])]})
		}
		found[i] = withCuts(found[i], of, q.windowLength())
	}
	return found, err
}

func (sub *Subquery) checkDevices(p *fold.Plan, found []fold.Series) error {
	groupOf, groups := p.Grouper(), map[series.Series][]series.Series{}
	for _, s := range found {
		if group := groupOf(s.Series); p.Folds(s.Name) {
			groups[group] = append(groups[group], series.Series{Name: s.Name, Device: sub.origins[s.Device]})
		}
	}
	labels := fold.DeviceLabels(sub.inner.session.store.metadata.LabelsOfDevices())
	for _, group := range slices.SortedFunc(maps.Keys(groups), series.Compare) {
		if err := labels.CheckGroups(groups[group], func(series.Series) series.Series { return group }); err != nil {
			return err
		}
	}
	return nil
}

// windowLength returns that of the statement's rows, or zero if they are points.
func (q *Statement) windowLength() int64 {
	if q.List.Functions == 0 {
		return 0
	}
	return int64(q.Interval.Every)
}

// fieldsOf returns the fields of numbers that a column is worked out from.
func (q *Statement) fieldsOf(column string) (fields []string) {
	at := slices.Index(q.List.Columns[1:], column)
	if at < 0 {
		return nil
	}
	for _, step := range q.List.Formulas[at] {
		if step.Op != formula.Input {
			continue
		}
		if in := &q.List.Inputs[int(step.Number)]; !in.Tag && !series.IsText(in.Name) {
			fields = append(fields, in.Name)
		}
	}
	return fields
}

// lineKey is the same for a field of a device, and for the rows that it goes into.
func (q *Statement) lineKey(field string, d series.Device) series.Series {
	if q.List.Functions == 0 {
		return series.Series{Name: field, Device: d}
	}
	key := []string{NameOf(series.Series{Device: d}, series.MeasurementLabel)}
	for _, tag := range q.Keys {
		key = append(key, series.Value(d, tag))
	}
	return series.Series{Name: field, Device: strings.Join(key, "\xff")}
}

// findCuts returns, by lineKey, the sorted times at which the statement's condition, text or a stale marker cuts some fields' lines.
func (q *Statement) findCuts(ctx context.Context, fields []string, start, end int64) (map[series.Series][]int64, error) {
	if len(fields) == 0 {
		return nil, nil
	}
	sel := q.Sel
	sel.Start, sel.End = max(sel.Start, start), min(sel.End, end)
	spec := fold.Spec{Reducers: []fold.Reducer{{Op: fold.Cuts}}, By: sel.groupLabels(q.Keys)}
	if q.List.Functions == 0 {
		spec.By, spec.Apart, spec.Each = nil, true, true
	}
	rows, err := q.session.fold(ctx, sel, fields, spec)
	cuts := map[series.Series][]int64{}
	for _, row := range rows {
		key := q.lineKey(row.Series.Name, row.Series.Device)
		for _, cut := range row.Columns[0] {
			cuts[key] = append(cuts[key], cut.T)
		}
		slices.Sort(cuts[key])
	}
	return cuts, err
}

// fieldLimits is what cuts a field's line.
type fieldLimits struct {
	hold int64 // as it is stored
	cuts []int64
}

// part reports whether no line leads from one row to the next. Each stands for a window of some length, which is zero for a point.
func (f fieldLimits) part(from, to, window int64) bool {
	step := uint64(to - from)
	if step < uint64(window)+uint64(window)/2 { // a calendar's windows vary
		return false
	}
	// Points in the two windows lie more than step - window apart.
	if f.hold > 0 && f.hold != cluster.HoldForever && step-uint64(max(window-1, 0)) > uint64(f.hold) {
		return true
	}
	next, _ := slices.BinarySearch(f.cuts, from)
	return next < len(f.cuts) && f.cuts[next] < to
}

// withCuts returns a copy of a series that has a NaN between any two rows which one of its fields parts.
func withCuts(s fold.Series, fields []fieldLimits, window int64) fold.Series {
	out := fold.Series{Series: s.Series}
	for i, t := range s.T {
		if i > 0 && t-1 > s.T[i-1] && slices.ContainsFunc(fields, func(f fieldLimits) bool { return f.part(s.T[i-1], t, window) }) {
			out.T, out.V = append(out.T, t-1), append(out.V, math.NaN())
		}
		out.T, out.V = append(out.T, t), append(out.V, s.V[i])
	}
	return out
}
