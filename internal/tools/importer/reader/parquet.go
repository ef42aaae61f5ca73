package reader

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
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
	file, wide *parquet.File   // see widened
	columns    []parquetColumn // those to decode
	verbatim   bool            // the spaces around text are part of it, as in an export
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
	if err = checkFooter(s.file, s.size); err == nil {
		p.file, err = openParquetFile(s.file, s.size)
	}
	var types arrowTypes
	if err == nil {
		types, err = readArrowTypes(p.file)
	}
	if err == nil {
		t = p.describe(skipped, types)
		err = p.checkPages()
	}
	if err == nil {
		p.wide, err = widened(p.file, s.file, s.size)
	}
	if errors.Is(err, errLargePages) {
		return nil, errLargePages
	} else if err != nil {
		return nil, fmt.Errorf("the Parquet file is cut short or damaged: %w", err)
	}
	return t, p.readExportMarks(t)
}

// describe reads the schema, and chooses the columns to decode.
func (p *parquetReader) describe(skipped []string, types arrowTypes) *Table {
	t, schema := &Table{Rows: p.read, Unit: "row", Unreadable: map[int]string{}}, p.file.Schema()
	frame := readPandasFrame(p.file)
	t.Index = frame.indexColumns()
	opaque, zoned := frame.opaqueColumns(), append(frame.zonedColumns(), types.zoned...)
	_, named := schema.Lookup("name")
	_, valued := schema.Lookup("value")
	p.verbatim = named && valued
	for c, path := range schema.Columns() {
		leaf, _ := schema.Lookup(path...)
		name, typ := strings.Join(path, "."), leaf.Node.Type()
		spell, what := spelling(typ), cmp.Or(opaque[name], opaqueType(typ))
		if typ.Kind() == parquet.Int96 && slices.Contains(zoned, name) {
			spell = spellInt96InUTC
		}
		decimals, isDuration := types.durations[name]
		if isDuration && isInteger(typ) {
			spell, what, t.Durations = spellSeconds(decimals), "", append(t.Durations, c)
		}
		if leaf.MaxRepetitionLevel > 0 {
			name, t.Unreadable[c] = path[0], "lists or maps"
		} else if what != "" {
			t.Unreadable[c] = what
		} else if !slices.Contains(skipped, name) {
			p.columns = append(p.columns, parquetColumn{
				index: c, kind: typ.Kind(), spell: spell, levelBits: bits.Len(uint(leaf.MaxDefinitionLevel)),
			})
		}
		if t.Headings = append(t.Headings, name); isInteger(typ) && !isDuration {
			t.Integers = append(t.Integers, c)
		} else if typ.Kind() == parquet.ByteArray && !isDecimal(typ) {
			t.Strings = append(t.Strings, c)
		}
	}
	return t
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

// recoverDamage turns a library's panics on damaged files into errors.
func recoverDamage(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("the file is damaged: %v", p)
	}
}

func (p *parquetReader) read(phase string, visit func(*Row) error) (err error) {
	defer recoverDamage(&err)
	width, rows := len(p.file.Schema().Columns()), int(min(max(p.file.NumRows(), 1), parquetRows))
	b := &parquetBlock{width: width, values: make([]parquet.Value, rows), cells: make([]string, rows*width), floats: slices.Repeat([]float64{math.NaN()}, rows*width)}
	b.absent, b.verbatim = make([]bool, rows*width), p.verbatim
	for g := range p.file.RowGroups() {
		if err := p.readGroup(g, b, phase, visit); err != nil {
			return err
		}
	}
	if int64(b.Line) != p.file.NumRows() {
		return fmt.Errorf("the Parquet file is damaged: it has %d of its %d rows", b.Line, p.file.NumRows())
	}
	return nil
}

func (p *parquetReader) readGroup(g int, b *parquetBlock, phase string, visit func(*Row) error) error {
	chunks := make([]parquet.ColumnChunkValueReader, len(p.columns))
	for i, column := range p.columns {
		file, stated := p.file, &p.file.Metadata().RowGroups[g].Columns[column.index].MetaData
		if p.columns[i].takeRange(stated, phase == Checking); hasNarrowDeltas(stated) {
			file = p.wide
		}
		chunks[i] = parquet.NewColumnChunkValueReader(file.RowGroups()[g].ColumnChunks()[column.index])
		defer chunks[i].Close()
	}
	for left := int(p.file.RowGroups()[g].NumRows()); left > 0; left -= len(b.values) {
		rows := min(left, len(b.values))
		for i := range chunks {
			if err := errors.Join(p.source.ctx.Err(), b.fill(rows, &p.columns[i], chunks[i])); err != nil {
				return err
			}
		}
		for at := 0; at < rows*b.width; at += b.width {
			b.Line, b.Cells, b.Floats = b.Line+1, b.cells[at:at+b.width], b.floats[at:at+b.width]
			b.nulls = b.absent[at : at+b.width]
			if b.spaced != nil {
				b.untrimmed = b.spaced[at : at+b.width]
			}
			if err := visit(&b.Row); err != nil {
				return err
			}
		}
		p.source.progress(phase, int64(float64(b.Line)/float64(max(p.file.NumRows(), 1))*float64(p.source.size)), p.source.size)
	}
	return nil
}

// parquetBlock turns a run of each column's values into rows.
type parquetBlock struct {
	Row    // the latest
	width  int
	values []parquet.Value
	cells  []string
	floats []float64
	absent []bool

	verbatim bool
	spaced   []string // the cells before they were trimmed; nil until that changes one
}

func (b *parquetBlock) setCell(at int, cell string) {
	if b.cells[at] = cell; b.verbatim {
		return
	}
	if b.cells[at] = strings.TrimSpace(cell); b.spaced == nil && len(b.cells[at]) < len(cell) {
		b.spaced = slices.Clone(b.cells)
	}
	if b.spaced != nil {
		b.spaced[at] = cell
	}
}

func (b *parquetBlock) fill(rows int, column *parquetColumn, in parquet.ValueReader) error {
	for done := 0; done < rows; {
		n, err := in.ReadValues(b.values[done:rows])
		if n <= 0 {
			return fmt.Errorf("the Parquet file is damaged after row %d: %v", b.Line, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		for end := done + n; done < end; done++ {
			v, cell, float := &b.values[done], "", math.NaN()
			switch {
			case v.IsNull():
			case column.ranged && (parquetFloat(*v) < column.low || parquetFloat(*v) > column.high):
				return fmt.Errorf("the Parquet file is damaged after row %d: column %d has a value outside the range that the file states for it", b.Line, column.index+1)
			case column.kind == parquet.Double:
				float = v.Double()
			case column.kind == parquet.Float:
				float = float64(v.Float())
			case column.kind == parquet.Int32:
				cell = column.spell(parquet.Int32Value(v.Int32()))
			default:
				cell = column.spell(*v)
			}
			at := done*b.width + column.index
			b.setCell(at, cell)
			b.floats[at], b.absent[at] = float, v.IsNull()
		}
	}
	return nil
}
