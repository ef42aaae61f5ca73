package reader

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The library decodes a page whole, and a few bytes can stand for millions of values. A page of each column is held at once,
// and together they may take pageAllowance and pageGrowth times the file's size.
const pageAllowance, pageGrowth = 128 << 20, 16

var errLargePages = errors.New("the Parquet file's pages unpack to over 128 MiB and 16 times its size: " +
	"write it with smaller row groups, such as pyarrow's row_group_size=100000")

// checkFooter decodes a file's footer within its size. It has no checksum, and the library allocates whatever it says.
func checkFooter(file io.ReaderAt, size int64) error {
	var trailer [8]byte
	_, err := file.ReadAt(trailer[:], size-8)
	footerBytes := int64(binary.LittleEndian.Uint32(trailer[:]))
	if err != nil || string(trailer[4:]) != parquetMagic || footerBytes > size-8 {
		return errors.New("it has no footer")
	}
	_, err = decodeThrift(bufio.NewReader(nil), io.NewSectionReader(file, size-8-footerBytes, footerBytes), new(format.FileMetaData))
	return err
}

// checkPages holds each page's header against its chunk, and its body against its header, in the columns that will be decoded.
func (p *parquetReader) checkPages() (err error) {
	c, buffer := &pageChecker{}, bufio.NewReader(nil)
	if c.zstd, err = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(1)); err != nil {
		return err
	}
	defer c.zstd.Close()
	for _, group := range p.file.Metadata().RowGroups {
		room := pageAllowance + pageGrowth*p.source.size
		for _, column := range p.columns {
			chunk, largest := &group.Columns[column.index].MetaData, int64(0) // of its pages, once decoded
			err := eachPage(buffer, p.source.file, p.source.size, chunk, func(h *format.PageHeader, body int64) error {
				// Some writers get the chunk's totals wrong, which does no harm while a page is small.
				const harmless = 16 << 20
				values, unpacked := int64(max(h.DataPageHeader.V.NumValues, h.DataPageHeaderV2.V.NumValues, 0)), int64(max(h.UncompressedPageSize, 0))
				if unpacked > max(harmless, chunk.TotalUncompressedSize) || values > chunk.NumValues || int64(h.DictionaryPageHeader.V.NumValues) > 8*unpacked {
					return errPageSize
				} else if h.Type == format.DictionaryPage {
					room -= unpacked
				} else {
					largest = max(largest, unpacked, 8*values)
				}
				if largest > room {
					return errLargePages
				}
				c.packed = slices.Grow(c.packed[:0], int(h.CompressedPageSize))[:h.CompressedPageSize]
				if _, err := p.source.file.ReadAt(c.packed, body); err != nil {
					return err
				}
				return errors.Join(p.source.ctx.Err(), c.check(h, chunk.Codec, column.levelBits))
			})
			if room -= largest; err != nil {
				return fmt.Errorf("column %d: %w", column.index+1, err)
			}
		}
	}
	return nil
}

var errPageSize = errors.New("it is larger than its column")

// eachPage calls visit with the header of each page of a chunk, and the place of its body.
func eachPage(buffer *bufio.Reader, file io.ReaderAt, size int64, chunk *format.ColumnMetaData, visit func(*format.PageHeader, int64) error) error {
	at, left := chunk.DataPageOffset, chunk.TotalCompressedSize
	if chunk.DictionaryPageOffset != 0 {
		at = chunk.DictionaryPageOffset
	}
	if at < 0 || left > size-at {
		return errors.New("it lies outside the file")
	}
	for left > 0 {
		var h format.PageHeader
		n, err := decodeThrift(buffer, io.NewSectionReader(file, at, left), &h)
		whole := n + int64(h.CompressedPageSize)
		if err == nil && (h.CompressedPageSize < 0 || whole > left) {
			err = errPageSize
		}
		if err == nil {
			err = visit(&h, at+n)
		}
		if err != nil {
			return fmt.Errorf("the page at byte %d: %w", at, err)
		}
		at, left = at+whole, left-whole
	}
	return nil
}

// decodeThrift reads v from the start of a section, and returns the bytes that it took.
func decodeThrift(buffer *bufio.Reader, section *io.SectionReader, v any) (int64, error) {
	buffer.Reset(section)
	r := boundedThrift{new(thrift.CompactProtocol).NewReader(buffer), section.Size()}
	err := thrift.NewDecoder(r).Decode(v)
	read, _ := section.Seek(0, io.SeekCurrent) // cannot fail
	return read - int64(buffer.Buffered()), err
}

type thriftReader = thrift.Reader

// boundedThrift refuses lists and strings that are longer than its whole input.
type boundedThrift struct {
	thriftReader
	size int64
}

var errThriftLength = errors.New("a length is out of range")

func (r boundedThrift) ReadList() (thrift.List, error) {
	list, err := r.thriftReader.ReadList()
	if int64(list.Size) > r.size {
		return thrift.List{}, errThriftLength
	}
	return list, err
}

func (r boundedThrift) ReadBytes() ([]byte, error) {
	n, err := r.ReadLength()
	if err != nil || int64(n) > r.size {
		return nil, errThriftLength
	}
	b := make([]byte, n)
	_, err = io.ReadFull(r.Reader(), b)
	return b, err
}

func (r boundedThrift) ReadString() (string, error) {
	b, err := r.ReadBytes()
	return string(b), err
}
