// Package uncached reads and writes whole files past the page cache, so that they push out nothing that queries need.
// Where the system or the file system cannot do that, it goes through the cache.
package uncached

import (
	"errors"
	"io"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ChunkBytes is how much is read or written at once.
	ChunkBytes = 1 << 20
	// alignment suits every disk, for buffers, offsets and lengths alike.
	alignment = 4096
)

type chunk = [ChunkBytes]byte

var chunks = sync.Pool{New: func() any {
	unaligned := make([]byte, ChunkBytes+alignment)
	return (*chunk)(unaligned[-uintptr(unsafe.Pointer(&unaligned[0]))%alignment:])
}}

// Reader reads a file from its start.
type Reader struct {
	file   vfs.File
	chunk  *chunk
	unread []byte
	err    error // follows unread
}

// NewReader takes over a file that has just been opened.
func NewReader(file vfs.File) *Reader {
	Bypass(file, true)
	return &Reader{file: file, chunk: chunks.Get().(*chunk)}
}

func (r *Reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		var n int
		n, r.err = r.file.Read(r.chunk[:])
		r.unread = r.chunk[:n]
		if n%alignment != 0 {
			Bypass(r.file, false) // the end is near, and the offset is no longer aligned
		}
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// Close closes the file. It must be called once.
func (r *Reader) Close() error {
	chunks.Put(r.chunk)
	return r.file.Close()
}

// Fill copies all of a source into an empty file, and returns its length. It does not sync.
func Fill(file vfs.File, source io.Reader) (written int64, err error) {
	buffer := chunks.Get().(*chunk)
	defer chunks.Put(buffer)
	Bypass(file, true)
	for err == nil {
		n := 0
		for n < ChunkBytes && err == nil {
			var more int
			more, err = source.Read(buffer[n:])
			n += more
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return written, err
		}
		whole := n - n%alignment
		if _, err := file.Write(buffer[:whole]); err != nil {
			return written, err
		}
		if whole < n {
			Bypass(file, false)
			if _, err := file.Write(buffer[whole:n]); err != nil {
				return written, err
			}
		}
		written += int64(n)
	}
	return written, nil
}
