// Package slice is the immutable file that holds a home group's points for one window of time.
package slice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"sort"
)

// ErrDamaged is wrapped by every error that comes from bad bytes in a file.
var ErrDamaged = errors.New("damaged slice file")

// A file is the magic, blocks of plain points, a directory and a footer. Each ends with its CRC.
const (
	magic      = "SHSL\x00\x00\x00\x00"
	blockLen   = 256
	blockSize  = blockLen*16 + 4
	entrySize  = 24
	footerSize = 8
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func seal(b []byte, from int) []byte { return le.AppendUint32(b, crc32.Checksum(b[from:], castagnoli)) }

func checked(data []byte, at, size int) ([]byte, error) {
	if at >= 0 && size <= len(data)-at {
		if b := data[at : at+size-4]; crc32.Checksum(b, castagnoli) == le.Uint32(data[at+size-4:]) {
			return b, nil
		}
	}
	return nil, fmt.Errorf("%w: bad checksum at offset %d", ErrDamaged, at)
}

// Builder writes a file. Its zero value is ready, and the same points always give the same bytes.
type Builder struct {
	data, directory []byte
	id              uint32
	start, n        int
}

// Add appends points to a series' run. IDs never fall from call to call, and times rise within an ID.
func (b *Builder) Add(id uint32, t []int64, v []float64) {
	if b.data == nil || id != b.id {
		b.endRun()
		b.id = id
	}
	for i := range t {
		b.data = le.AppendUint64(le.AppendUint64(b.data, uint64(t[i])), math.Float64bits(v[i]))
		if b.n++; b.n%blockLen == 0 {
			b.data = seal(b.data, len(b.data)-blockLen*16)
		}
	}
}

func (b *Builder) endRun() {
	if b.data == nil {
		b.data = []byte(magic)
	}
	if rest := b.n % blockLen; rest > 0 {
		b.data = seal(b.data, len(b.data)-rest*16)
	}
	if b.n > 0 {
		entry := le.AppendUint64(le.AppendUint64(le.AppendUint32(nil, b.id), uint64(b.start)), uint64(b.n))
		b.directory = append(b.directory, seal(entry, 0)...)
	}
	b.start, b.n = len(b.data), 0
}

// Finish returns the file, which the caller then owns, and empties the Builder.
func (b *Builder) Finish() []byte {
	b.endRun()
	data := le.AppendUint32(append(b.data, b.directory...), uint32(len(b.directory)/entrySize))
	*b = Builder{}
	return seal(data, len(data)-4)
}

// File reads a file in place. It is safe for concurrent use.
type File struct {
	data []byte
	runs int
}

// Open checks a file's header in constant time. Other bytes are checked when they are read.
func Open(data []byte) (*File, error) {
	if len(data) < len(magic) || string(data[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: wrong magic number or version", ErrDamaged)
	}
	footer, err := checked(data, len(data)-footerSize, footerSize)
	if err != nil {
		return nil, err
	}
	return &File{data, int(le.Uint32(footer))}, nil
}

// Run returns the points of a series. A series that the file lacks is an error.
func (f *File) Run(id uint32) (Run, error) {
	for lo, hi := 0, f.runs; lo < hi; {
		mid := (lo + hi) / 2
		entry, err := checked(f.data, len(f.data)-footerSize-(f.runs-mid)*entrySize, entrySize)
		switch {
		case err != nil:
			return Run{}, err
		case le.Uint32(entry) < id:
			lo = mid + 1
		case le.Uint32(entry) > id:
			hi = mid
		default:
			return Run{f.data, int(le.Uint64(entry[4:])), int(le.Uint64(entry[12:]))}, nil
		}
	}
	return Run{}, fmt.Errorf("slice file has no series %d", id)
}

// Run is the points of one series in one file, in time order.
type Run struct {
	data     []byte
	start, n int
}

// Len returns the number of points.
func (r *Run) Len() int { return r.n }

func (r *Run) block(k int) ([]byte, error) {
	return checked(r.data, r.start+k*blockSize, min(blockLen, r.n-k*blockLen)*16+4)
}

// Rank returns how many points are earlier than t.
func (r *Run) Rank(t int64) (rank int, err error) {
	rank = sort.Search(r.n, func(i int) bool {
		b, bad := r.block(i / blockLen)
		if bad != nil {
			err = bad
			return true
		}
		return int64(le.Uint64(b[i%blockLen*16:])) >= t
	})
	return rank, err
}

// AppendPoints decodes points [i, j).
func (r *Run) AppendPoints(t []int64, v []float64, i, j int) ([]int64, []float64, error) {
	for i < j {
		b, err := r.block(i / blockLen)
		if err != nil {
			return t, v, err
		}
		for b = b[i%blockLen*16:]; len(b) > 0 && i < j; b, i = b[16:], i+1 {
			t, v = append(t, int64(le.Uint64(b))), append(v, math.Float64frombits(le.Uint64(b[8:])))
		}
	}
	return t, v, nil
}

// Find looks up ascending times, and calls found with the index and stored value of each that has a point.
func (r *Run) Find(times []int64, found func(i int, v float64)) error {
	for k, want := range times {
		i, err := r.Rank(want)
		if err != nil || i == r.n {
			return err
		}
		t, v, err := r.AppendPoints(nil, nil, i, i+1)
		if err != nil {
			return err
		}
		if t[0] == want {
			found(k, v[0])
		}
	}
	return nil
}
