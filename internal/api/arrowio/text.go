package arrowio

import (
	"errors"
	"math"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

const (
	textType = "text"
	// staleType is that of a row of stale markers, whose values are zeros.
	staleType = "stale"
	// batchTextBytes is how many bytes of strings end a row, and a record batch.
	batchTextBytes = 1 << 20
)

// textLists is a column of lists of strings.
type textLists struct {
	offsets []int32
	strings lists[byte]
}

func (l *textLists) reset() {
	l.offsets = append(l.offsets[:0], 0)
	l.strings.reset()
}

func (l *textLists) add(all []string) {
	for _, s := range all {
		l.strings.add([]byte(s))
	}
	l.offsets = append(l.offsets, int32(l.strings.len()))
}

func (l *textLists) data() arrow.ArrayData {
	return newData(textList, len(l.offsets)-1, [][]byte{arrow.GetBytes(l.offsets)}, text(&l.strings))
}

// WriteText is WriteTyped for a field's text. It needs Header.Text.
func (w *Writer) WriteText(s series.Series, t []int64, all []string) error {
	if len(t) != len(all) || !w.header.Text {
		return errors.New("times and strings differ in number, or the stream has no column for text")
	}
	for len(t) > 0 {
		n := 0
		for bytes := 0; n < min(len(t), maxRowPoints) && bytes < batchTextBytes; n++ {
			bytes += len(all[n])
		}
		if err := w.writeRow(&chart.Line{Series: s, T: t[:n], Text: all[:n]}, series.Float); err != nil {
			return err
		}
		t, all = t[n:], all[n:]
	}
	return nil
}

// strings returns the current row's, in the batch's own memory, or nil if it has none.
func (r *Reader) strings() ([]string, error) {
	if !r.Header.Text || r.column(colText).IsNull(r.row) {
		return nil, nil
	}
	const headerBytes = 16
	column := r.column(colText).(array.ListLike)
	from, to := column.ValueOffsets(r.row)
	if from >= to {
		return nil, nil
	}
	items := column.ListValues()
	if from < 0 || to > int64(items.Len()) {
		return nil, errors.New("damaged Arrow stream: a list of strings lies outside its column")
	}
	if more := to - from - int64(cap(r.texts)); more > 0 && !r.messages.use(headerBytes*more) {
		return nil, r.messages.err
	}
	r.texts = r.texts[:0]
	for i := int(from); i < int(to); i++ {
		if items.IsNull(i) {
			return nil, errors.New("an Arrow column of strings has nulls: leave those points out")
		}
		r.texts = append(r.texts, textAt(items, i))
		r.spelt += int64(len(textAt(items, i)))
	}
	return r.texts, nil
}

func isTextRow(row chart.Row) bool { return series.IsText(row.Series.Name) }

// typesOf returns a column that says "number" or "text" for each row.
func typesOf(rows []chart.Row) arrow.ArrayData {
	var types lists[byte]
	types.reset()
	for _, row := range rows {
		if isTextRow(row) {
			types.add([]byte(textType))
		} else {
			types.add([]byte("number"))
		}
	}
	return text(&types)
}

// numberRows returns the rows with those of text emptied.
func numberRows(rows []chart.Row) []chart.Row {
	rows = slices.Clone(rows)
	for i := range rows {
		if isTextRow(rows[i]) {
			rows[i].To = rows[i].From
		}
	}
	return rows
}

// spelt returns the strings of a column, with an empty list for each row of numbers, and an empty string for no value.
func spelt(column []float64, rows []chart.Row, book *spell.Book) arrow.ArrayData {
	all, bytes := make([][]string, len(rows)), 0
	for k, row := range rows {
		for i := row.From; isTextRow(row) && i < row.To; i++ {
			var s string
			if !math.IsInf(column[i], 0) {
				s, _ = book.String(column[i]) // the gateway has checked
			}
			all[k], bytes = append(all[k], s), bytes+len(s)
		}
	}
	var out textLists
	out.reset()
	out.strings.items = make([]byte, 0, bytes) // the gateway has reserved one copy
	for _, some := range all {
		out.add(some)
	}
	return out.data()
}
