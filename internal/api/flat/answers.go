package flat

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// Table is a view of an answer. It has a Block for each of its Series, and no labels until the caller sets them.
type Table struct {
	Layout
	Series []series.Series
	Block  func(i int) *Block
}

// Write writes all its blocks, and closes w.
func (t *Table) Write(w Writer) error {
	for i := range t.Series {
		if err := w.Write(t.Block(i)); err != nil {
			return err
		}
	}
	return w.Close()
}

func timeColumn(name string, times []int64) Column {
	return Column{Name: name, Kind: Time, Whole: !slices.ContainsFunc(times, func(t int64) bool { return t%1e9 != 0 })}
}

// OfChart has the columns time and value. It leaves out gaps and neighbours.
func OfChart(a *chart.Answer) *Table {
	t := &Table{Layout: Layout{Snapshot: a.Snapshot, Columns: []Column{timeColumn("time", nil), {Name: "value"}}}}
	for i := range a.Lines {
		if t.Series = append(t.Series, a.Lines[i].Series); t.Columns[0].Whole {
			t.Columns[0] = timeColumn("time", a.Lines[i].T)
		}
	}
	t.Block = func(i int) *Block {
		line := &a.Lines[i]
		return &Block{line.Series, len(line.T), []Cells{{Integers: line.T}, {Floats: line.V}}}
	}
	return t
}

// ofRows also reports whether some row is of text.
func ofRows(snapshot string, rows []chart.Row) (t *Table, hasText bool) {
	t = &Table{Layout: Layout{Snapshot: snapshot}, Series: make([]series.Series, len(rows))}
	for i, row := range rows {
		t.Series[i], hasText = row.Series, hasText || series.IsText(row.Series.Name)
	}
	return t, hasText
}

// OfAggregates has time or bin, and a column for each function. One that picks a point also has its time, and first and last their
// text, if the answer has any or is WithText.
func OfAggregates(a *chart.Aggregates) *Table {
	t, hasText := ofRows(a.Snapshot, a.Rows)
	var cellsOf []func(chart.Row) Cells
	add := func(c Column, cells func(chart.Row) Cells) {
		t.Columns, cellsOf = append(t.Columns, c), append(cellsOf, cells)
	}
	if a.Binned {
		add(Column{Name: "bin", Kind: Integer}, func(r chart.Row) Cells { return Cells{Integers: a.T[r.From:r.To]} })
	} else {
		add(timeColumn("time", a.T), func(r chart.Row) Cells { // the one window of all time has no start
			return Cells{Integers: a.T[r.From:r.To], Absent: func(i int) bool { return a.T[int(r.From)+i] == math.MinInt64 }}
		})
	}
	for f := range a.Functions.All() {
		if f == chart.Count {
			add(Column{Name: f.String(), Kind: Integer}, func(r chart.Row) Cells { return Cells{Integers: a.Count[r.From:r.To]} })
			continue
		}
		values := a.Values[f]
		if f == chart.Coverage { // a number for text too
			add(Column{Name: f.String()}, func(r chart.Row) Cells { return Cells{Floats: values[r.From:r.To]} })
			continue
		}
		add(Column{Name: f.String()}, func(r chart.Row) Cells { return numbers(r, values) })
		if (a.WithText || hasText) && f.GivesText() {
			add(Column{Name: f.String() + "_text", Kind: Text}, func(r chart.Row) Cells { return texts(r, values, a.Strings) })
		}
		if f.Selects() {
			add(timeColumn(f.String()+"_time", a.Times[f]), func(r chart.Row) Cells {
				return Cells{Integers: a.Times[f][r.From:r.To], Absent: hasNone(values[r.From:r.To])}
			})
		}
	}
	t.Block = func(i int) *Block {
		row := a.Rows[i]
		b := &Block{row.Series, int(row.To - row.From), make([]Cells, len(cellsOf))}
		for c, cells := range cellsOf {
			b.Cells[c] = cells(row)
		}
		return b
	}
	return t
}

// WithTypes returns the table with a last column that says whether each row is of numbers or of text.
func (t *Table) WithTypes() *Table {
	typed := *t
	typed.Columns = append(slices.Clip(t.Columns), Column{Name: "type", Kind: Text})
	typed.Block = func(i int) *Block {
		b, kind := t.Block(i), "number"
		if series.IsText(b.Series.Name) {
			kind = "text"
		}
		b.Cells = append(b.Cells, Repeated(kind))
		return b
	}
	return &typed
}

// OfStates has start and end, or with windows time and duration_ns. Then come value, and text as in OfAggregates.
func OfStates(a *chart.States) *Table {
	t, hasText := ofRows(a.Snapshot, a.Rows)
	if t.Columns = []Column{timeColumn("start", a.From), timeColumn("end", a.To), {Name: "value"}}; a.Windowed {
		t.Columns[0].Name, t.Columns[1] = "time", Column{Name: "duration_ns", Kind: Integer}
	}
	if a.WithText || hasText {
		t.Columns = append(t.Columns, Column{Name: "text", Kind: Text})
	}
	t.Block = func(i int) *Block {
		r := a.Rows[i]
		cells := []Cells{{Integers: a.From[r.From:r.To]}, {Integers: a.To[r.From:r.To]}, numbers(r, a.V), texts(r, a.V, a.Strings)}
		return &Block{r.Series, int(r.To - r.From), cells[:len(t.Columns)]}
	}
	return t
}

func numbers(r chart.Row, values []float64) Cells {
	if series.IsText(r.Series.Name) {
		return Cells{}
	}
	return Cells{Floats: values[r.From:r.To]}
}

func texts(r chart.Row, codes []float64, book *spell.Book) Cells {
	if !series.IsText(r.Series.Name) {
		return Cells{}
	}
	cells := Cells{Texts: make([]string, r.To-r.From), Absent: hasNone(codes[r.From:r.To])}
	for i, code := range codes[r.From:r.To] {
		if !cells.Absent(i) {
			cells.Texts[i], _ = book.String(code) // the gateway has checked
		}
	}
	return cells
}

func hasNone(values []float64) func(int) bool {
	return func(i int) bool { return math.IsInf(values[i], 0) }
}
