package reader

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// DuckDB takes the differences of 32-bit integers in 64 bits, so they can need 33, and the library decodes those wrongly
// without a word. The encoding itself is the same for both widths. So such columns are read through a second footer that
// calls them 64 bits wide, and the low half of each value is right whichever way the writer subtracted.

// hasNarrowDeltas reports whether a chunk is 32-bit integers that are all stored as differences.
func hasNarrowDeltas(chunk *format.ColumnMetaData) bool {
	return chunk.Type == format.Int32 && slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) &&
		!slices.ContainsFunc(chunk.Encoding, func(e format.Encoding) bool { return e != format.DeltaBinaryPacked && e != format.RLE }) // RLE is for nulls
}

// widened opens the file again with every 32-bit integer declared as 64 bits, or returns it if no chunk needs that.
func widened(file *parquet.File, content io.ReaderAt, size int64) (*parquet.File, error) {
	footer := *file.Metadata()
	if !slices.ContainsFunc(footer.RowGroups, func(g format.RowGroup) bool {
		return slices.ContainsFunc(g.Columns, func(c format.ColumnChunk) bool { return hasNarrowDeltas(&c.MetaData) })
	}) {
		return file, nil
	}
	footer.Schema = slices.Clone(footer.Schema)
	for i, e := range footer.Schema {
		if e.Type.Valid && e.Type.V == format.Int32 {
			footer.Schema[i] = format.SchemaElement{Name: e.Name, Type: thrift.New(format.Int64), RepetitionType: e.RepetitionType}
		}
	}
	tail, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	if err != nil {
		return nil, err
	}
	tail = append(binary.LittleEndian.AppendUint32(tail, uint32(len(tail))), parquetMagic...)
	return openParquetFile(extended{content, size, bytes.NewReader(tail)}, size+int64(len(tail)))
}

// extended is a file with more bytes after its end.
type extended struct {
	file io.ReaderAt
	size int64
	tail io.ReaderAt
}

func (e extended) ReadAt(p []byte, at int64) (int, error) {
	own := int(max(min(int64(len(p)), e.size-at), 0))
	if n, err := e.file.ReadAt(p[:own], at); n < own || own == len(p) {
		return n, err
	}
	n, err := e.tail.ReadAt(p[own:], at+int64(own)-e.size)
	return own + n, err
}
