package arrowio

import (
	"io"
	"math"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/shardline/shardline/internal/model/chart"
)

// WriteAggregates writes a row for each series: its name, its labels, and a list for each member of the JSON answer.
func WriteAggregates(w io.Writer, a *chart.Aggregates) error {
	header := Header{Snapshot: a.Snapshot, Start: a.Start, End: a.End}
	hasText := a.WithText || slices.ContainsFunc(a.Rows, isTextRow)
	return writeRows(w, header, a.Rows, func(rows []chart.Row, add func(string, arrow.ArrayData)) { addAggregates(a, hasText, rows, add) })
}

// listColumns adds the columns of some rows that follow their names and labels.
type listColumns func(rows []chart.Row, add func(name string, data arrow.ArrayData))

func writeRows(w io.Writer, header Header, rows []chart.Row, others listColumns) error {
	metadata := header.schema().Metadata()
	described, _ := rowColumns(nil, others)
	schema := arrow.NewSchema(described, &metadata)
	out := ipc.NewWriter(w, ipc.WithSchema(schema))
	for rest := rows; len(rest) > 0; {
		n := 0
		for windows := int32(0); n < min(len(rest), batchRows) && windows < batchPoints; n++ {
			windows += rest[n].To - rest[n].From
		}
		_, columns := rowColumns(rest[:n], others)
		if err := out.Write(array.NewRecordBatch(schema, columns, int64(n))); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return out.Close()
}

func rowColumns(rows []chart.Row, others listColumns) (described []arrow.Field, columns []arrow.Array) {
	add := func(name string, data arrow.ArrayData) {
		described, columns = append(described, arrow.Field{Name: name, Type: data.DataType()}), append(columns, array.MakeFromData(data))
	}
	var names pending
	names.reset()
	for _, row := range rows {
		names.addSeries(row.Series)
	}
	add(fields[colName].Name, text(&names.names))
	add(fields[colLabels].Name, names.labels())
	others(rows, add)
	return described, columns
}

func addAggregates(a *chart.Aggregates, hasText bool, rows []chart.Row, add func(string, arrow.ArrayData)) {
	integers := arrow.ListOf(arrow.PrimitiveTypes.Int64)
	if a.Binned {
		add("bin", list(integers, gather(a.T, rows)))
	} else {
		add("t", list(timeList, gather(a.T, rows)))
	}
	for f := range a.Functions.All() {
		if f == chart.Count {
			add(f.String(), list(integers, gather(a.Count, rows)))
			continue
		}
		withNumbers := rows
		if f.GivesText() {
			withNumbers = numberRows(rows)
		}
		numbers := gather(a.Values[f], withNumbers)
		add(f.String(), whereFinite(valueList, numbers, numbers))
		if f.Selects() {
			add(f.String()+"_t", whereFinite(timeList, gather(a.Times[f], rows), gather(a.Values[f], rows)))
		}
		if hasText && f.GivesText() {
			add(f.String()+"_text", spelt(a.Values[f], rows, a.Strings))
		}
	}
	if a.Functions&^chart.SetOf(chart.Count, chart.Coverage) == 0 { // no other column tells a field's text from its numbers
		add("type", typesOf(rows))
	}
}

// whereFinite returns lists that have null in the place of each infinite value.
func whereFinite[T int64 | float64](typ *arrow.ListType, l *lists[T], values *lists[float64]) arrow.ArrayData {
	items := withNulls(typ.Elem(), l.items, func(i int) bool { return !math.IsInf(values.items[i], 0) })
	return newData(typ, l.len(), [][]byte{arrow.GetBytes(l.offsets)}, items)
}

func gather[T int64 | float64](column []T, rows []chart.Row) *lists[T] {
	windows := 0
	for _, row := range rows {
		windows += int(row.To - row.From)
	}
	l := &lists[T]{offsets: make([]int32, 1, 1+len(rows)), items: make([]T, 0, windows)}
	for _, row := range rows {
		l.add(column[row.From:row.To])
	}
	return l
}

func withNulls[T int64 | float64](typ arrow.DataType, items []T, valid func(i int) bool) arrow.ArrayData {
	bits, nulls := make([]byte, (len(items)+7)/8), 0
	for i := range items {
		if valid(i) {
			bitutil.SetBit(bits, i)
		} else {
			nulls++
		}
	}
	return array.NewData(typ, len(items), []*memory.Buffer{memory.NewBufferBytes(bits), memory.NewBufferBytes(arrow.GetBytes(items))}, nil, nulls, 0)
}
