package influxql

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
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

// maxWork bounds about how long one request's formulas and stages take at the gateway.
const maxWork = 5 * time.Second

func (s *session) spendWork(rows int, nanos int64) error {
	if s.work += time.Duration(int64(rows) * nanos); s.work > maxWork {
		return refuse("the functions would take over %v on so many values: choose longer windows, a shorter range or fewer series", maxWork)
	}
	return nil
}

// maxPicks bounds the points of one request's samples, at 16 bytes each. Each line counts as linePicks more.
const maxPicks, linePicks = chart.BudgetBytes / 16, 16

func (s *session) spendPicks(lines []chart.Line) error {
	picks := s.picks
	for i := range lines {
		picks += linePicks + len(lines[i].T) + len(lines[i].Gaps)
	}
	if picks > maxPicks {
		return refuse("the request's samples would have over %d points in all: ask for fewer, or send the statements apart", maxPicks)
	}
	s.picks = picks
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
	keys       []string                 // of GROUP BY
	leftOut    func(series.Series) bool // by SLIMIT
	sel        selection
	descending bool
	outer      *[2]int64 // the range of the statement that it is a subquery of
}

// planTables takes the windows that the statement has unless it names its own.
func (s *session) planTables(ctx context.Context, st *ql.SelectStatement, sel selection, windows interval) (*tableSelect, error) {
	q := &tableSelect{session: s, sel: sel, descending: !st.TimeAscending()}
	own, err := takeInterval(st, s.now)
	if err != nil {
		return nil, err
	}
	q.interval = cmp.Or(own, windows)
	if _, err := parseGrouping(st.Dimensions); err != nil {
		return nil, err
	}
	q.st, err = s.expand(ctx, st, sel.lookingBack(st, int64(q.interval.every)))
	if err != nil {
		return nil, err
	}
	q.list, err = parseSelectList(q.st, q.interval, sel.from.integers())
	if err != nil {
		return nil, err
	}
	by, err := parseGrouping(q.st.Dimensions)
	q.keys = by.expand(nil)
	return q, err
}

func (q *tableSelect) run(ctx context.Context) (_ []table, err error) {
	q.leftOut, err = q.session.limitGroups(ctx, q.st, q.sel, q.keys)
	switch {
	case err != nil || len(q.st.Fields) == 0: // a wildcard may match nothing
		return nil, err
	case q.list.functions == 0:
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
func (all groups[M]) of(q *tableSelect, s series.Series) (*group[M], error) {
	if q.leftOut(s) {
		return nil, nil
	}
	key := []string{nameOf(s, measurementLabel)}
	for _, tag := range q.keys {
		key = append(key, series.Value(s.Device, tag))
	}
	id := strings.Join(key, "\xff")
	if all[id] == nil {
		if err := q.session.spendTags(1, len(q.keys)); err != nil {
			return nil, err
		}
		all[id] = &group[M]{key: key}
	}
	return all[id], nil
}

// frame is the rows of one group, as a column for each input.
type frame struct {
	t       []int64
	inputs  []cells
	devices []int // of raw rows: the place of each one's device in origins
	origins []series.Device
}

// tables makes a table from the inputs of each group.
func (all groups[M]) tables(q *tableSelect, frameOf func([]M) (frame, error)) ([]table, error) {
	var tables []table
	columns := q.st.ColumnNames()
	for _, g := range slices.SortedFunc(maps.Values(all), func(a, b *group[M]) int { return slices.Compare(a.key, b.key) }) {
		rows, err := frameOf(g.members)
		t, inputs := rows.t, rows.inputs
		if err == nil {
			err = q.session.spend(len(t), max(0, len(columns)-1-len(inputs)))
		}
		for i := 0; i < len(q.list.formulas) && err == nil; i++ {
			err = q.session.spendWork(len(t), q.list.formulas[i].Nanos())
		}
		if err != nil {
			return nil, err
		}
		g.members = nil
		if len(t) == 0 {
			continue
		}
		tb := table{Name: g.key[0], Tags: map[string]string{}, Columns: columns, zone: cmp.Or(q.st.Location, time.UTC)}
		for i, tag := range q.keys {
			tb.Tags[tag] = g.key[1+i]
		}
		tb.t, tb.cells = t, q.list.evaluate(inputs, len(t))
		if q.outer != nil {
			tb.devices, tb.origins = rows.devices, rows.origins
		}
		tables = append(tables, tb)
	}
	if q.descending {
		slices.Reverse(tables)
	}
	return tables, nil
}
