package plan

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

// Statement is a statement of raw points or of aggregates, with one table for each group.
type Statement struct {
	Sel      Selection
	List     *Outputs
	Interval Interval
	Keys     []string // the tags that make the groups, sorted
	Layout

	session *Session
	leftOut func(series.Series) bool // by its paging
	outer   *[2]int64                // the range of the statement that it is a subquery of
}

// Layout says which rows and groups a statement shows, and how.
type Layout struct {
	Fill       Filling
	Zone       *time.Location // may be nil
	Descending bool
	Paging     Paging
}

// Paging counts the rows of each group, and the groups of each measurement. A limit of zero is none.
type Paging struct{ Offset, Limit, GroupOffset, GroupLimit int }

// Tables returns the answer to a statement.
func (s *Session) Tables(ctx context.Context, q *Statement) ([]Table, error) {
	q.session = s
	return q.run(ctx)
}

func (q *Statement) run(ctx context.Context) (_ []Table, err error) {
	q.leftOut, err = q.session.limitGroups(ctx, q.Paging, q.Sel, q.Keys)
	switch {
	case err != nil || len(q.List.Formulas) == 0: // a wildcard may match nothing
		return nil, err
	case q.List.Functions == 0:
		return q.session.selectRaw(ctx, q)
	}
	return q.session.selectAggregates(ctx, q)
}

// group is what falls in one table.
type group[M any] struct {
	key     []string // the measurement, and the values of GROUP BY's tags
	members []M
}

// groups holds a statement's groups by their joined keys.
type groups[M any] map[string]*group[M]

// of returns the group of a series, or nil if SLIMIT leaves it out.
func (all groups[M]) of(q *Statement, s series.Series) (*group[M], error) {
	if q.leftOut(s) {
		return nil, nil
	}
	key := []string{NameOf(s, series.MeasurementLabel)}
	for _, tag := range q.Keys {
		key = append(key, series.Value(s.Device, tag))
	}
	id := strings.Join(key, "\xff")
	if all[id] == nil {
		if err := q.session.spendTags(1, len(q.Keys)); err != nil {
			return nil, err
		}
		all[id] = &group[M]{key: key}
	}
	return all[id], nil
}

// frame is the rows of one group, as a column for each input.
type frame struct {
	t       []int64
	inputs  []Cells
	devices []int // of raw rows: the place of each one's device in origins
	origins []series.Device
}

// tables makes a table from the inputs of each group.
func (all groups[M]) tables(q *Statement, frameOf func([]M) (frame, error)) ([]Table, error) {
	var tables []Table
	columns := q.List.Columns
	for _, g := range slices.SortedFunc(maps.Values(all), func(a, b *group[M]) int { return slices.Compare(a.key, b.key) }) {
		rows, err := frameOf(g.members)
		t, inputs := rows.t, rows.inputs
		if err == nil {
			err = q.session.spend(len(t), max(0, len(columns)-1-len(inputs)))
		}
		for i := 0; i < len(q.List.Formulas) && err == nil; i++ {
			err = q.session.spendWork(len(t), q.List.Formulas[i].Nanos())
		}
		if err != nil {
			return nil, err
		}
		g.members = nil
		if len(t) == 0 {
			continue
		}
		tb := Table{Name: g.key[0], Tags: map[string]string{}, Columns: columns, Zone: cmp.Or(q.Zone, time.UTC)}
		for i, tag := range q.Keys {
			tb.Tags[tag] = g.key[1+i]
		}
		tb.T, tb.Cells = t, q.List.evaluate(inputs, len(t))
		for i := range tb.Cells {
			if q.List.GivesText(i) {
				tb.Cells[i].Strings = &q.session.store.strings
			}
			tb.Cells[i].text = q.textBeside(i, inputs)
		}
		if q.outer != nil {
			tb.devices, tb.origins = rows.devices, rows.origins
		}
		tables = append(tables, tb)
	}
	if q.Descending {
		slices.Reverse(tables)
	}
	return tables, nil
}
