package plan

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Subquery is a statement whose tables are another's series. Each column is a field, and their tags and columns of text are labels.
type Subquery struct {
	inner   *Statement
	Mark    string                          // if not empty, a field that every row has
	found   map[[2]int64][]fold.Series      // by the outer range
	origins map[series.Device]series.Device // see Table.device
	// tangled says that some rows share a time, and are of no one device.
	tangled bool
}

// choose returns the series that a scope's selectors match. The subquery reads only its range, but as in InfluxDB all its
// rows count, even one for a window that begins earlier.
func (sub *Subquery) choose(ctx context.Context, texts []string, start, end int64) ([]fold.Series, error) {
	all, known := sub.found[[2]int64{start, end}]
	if !known {
		q := *sub.inner
		q.Sel.Start, q.Sel.End, q.outer = max(q.Sel.Start, start), min(q.Sel.End, end), &[2]int64{start, end}
		tables, err := q.run(ctx)
		if err != nil {
			return nil, err
		}
		for i := range tables {
			found, tangled := tables[i].series(q.Descending, sub.Mark, sub.origins)
			all, sub.tangled = append(all, found...), sub.tangled || tangled
		}
		sub.found[[2]int64{start, end}] = all
	}
	selectors, err := parseSelectors(texts)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(all), func(s fold.Series) bool {
		return !slices.ContainsFunc(selectors, func(sel selector.Selector) bool { return sel.Matches(s.Series) })
	}), nil
}

func (sub *Subquery) list(ctx context.Context, scope *chart.Scope, reduce chart.Reduction) (names []series.Series, err error) {
	found, err := sub.choose(ctx, scope.Selectors, scope.Start, scope.End)
	for _, s := range found {
		names = append(names, s.Series)
	}
	return reduce.Apply(nil, names), err
}

// NewSubquery returns that of a statement.
func (s *Session) NewSubquery(inner *Statement) *Subquery {
	inner.session = s
	return &Subquery{inner: inner, found: map[[2]int64][]fold.Series{}, origins: map[series.Device]series.Device{}}
}

// Numbers says of each column whether it has numbers, and not text.
func (sub *Subquery) Numbers() map[string]bool {
	known, list := map[string]bool{}, sub.inner.List
	for i, name := range list.Columns[1:] {
		f := list.Formulas[i]
		known[name] = len(f) > 1 || !list.Inputs[int(f[0].Number)].Tag
	}
	return known
}

func parseSelectors(texts []string) ([]selector.Selector, error) {
	selectors, err := selector.ParseAll(texts)
	if err != nil {
		return nil, refuse("WHERE: %v", err)
	}
	return selectors, nil
}
