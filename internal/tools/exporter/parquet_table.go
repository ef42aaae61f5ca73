package exporter

import (
	"encoding/json"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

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
	// groupRows bounds a row group, which is held in memory.
	groupRows = 1 << 20
	// runRows is how many values go to a column at a time.
	runRows = 4096
)

// flatTable is a Parquet file being written.
type flatTable struct {
	file        *parquet.GenericWriter[any]
	labels      []string
	types, text bool // whether it has those columns
	open        *rowGroup
	encoding    []*rowGroup // in the file's order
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
	return &flatTable{labels: labels, types: h.Types, text: h.Text, sum: checksum.New(), open: new(rowGroup), file: parquet.NewGenericWriter[any](out,
		parquet.NewSchema("points", columns), parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest}), parquet.KeyValueMetadata("snapshot", h.Snapshot),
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

// rowGroup is some rows, which are encoded beside those of other groups.
type rowGroup struct {
	runs    []run
	rows    int
	writer  *parquet.ConcurrentRowGroupWriter
	encoded chan error
}

// run is at most runRows points of a series.
type run struct {
	words []parquet.Value // its name and labels
	typ   parquet.Value
	t     []int64
	v     []float64
	text  []string
}

func (f *flatTable) add(line *chart.Line, typ string) error {
	const rowBytes = 16 // strings count towards a row group by their length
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
		r := run{words: words, typ: parquet.ByteArrayValue([]byte(typ)), t: slices.Clone(line.T[from:to])}
		if line.Text == nil {
			r.v = slices.Clone(line.V[from:to])
		} else {
			for _, s := range line.Text[from:to] {
				r.text, f.open.rows = append(r.text, strings.Clone(s)), f.open.rows+len(s)/rowBytes
			}
		}
		f.open.runs, f.open.rows = append(f.open.runs, r), f.open.rows+len(r.t)+len(words)
		if f.open.rows < groupRows {
			continue
		}
		if err := f.endGroup(min(runtime.GOMAXPROCS(0), compressors)); err != nil {
			return err
		}
	}
	return nil
}

// endGroup begins to encode the open group, and writes earlier ones until at most so many are left.
func (f *flatTable) endGroup(left int) error {
	if g := f.open; len(g.runs) > 0 {
		g.writer, g.encoded = f.file.BeginRowGroup(), make(chan error, 1)
		go func() { g.encoded <- f.encode(g) }()
		f.open, f.encoding = new(rowGroup), append(f.encoding, g)
	}
	for len(f.encoding) > left {
		g := f.encoding[0]
		f.encoding = slices.Delete(f.encoding, 0, 1)
		if err := <-g.encoded; err != nil {
			return err
		}
		if _, err := g.writer.Commit(); err != nil {
			return err
		}
	}
	return nil
}

func (f *flatTable) close() error {
	if err := f.endGroup(0); err != nil {
		return err
	}
	f.file.SetKeyValueMetadata(checksum.Key, f.sum.String())
	return f.file.Close()
}

func (f *flatTable) encode(g *rowGroup) error {
	values := make([]parquet.Value, runRows)
	for c, column := range g.writer.ColumnWriters() {
		for i := range g.runs {
			some := values[:len(g.runs[i].t)]
			f.fill(some, &g.runs[i], c)
			if _, err := column.WriteRowValues(some); err != nil {
				return err
			}
		}
	}
	return g.writer.Flush()
}

// fill gives the values that a run has in a column.
func (f *flatTable) fill(values []parquet.Value, r *run, column int) {
	switch after := column - len(r.words); {
	case after < 0:
		for i := range values {
			values[i] = r.words[column]
		}
	case after == 0:
		for i, t := range r.t {
			values[i] = parquet.Int64Value(t)
		}
	case after == 1:
		clear(values)
		for i, v := range r.v {
			if values[i] = parquet.DoubleValue(v); f.text {
				values[i] = values[i].Level(0, 1, column)
			}
		}
	case after == 2:
		for i := range values {
			values[i] = r.typ
		}
	default:
		clear(values)
		for i, s := range r.text {
			values[i] = parquet.ByteArrayValue([]byte(s)).Level(0, 1, column)
		}
	}
}
