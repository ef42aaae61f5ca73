package plan

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// sumRises answers sum() over a subquery of non_negative_difference(field) where the points lie, as a counter has too many
// for a table. The rows are those that the table would give. It reports false for any other statement.
func (sub *Subquery) sumRises(ctx context.Context, scope *chart.Scope, labels Filter, names []string, spec fold.Spec) ([]fold.Row, bool, error) {
	q := sub.inner
	field, ok := q.risingField(names[0])
	if !ok || q.Descending || len(names) > 1 || len(spec.Where) > 0 || !slices.Equal(spec.Reducers, []fold.Reducer{{Op: "sum"}}) {
		return nil, false, nil
	}
	sel := q.Sel
	sel.Start, sel.End = max(sel.Start, scope.Start), min(sel.End, scope.End)
	if ok, err := q.chooseSeries(ctx, &sel, field, scope.Selectors, labels); !ok {
		return nil, false, err
	}
	tags := slices.DeleteFunc(slices.Clone(q.Keys), func(key string) bool { return !slices.Contains(spec.By, key) })
	rows, err := q.session.fold(ctx, sel, []string{field}, fold.Spec{Windows: spec.Windows, Reducers: []fold.Reducer{{Op: fold.Rises}}, By: sel.groupLabels(tags)})
	for i := range rows {
		rows[i].Series.Name = names[0]
	}
	return slices.DeleteFunc(rows, func(row fold.Row) bool { return len(row.Columns[0]) == 0 }), true, err
}

// adviseOrder adds to the refusal of a large table whose differences run backwards, which is seldom meant.
func (sub *Subquery) adviseOrder(err error, column string) error {
	_, rises := sub.inner.risingField(column)
	if !rises || !sub.inner.Descending || !cluster.Is(err, cluster.OverBudget) && !errors.Is(err, errTooManyCells) {
		return err
	}
	advised := *cluster.AsError(err)
	advised.Message += ". Under DESC, non_negative_difference() gives a counter's falls: for its rises, end the subquery with ORDER BY time ASC"
	return &advised
}

// risingField returns the stored field of which a column is all the non-negative differences.
func (q *Statement) risingField(column string) (string, bool) {
	at := slices.Index(q.List.Columns[1:], column)
	if at < 0 || len(q.List.Formulas[at]) != 1 || q.Sel.Over != nil || q.Paging != (Paging{}) || q.Fill.Option != FillNull && len(q.List.Inputs) > 1 {
		return "", false
	}
	in := &q.List.Inputs[int(q.List.Formulas[at][0].Number)]
	return in.Name, in.Reducer == AllPoints && len(in.Stages) == 1 && in.Stages[0].rises && !series.IsText(in.Name)
}

// chooseSeries narrows sel to the series of a field whose groups the outer statement takes, by its selectors and their filter.
// It reports false if a group has several series, or if the filter would take other series than it does groups.
func (q *Statement) chooseSeries(ctx context.Context, sel *Selection, field string, selectors []string, filter Filter) (bool, error) {
	outer, err := parseSelectors(selectors)
	if err != nil {
		return false, err
	}
	stored, err := parseSelectors(filter.And(OneOf([]string{field})).Selectors())
	if err != nil {
		return false, err
	}
	ofField := *sel
	ofField.Labels = sel.Labels.And(OneOf([]string{field}))
	all, err := q.session.List(ctx, ofField, chart.Reduction{})
	seen, takesAll, agrees := map[series.Device]bool{}, true, true
	for _, s := range slices.DeleteFunc(all, func(s series.Series) bool { return s.Name != field }) {
		labels := maps.Collect(series.Labels(s.Device))
		maps.DeleteFunc(labels, func(key, _ string) bool { return !slices.Contains(q.Keys, key) })
		labels[series.MeasurementLabel] = NameOf(s, series.MeasurementLabel)
		group := series.NewDevice(labels)
		matches := func(sel selector.Selector) bool {
			return slices.ContainsFunc(q.List.Columns[1:], func(name string) bool { return sel.Matches(series.Series{Name: name, Device: group}) })
		}
		if seen[group] {
			return false, nil
		}
		taken := slices.ContainsFunc(outer, matches)
		seen[group], takesAll = true, takesAll && taken
		agrees = agrees && taken == slices.ContainsFunc(stored, func(sel selector.Selector) bool { return sel.Matches(s) })
	}
	if err != nil || takesAll {
		return err == nil, err
	}
	sel.Labels = sel.Labels.And(filter)
	return agrees && len(sel.Labels) <= maxAlternatives, nil
}
