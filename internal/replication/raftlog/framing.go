package raftlog

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	flushBytes = 256 << 10
	pageBytes  = 4 << 10
)

// flipChecksums puts a key into the checksums of whole chunks that lie at some offset, or takes it out. A segment's first
// chunk is its header, which says the key, and so has none.
func flipChecksums(chunks []byte, offset int64, key uint32) {
	le := binary.LittleEndian
	for at := 0; key != 0 && at+chunkHeaderBytes <= len(chunks); {
		if left := blockBytes - int((offset+int64(at))%blockBytes); left < chunkHeaderBytes {
			at += left
			continue
		}
		if offset > 0 || at > 0 {
			le.PutUint32(chunks[at:], le.Uint32(chunks[at:])^key)
		}
		at += chunkHeaderBytes + int(le.Uint16(chunks[at+4:]))
	}
}

// chunkWriter is the buffer between a record.Writer, which gives it whole chunks, and a segment's file.
type chunkWriter struct {
	file   vfs.File
	key    uint32
	buffer []byte
	offset int64 // of the buffer in the file
	// The file has stale bytes up to stale, and has been written over up to fresh.
	stale, fresh int64
}

func (w *chunkWriter) Write(chunks []byte) (int, error) {
	from := len(w.buffer)
	w.buffer = append(w.buffer, chunks...)
	flipChecksums(w.buffer[from:], w.offset+int64(from), w.key)
	if len(w.buffer) < flushBytes {
		return len(chunks), nil
	}
	return len(chunks), w.Flush()
}

// Flush fills up a page of stale bytes with zeros, or the kernel might first have to read it from the disk.
func (w *chunkWriter) Flush() error {
	end := w.offset + int64(len(w.buffer))
	if end > w.fresh && end < w.stale {
		w.fresh = min((end+pageBytes-1)/pageBytes*pageBytes, w.stale)
		w.buffer = append(w.buffer, make([]byte, w.fresh-end)...)
	}
	_, err := w.file.WriteAt(w.buffer, w.offset)
	w.buffer, w.offset = w.buffer[:0], end
	return err
}

// chunkReader gives a record.Reader, which asks for a block at a time, the chunks without their key.
type chunkReader struct {
	file   io.ReaderAt
	key    uint32
	offset int64
}

// readRecords begins at the start of a block.
func readRecords(file io.ReaderAt, offset int64, key uint32) *record.Reader {
	return record.NewReader(&chunkReader{file, key, offset}, 0)
}

func (r *chunkReader) Read(block []byte) (int, error) {
	n, err := r.file.ReadAt(block, r.offset)
	flipChecksums(block[:n], r.offset, r.key)
	r.offset += int64(n)
	return n, err
}
