package influxql

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/series"
)

// maxCells bounds the raw points and aggregates of one request, which fill() can make from nothing.
const maxCells = 2 << 20

var errTooManyCells = refuse("the answer would have over %d values: choose longer windows, a shorter range, fewer series or fill(none)", maxCells)

func (s *session) spend(rows, columns int) error {
	if rows*columns > maxCells-s.cells {
		return errTooManyCells
	}
	s.cells += rows * columns
	return nil
}

// maxTags bounds the tags of one request's groups. Each group has every key of GROUP BY, if only with an empty value.
const maxTags = 1 << 19

func (s *session) spendTags(groups, keys int) error {
	if groups*keys > maxTags-s.tags {
		return refuse("the answer's groups would have over %d tags in all: GROUP BY fewer tags, or choose fewer series", maxTags)
	}
	s.tags += groups * keys
	return nil
}

// tableSelect is a SELECT that InfluxDB has too: of raw points or of aggregates, with one table for each group.
type tableSelect struct {
	session    *session
	st         *ql.SelectStatement // expanded, and without time()
	list       *selectList
	interval   interval
	keys       []string // of GROUP BY
	sel        selection
	descending bool
}

func (s *session) selectTables(ctx context.Context, st *ql.SelectStatement, sel selection) ([]table, error) {
	q := &tableSelect{session: s, sel: sel, descending: !st.TimeAscending()}
	var err error
	q.interval, err = takeInterval(st, s.now)
	if err != nil {
		return nil, err
	}
	if _, err := parseGrouping(st.Dimensions); err != nil {
		return nil, err
	}
	q.st, err = s.expand(ctx, st)
	if err != nil {
		return nil, err
	}
	q.list, err = parseSelectList(q.st)
	if err != nil {
		return nil, err
	}
	groups, err := parseGrouping(q.st.Dimensions)
	if err != nil {
		return nil, err
	}
	q.keys = groups.expand(nil)
	if st.IsRawQuery {
		return s.selectRaw(ctx, q)
	}
	return s.selectAggregates(ctx, q)
}

// tabulate sorts members into groups by their series, and makes a table from the inputs of each.
func tabulate[M any](q *tableSelect, members []M, seriesOf func(M) series.Series, inputsOf func([]M) ([]int64, []cells, error)) ([]table, error) {
	groups, keys := map[string][]M{}, map[string][]string{}
	for _, m := range members {
		s := seriesOf(m)
		key := []string{nameOf(s, measurementLabel)}
		for _, tag := range q.keys {
			key = append(key, series.Value(s.Device, tag))
		}
		id := strings.Join(key, "\xff")
		if groups[id] == nil {
			if err := q.session.spendTags(1, len(q.keys)); err != nil {
				return nil, err
			}
		}
		groups[id], keys[id] = append(groups[id], m), key
	}
	ids := slices.SortedFunc(maps.Keys(keys), func(a, b string) int { return slices.Compare(keys[a], keys[b]) })
	var tables []table
	columns := q.st.ColumnNames()
	for from, to := 0, 0; from < len(ids); from = to { // SLIMIT counts within a measurement
		for to < len(ids) && keys[ids[to]][0] == keys[ids[from]][0] {
			to++
		}
		for _, id := range page(ids[from:to], q.st.SOffset, q.st.SLimit) {
			t, inputs, err := inputsOf(groups[id])
			if err == nil {
				err = q.session.spend(len(t), max(0, len(columns)-1-len(inputs)))
			}
			if err != nil {
				return nil, err
			}
			if len(t) == 0 {
				continue
			}
			tb := table{Name: keys[id][0], Tags: map[string]string{}, Columns: columns, zone: cmp.Or(q.st.Location, time.UTC)}
			for i, tag := range q.keys {
				tb.Tags[tag] = keys[id][1+i]
			}
			tb.t, tb.cells = t, q.list.evaluate(inputs, len(t))
			tables = append(tables, tb)
		}
	}
	if q.descending {
		slices.Reverse(tables)
	}
	return tables, nil
}
