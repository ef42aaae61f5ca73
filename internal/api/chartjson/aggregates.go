package chartjson

import (
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// flushBytes is about how much text is written at a time.
const flushBytes = 128 << 10

type aggregateWriter struct {
	to   io.Writer
	text []byte
	err  error
	step int // how many items of the row at hand go between two flushes
}

// WriteAggregates writes an answer. It stops at the first error.
func WriteAggregates(w io.Writer, a *chart.Aggregates) error {
	out := &aggregateWriter{to: w, text: appendHeader(nil, a.Snapshot, a.Start, a.End, 0)}
	functions := slices.Collect(a.Functions.All())
	key := "t"
	if a.Binned {
		key = "bin"
	}
	return out.writeRows(a.Rows, func(row *chart.Row) {
		writeColumn(out, key, "", a.T[row.From:row.To], appendTimes)
		for _, f := range functions {
			if f == chart.Count {
				writeColumn(out, f.String(), "", a.Count[row.From:row.To], appendTimes)
				continue
			}
			values := a.Values[f][row.From:row.To]
			if f == chart.Coverage { // a number for text too
				writeColumn(out, f.String(), "", values, appendValues)
				continue
			}
			if writeColumn(out, f.String(), "", values, valuesOf(row, a.Strings)); !f.Selects() {
				continue
			}
			writeColumn(out, f.String(), "_t", a.Times[f][row.From:row.To], func(dst []byte, times []int64) []byte {
				dst, values = appendOrNull(dst, times, values[:len(times)], appendTimes), values[len(times):]
				return dst
			})
		}
	})
}

// writeRows ends an answer with an object for each row, which has its series and some columns.
func (w *aggregateWriter) writeRows(rows []chart.Row, columns func(*chart.Row)) error {
	for i := 0; i < len(rows) && w.err == nil; i++ {
		if i > 0 {
			w.text = append(w.text, ',')
		}
		w.text = AppendSeries(append(w.text, '{'), rows[i].Series)
		if w.step = 4096; series.IsText(rows[i].Series.Name) {
			w.step = flushBytes / (6 * spell.MaxBytes) // an escape takes six bytes
		}
		columns(&rows[i])
		w.text = append(w.text, '}')
		w.flush(flushBytes)
	}
	w.text = append(w.text, "]}\n"...)
	w.flush(0)
	return w.err
}

func (w *aggregateWriter) flush(least int) {
	if len(w.text) < least {
		return
	}
	if w.err == nil {
		_, w.err = w.to.Write(w.text)
	}
	w.text = w.text[:0]
}

func writeColumn[T any](w *aggregateWriter, name, suffix string, items []T, each func([]byte, []T) []byte) {
	w.text = append(append(append(append(w.text, `,"`...), name...), suffix...), `":[`...)
	for from := 0; from < len(items) && w.err == nil; from += w.step {
		w.text = appendList(w.text, items, from, from+w.step, each)
		w.flush(flushBytes)
	}
	w.text = append(w.text, ']')
}

// valuesOf returns what appends a row's numbers or strings.
func valuesOf(row *chart.Row, book *spell.Book) func([]byte, []float64) []byte {
	each := appendValues
	if series.IsText(row.Series.Name) {
		each = func(dst []byte, codes []float64) []byte {
			for _, code := range codes {
				s, _ := book.String(code) // the gateway has checked
				dst = append(appendString(dst, s), ',')
			}
			return dst
		}
	}
	return func(dst []byte, values []float64) []byte { return appendOrNull(dst, values, values, each) }
}

// appendOrNull appends null for the items whose values are infinite.
func appendOrNull[T any](dst []byte, items []T, values []float64, each func([]byte, []T) []byte) []byte {
	for {
		i := slices.IndexFunc(values, func(v float64) bool { return math.IsInf(v, 0) })
		if i < 0 {
			return each(dst, items)
		}
		dst, items, values = append(each(dst, items[:i]), "null,"...), items[i+1:], values[i+1:]
	}
}

func appendHeader(dst []byte, snapshot string, start, end int64, step uint64) []byte {
	dst = appendString(append(dst, `{"snapshot":`...), snapshot)
	dst = strconv.AppendInt(append(dst, `,"start":`...), start, 10)
	dst = strconv.AppendInt(append(dst, `,"end":`...), end, 10)
	if step != 0 {
		dst = strconv.AppendUint(append(dst, `,"step":`...), step, 10)
	}
	return append(dst, `,"series":[`...)
}
