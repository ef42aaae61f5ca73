package arrowio

import (
	"errors"
	"io"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// A record batch is sent once it has this many points or rows, so that it is still in the CPU's cache.
const (
	batchPoints = 32 << 10
	batchRows   = 1 << 10
	// maxRowPoints is the longest row that WritePoints makes.
	maxRowPoints = 256 << 10
)

// Writer writes a stream. It keeps none of the slices that it is given.
type Writer struct {
	ipc    *ipc.Writer
	held   *holdback // nil but for an answer
	header Header
	schema *arrow.Schema
	*pending
}

// pending is the record batch being filled.
type pending struct {
	names, types, labelNames, labelValues lists[byte]
	labelOffsets                          []int32
	t, gapT                               lists[int64]
	v, gapV                               lists[float64]
	rawPoints                             []int64
	texts                                 textLists
	before, after                         []*chart.Point
}

var pendingPool = sync.Pool{New: func() any { return new(pending) }}

// NewWriter returns a Writer. It writes nothing yet.
func NewWriter(w io.Writer, h Header) *Writer {
	out := &Writer{header: h, schema: h.schema(), pending: pendingPool.Get().(*pending)}
	out.ipc = ipc.NewWriter(w, ipc.WithSchema(out.schema))
	out.reset()
	return out
}

// NewAnswerWriter is NewWriter for a stream that any library may read. Until it is closed it is never between two batches.
func NewAnswerWriter(w io.Writer, h Header) *Writer {
	held := &holdback{to: w}
	out := NewWriter(held, h)
	out.held = held
	return out
}

// WritePoints is WriteTyped for floats.
func (w *Writer) WritePoints(s series.Series, t []int64, v []float64) error {
	return w.WriteTyped(s, series.Float, t, v)
}

// WriteTyped writes raw points of a series, and with Header.Types their type. A long column becomes several rows.
func (w *Writer) WriteTyped(s series.Series, as series.Type, t []int64, v []float64) error {
	if len(t) != len(v) {
		return errors.New("times and values differ in number")
	}
	for len(t) > maxRowPoints {
		if err := w.writeRow(&chart.Line{Series: s, T: t[:maxRowPoints], V: v[:maxRowPoints]}, as); err != nil {
			return err
		}
		t, v = t[maxRowPoints:], v[maxRowPoints:]
	}
	return w.writeRow(&chart.Line{Series: s, T: t, V: v}, as)
}

// WriteLine writes one row.
func (w *Writer) WriteLine(line *chart.Line) error { return w.writeRow(line, series.Float) }

func (w *Writer) writeRow(line *chart.Line, as series.Type) error {
	if w.texts.add(line.Text); line.Text != nil {
		w.types.add([]byte(textType))
	} else if series.IsStale(line.Series.Name) {
		w.types.add([]byte(staleType))
	} else {
		w.types.add([]byte(as.String()))
	}
	w.addSeries(line.Series)
	w.before, w.after = append(w.before, line.Before), append(w.after, line.After)
	w.t.add(line.T)
	w.v.add(line.V)
	w.rawPoints = append(w.rawPoints, line.RawPoints)
	for _, gap := range line.Gaps {
		w.gapT.items = append(w.gapT.items, gap.BeforeT, gap.AfterT)
		w.gapV.items = append(w.gapV.items, gap.BeforeV, gap.AfterV)
	}
	w.gapT.add(nil)
	w.gapV.add(nil)
	if len(w.t.items)+len(w.gapT.items) >= batchPoints || w.names.len() >= batchRows || len(w.texts.strings.items) >= batchTextBytes {
		return w.Flush()
	}
	return nil
}

// Flush sends the rows written so far.
func (w *Writer) Flush() error {
	rows := w.names.len()
	if rows == 0 {
		return nil
	}
	data := [columnCount]arrow.ArrayData{
		colName:      text(&w.names),
		colLabels:    w.labels(),
		colT:         list(timeList, &w.t),
		colV:         list(valueList, &w.v),
		colRawPoints: newData(arrow.PrimitiveTypes.Int64, rows, [][]byte{arrow.GetBytes(w.rawPoints)}),
		colGapT:      list(timeList, &w.gapT),
		colGapV:      list(valueList, &w.gapV),
		colType:      text(&w.types),
		colText:      w.texts.data(),
	}
	var columns []arrow.Array
	for _, one := range columnsOf(w.header, &data) {
		columns = append(columns, array.MakeFromData(one))
	}
	if w.header.Neighbours {
		columns = appendPointColumns(appendPointColumns(columns, w.before), w.after)
	}
	defer w.reset()
	return w.ipc.Write(array.NewRecordBatch(w.schema, columns, int64(rows)))
}

// Close sends the remaining rows and the end-of-stream marker. It must be the last call.
func (w *Writer) Close() error {
	if w.pending == nil {
		return nil
	}
	err := w.Flush()
	pendingPool.Put(w.pending)
	w.pending = nil
	if err != nil {
		return err
	}
	if err := w.ipc.Close(); err != nil || w.held == nil {
		return err
	}
	return w.held.release()
}

func (p *pending) reset() {
	for _, l := range []interface{ reset() }{&p.names, &p.types, &p.labelNames, &p.labelValues, &p.t, &p.v, &p.gapT, &p.gapV, &p.texts} {
		l.reset()
	}
	p.labelOffsets, p.rawPoints = append(p.labelOffsets[:0], 0), p.rawPoints[:0]
	p.before, p.after = p.before[:0], p.after[:0]
}

func (p *pending) addSeries(s series.Series) {
	p.names.add([]byte(series.Field(s.Name)))
	for name, value := range series.Labels(s.Device) {
		p.labelNames.add([]byte(name))
		p.labelValues.add([]byte(value))
	}
	p.labelOffsets = append(p.labelOffsets, int32(p.labelNames.len()))
}

func (p *pending) labels() arrow.ArrayData {
	typ := fields[colLabels].Type.(*arrow.MapType)
	pairs := newData(typ.Elem(), p.labelNames.len(), nil, text(&p.labelNames), text(&p.labelValues))
	return newData(typ, p.names.len(), [][]byte{arrow.GetBytes(p.labelOffsets)}, pairs)
}

// lists is Arrow's layout of lists and of strings. Unlike the library's builders it keeps its memory
// between batches, and sets no validity bit for each point.
type lists[T byte | int64 | float64] struct {
	offsets []int32
	items   []T
}

func (l *lists[T]) len() int { return len(l.offsets) - 1 }
func (l *lists[T]) reset()   { l.offsets, l.items = append(l.offsets[:0], 0), l.items[:0] }

// add appends items and ends the list.
func (l *lists[T]) add(items []T) {
	l.items = append(l.items, items...)
	l.offsets = append(l.offsets, int32(len(l.items)))
}

func text(l *lists[byte]) arrow.ArrayData {
	return newData(arrow.BinaryTypes.String, l.len(), [][]byte{arrow.GetBytes(l.offsets), l.items})
}

func list[T int64 | float64](typ *arrow.ListType, l *lists[T]) arrow.ArrayData {
	items := newData(typ.Elem(), len(l.items), [][]byte{arrow.GetBytes(l.items)})
	return newData(typ, l.len(), [][]byte{arrow.GetBytes(l.offsets)}, items)
}

// newData wraps buffers as an array with no nulls.
func newData(typ arrow.DataType, length int, raw [][]byte, children ...arrow.ArrayData) arrow.ArrayData {
	buffers := []*memory.Buffer{nil}
	for _, b := range raw {
		buffers = append(buffers, memory.NewBufferBytes(b))
	}
	return array.NewData(typ, length, buffers, children, 0, 0)
}
