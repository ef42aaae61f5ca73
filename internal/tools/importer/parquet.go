package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
)

const (
	parquetMagic = "PAR1"
	// parquetRows is how many rows are decoded at a time.
	parquetRows = 1024
)

// parquetReader reads a file as a table.
type parquetReader struct {
	source     *source
	file, wide *parquet.File // see widened
	columns    []parquetColumn
}

func openParquetFile(content io.ReaderAt, size int64) (*parquet.File, error) {
	return parquet.OpenFile(content, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
}

func (j *job) importParquet(ctx context.Context) error {
	p, read, err := j.newParquetReader()
	if err != nil {
		return err
	} else if read != nil {
		return j.importExport(ctx, read)
	}
	return j.importTable(ctx, func(times *timeline) (*table, error) { return j.openParquet(p, times) })
}

// newParquetReader also returns the file as an export, if it is one and no flag makes a table of it.
func (j *job) newParquetReader() (p *parquetReader, read export, err error) {
	defer recoverDamage(&err)
	s := j.source
	if err := s.unpack(parquetMagic); err != nil {
		return nil, nil, err
	}
	p = &parquetReader{source: s}
	err = checkParquetSizes(s.file, s.size)
	if err == nil {
		p.file, err = openParquetFile(s.file, s.size)
	}
	if err == nil {
		err = p.checkPageBodies(j.SkipColumns)
	}
	if err == nil {
		p.wide, err = widened(p.file, s.file, s.size)
	}
	if err != nil && !errors.Is(err, errLargePages) {
		err = fmt.Errorf("the Parquet file is cut short or damaged: %w", err)
	}
	if err == nil && len(j.TagColumns) == 0 {
		read, err = p.export()
	}
	return p, read, err
}

func (j *job) openParquet(p *parquetReader, times *timeline) (t *table, err error) {
	defer recoverDamage(&err)
	j.report.Unit, times.place = "row", "row"
	t = &table{typed: true, trueBlanks: map[int]bool{}, rows: p.read, index: pandasIndexColumns(p.file)}
	for _, path := range p.file.Schema().Columns() {
		leaf, _ := p.file.Schema().Lookup(path...)
		name, column := strings.Join(path, "."), newParquetColumn(leaf.Node.Type())
		// The library does not pass on that two bytes are a float16.
		if typ := leaf.Node.Type(); leaf.MaxRepetitionLevel > 0 || typ.Kind() == parquet.FixedLenByteArray && typ.Length() == 2 && !isDecimal(typ) {
			name = path[0]
			if !slices.Contains(j.SkipColumns, name) {
				return nil, fmt.Errorf("the column %q holds lists, maps or float16, which import cannot read: pass --skip-column %q", name, name)
			}
		}
		t.trueBlanks[len(t.headings)] = p.isOurs()
		column.skipped = slices.Contains(j.SkipColumns, name)
		t.headings, p.columns = append(t.headings, name), append(p.columns, column)
	}
	t.above = sample{{line: 1, cells: t.headings}}
	if err := p.read("", t.sample.keepFirst(sampleRows)); err != nil && !errors.Is(err, errEnoughRows) {
		return nil, err
	}
	if err := j.findTime(t, times); err != nil {
		return nil, err
	}
	for c := range p.columns {
		p.columns[c].direct = p.columns[c].isFloat && t.isFree(c, &j.Options)
	}
	return t, nil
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

func (p *parquetReader) read(phase string, visit func(*row) error) (err error) {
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

func (p *parquetReader) readGroup(g int, b *parquetBlock, phase string, visit func(*row) error) error {
	chunks := make([]parquet.ColumnChunkValueReader, len(p.columns))
	for c := range chunks {
		file := p.file
		if hasNarrowDeltas(&file.Metadata().RowGroups[g].Columns[c].MetaData) {
			file = p.wide
		}
		chunks[c] = parquet.NewColumnChunkValueReader(file.RowGroups()[g].ColumnChunks()[c])
		defer chunks[c].Close()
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
		for _, v := range values {
			cell, float := "", math.NaN()
			switch {
			case v.IsNull():
			case column.direct:
				float = parquetFloat(v)
			case column.narrow:
				cell = column.spell(parquet.Int32Value(v.Int32()))
			default:
				cell = column.spell(v)
			}
			b.cells[done*b.width+c], b.floats[done*b.width+c] = cell, float
			done++
		}
	}
	return nil
}

func (b *parquetBlock) each(visit func(*row) error) error {
	var r row
	for at := 0; at < len(b.cells); at += b.width {
		b.line++
		r.line, r.cells, r.floats = b.line, b.cells[at:at+b.width], b.floats[at:at+b.width]
		if err := visit(&r); err != nil {
			return err
		}
	}
	return nil
}
