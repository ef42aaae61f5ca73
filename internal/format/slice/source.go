package slice

import "github.com/shardline/shardline/internal/base/vector"

// Source brings a file's bytes [from, to) into memory, where they may then be touched at no risk of
// waiting for a disk. It is for one goroutine.
type Source interface {
	// Has reports whether the bytes are known to be in memory.
	Has(from, to int) bool
	// Need waits for the bytes. If it must read, it may read on as far as limit.
	Need(from, to, limit int) error
	// Ahead starts reading bytes that will be needed.
	Ahead(from, to int)
}

// With returns the same file, which asks src for its bytes before it touches them.
func (f *File) With(src Source) File {
	with := *f
	with.src = src
	return with
}

// bytes returns the file from an offset on. It may be read up to vector.Overread past to.
func (f *File) bytes(from, to, limit int) ([]byte, error) {
	if f.src != nil {
		if err := f.src.Need(from, to+vector.Overread, limit); err != nil {
			return nil, err
		}
	}
	return f.data[from:], nil
}

func (f *File) has(from, to int) bool { return f.src == nil || f.src.Has(from, to) }

func (f *File) ahead(from, to int) {
	if f.src != nil {
		f.src.Ahead(from, to+vector.Overread)
	}
}
