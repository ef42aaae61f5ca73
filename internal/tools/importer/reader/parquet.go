package reader

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/tools/exporter/checksum"
)

const (
	parquetMagic = "PAR1"
	// parquetRows is how many rows are decoded at a time.
	parquetRows = 1024
)

// parquetReader reads a file as a table.
type parquetReader struct {
	source     *Source
	file, wide *parquet.File // see widened
	columns    []parquetColumn
}

func openParquetFile(content io.ReaderAt, size int64) (*parquet.File, error) {
	return parquet.OpenFile(content, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
}

func (s *Source) openParquet(skipped []string) (t *Table, err error) {
	defer recoverDamage(&err)
	if err := s.unpack(parquetMagic); err != nil {
		return nil, err
	}
	p := &parquetReader{source: s}
	err = checkParquetSizes(s.file, s.size)
	if err == nil {
		p.file, err = openParquetFile(s.file, s.size)
	}
	if err == nil {
		err = p.checkPageBodies(skipped)
	}
	if err == nil {
		p.wide, err = widened(p.file, s.file, s.size)
	}
	if errors.Is(err, errLargePages) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the Parquet file is cut short or damaged: %w", err)
	}
	t = &Table{Rows: p.read, Unit: "row", Index: pandasIndexColumns(p.file)}
	schema := p.file.Schema()
	_, named := schema.Lookup("name")
	_, valued := schema.Lookup("value")
	for c, path := range schema.Columns() {
		leaf, _ := schema.Lookup(path...)
		name, column := strings.Join(path, "."), newParquetColumn(leaf.Node.Type(), named && valued)
		// The library does not pass on that two bytes are a float16.
		if typ := leaf.Node.Type(); leaf.MaxRepetitionLevel > 0 || typ.Kind() == parquet.FixedLenByteArray && typ.Length() == 2 && !isDecimal(typ) {
			name, t.Unreadable = path[0], append(t.Unreadable, c)
		}
		if isInteger(leaf.Node.Type()) {
			t.Integers = append(t.Integers, c)
		}
		column.skipped = slices.Contains(skipped, name) || slices.Contains(t.Unreadable, c)
		t.Headings, p.columns = append(t.Headings, name), append(p.columns, column)
	}
	return t, p.readExportMarks(t)
}

// readExportMarks reads an export's metadata. A program that picks some of the points may copy it,
// so the checksum counts only beside export's own name.
func (p *parquetReader) readExportMarks(t *Table) error {
	_, t.Export = p.file.Lookup("snapshot")
	if sum, stated := p.file.Lookup(checksum.Key); stated && strings.HasPrefix(p.file.Metadata().CreatedBy, checksum.Writer) {
		t.Export, t.Checksum = true, sum
	}
	if text, stated := p.file.Lookup("renamed_labels"); stated {
		if err := json.Unmarshal([]byte(text), &t.Renamed); err != nil {
			return fmt.Errorf("the export's metadata is damaged: %w", err)
		}
	}
	return nil
}

// pandasIndexColumns returns the columns that pandas made of a data frame's index.
func pandasIndexColumns(file *parquet.File) (names []string) {
	var frame struct {
		Index []any `json:"index_columns"`
	}
	text, _ := file.Lookup("pandas")
	_ = json.Unmarshal([]byte(text), &frame) // without it, there is no index
	for _, column := range frame.Index {
		if name, ok := column.(string); ok { // a range is described, and not stored
			names = append(names, name)
		}
	}
	return names
}

// recoverDamage turns a library's panics on damaged files into errors.
func recoverDamage(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("the file is damaged: %v", p)
	}
}

func (p *parquetReader) read(phase string, visit func(*Row) error) (err error) {
	defer recoverDamage(&err)
	b := &parquetBlock{width: len(p.columns)}
	for g := range p.file.RowGroups() {
		if err := p.readGroup(g, b, phase, visit); err != nil {
			return err
		}
	}
	if int64(b.line) != p.file.NumRows() {
		return fmt.Errorf("the Parquet file is damaged: it has %d of its %d rows", b.line, p.file.NumRows())
	}
	return nil
}

func (p *parquetReader) readGroup(g int, b *parquetBlock, phase string, visit func(*Row) error) error {
	chunks := make([]parquet.ColumnChunkValueReader, len(p.columns))
	for c := range chunks {
		file := p.file
		if hasNarrowDeltas(&file.Metadata().RowGroups[g].Columns[c].MetaData) {
			file = p.wide
		}
		chunks[c] = parquet.NewColumnChunkValueReader(file.RowGroups()[g].ColumnChunks()[c])
		defer chunks[c].Close()
		p.columns[c].takeRange(&file.Metadata().RowGroups[g].Columns[c].MetaData, phase == Checking)
	}
	for left := p.file.RowGroups()[g].NumRows(); left > 0; left -= parquetRows {
		b.reset(int(min(left, parquetRows)))
		for c := range chunks {
			if err := b.fill(c, &p.columns[c], chunks[c]); err != nil {
				return fmt.Errorf("the Parquet file is damaged after row %d: %v", b.line, err)
			}
		}
		if err := errors.Join(p.source.ctx.Err(), b.each(visit)); err != nil {
			return err
		}
		if phase != "" {
			p.source.progress(phase, int64(float64(b.line)/float64(max(p.file.NumRows(), 1))*float64(p.source.size)), p.source.size)
		}
	}
	return nil
}

// parquetBlock turns a run of each column's values into rows.
type parquetBlock struct {
	width, line int
	values      []parquet.Value
	cells       []string
	floats      []float64
}

func (b *parquetBlock) reset(rows int) {
	b.values = slices.Grow(b.values[:0], rows)[:rows]
	b.cells, b.floats = slices.Grow(b.cells[:0], rows*b.width)[:rows*b.width], slices.Grow(b.floats[:0], rows*b.width)[:rows*b.width]
}

func (b *parquetBlock) fill(c int, column *parquetColumn, in parquet.ValueReader) error {
	for done := 0; done < len(b.values); {
		values := b.values[done:]
		if column.skipped {
			clear(values)
		} else if n, err := in.ReadValues(values); n > 0 {
			values = values[:n]
		} else {
			return errors.Join(io.ErrUnexpectedEOF, err)
		}
		for i := range values {
			v, cell, float := &values[i], "", math.NaN()
			switch {
			case v.IsNull():
			case column.kind == parquet.Double:
				float = v.Double()
			case column.kind == parquet.Float:
				float = float64(v.Float())
			case column.kind == parquet.Int32:
				cell = column.spell(parquet.Int32Value(v.Int32()))
			default:
				cell = column.spell(*v)
			}
			if column.ranged && !v.IsNull() {
				if x := parquetFloat(*v); x < column.low || x > column.high {
					return fmt.Errorf("column %d has a value outside the range that the file states for it", c+1)
				}
			}
			b.cells[done*b.width+c], b.floats[done*b.width+c] = cell, float
			done++
		}
	}
	return nil
}

func (b *parquetBlock) each(visit func(*Row) error) error {
	var r Row
	for at := 0; at < len(b.cells); at += b.width {
		b.line++
		r.Line, r.Cells, r.Floats = b.line, b.cells[at:at+b.width], b.floats[at:at+b.width]
		if err := visit(&r); err != nil {
			return err
		}
	}
	return nil
}
