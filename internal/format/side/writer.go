package side

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
)

// Writer writes one file. It holds one block, and the index.
type Writer struct {
	out     io.Writer
	sources []Source
	salt    int64
	version uint16
	written int64
	err     error

	block       []byte
	last        Key
	index       []byte
	least, most uint32 // of the series
}

// NewWriter starts a file with pages of some sources, which must be sorted.
func NewWriter(out io.Writer, sources []Source, salted bool) *Writer {
	w := &Writer{out: out, sources: sources, version: version, least: math.MaxUint32}
	if salted {
		w.salt, w.version = saltOf(sources), saltedVersion
	}
	return w
}

// Add appends a page of the source with an index. Keys must not fall.
func (w *Writer) Add(key Key, source int, data []byte) {
	if key != w.last && (len(w.block) >= blockBytes || key.Section != w.last.Section) {
		w.endBlock()
	}
	if len(w.block) == 0 {
		w.index, w.last = binary.LittleEndian.AppendUint64(key.append(w.index), uint64(w.written)), key
	}
	b := binary.AppendVarint(binary.AppendUvarint(w.block, uint64(key.Series-w.last.Series)), key.Page-w.last.Page)
	w.block = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(source)), uint64(len(data))), data...)
	w.last, w.least, w.most = key, min(w.least, key.Series), max(w.most, key.Series)
}

func (w *Writer) endBlock() {
	if len(w.block) > 0 {
		w.block = w.writeUnit(w.block)[:0]
	}
}

// writeUnit adds a checksum to some bytes, and writes and returns them.
func (w *Writer) writeUnit(data []byte) []byte {
	data = binary.LittleEndian.AppendUint32(data, checksum(data, w.written+w.salt))
	w.write(data)
	return data
}

func (w *Writer) write(data []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
	w.written += int64(len(data))
}

// Close ends the file, and returns its size or the first error of a write.
func (w *Writer) Close() (int64, error) {
	w.endBlock()
	le, blocks, blocksEnd := binary.LittleEndian, len(w.index)/indexBytes, w.written
	footer := le.AppendUint32(le.AppendUint64(nil, uint64(blocksEnd)), uint32(blocks))
	footer = le.AppendUint32(le.AppendUint32(le.AppendUint32(footer, w.least), w.most), uint32(len(w.sources)))
	for _, s := range w.sources {
		footer = le.AppendUint64(le.AppendUint64(footer, s.Job), s.Checksum)
	}
	for index := w.index; len(index) > 0; {
		n := min(len(index), indexLen*indexBytes)
		page, end := slices.Clone(index[:n]), uint64(blocksEnd)
		index = index[n:]
		if len(index) > 0 {
			end = le.Uint64(index[keyBytes:])
		}
		footer = append(footer, page[:keyBytes]...)
		w.writeUnit(le.AppendUint64(page, end))
	}
	w.salt = 0 // the footer names the sources
	footer = w.writeUnit(footer)
	w.write(append(le.AppendUint16(le.AppendUint32(nil, uint32(len(footer))), w.version), magic...))
	return w.written, w.err
}
