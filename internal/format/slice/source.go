package slice

import (
	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
)

// Kind tells a cache what some bytes are worth.
type Kind uint8

const (
	// Points are leaves. A chart that starts elsewhere needs others.
	Points Kind = iota
	// Summary is all that leads to leaves or stands in for them. Every long chart of a series needs the same.
	Summary
	// Stray is a few leaves where a sieve was not enough. They are needed at once, and hardly ever again.
	Stray
)

// Source supplies a file's bytes. It is for one goroutine.
//
// What it returns is the file from an offset on, for as far as that lies in one piece, which may be more or less than
// was asked for. The capacity goes on for vector.Overread bytes of no meaning. All of it is valid until the next call of
// Read or Peek, or of Ahead for Stray bytes.
type Source interface {
	// Read starts reading the bytes [from, to), and waits for the first. If it must read, it may read on as far as limit.
	Read(from, to, limit int, kind Kind) ([]byte, error)
	// Peek returns nothing if it would have to wait.
	Peek(from int) []byte
	// Ahead starts reading bytes that will be needed.
	Ahead(from, to int, kind Kind)
	// Lasts reports whether bytes that are read now will probably still be at hand for a query's later rounds. If so,
	// the caller is taken to read for those.
	Lasts() bool
	// Price returns how many bytes cost as much as one more read does. Every choice of what to read ahead goes by it.
	Price() int
}

// DiskPrice is the Price of a file on a local disk, which delivers so many bytes in the time of one more read.
const DiskPrice = 32 << 10

// Price is Source.Price.
func (f *File) Price() int {
	if f.src == nil {
		return DiskPrice
	}
	return f.src.Price()
}

// With returns the same file, which asks src for its bytes.
func (f *File) With(src Source) File {
	with := *f
	with.src, with.joined = src, nil
	return with
}

// bytes returns the file from one offset to another or further, and then vector.Overread bytes that may be anything. They
// are valid until the next call of bytes, each or peek.
func (f *File) bytes(from, to, limit int, kind Kind) ([]byte, error) {
	if f.src == nil {
		return f.data[from:], nil
	}
	b, err := f.src.Read(from, to, limit, kind)
	if err != nil {
		return nil, err
	}
	if len(b) < to-from {
		return f.join(from, to, kind)
	}
	return b[:len(b)+vector.Overread], nil
}

// join is bytes for some that the source has in pieces.
func (f *File) join(from, to int, kind Kind) ([]byte, error) {
	const usualJoin = 16 << 10 // the first and last pages of a sieve often lie partly in their neighbours' reads
	size := to - from + vector.Overread
	if cap(f.joined) < size {
		f.Recycle()
		f.joined = buffers.Get(max(size, usualJoin))
	}
	b := f.joined[:0]
	return b[:size], f.each(from, to, 0, kind, func(piece []byte) { b = append(b, piece...) })
}

// Recycle gives back the memory that reading from a Source has taken.
func (f *File) Recycle() {
	if f.joined != nil {
		buffers.Put(f.joined)
		f.joined = nil
	}
}

// each passes the bytes [from, to) to take, piece by piece.
func (f *File) each(from, to, limit int, kind Kind, take func([]byte)) error {
	const step = 1 << 20
	if f.src == nil {
		take(f.data[from:to])
		return nil
	}
	for from < to {
		b, err := f.src.Read(from, min(from+step, to), limit, kind)
		if err != nil {
			return err
		}
		b = b[:min(len(b), to-from)]
		take(b)
		from += len(b)
	}
	return nil
}

// peek returns as many of the bytes [from, to) as are at hand. They are valid as those of bytes are.
func (f *File) peek(from, to int) []byte {
	b := f.data
	if f.src != nil {
		b = f.src.Peek(from)
	} else {
		b = b[from:]
	}
	return b[:min(len(b), to-from)]
}

func (f *File) ahead(from, to int, kind Kind) {
	if f.src != nil && from < to {
		f.src.Ahead(from, to, kind)
	}
}
