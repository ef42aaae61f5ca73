// Package sqltest checks SQL against a real PostgreSQL 15 that holds the same rows.
package sqltest

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Table is a tree.Table in memory.
type Table struct {
	Name string
	Of   []value.Column
	Rows [][]value.Value
	// BatchRows is how many rows a scan gives at a time. By default it is 7, so that small tables have several batches.
	BatchRows int
}

// Catalog is a tree.Catalog of tables in memory.
type Catalog []*Table

func (c Catalog) Tables(context.Context) (names []string, _ error) {
	for _, t := range c {
		names = append(names, t.Name)
	}
	return names, nil
}

func (c Catalog) Table(_ context.Context, schema, name string) (tree.Table, error) {
	if i := slices.IndexFunc(c, func(t *Table) bool { return t.Name == name }); i >= 0 && (schema == "" || schema == "public") {
		return c[i], nil
	}
	return nil, nil
}

func (Catalog) Functions(string) []*tree.Function { return nil }

func (t *Table) Columns() []value.Column { return t.Of }
func (t *Table) Explain() string         { return "" }

func (t *Table) Scan(_ context.Context, columns []int) (tree.Rows, error) {
	size := t.BatchRows
	if size == 0 {
		size = 7
	}
	return &scan{left: t.Rows, columns: columns, values: make([]value.Value, size*len(columns)), batch: make([][]value.Value, size)}, nil
}

// scan uses the same memory for each batch, which shows up any node that keeps rows without copying them.
type scan struct {
	left    [][]value.Value
	columns []int
	values  []value.Value
	batch   [][]value.Value
}

func (s *scan) Next(context.Context) ([][]value.Value, error) {
	n, width := min(len(s.left), len(s.batch)), len(s.columns)
	if n == 0 {
		return nil, tree.ErrEnd
	}
	for i, row := range s.left[:n] {
		s.batch[i] = s.values[i*width : (i+1)*width]
		for k, c := range s.columns {
			s.batch[i][k] = row[c]
		}
	}
	s.left = s.left[n:]
	return s.batch[:n], nil
}

func (*scan) Close() {}

// Instants at which the clocks of some Zones change. The rows of Measurement lie around them.
var changes = []time.Time{
	time.Date(2024, 3, 31, 1, 0, 0, 0, time.UTC), // Oslo skips an hour
	time.Date(2024, 11, 3, 5, 0, 0, 0, time.UTC), // Havana repeats its midnight, and New York an hour soon after
}

// Zones are the time zones in which statements run.
var Zones = []string{"UTC", "Europe/Oslo", "America/Havana", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe"}

// Measurement makes a table that a cluster could hold: its columns are time, time_ns, the labels site and turbine,
// and the fields power, status and wind. Each row has a field, and is the only one of its turbine and microsecond.
// The numbers are multiples of 1/8, so that PostgreSQL's sums of them are exact too.
func Measurement(name string, seed uint64, rows int) *Table {
	r := rand.New(rand.NewPCG(seed, 1))
	t := &Table{Name: name, Of: []value.Column{
		{Name: "time", Type: value.Timestamptz}, {Name: "time_ns", Type: value.Int8},
		{Name: "site", Type: value.Text}, {Name: "turbine", Type: value.Text},
		{Name: "power", Type: value.Float8}, {Name: "status", Type: value.Text}, {Name: "wind", Type: value.Float8},
	}}
	north, south := value.NewText("north"), value.NewText("south")
	devices := [][]value.Value{
		{north, value.NewText("T1")}, {north, value.NewText("T2")}, {south, value.NewText("T10")}, {south, value.NewText("t_3")}, {value.Null, value.NewText("Æ4")},
	}
	sometimes := func(percent int, v value.Value) value.Value {
		if r.IntN(100) < percent {
			return v
		}
		return value.Null
	}
	taken := map[[2]int64]bool{}
	for len(t.Rows) < rows {
		step := pick(r, []time.Duration{5 * time.Minute, 30 * time.Minute, 7 * time.Hour})
		device, at := r.IntN(len(devices)), pick(r, changes).Add(step*time.Duration(r.IntN(21)-10))
		at = at.Add(pick(r, []time.Duration{0, 0, 0, 0, 1, 500, -1, 1500 * time.Millisecond}))
		fields := []value.Value{
			sometimes(80, value.NewFloat(float64(r.IntN(200)-20)/8*math.Pow(4, float64(r.IntN(2))))),
			sometimes(30, value.NewText(pick(r, []string{"ok", "Fault 7", "stopped", "ok "}))),
			sometimes(70, value.NewFloat(float64(r.IntN(24))/2)),
		}
		if key := [2]int64{int64(device), at.UnixMicro()}; !taken[key] && slices.ContainsFunc(fields, func(v value.Value) bool { return !v.IsNull() }) {
			taken[key] = true
			t.Rows = append(t.Rows, slices.Concat([]value.Value{value.NewInt(at.UnixMicro()), value.NewInt(at.UnixNano())}, devices[device], fields))
		}
	}
	return t
}

// edges has awkward values of each type.
var edges = []struct {
	value.Column
	texts []string
}{
	{value.Column{Name: "h", Type: value.Int2}, []string{"0", "1", "-3", "32767", "-32768"}},
	{value.Column{Name: "i", Type: value.Int4}, []string{"0", "1", "-1", "2", "7", "-12", "2147483647", "-2147483648"}},
	{value.Column{Name: "l", Type: value.Int8}, []string{"0", "3", "-1", "9007199254740993", "9223372036854775807", "-9223372036854775808"}},
	{value.Column{Name: "n", Type: value.Numeric}, []string{"0", "0.00", "2.5", "-3.50", "0.0001234", "9999.99995", "12345678901234567890.123", "10000"}},
	{value.Column{Name: "r", Type: value.Float4}, []string{"0", "0.1", "-2.5", "16777216", "3e38", "NaN"}},
	{value.Column{Name: "f", Type: value.Float8}, []string{"0", "-0", "0.5", "2.5", "-9.75", "0.1", "1234.5678", "1e15", "1e308", "5e-324", "NaN", "Infinity", "-Infinity"}},
	{value.Column{Name: "t", Type: value.Text}, []string{"", "a", "a_b", "Wind farm 7", " pad ", "Ærø", "12", "1.50", "a,b,,c", "line\nbreak", "50%"}},
	{value.Column{Name: "b", Type: value.Bool}, []string{"t", "f"}},
	{value.Column{Name: "z", Type: value.Timestamptz}, []string{"2024-03-31 01:00:00Z", "2024-03-30 01:30:00Z", "2024-11-03 04:30:00Z", "2024-11-03 05:30:00.123456Z", "1969-12-31 23:59:59.5Z", "2024-01-31 12:00:00Z", "2021-01-03 00:00:00Z"}},
	{value.Column{Name: "s", Type: value.Timestamp}, []string{"2024-03-31 02:30:00", "2024-11-03 00:30:00", "2024-11-03 01:30:00", "2000-02-29 23:59:59.999999", "1950-06-01 00:00:00"}},
	{value.Column{Name: "d", Type: value.Date}, []string{"2024-02-29", "2024-03-10", "2024-11-03", "1969-12-31", "2025-12-31"}},
	{value.Column{Name: "v", Type: value.Interval}, []string{"0 seconds", "1 day", "24 hours", "-1 mon 3 days", "1 year 2 mons 03:04:05.678", "-90 minutes", "10 minutes"}},
}

// Edges makes a table with a column of each type, whose values are nulls, zeros, extremes and the like.
func Edges(name string, seed uint64, rows int) *Table {
	r := rand.New(rand.NewPCG(seed, 2))
	t := &Table{Name: name, Rows: make([][]value.Value, rows)}
	for _, column := range edges {
		t.Of = append(t.Of, column.Column)
		for i := range t.Rows {
			v, err := value.ParseText(column.Type, pick(r, column.texts), nil)
			if err != nil {
				panic(err)
			}
			if r.IntN(8) == 0 {
				v = value.Null
			}
			t.Rows[i] = append(t.Rows[i], v)
		}
	}
	return t
}

func pick[T any](r *rand.Rand, choices []T) T { return choices[r.IntN(len(choices))] }
