package reader

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

var errPageBody = errors.New("it holds more than its header says")

// pageChecker holds the lengths and counts inside pages against their headers. The library allocates whatever those say too,
// and doubles its buffer without end for LZ4 that it cannot read.
type pageChecker struct {
	zstd          *zstd.Decoder
	packed, plain []byte
}

// check reads the page in c.packed. levelBits is the width of the numbers that mark its nulls.
func (c *pageChecker) check(h *format.PageHeader, codec format.CompressionCodec, levelBits int) error {
	var levels []byte
	data, values, encoding := c.packed, h.DataPageHeader.V.NumValues, h.DataPageHeader.V.Encoding
	if v2 := h.DataPageHeaderV2.V; h.Type == format.DataPageV2 {
		from, to := int(v2.RepetitionLevelsByteLength), int(v2.RepetitionLevelsByteLength)+int(v2.DefinitionLevelsByteLength)
		if from < 0 || to < from || to > len(data) {
			return errPageBody
		}
		levels, data, values, encoding = data[from:to], data[to:], v2.NumValues, v2.Encoding
		if v2.IsCompressed.Valid && !v2.IsCompressed.V {
			codec = format.Uncompressed
		}
	}
	data, err := c.unpack(data, codec, int(max(h.UncompressedPageSize, 0)))
	if err != nil || h.Type != format.DataPage && h.Type != format.DataPageV2 {
		return err
	}
	if h.Type == format.DataPage && levelBits > 0 {
		if h.DataPageHeader.V.DefinitionLevelEncoding != format.RLE {
			return nil
		}
		levels, data = cutCounted(data)
	}
	const padding = 1 << 16 // a writer may fill up its last run
	if max(countRuns(levels, levelBits), countValues(data, encoding)) > uint64(max(values, 0))+padding {
		return errPageBody
	}
	switch encoding {
	case format.DeltaLengthByteArray:
		return checkLengths(data, int64(len(data)))
	case format.DeltaByteArray:
		_, suffixes := countDeltas(data)
		return errors.Join(checkLengths(data, pageAllowance), checkLengths(suffixes, int64(len(data))))
	}
	return nil
}

// checkLengths fails if the lengths of some strings, stored as differences, come to more than there is room for.
func checkLengths(data []byte, room int64) error {
	_, rest := countDeltas(data)
	if len(data) == len(rest) {
		return nil
	}
	lengths, err := parquet.DeltaBinaryPacked.DecodeInt32(nil, data[:len(data)-len(rest)])
	for _, n := range lengths {
		if room -= int64(n); n < 0 || room < 0 {
			return errPageBody
		}
	}
	return err
}

// unpack decompresses data that must fit in size bytes.
func (c *pageChecker) unpack(data []byte, codec format.CompressionCodec, size int) ([]byte, error) {
	if codec == format.Uncompressed || len(data) == 0 {
		return data, nil
	}
	c.plain = slices.Grow(c.plain[:0], size)
	plain := c.plain[:size:size]
	switch codec {
	case format.Snappy:
		if n, err := snappy.DecodedLen(data); err != nil || n > size {
			return nil, errPageBody
		}
		return snappy.Decode(plain, data)
	case format.Zstd:
		return c.zstd.DecodeAll(data, plain[:0])
	case format.Lz4Raw:
		n, err := lz4.UncompressBlock(data, plain)
		return plain[:n], err
	case format.Gzip:
		in, err := gzip.NewReader(bytes.NewReader(data))
		if err != nil {
			return nil, err
		}
		data, err = io.ReadAll(io.LimitReader(in, int64(size)+1))
		if len(data) > size {
			return nil, errPageBody
		}
		return data, err
	}
	return parquet.LookupCompressionCodec(codec).Decode(plain, data)
}

// cutCounted splits data after as many bytes as its first four say.
func cutCounted(data []byte) (counted, rest []byte) {
	if len(data) < 4 {
		return nil, nil
	}
	end := 4 + min(uint64(binary.LittleEndian.Uint32(data)), uint64(len(data)-4))
	return data[4:end], data[end:]
}

// countValues returns how many values a page's data claims to hold, if its encoding can claim more than it has bytes for.
func countValues(data []byte, encoding format.Encoding) uint64 {
	switch {
	case len(data) == 0:
	case encoding == format.RLEDictionary, encoding == format.PlainDictionary: //nolint:staticcheck // old files have it
		return countRuns(data[1:], int(data[0]))
	case encoding == format.RLE:
		runs, _ := cutCounted(data)
		return countRuns(runs, 1)
	case encoding == format.DeltaBinaryPacked, encoding == format.DeltaLengthByteArray:
		n, _ := countDeltas(data)
		return n
	case encoding == format.DeltaByteArray:
		prefixes, rest := countDeltas(data)
		suffixes, _ := countDeltas(rest)
		return max(prefixes, suffixes)
	}
	return 0
}

// varints reads numbers from the start of some bytes. At one that is damaged, the bytes end.
type varints []byte

func (v *varints) next() uint64 {
	x, n := binary.Uvarint(*v)
	if n <= 0 {
		*v = nil
		return 0
	}
	*v = (*v)[n:]
	return min(x, 1<<40) // past any count, and small enough to add up
}

func (v *varints) skip(n uint64) { *v = (*v)[min(n, uint64(len(*v))):] }

// countRuns adds up the runs of Parquet's hybrid of run lengths and packed bits.
func countRuns(in varints, width int) (total uint64) {
	for len(in) > 0 && total < 1<<40 {
		switch header := in.next(); {
		case header < 2:
		case header&1 == 1:
			total += 8 * (header >> 1)
			in.skip((header >> 1) * uint64(width))
		default:
			total += header >> 1
			in.skip(uint64(width+7) / 8)
		}
	}
	return total
}

// countDeltas returns how many integers a stretch of differences claims, and what follows it.
func countDeltas(in varints) (total uint64, rest []byte) {
	block, parts, total := in.next(), in.next(), in.next()
	in.next() // the first integer
	for read := uint64(1); read < total && len(in) > 0 && parts > 0; {
		in.next() // the least difference
		widths := in[:min(parts, uint64(len(in)))]
		in.skip(parts)
		for _, width := range widths {
			if read < total {
				read += block / parts
				in.skip(block / parts * uint64(width) / 8)
			}
		}
	}
	return total, in
}
