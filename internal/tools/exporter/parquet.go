package exporter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/exporter/checksum"
)

// The columns of a Parquet export. Those of the labels come after the name.
const nameColumn, timeColumn, valueColumn = "name", "time", "value"

// These follow, if some series is of integers or of text.
const typeColumn, textColumn = "type", "text"

const (
	// groupRows bounds a row group, which the library holds in memory.
	groupRows = 1 << 20
	// runRows is how many values go to a column at a time.
	runRows = 4096
)

// parquetWriter writes a row for each point, with a column for each label. Parquet needs its columns before its rows, and
// the last series may bring a new label, so the points wait in a temporary file.
type parquetWriter struct {
	*arrowWriter
	ctx      context.Context
	out      io.Writer
	spool    *os.File
	labels   map[string]bool
	integers bool
}

func newParquetWriter(ctx context.Context, out io.Writer, in *client.Export) (*parquetWriter, error) {
	spool, err := os.CreateTemp("", "shardline-export-")
	if err != nil {
		return nil, err
	}
	removed := os.Remove(spool.Name()) // the open file outlives its name
	stream, err := newArrowWriter(spool, ArrowZstd, in)
	err = errors.Join(removed, err)
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return &parquetWriter{arrowWriter: stream, ctx: ctx, out: out, spool: spool, labels: map[string]bool{}}, nil
}

func (p *parquetWriter) Write(points client.Points) error {
	for name := range points.Labels {
		p.labels[name] = true
	}
	p.integers = p.integers || points.Integer
	return p.arrowWriter.Write(points)
}

func (p *parquetWriter) stop() {
	p.arrowWriter.stop()
	_ = p.spool.Close() // it holds nothing to keep
}

func (p *parquetWriter) Close() error {
	if err := p.arrowWriter.Close(); err != nil {
		return err
	}
	if _, err := p.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	frame, err := zstd.NewReader(p.spool)
	if err != nil {
		return err
	}
	defer frame.Close()
	in, err := arrowio.NewReader(frame)
	if err != nil {
		return err
	}
	in.Header.Types = p.integers || in.Header.Text
	table := newFlatTable(p.out, slices.Sorted(maps.Keys(p.labels)), in.Header)
	for p.ctx.Err() == nil {
		line, err := in.Next()
		if errors.Is(err, io.EOF) {
			table.file.SetKeyValueMetadata(checksum.Key, table.sum.String())
			return table.file.Close()
		} else if err != nil {
			return fmt.Errorf("the temporary file: %w", err)
		}
		if err := table.add(line, in.Type.String()); err != nil {
			return err
		}
	}
	return p.ctx.Err()
}

// flatTable is a Parquet file being written.
type flatTable struct {
	file        *parquet.GenericWriter[any]
	labels      []string
	types, text bool // whether it has those columns
	rows        int  // in the open row group
	run         []parquet.Value
	sum         *checksum.Points
}

// ordered is a group whose columns keep their order. The library's own sorts them by name.
type ordered struct {
	parquet.Group
	fields []parquet.Field
}

func (o *ordered) Fields() []parquet.Field { return o.fields }

func (o *ordered) add(name string, node parquet.Node) {
	o.Group[name], o.fields = node, append(o.fields, parquet.Group{name: node}.Fields()...)
}

// columnNames returns the column of each label. SQL ignores case, so one that would pass for another gets a prefix.
func columnNames(labels []string, typed bool) []string {
	others := []string{nameColumn, timeColumn, valueColumn}
	if typed {
		others = append(others, typeColumn, textColumn)
	}
	return flat.LabelHeadings(labels, others)
}

func newFlatTable(out io.Writer, labels []string, h arrowio.Header) *flatTable {
	columns, words := &ordered{Group: parquet.Group{}}, parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
	columns.add(nameColumn, words)
	renamed := map[string]string{}
	for i, name := range columnNames(labels, h.Types) {
		columns.add(name, parquet.Optional(words))
		if name != labels[i] {
			renamed[name] = labels[i]
		}
	}
	originals, _ := json.Marshal(renamed) // strings cannot fail
	columns.add(timeColumn, parquet.Encoded(parquet.Timestamp(parquet.Nanosecond), &parquet.DeltaBinaryPacked))
	value := parquet.Leaf(parquet.DoubleType)
	if h.Text {
		value = parquet.Optional(value)
	}
	if columns.add(valueColumn, value); h.Types {
		columns.add(typeColumn, words)
	}
	if h.Text {
		columns.add(textColumn, parquet.Optional(parquet.Encoded(parquet.String(), &parquet.Plain)))
	}
	return &flatTable{labels: labels, types: h.Types, text: h.Text, sum: checksum.New(), run: make([]parquet.Value, runRows), file: parquet.NewGenericWriter[any](out,
		parquet.NewSchema("points", columns), parquet.Compression(&parquet.Zstd), parquet.KeyValueMetadata("snapshot", h.Snapshot),
		parquet.KeyValueMetadata("renamed_labels", string(originals)), parquet.CreatedBy(checksum.Writer, "1", "parquet-go"),
		parquet.KeyValueMetadata("start", strconv.FormatInt(h.Start, 10)), parquet.KeyValueMetadata("end", strconv.FormatInt(h.End, 10)))}
}

func (f *flatTable) addToSum(line *chart.Line, typ string) {
	if !f.types {
		f.sum.Add(line.Series, line.T, line.V)
		return
	}
	for i, v := range line.V {
		f.sum.AddTyped(line.Series, line.T[i], v, typ, "")
	}
	for i, s := range line.Text {
		f.sum.AddTyped(line.Series, line.T[i], 0, typ, s)
	}
}

func (f *flatTable) add(line *chart.Line, typ string) error {
	if line.Text != nil {
		typ = textColumn
	}
	f.addToSum(line, typ)
	words := make([]parquet.Value, 1+len(f.labels)) // null unless set
	words[0] = parquet.ByteArrayValue([]byte(line.Series.Name))
	for name, value := range series.Labels(line.Series.Device) {
		at, _ := slices.BinarySearch(f.labels, name)
		words[1+at] = parquet.ByteArrayValue([]byte(value)).Level(0, 1, 1+at)
	}
	for from := 0; from < len(line.T); from += runRows {
		to := min(from+runRows, len(line.T))
		if err := f.addRun(words, parquet.ByteArrayValue([]byte(typ)), line, from, to); err != nil {
			return err
		}
	}
	return nil
}

func (f *flatTable) addRun(words []parquet.Value, typ parquet.Value, line *chart.Line, from, to int) error {
	const rowBytes = 16 // strings count towards a row group by their length
	t, run := line.T[from:to], f.run[:to-from]
	for c, column := range f.file.ColumnWriters() {
		for i := range run {
			switch c {
			case len(words):
				run[i] = parquet.Int64Value(t[i])
			case len(words) + 1:
				run[i] = f.value(line, from+i, c)
			case len(words) + 2:
				run[i] = typ
			case len(words) + 3:
				if run[i] = (parquet.Value{}); line.Text != nil {
					run[i], f.rows = parquet.ByteArrayValue([]byte(line.Text[from+i])).Level(0, 1, c), f.rows+len(line.Text[from+i])/rowBytes
				}
			default:
				run[i] = words[c]
			}
		}
		if _, err := column.WriteRowValues(run); err != nil {
			return err
		}
	}
	f.rows += len(t)
	if f.rows < groupRows {
		return nil
	}
	f.rows = 0
	return f.file.Flush()
}

func (f *flatTable) value(line *chart.Line, i, column int) parquet.Value {
	switch {
	case line.Text != nil:
		return parquet.Value{}
	case f.text:
		return parquet.DoubleValue(line.V[i]).Level(0, 1, column)
	}
	return parquet.DoubleValue(line.V[i])
}
