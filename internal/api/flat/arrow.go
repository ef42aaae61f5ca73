package flat

import (
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/shardline/shardline/internal/api/arrowio"
)

// batchBytes is about the size of a record batch.
const batchBytes = 1 << 20

var arrowTypes = [...]arrow.DataType{
	Float: arrow.PrimitiveTypes.Float64, Integer: arrow.PrimitiveTypes.Int64, Time: arrow.FixedWidthTypes.Timestamp_ns, Text: arrow.BinaryTypes.String,
}

type arrowWriter struct {
	layout  *Layout
	stream  *ipc.Writer
	release func() error
	batch   *array.RecordBuilder
	bytes   int // of batch
}

func newArrowWriter(w io.Writer, l *Layout) *arrowWriter {
	var fields []arrow.Field
	for _, heading := range l.Headings() {
		fields = append(fields, arrow.Field{Name: heading, Type: arrowTypes[Text], Nullable: true})
	}
	for i, c := range l.Columns {
		fields[len(fields)-len(l.Columns)+i].Type = arrowTypes[c.Kind]
	}
	schema := arrow.NewSchema(fields, new(arrow.NewMetadata([]string{"snapshot"}, []string{l.Snapshot})))
	held, release := arrowio.HoldBack(w)
	return &arrowWriter{layout: l, stream: ipc.NewWriter(held, ipc.WithSchema(schema)), release: release, batch: array.NewRecordBuilder(memory.DefaultAllocator, schema)}
}

func (a *arrowWriter) Write(b *Block) error {
	naming, columns := a.layout.naming(b.Series), a.batch.Fields()
	for row := range b.Rows {
		for i, cell := range naming {
			if a.bytes += len(cell); cell == "" {
				columns[i].AppendNull()
			} else {
				columns[i].(*array.StringBuilder).Append(cell)
			}
		}
		for i := range b.Cells {
			a.appendCell(columns[len(naming)+i], &b.Cells[i], row)
		}
		if a.bytes += 8 * len(columns); a.bytes >= batchBytes {
			if err := a.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *arrowWriter) appendCell(column array.Builder, cells *Cells, row int) {
	row, found := cells.find(row)
	if !found {
		column.AppendNull()
		return
	}
	switch column := column.(type) {
	case *array.Float64Builder:
		column.Append(cells.Floats[row])
	case *array.Int64Builder:
		column.Append(cells.Integers[row])
	case *array.TimestampBuilder:
		column.Append(arrow.Timestamp(cells.Integers[row]))
	case *array.StringBuilder:
		column.Append(cells.Texts[row])
		a.bytes += len(cells.Texts[row])
	}
}

func (a *arrowWriter) flush() error {
	batch := a.batch.NewRecordBatch()
	defer batch.Release()
	a.bytes = 0
	a.batch.Reserve(int(batch.NumRows()))
	return a.stream.Write(batch)
}

func (a *arrowWriter) Close() error {
	if err := a.flush(); err != nil {
		return err
	}
	if err := a.stream.Close(); err != nil {
		return err
	}
	return a.release()
}
