package arrowio

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// ErrBadSeries marks a row whose name or labels cannot be stored. Next returns it with the row's points,
// and reading may go on.
var ErrBadSeries = errors.New("bad series")

// ErrInexact marks a row with such values. Next returns it with the row, in which they are NaN, and reading may go on.
var ErrInexact = errors.New("an integer that float64 cannot hold exactly")

// Reader reads a stream. It finds columns by name, and also takes the types that compatible allows,
// compressed batches and a missing labels column.
type Reader struct {
	Header Header
	Type   series.Type // of the row that Next has returned
	// TakesMarkers lets rows have the type stale. Their names then end with series.StaleMark.
	TakesMarkers bool

	messages messages
	ipc      *ipc.Reader
	index    [columnCount]int // in the stream's schema; -1 if absent
	batch    arrow.RecordBatch
	times    [columnCount][]int64 // all the batch's items, by column
	values   [columnCount][]float64
	row      int
	spelt    int64 // the least bytes that the batch's rows so far would take if they shared none
	line     chart.Line
	labels   []series.RawLabel
	device   []byte
	texts    []string
}

// NewReader reads the stream's schema.
func NewReader(r io.Reader) (*Reader, error) { return NewBoundedReader(r, nil) }

// NewBoundedReader is NewReader for a server. The Reader calls reserve before it holds that many bytes more,
// and fails with its error.
func NewBoundedReader(r io.Reader, reserve func(bytes int64) error) (*Reader, error) {
	in := &Reader{messages: messages{r: r, reserve: reserve}}
	var err error
	in.ipc, err = ipc.NewReaderFromMessageReader(&in.messages, ipc.WithAllocator(&in.messages))
	if err != nil {
		return nil, cmp.Or(in.messages.err, err)
	}
	schema := in.ipc.Schema()
	for i := range in.index {
		in.index[i] = -1
	}
	columns := schema.Fields()
	plain := len(columns) - len(neighbourFields)
	neighbours := plain > 0 && slices.EqualFunc(columns[plain:], neighbourFields, arrow.Field.Equal)
	if neighbours {
		columns = columns[:plain]
	}
	for at, field := range columns {
		if err := in.placeField(at, field); err != nil {
			return nil, err
		}
	}
	if at := in.index[colV]; at >= 0 && isText(itemType(columns[at].Type)) {
		if in.index[colText] >= 0 {
			return nil, errors.New("the Arrow columns v and text both have strings")
		}
		in.index[colV], in.index[colText] = -1, at
	}
	for _, c := range []int{colName, colT, colV} {
		if in.index[c] < 0 && (c != colV || in.index[colText] < 0) {
			return nil, fmt.Errorf("the Arrow schema has no column %q", fields[c].Name)
		}
	}
	in.Header = Header{Chart: in.index[colRawPoints] >= 0, Gaps: in.index[colGapT] >= 0 && in.index[colGapV] >= 0, Neighbours: neighbours}
	in.Header.Text, in.Header.Integers = in.index[colText] >= 0, metadataInt(schema, "integers") == 1
	in.Header.Snapshot, _ = schema.Metadata().GetValue("snapshot")
	in.Header.Start, in.Header.End = metadataInt(schema, "start"), metadataInt(schema, "end")
	step, _ := schema.Metadata().GetValue("step")
	in.Header.Step, _ = strconv.ParseUint(step, 10, 64) // zero if absent
	return in, nil
}

func metadataInt(schema *arrow.Schema, key string) int64 {
	text, _ := schema.Metadata().GetValue(key)
	n, _ := strconv.ParseInt(text, 10, 64) // zero if absent
	return n
}

// placeField refuses an unknown column, since a misspelt "labels" would put points in the wrong series.
func (r *Reader) placeField(at int, field arrow.Field) error {
	for c, want := range fields {
		if field.Name != want.Name || r.index[c] >= 0 {
			continue
		}
		if !compatible(field.Type, c) {
			return fmt.Errorf("the Arrow column %q is %s, and must be %s", field.Name, field.Type, want.Type)
		}
		r.index[c] = at
		return nil
	}
	return fmt.Errorf("the Arrow column %.64q is unknown or repeated: the columns are name, labels, t, v, type and text", field.Name)
}

// Next returns the next row, whose slices are valid until the next call, or io.EOF after the last.
// A stream that was cut short is an error.
func (r *Reader) Next() (line *chart.Line, err error) {
	defer func() {
		if p := recover(); p != nil { // offsets that point outside their buffers
			line, err = nil, fmt.Errorf("damaged Arrow stream: %v", p)
		}
	}()
	for r.batch == nil || r.row >= int(r.batch.NumRows()) {
		clear(r.times[:])
		clear(r.values[:])
		r.batch = nil
		if !r.ipc.Next() {
			return nil, cmp.Or(r.messages.err, r.ipc.Err(), io.EOF)
		}
		if err := r.setBatch(r.ipc.RecordBatch()); err != nil {
			return nil, err
		}
	}
	defer func() { r.row++ }()
	line = &r.line
	if err := r.readPoints(); err != nil {
		return nil, err
	}
	if r.Header.Chart {
		line.RawPoints = r.column(colRawPoints).(*array.Int64).Value(r.row)
	}
	line.Gaps = line.Gaps[:0]
	if r.Header.Gaps {
		for t, v := items(r, &r.times, colGapT), items(r, &r.values, colGapV); len(t) > 0; t, v = t[2:], v[2:] {
			line.Gaps = append(line.Gaps, chart.Gap{BeforeT: t[0], AfterT: t[1], BeforeV: v[0], AfterV: v[1]})
		}
	}
	if r.Header.Neighbours {
		columns := r.batch.Columns()[int(r.batch.NumCols())-len(neighbourFields):]
		line.Before, line.After = pointAt(columns, r.row), pointAt(columns[2:], r.row)
	}
	r.spelt += 8 * int64(len(line.T))
	err = r.readSeries()
	if r.spelt > MaxBatchBytes { // views may all show the same bytes
		return nil, errLargeBatch
	}
	if err != nil {
		line.Series = series.Series{}
		return line, fmt.Errorf("%w: %w", ErrBadSeries, err)
	}
	return line, r.checkExact()
}

// readPoints reads the row's times, its numbers or strings, and its type.
func (r *Reader) readPoints() (err error) {
	line := &r.line
	line.T, line.V, r.Type = items(r, &r.times, colT), nil, series.Float
	if r.index[colV] >= 0 && r.column(colV).IsValid(r.row) {
		line.V = items(r, &r.values, colV)
	}
	if line.Text, err = r.strings(); err != nil {
		return err
	}
	var stated string
	if r.index[colType] >= 0 {
		stated = textAt(r.column(colType), r.row)
	}
	switch {
	case len(line.V) > 0 && (len(line.Text) > 0 || stated == textType), len(line.Text) > 0 && stated != "" && stated != textType:
		return fmt.Errorf("an Arrow row of the type %.32q has %d numbers and %d strings: a row has one or the other", stated, len(line.V), len(line.Text))
	case len(line.T) != len(line.V)+len(line.Text):
		return fmt.Errorf("an Arrow row has %d times and %d values", len(line.T), len(line.V)+len(line.Text))
	case stated == staleType && !r.TakesMarkers:
		return errors.New("an Arrow row has stale markers, which only a bulk write or a replacement takes, once the cluster's upgrade is complete")
	case stated == staleType && slices.ContainsFunc(line.V, func(v float64) bool { return math.Float64bits(v) != 0 }):
		return errors.New("an Arrow row of the type stale has a value other than 0")
	case stated == staleType:
	case r.index[colV] >= 0 && line.Text == nil && stated != textType:
		r.Type, err = typeOf(stated, r.column(colV).DataType(), line.V)
	}
	return err
}

func (r *Reader) column(c int) arrow.Array { return r.batch.Column(r.index[c]) }

// setBatch checks a record batch, and converts its times and values if they have other types.
func (r *Reader) setBatch(batch arrow.RecordBatch) (err error) {
	for _, c := range []int{colT, colV, colGapT, colGapV} {
		if r.index[c] < 0 {
			continue
		}
		lists := batch.Column(r.index[c]).(array.ListLike)
		switch items := lists.ListValues(); {
		case lists.NullN() > 0 && (c != colV || !r.Header.Text) || items.NullN() > 0:
			return fmt.Errorf("the Arrow column %q has nulls: leave those points out", fields[c].Name)
		case c == colT || c == colGapT:
			r.times[c], err = nanoseconds(&r.messages, items)
		default:
			r.values[c], err = floats(&r.messages, items)
		}
		if err != nil {
			return err
		}
	}
	r.batch, r.row, r.spelt = batch, 0, 0
	return nil
}

// items returns the current row's list, out of all the items of its column.
func items[T int64 | float64](r *Reader, all *[columnCount][]T, c int) []T {
	from, to := r.column(c).(array.ListLike).ValueOffsets(r.row)
	if from == to {
		return nil
	}
	return all[c][from:to:to]
}

func (r *Reader) readSeries() (err error) {
	name := textAt(r.column(colName), r.row)
	r.spelt += int64(len(name))
	if err := series.CheckName([]byte(name)); err != nil {
		return err
	}
	r.labels = r.labels[:0]
	if r.index[colLabels] >= 0 {
		r.labels = appendLabels(r.labels, r.column(colLabels), r.row)
	}
	for _, label := range r.labels {
		r.spelt += int64(len(label.Value))
	}
	if !areOf(r.labels, r.device) { // as a rule they are the last row's
		if r.device, err = series.AppendDevice(r.device[:0], r.labels); err != nil {
			return err
		}
	}
	if r.TakesMarkers && r.index[colType] >= 0 && textAt(r.column(colType), r.row) == staleType {
		name += series.StaleMark
	}
	s := &r.line.Series
	if s.Name != name {
		s.Name = strings.Clone(name)
	}
	if s.Device != string(r.device) {
		s.Device = string(r.device)
	}
	return nil
}

// areOf reports whether some labels are those of a sound device, in its order.
func areOf(labels []series.RawLabel, device []byte) bool {
	const separator = 0xff // which no sound label has
	for _, label := range labels {
		for _, text := range [...][]byte{label.Name, label.Value} {
			if bytes.IndexByte(device, separator) != len(text) || string(device[:len(text)]) != string(text) {
				return false
			}
			device = device[len(text)+1:]
		}
	}
	return len(device) == 0
}

// textAt returns a string in the batch's own memory. A null is empty.
func textAt(column arrow.Array, i int) string {
	if text, ok := column.(interface{ Value(int) string }); ok && column.IsValid(i) {
		return text.Value(i)
	}
	return ""
}

func bytesAt(column arrow.Array, i int) []byte {
	text := textAt(column, i)
	return unsafe.Slice(unsafe.StringData(text), len(text)) // only read
}
